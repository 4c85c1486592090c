#pragma once

#include <map>

#include "node/node.hpp"

namespace meridian::store {

// A station as the last model that gave it some concentrator had it, and when that model was replaced.
struct FormerRoute {
  grid::Station station;
  Slot until = 0;
};
using FormerRoutes = std::map<std::pair<std::string, StationId>, FormerRoute>;  // By concentrator too.

// Frames may wait on a concentrator's disk for much longer than a site keeps their model at hand. This reads
// the replaced models, on a thread of its own, as each is megabytes.
class FormerRouteReader {
 public:
  FormerRouteReader(node::Host& host, std::function<void(FormerRoutes)> on_read)
      : worker_(host.make_worker("routes", 1, node::Priority::normal)), on_read_(std::move(on_read)) {}

  // Does nothing unless the models in force since `oldest` have changed.
  void read(const site::SitePtr& site, Slot oldest);

 private:
  using Models = std::vector<std::pair<Digest, Slot>>;  // Each with its end, the oldest first.

  node::Worker& worker_;
  std::function<void(FormerRoutes)> on_read_;
  Models models_;
};

}  // namespace meridian::store
