#include "frames/device_failover.hpp"

#include <algorithm>

namespace meridian::frames {

void DeviceFailover::set_site(const site::Site& site, Slot present) {
  devices_.clear();
  for (const grid::Station& station : site.ready_model_at(present)->stations) {
    if (station.address.empty()) continue;
    Device& device = devices_.emplace_back(Device{station.id, station.paths});
    for (const std::string& name : station.concentrators) {
      const site::NodeSpec* node = site.find_node(name);
      if (node == nullptr || node->banned) continue;
      (node->draining ? device.draining : device.concentrators).push_back(node->id);
    }
  }
  changed_ = true;
}

void DeviceFailover::on_stations(NodeId concentrator, const wire::FeedStations& stations) {
  std::vector<StationId>& delivered = delivered_[concentrator];
  delivered.clear();
  for (const wire::FeedStation& station : stations.stations) delivered.push_back(station.station);
  std::ranges::sort(delivered);
  changed_ = true;
}

void DeviceFailover::forget(NodeId concentrator) {
  changed_ |= delivered_.erase(concentrator) > 0;
  told_.erase(concentrator);
  untold_.erase(concentrator);
}

std::vector<std::pair<NodeId, wire::FeedStandIn>> DeviceFailover::take_changes(
    const std::function<bool(NodeId)>& may_tell) {
  if (std::exchange(changed_, false)) plan();
  std::vector<std::pair<NodeId, wire::FeedStandIn>> changes;
  for (const auto& [concentrator, stations] : untold_) {
    if (may_tell(concentrator)) changes.push_back({concentrator, {told_[concentrator] = stations}});
  }
  for (const auto& [concentrator, stand_in] : changes) untold_.erase(concentrator);
  return changes;
}

void DeviceFailover::plan() {
  untold_.clear();
  if (devices_.empty()) return;
  std::map<NodeId, std::vector<StationId>> wanted;
  for (const Device& device : devices_) {
    const auto delivers = [&](NodeId concentrator) {
      const auto found = delivered_.find(concentrator);
      return found != delivered_.end() && std::ranges::binary_search(found->second, device.station);
    };
    const auto paths = std::ranges::count_if(device.concentrators, delivers);
    const auto is_heard = [&](NodeId concentrator) { return delivered_.contains(concentrator); };
    if (paths == 0 && std::ranges::any_of(device.concentrators, is_heard)) {
      for (const NodeId concentrator : device.draining) wanted[concentrator].push_back(device.station);
    }
    int better = 0;
    for (const NodeId concentrator : device.concentrators) {
      if (better >= device.paths) break;
      if (paths < device.paths || delivers(concentrator)) wanted[concentrator].push_back(device.station);
      if (better == 0 && (paths == 0 || delivers(concentrator)))
        wanted[concentrator].push_back(device.station);
      better += delivers(concentrator) ? 1 : 0;
    }
  }
  for (const auto& [concentrator, delivered] : delivered_) {
    const auto told = told_.find(concentrator);
    if (told == told_.end() || told->second != wanted[concentrator])
      untold_[concentrator] = std::move(wanted[concentrator]);
  }
}

}  // namespace meridian::frames
