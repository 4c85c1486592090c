#pragma once

// One gateway's part in making the logbook the output of one unbroken run of the detectors. logbook/terms.hpp
// has the protocol. It is in one of three states:
//
// - It *leads*: it has a term, runs the detectors, and publishes what its saved heads have.
// - It *stands by* while it hears the leader's pulse, and claims the next term when that stops.
// - It *stands in* when it hears nobody and can't get a term: it runs detectors of its own, whose events are
//   provisional. So are those of a leader whose head has gone unsaved for a second.

#include "alarms/ballot.hpp"
#include "alarms/run.hpp"

namespace meridian::alarms {

class Watcher final : public logbook::LinkListener {
 public:
  static constexpr Duration tick = 100ms;

  // None of these calls the watcher.
  class Host {
   public:
    virtual ~Host() = default;
    [[nodiscard]] virtual Duration steady_time() const = 0;
    virtual std::uint64_t random() = 0;
    virtual void fetch(logbook::Span span) = 0;       // From the archive, for one later call of on_fetched.
    virtual void on_event(const Event& /*event*/) {}  // The version that stands, whoever has told it.
    virtual void on_provisional(const logbook::Entry& /*entry*/) {}  // Of its own, which no store may get.
    // These wait for the stores, in place of those before. The next life is to `resume` with them.
    virtual void keep(std::vector<logbook::Entry> entries) = 0;
    virtual void on_watched(Instant /*time*/) {}
  };

  // It copies the logbook from `since` on, and whatever is open.
  Watcher(Host& host, logbook::Links& links, NodeId self, Run::Options options, Instant since);

  // Those of lower rank are quicker to take over. With none it never watches.
  void set_rank(std::optional<int> rank);
  void set_pace(Inbox::Pace pace) { inbox_.set_pace(pace); }
  void set_limits(std::optional<StoredLimits> limits);

  void resume(std::vector<logbook::Entry> kept);

  void on_live(Sighting sighting);
  void on_fetched(Fetched fetched) { inbox_.on_fetched(host_.steady_time(), std::move(fetched)); }
  void on_link_up(NodeId store) override;
  void on_link_down(NodeId store) override;
  void on_message(NodeId store, ByteView message) override;
  // Call it after each of those, and at every `tick`. It does a little at a time: true if there is more.
  bool work();

  [[nodiscard]] logbook::BookClient& logbook() { return client_; }
  // Entries that three stores have yet to save.
  [[nodiscard]] std::size_t unsaved() const {
    return std::max(client_.unsaved(), run_ ? run_->news().by_place().size() : 0);
  }
  [[nodiscard]] bool leads() const { return lead_.has_value(); }

 private:
  struct Lead {
    logbook::Term term;
    Duration began_at{};
    // Places in the run's news.
    std::uint64_t proposed = 0, published = 0;
    std::vector<logbook::Entry> unpublished;  // Of the head that is proposed.
    Instant proposed_through, through;        // The run's last timestamp then, and in the last saved head.
    std::deque<std::pair<std::uint64_t, std::uint64_t>>
        saving;  // The client's puts, with the places in them.
    std::optional<Duration> unsaved_since;
    Duration proposed_at{}, judged_at{};
  };

  void on_pulse(const logbook::Entry& pulse);
  void stand_by(Duration now);
  void take_lead(Duration now);
  void begin_run(Duration now, bool is_provisional);
  void apply_limits();
  void stand_down(Duration now);
  void lead(Duration now);
  void propose_head(Duration now);
  void publish();
  void tell_provisionally(Duration now);
  void put_and_keep(std::vector<logbook::Entry> entries);
  void end_what_ended_unwatched();
  void read_book(Duration now);
  void tie_loose_ends(Duration now);

  Host& host_;
  NodeId self_;
  Run::Options options_;
  std::optional<int> rank_;
  std::optional<StoredLimits> limits_;
  logbook::BookClient client_;
  Ballot ballot_;
  Inbox inbox_;
  std::optional<Run> run_;
  std::optional<Lead> lead_;

  std::optional<Duration> live_at_;  // When the last estimate came.
  // When it last had a reason to leave the term to another, and to leave the watching to another.
  Duration deferred_at_{}, heard_at_{};
  Duration gained_at_{};  // When the leader was last up to date, or nearer to that than before.
  Duration lag_least_ = Duration::max();
  bool has_asked_ = false;   // In this life, for the stores' term.
  bool has_waited_ = false;  // Once more for the leader, after the stores were slow to answer.
  bool is_hurried_ = false;  // No other gateway has the term.

  std::uint64_t told_provisionally_ = 0;  // A place in the run's news.
  Duration pulsed_at_{};
  // Events that no head has, until the stores have saved the client's puts up to `kept_through_`.
  logbook::Book kept_;
  std::uint64_t kept_through_ = 0;
  std::uint64_t read_place_ = 0;
  // The open and the provisional events, and since when the book has had them so.
  std::map<logbook::Entry::Key, Duration> loose_;
};

}  // namespace meridian::alarms
