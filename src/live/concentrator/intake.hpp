#pragma once

#include "archive/writer/replicator.hpp"
#include "concentrator/cell_feeds.hpp"
#include "concentrator/clock_trust.hpp"
#include "concentrator/rival_checker.hpp"
#include "concentrator/second_tries.hpp"
#include "concentrator/station.hpp"
#include "concentrator/taps.hpp"
#include "concentrator/tempo.hpp"
#include "concentrator/waiting_room.hpp"

namespace meridian::concentrator {

// Decides where each frame goes: to the estimators, to the stores, to both or to neither.
class Intake {
 public:
  // `find` gives null for a station that is no longer this concentrator's. `find_plain` never does: a plain
  // device's frame may have waited since before its station was removed.
  Intake(node::Host& host, const site::SitePtr& site, CellFeeds& feed,
         std::function<Station*(StationId)> find, std::function<Station&(StationId)> find_plain);

  // From now on plain devices' frames that wait are on disk too. It takes up those that an earlier process
  // left, and blocks.
  void open_log(std::uint32_t boot);
  void on_stop();

  void take(Instant now, Station& station, const frames::ConfigurationPtr& configuration, ByteView frame,
            ByteView proof, bool live, FrameAge age, Origin origin);
  // Sockets are read in turns, so a frame may have waited in one since the last.
  void note_sockets_read(Instant now);
  // Every 50 ms or so.
  void review_clock(Instant now, std::span<const std::unique_ptr<Station>> stations);
  // Rivals have come lately, and a genuine one has no time to wait in a socket.
  [[nodiscard]] bool is_under_attack(Instant now) const {
    return std::chrono::abs(now - last_rival_at_) < 1s;
  }
  void on_site(Instant now, const site::SitePtr& site);
  // Every 20 ms or so. Frames that waited for their stores go to them, or are left to be resent.
  void see_to_waiting(Instant now, bool may_offer);
  [[nodiscard]] std::size_t backlog_bytes() const {
    return replicator_.backlog_bytes() + waiting_.bytes() + second_tries_.bytes();
  }

  // Whether a plain device's frame has been only in memory for over a second, and so would end with it.
  [[nodiscard]] bool has_plain_backlog() const;
  [[nodiscard]] bool has_room_to_spare() const;  // Beyond what live frames may need.

  // Whether the stores have answered for any frame since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  // Whether most live frames since the last call came after t + W.
  bool take_late_majority() { return std::exchange(late_balance_, 0) > 0; }

  [[nodiscard]] const ClockTrust& clock() const { return clock_; }
  Tempo& tempo() { return tempo_; }
  Taps& taps() { return taps_; }
  archive::Replicator& replicator() { return replicator_; }
  [[nodiscard]] const archive::Replicator& replicator() const { return replicator_; }

 private:
  struct Arrival {
    Station& station;
    const frames::ConfigurationPtr& configuration;
    wire::FrameRecord record;
    Origin origin;
    std::optional<Duration> lead;  // These two as in Held.
    std::optional<Duration> read_at;
  };

  // A plain device's frame whose stamp is far from a clock that may itself be wrong, or is so far ahead that
  // the stores won't have it yet. It can't be resent.
  using Unjudged = WaitingLog::Frame;

  // False if it can't be. `lead` is how far its stamp was ahead when it was made.
  bool file_by_birth(Instant now, wire::FrameRecord& record, Duration lead) const;
  Unjudged keep(Instant now, std::size_t& bytes, const frames::ConfigurationPtr& configuration,
                ByteView frame, const FrameAge& age);
  void take_again(Instant now, std::size_t& bytes, Unjudged kept);
  void take_recent(Instant now, const Arrival& arrival, SlotCopies& copies);
  void check_rival(Instant now, const Arrival& arrival, const SlotCopies& copies);
  void sift_mac_rival(Instant now, const Arrival& arrival, SlotCopies& copies);
  void on_verdict(Instant now, const RivalChecker::Rival& rival, bool genuine);
  void use_configuration(const Arrival& arrival);
  void pass_on(Instant now, const Arrival& arrival, SlotCopies& copies);
  void save(Instant now, const Arrival& arrival);
  void save_extra(Instant now, const Arrival& arrival);
  bool replicate(Instant now, const wire::FrameRecord& record, const SharedBytes& configuration,
                 archive::Urgency urgency, const Held& held);
  bool try_again(Instant now, const archive::Receipt& receipt, Held held);
  Station* let_go(Origin origin);
  static void pass_over(node::Metric& outcome, Station& station, Origin origin);
  void refuse(Station& station, Origin origin);
  void on_receipts(Instant now, std::span<const archive::Receipt> receipts);
  [[nodiscard]] bool may_be_on_time(Slot slot) const {
    return sockets_read_at_ < settings_.rate.time_of(slot) + settings_.wait;
  }
  [[nodiscard]] bool is_too_fast(Station& station, frames::FrameShape shape) const;
  [[nodiscard]] std::uint64_t fingerprint_of(const wire::FrameRecord& record) const;

  node::Host& host_;
  site::Settings settings_;
  bool upgraded_;
  bool keeps_doubts_;  // And moved frames.
  CellFeeds& feed_;
  std::function<Station*(StationId)> find_;
  std::function<Station&(StationId)> find_plain_;
  archive::Replicator replicator_;
  WaitingRoom waiting_;
  SecondTries second_tries_;
  RivalChecker rivals_;
  Taps taps_{host_};
  Instant last_rival_at_;
  Instant sockets_read_at_;
  ClockTrust clock_;
  std::deque<Unjudged> unjudged_;
  std::multimap<Instant, Unjudged> early_;  // By stamp.
  std::size_t unjudged_bytes_ = 0, early_bytes_ = 0;
  std::map<Duration, std::size_t> unsaved_;  // How many frames, by Held::read_at.
  std::optional<WaitingLog> log_;
  WaitingLog::Page page_;  // That of the frame that is being taken again, or null.
  Tempo tempo_;
  bool has_news_ = false;
  int late_balance_ = 0;
  std::array<std::uint64_t, 2> fingerprint_key_;

  std::vector<Held> tickets_;  // The frames that the replicator holds; it bounds their number.
  std::vector<archive::Ticket> free_tickets_;
  std::vector<const Station*> answered_;  // Reused.

  node::Metric &on_time_, &late_, &resent_, &saved_, &refused_, &over_limit_, &turned_away_;
};

}  // namespace meridian::concentrator
