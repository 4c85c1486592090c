#pragma once

#include <map>

#include "node/node.hpp"
#include "wire/stand_in_waits.hpp"

namespace meridian::store {

inline void pass_on(node::Host& host, node::Peer from, wire::NewestOnly word) {
  const NodeId to = std::exchange(word.concentrator, static_cast<NodeId>(from.id));
  host.send({Role::concentrator, to}, word);
}

// A store's part in wire::StandInWaits.
class WaitingStandIns {
 public:
  explicit WaitingStandIns(node::Host& host) : host_(host) {}

  void on_message(node::Peer from, const wire::StandInWaits& waits) {
    const Duration now = host_.steady_time();
    for (const StationId station : waits.stations) told_[station] = {from.id, now};
    if (!waits.stations.empty()) return;
    wire::StandInWaits others;
    for (const auto& [station, told] : told_) {
      if (told.by != from.id && now - told.at < 3 * wire::StandInWaits::interval)
        others.stations.push_back(station);
    }
    if (!others.stations.empty()) host_.send(from, others);
  }

 private:
  struct Told {
    std::uint32_t by = 0;
    Duration at{};
  };

  node::Host& host_;
  std::map<StationId, Told> told_;
};

}  // namespace meridian::store
