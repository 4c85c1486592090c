#pragma once

#include <tsl/robin_map.h>

#include <map>

#include "frames/trimming.hpp"
#include "node/node.hpp"
#include "wire/feed_phasors.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

// Which frames go up although their slot isn't complete.
enum class Flush : std::uint8_t {
  none,
  many,  // Those of a feed so large that a replica needs the time to check them.
  all,
};

// Batches frames for the estimators whose turn it is. Each is packed once, beside the others of its slot, and
// what a replica is owed is the tails of some slots.
class Feed {
 public:
  Feed(node::Host& host, const site::Settings& settings);

  void on_link_up(NodeId estimator);
  void on_link_down(NodeId estimator) { replicas_.erase(estimator); }
  void on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted);
  void on_recall(NodeId estimator, wire::FeedRecall recall);
  void on_phasors(const wire::FeedPhasors& phasors);

  // Before a station's frames, and again whenever their configuration is another than the last.
  void announce(const frames::ConfigurationPtr& configuration);
  void forget(StationId station);
  // `on_time`: it may have come by t + W.
  void add(Instant now, const wire::FrameRecord& record, bool on_time);
  void set_stations(std::vector<wire::FeedStation> stations);
  // Sends to the replicas whose slot has become complete, and as `flush` says to all that would read the
  // frames so far. Call it every few milliseconds.
  void send_due(Instant now, Slot complete_through, Flush flush);
  // Every 50 ms or so.
  wire::Pressure review_pressure(Instant now);

  [[nodiscard]] std::size_t replicas_reached(Instant now) const;

  bool may_be_quiet = false;  // See wire::quiet_feed_heartbeat.

 private:
  struct Tail {
    Slot slot = 0;
    std::uint64_t first_run = 0;  // As in RecentSlot.
    std::size_t offset = 0;       // A run begins there.
  };
  using Tails = std::vector<Tail>;  // By slot, and one for each at most.

  struct Replica {
    wire::FeedWanted wanted;
    // A ring of the slots that it wanted when their time had come, under earlier words. Only an estimate's
    // author corrects it, so it needs late frames after it has given up the turn.
    std::vector<Slot> held;
    Tails live, late;
    Instant due = Instant::max();  // Of the first in `live` that a prompt correction is waiting for.
    bool urgent = false;
    bool backed_up = false;
    Instant drained, flushed, late_sent, last_sent, last_heard;
    Slot told_complete = 0;

    void hold(Slot slot) { held[slot % held.size()] = slot; }
    [[nodiscard]] bool holds(Slot slot) const { return held[slot % held.size()] == slot; }
    [[nodiscard]] bool takes(Slot slot) const { return wanted.wants(slot) || holds(slot); }
  };

  struct RecentSlot {
    Slot slot = -1;
    Bytes records;  // Packed, in runs.
    // The first tells this use from an earlier one for the same slot, before a step of the clock.
    std::uint64_t first_run = 0, last_run = 0;
    wire::PackedPlace place;
  };

  void begin_run(Instant now, RecentSlot& recent, bool on_time);
  static void owe(Tails& tails, const RecentSlot& recent, std::size_t offset);

  bool has_room(Instant now, NodeId estimator, Replica& replica);
  void send(Instant now, NodeId estimator, Replica& replica, Tails& tails);

  node::Host& host_;
  SlotRate rate_;
  Duration resend_span_;
  Instant last_run_at_;
  Duration prompt_cutoff_;  // After a slot's time.
  // What every replica has been sent of each station, oldest first.
  std::map<StationId, std::vector<frames::ConfigurationPtr>> configurations_;
  tsl::robin_map<wire::ConfigTag, frames::Trimmer> trimmers_;  // For some of those.
  std::map<NodeId, Replica> replicas_;
  std::vector<RecentSlot> recent_;  // As far back as frames can make corrections.
  wire::FeedStations stations_;
  Slot complete_through_ = 0;
  wire::Pressure pressure_ = wire::Pressure::calm;
  // It rises whenever what a replica wants or is owed changes. Only a run's first frame need look at that.
  std::uint64_t run_ = 1;
  Bytes records_, message_, trimmed_;  // Reused.
};

}  // namespace meridian::concentrator
