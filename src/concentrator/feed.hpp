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
  Feed(node::Host& host, SlotRate rate);

  void on_link_up(NodeId estimator);
  void on_link_down(NodeId estimator) { replicas_.erase(estimator); }
  void on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted);

  void add(Instant now, const wire::FrameRecord& record, const frames::ConfigurationPtr& configuration);
  void set_stations(std::vector<wire::FeedStation> stations);
  // Sends what is due, and asks to be woken for the rest.
  void send_due(Instant now, Slot complete_through);

  [[nodiscard]] std::size_t replicas_reached() const { return replicas_.size(); }

 private:
  struct Replica {
    wire::FeedWanted wanted;
    Bytes live, late;  // Records that wait to be sent.
    Instant live_since, late_since, last_sent;
    Slot told_complete = 0;
    std::unordered_map<StationId, std::deque<wire::ConfigTag>> configurations;
  };

  struct RecentSlot {
    Slot slot = -1;
    Bytes records;
    std::vector<frames::ConfigurationPtr> configurations;  // One for each record.
  };

  void queue(Instant now, NodeId estimator, Replica& replica, const wire::FrameRecord& record,
             const frames::StationConfiguration& configuration);
  void send(Instant now, NodeId estimator, Replica& replica, Bytes& records);

  node::Host& host_;
  SlotRate rate_;
  std::map<NodeId, Replica> replicas_;
  std::vector<RecentSlot> recent_;
  wire::FeedStations stations_;
  Slot complete_through_ = 0;
  Bytes message_;
};

}  // namespace meridian::concentrator
