#pragma once

#include <list>

#include "client/feed.hpp"
#include "client/gateway_link.hpp"
#include "client/grace.hpp"
#include "client/patience.hpp"
#include "client/piece_reader.hpp"
#include "client/roster.hpp"
#include "client/usual_age.hpp"

namespace meridian::client {

// The links by which a subscription gets the cells of one group, or all its cells. Times are of the steady
// clock.
//
// It takes them from one gateway, while another stands by and says when it has each timestamp. If the first
// is then behind, the second is asked too, and whichever completes a record becomes the active one. That one
// rule covers a gateway that is dead, frozen, slow or cut off from the estimators, and a stalled link. If
// neither has estimates, it goes through the rest. It judges its gateways only by its own cells, so trouble
// in another stripe moves nothing here.
class Stripe {
 public:
  static constexpr Duration reading_span =
      8ms;  // Records may still be in the socket this long after the last.
  static constexpr Duration future_max = 2s;

  Stripe(Feed& feed, Roster roster, CellId id);  // `id` is as in wire::WantOnTerms.
  Stripe(const Stripe&) = delete;
  Stripe& operator=(const Stripe&) = delete;

  [[nodiscard]] bool has_plan() const { return std::ranges::any_of(links_, &Link::has_planned); }
  // When a gateway last showed that it had a fresh estimate; or never, if no record needs this stripe.
  [[nodiscard]] Duration last_news() const { return is_idle() ? Duration::max() : last_news_; }
  // How many gateways may have more of this slot than we do, those that have skipped it included.
  [[nodiscard]] std::size_t sources_of(Slot slot) const;
  // Whether records may be on their way, as of the last look, so that the client mustn't skip in its own
  // name.
  [[nodiscard]] bool is_reading() const { return is_reading_; }

  void update_roster(const std::function<void(Roster&)>& update);
  // The thread has stood still for `pause`, of which `counted` is taken as waiting.
  void excuse(Duration pause, Duration counted, Duration steady);
  void look_for_records(Instant time, Duration steady);
  void note_release(Duration steady);
  void on_tick(Duration steady);
  // Keeps its links, and chooses which of them send. Returns how long that can rest.
  Duration steer(Instant time, Duration steady);
  void warn_of_crowding();
  void start_over();
  void subscribe_again();

 private:
  struct Report : wire::Progress {
    Duration heard{};
    std::vector<CellId> skipped_cells;  // If it has estimates of only some, and has said which.
  };

  struct Link {
    site::GatewayAddress gateway;
    PieceReader reader;
    Duration dialled{}, last_heard{};
    Duration on_trial_since{};             // When it last had news, or was first in a position to.
    std::unique_ptr<GatewayLink> channel;  // Null once it has been hung up.
    bool welcomed = false;
    bool has_offered = false;
    bool subscribed = false;
    Numbers bus_numbers;
    std::deque<Report> reports;         // Of slots still to be handed over.
    Slot offered = 0;                   // The newest that it has said it has an estimate for.
    std::vector<CellId> skipped_cells;  // For its next report.
    Duration shares_until{};
    bool named_missed = false;       // Its next count of missed corrections is of those.
    net::Tls::Version credential{};  // As it was dialled.
    std::optional<std::uint64_t> changes_known;
    site::GroupGateways of_groups;  // For its next list of gateways.
    bool has_planned = false;
    bool is_prompt = false;         // Its last word met no long queue, so our own link has room.
    std::size_t preview_bytes = 0;  // Of its last.
    bool is_quiet = false;          // As a standby, it speaks of every slot only when it is asked to.
    Slot attends_until = 0;
  };

  [[nodiscard]] bool is_idle() const { return feed_.merger.next_slot() && !due_; }
  void dial(const site::GatewayAddress& gateway, Duration steady);
  void check_admission(Link& link);
  void give_up(Link& link);
  void on_message(Link& link, ByteView message);
  void on_unproven_time(Link& link, Instant its_time);
  void on_elsewhere(Link& link, const std::vector<CellId>& cells);
  void on_refusal(Link& link, const std::string& cause);
  bool is_last_word(const Link& refuser);
  [[nodiscard]] bool is_resuming() const;
  void on_offer(Link& link, const wire::Offer& offer);
  void sample_clock(const Link& link, Instant gateway_time);
  [[nodiscard]] Instant checked_time_of(Slot slot) const;
  void note_reading(Slot slot);
  [[nodiscard]] bool is_fresh(Slot slot) const;
  void note_news(Link& link);
  void on_plan(Link& link, wire::Plan plan);
  void on_progress(Link& link, const wire::Progress& progress);
  void on_skip(Link& link, wire::CellSkip message);
  void on_read(Link& link, Estimate estimate, bool is_preview, std::size_t bytes);
  void on_piece(Link& link, Estimate estimate, std::size_t bytes);
  void on_delivery(Link& link, wire::Delivery delivery);
  void on_estimate(Link& link, Estimate estimate, std::size_t bytes = 0);
  [[nodiscard]] bool is_a_refuge(const Link& link) const;
  [[nodiscard]] bool could_be_home(const Link& link) const;
  void leave_a_refuge(Duration steady);
  [[nodiscard]] std::vector<std::string> linked_names() const;
  void renew_a_standby();
  void alert_standbys();
  [[nodiscard]] bool offers_more(const Report& report) const;
  [[nodiscard]] Merger::Within all_but(const std::vector<CellId>& cells) const;
  Duration choose_sources(Duration until_overdue, Duration steady);
  void keep_links(bool overdue, Duration steady);
  void note_completion(Slot slot, Link& sender, Duration steady);
  void return_home(Slot handed_over, Duration steady);
  Duration race_time(Link& link, bool is_late, Duration steady);
  void subscribe(Link& link, bool wanted);

  Feed& feed_;
  const site::Settings& settings_ = feed_.settings;
  CellId id_;
  Merger::Within carries_;
  Roster roster_;
  Patience patience_;
  std::list<Link> links_;
  Link* active_ = nullptr;
  Link* home_ = nullptr;     // Where it goes back to after a race.
  std::optional<Slot> due_;  // The first that lacks one of its cells, when it last steered.
  std::optional<std::pair<Link*, Slot>> sender_;  // It has since brought an estimate that this slot needed.
  Duration interval_ = settings_.rate.time_of(feed_.options.filter.every).time_since_epoch();
  Duration expected_age_ = wire::expected_age(settings_.wait, settings_.hop);
  Grace grace_{interval_};
  UsualAge usual_age_{expected_age_};
  // Half of the time between a punctual record and its deadline is left for the standby.
  Duration stall_span_ = std::clamp<Duration>((settings_.deadline - expected_age_) / 2, Grace::least, 100ms);
  // What a standby has; and no part of the due record has come since.
  std::optional<Duration> lacking_since_;
  std::optional<Duration> raced_until_;  // While a race lasts: how far its copies are counted.
  Duration shared_until_{}, warned_at_{};
  Duration narrow_since_{}, narrow_until_{};
  Duration at_home_{}, came_home_{}, home_pause_;
  Duration started_ = net::steady_clock();
  Duration last_news_ = started_;
  Duration last_search_{};
  Duration widened_{};  // When a search took a third link, if there has been no news since.
  Duration next_return_{};
  std::set<CellId> elsewhere_;  // What groups' gateways have lately said that it needs.
  Duration elsewhere_until_{};
  Duration last_read_ = started_;
  Duration stuck_since_ = started_;  // The record that is due has been late since then.
  std::set<std::string> refusers_;
  std::optional<std::uint64_t> refused_at_changes_;  // How many the best informed of them knew of.
  int refusals_ = 0;                                 // By those that knew as many.
  Duration first_refused_{};
  bool catching_up_ = feed_.options.from_slot > 0;
  bool is_reading_ = false;
};

}  // namespace meridian::client
