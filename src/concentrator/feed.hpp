#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "frames/station_configuration.hpp"
#include "node/node.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

// Batches frames for the estimators whose turn it is.
class Feed {
 public:
  // Kept for each station by the caller, so that a frame needs no look-up to know that every replica has its
  // configuration.
  struct Announced {
    wire::ConfigTag tag = 0;
    std::uint64_t epoch = 0;
  };

  Feed(node::Host& host, SlotRate rate);

  void on_link_up(NodeId estimator);
  void on_link_down(NodeId estimator) { replicas_.erase(estimator); }
  void on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted);

  // `on_time`: it may have come by t + W.
  void add(Instant now, const wire::FrameRecord& record, const frames::ConfigurationPtr& configuration, Announced& announced, bool on_time);
  void set_stations(std::vector<wire::FeedStation> stations);
  // Sends to the replicas whose slot has become complete, and with `flush` to all that have frames waiting. Call it
  // every few milliseconds.
  void send_due(Instant now, Slot complete_through, bool flush);

  [[nodiscard]] std::size_t replicas_reached(Instant now) const;

 private:
  struct Replica {
    wire::FeedWanted wanted;
    Bytes live, late;  // Records that wait to be sent.
    bool urgent = false;
    Instant late_sent, last_sent, last_heard;
    Slot told_complete = 0;
    std::unordered_map<StationId, std::deque<wire::ConfigTag>> configurations;
  };

  struct RecentSlot {
    Slot slot = -1;
    Bytes records;
    std::vector<frames::ConfigurationPtr> configurations;  // One for each record.
  };

  void announce(NodeId estimator, Replica& replica, const frames::StationConfiguration& configuration);
  void send(Instant now, NodeId estimator, Replica& replica, Bytes& records);

  node::Host& host_;
  SlotRate rate_;
  std::uint64_t epoch_ = 1;  // Changes when a replica may have come to lack a configuration.
  std::map<NodeId, Replica> replicas_;
  std::vector<RecentSlot> recent_;
  wire::FeedStations stations_;
  Slot complete_through_ = 0;
  Bytes message_;
};

}  // namespace meridian::concentrator
