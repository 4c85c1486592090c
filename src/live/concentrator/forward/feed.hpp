#pragma once

#include <map>

#include "frames/station_configuration.hpp"
#include "node/node.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

// Batches frames for the estimators whose turn it is.
class Feed {
 public:
  Feed(node::Host& host, const site::Settings& settings);

  void on_link_up(NodeId estimator);
  void on_link_down(NodeId estimator) { replicas_.erase(estimator); }
  void on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted);
  void on_recall(NodeId estimator, wire::FeedRecall recall);

  // Before a station's frames, and again whenever their configuration is another than the last.
  void announce(const frames::ConfigurationPtr& configuration);
  void forget(StationId station) { configurations_.erase(station); }
  // `on_time`: it may have come by t + W.
  void add(Instant now, const wire::FrameRecord& record, bool on_time);
  void set_stations(std::vector<wire::FeedStation> stations);
  // Sends to the replicas whose slot has become complete, and with `flush` to all that would read the frames
  // so far. Call it every few milliseconds.
  void send_due(Instant now, Slot complete_through, bool flush);
  // Every 50 ms or so.
  wire::Pressure review_pressure() { return pressure_ = gauge_.read(host_.steady_time()); }

  [[nodiscard]] std::size_t replicas_reached(Instant now) const;

 private:
  struct Replica {
    wire::FeedWanted wanted;
    // By turn. Only an estimate's author corrects it, so it needs late frames after it has given up the turn.
    std::array<Slot, wire::feed_turns> wanted_through{};
    Bytes live, late;                   // Records that wait to be sent.
    std::optional<Slot> first_awaited;  // The earliest in `live`.
    Instant due = Instant::max();       // Of the first in `live` that a prompt correction is waiting for.
    bool urgent = false;
    bool backed_up = false;
    Instant drained, sifted, flushed, late_sent, last_sent, last_heard;
    Slot told_complete = 0;
  };

  struct RecentSlot {
    Slot slot = -1;
    Bytes records;
  };

  void add_recent(Instant now, Replica& replica, const wire::FeedWanted& before);
  void drop_stale(Instant now, Replica& replica) const;
  bool has_room(Instant now, NodeId estimator, Replica& replica);
  void send(Instant now, NodeId estimator, Replica& replica, Bytes& records);

  node::Host& host_;
  SlotRate rate_;
  Duration resend_span_;
  Duration prompt_cutoff_;  // After a slot's time.
  // What every replica has been sent of each station, oldest first.
  std::map<StationId, std::vector<frames::ConfigurationPtr>> configurations_;
  std::map<NodeId, Replica> replicas_;
  std::vector<RecentSlot> recent_;  // As far back as frames can make corrections.
  wire::FeedStations stations_;
  Slot complete_through_ = 0;
  wire::PressureGauge gauge_;
  wire::Pressure pressure_ = wire::Pressure::calm;
  Bytes message_;
};

}  // namespace meridian::concentrator
