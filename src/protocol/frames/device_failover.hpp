#pragma once

#include <functional>
#include <map>

#include "site/site.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::frames {

// A plain device doesn't choose its concentrators, and concentrators don't talk to each other. So each
// estimator, which hears them all, tells those further down a device's list when to stand in.
class DeviceFailover {
 public:
  void set_site(const site::Site& site, Slot present);  // Again whenever another model takes effect.
  void on_stations(NodeId concentrator, const wire::FeedStations& stations);
  // Its link has come up or gone down, or it has fallen silent. Pass its stations again when it is heard.
  void forget(NodeId concentrator);

  // The messages to send now. Those for a concentrator that `may_tell` rules out wait for a later call. Costs
  // nothing unless something has changed.
  std::vector<std::pair<NodeId, wire::FeedStandIn>> take_changes(const std::function<bool(NodeId)>& may_tell =
                                                                     [](NodeId) { return true; });

 private:
  struct Device {
    StationId station = 0;
    int paths = 0;
    std::vector<NodeId> concentrators;
    std::vector<NodeId> draining;  // The others on its list, but for banned ones.
  };

  void plan();

  std::vector<Device> devices_;
  std::map<NodeId, std::vector<StationId>> delivered_;  // Sorted.
  std::map<NodeId, std::vector<StationId>> told_, untold_;
  bool changed_ = false;
};

}  // namespace meridian::frames
