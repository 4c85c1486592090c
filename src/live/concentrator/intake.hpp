#pragma once

#include "concentrator/forward/cell_feeds.hpp"
#include "concentrator/forward/rival_checker.hpp"
#include "concentrator/forward/taps.hpp"
#include "concentrator/save/saver.hpp"
#include "concentrator/timing/clock_trust.hpp"
#include "concentrator/timing/suspect_frames.hpp"
#include "devices/pause_watch.hpp"

namespace meridian::concentrator {

// Decides where each frame goes: to the estimators, to the stores, to both or to neither.
class Intake {
 public:
  // `find` gives null for a station that is no longer this concentrator's. `find_plain` never does: a plain
  // device's frame may have waited since before its station was removed.
  Intake(node::Host& host, const site::SitePtr& site, CellFeeds& feed,
         std::function<Station*(StationId)> find, std::function<Station&(StationId)> find_plain);

  // Before any plain device's frame. `boot` tells whose steady clock the host has. It blocks.
  void open_spool(std::uint32_t boot, Spool::FreeMemory free_memory);

  void take(Instant now, Station& station, const frames::ConfigurationPtr& configuration, ByteView frame,
            ByteView proof, bool live, FrameAge age, Origin origin);
  // Sockets are read in turns, so a frame may have waited in one since then.
  void note_sockets_read(Instant through);
  // For each message from an estimator.
  void note_heard() { silences_.note_running(host_.steady_time()); }
  // Every 50 ms or so.
  void review_clock(Instant now, std::span<const std::unique_ptr<Station>> stations);
  // Rivals have come lately, and a genuine one has no time to wait in a socket.
  [[nodiscard]] bool is_under_attack(Instant now) const {
    return std::chrono::abs(now - last_rival_at_) < 1s;
  }
  void on_site(Instant now, const site::SitePtr& site);

  // Whether most live frames since the last call came after t + W.
  bool take_late_majority() { return std::exchange(late_balance_, 0) > 0; }

  [[nodiscard]] const ClockTrust& clock() const { return clock_; }
  Taps& taps() { return taps_; }
  Saver& saver() { return saver_; }
  [[nodiscard]] const Saver& saver() const { return saver_; }
  [[nodiscard]] const frames::Verifier& verifier() const { return rivals_.verifier(); }
  archive::Replicator& replicator() { return saver_.replicator(); }
  [[nodiscard]] const archive::Replicator& replicator() const { return saver_.replicator(); }

 private:
  // A sound frame whose time has yet to be judged.
  struct Arrival {
    Station& station;
    const frames::ConfigurationPtr& configuration;
    ByteView frame, proof;
    frames::Placement placement;
    FrameAge age;
    Origin origin;
    bool live = false;
  };

  [[nodiscard]] Instant stamp_of(const frames::Placement& placement) const {
    return settings_.rate.time_of(placement.slot) + placement.past_slot;
  }
  [[nodiscard]] Duration own_wait(Instant now, Duration steady) const;
  [[nodiscard]] TimeVerdict judge(Instant now, Duration steady, const Arrival& arrival) const;
  bool take_again(Instant now, const SpoolRecord& kept);
  void keep_if_suspect(Instant now, Duration steady, const Arrival& arrival, const TimeVerdict& verdict,
                       StationLink& link);
  // False if it must go on waiting.
  bool take_suspect(Instant now, Duration steady, const SuspectFrames::Frame& kept);
  void send_on(Instant now, const Arrival& arrival, const TimeVerdict& verdict);
  void take_recent(Instant now, const Judged& arrival, SlotCopies& copies);
  void check_rival(Instant now, const Judged& arrival, const SlotCopies& copies);
  void sift_mac_rival(Instant now, const Judged& arrival, SlotCopies& copies);
  void on_verdict(Instant now, const RivalChecker::Rival& rival, bool genuine);
  void pass_on(Instant now, const Judged& arrival, SlotCopies& copies);
  void pass_to_taps(const Judged& arrival);
  [[nodiscard]] bool may_be_on_time(Slot slot) const {
    return sockets_read_at_ < settings_.rate.time_of(slot) + settings_.wait;
  }
  [[nodiscard]] bool is_too_fast(Station& station, frames::FrameShape shape) const;
  [[nodiscard]] std::uint64_t fingerprint_of(const wire::FrameRecord& record) const;

  node::Host& host_;
  site::Settings settings_;
  Slot upgraded_from_;  // To release 0.4. The archive's codes for a frame's time go by it.
  std::uint32_t boot_ = 0;
  CellFeeds& feed_;
  std::function<Station*(StationId)> find_;
  std::function<Station&(StationId)> find_plain_;
  Saver saver_;
  RivalChecker rivals_;
  Taps taps_{host_};
  Instant last_rival_at_;
  Instant sockets_read_at_;
  // Of this process, and of all that it hears, as when its machine is cut off.
  devices::PauseWatch pauses_, silences_;
  ClockTrust clock_{settings_.wait};
  SuspectFrames suspects_;
  int late_balance_ = 0;
  std::array<std::uint64_t, 2> fingerprint_key_;

  node::Metric &on_time_, &late_, &resent_;
};

}  // namespace meridian::concentrator
