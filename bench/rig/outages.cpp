#include "rig/outages.hpp"

namespace meridian::bench {

Outages::Outages(const site::Site& site) : wait_(site.settings.wait) {
  for (const site::NodeSpec& node : site.nodes) names_[node.id] = node.name;
}

void Outages::begin(NodeId concentrator, Instant time) {
  const std::scoped_lock lock(mutex_);
  outages_.push_back({names_[concentrator], time});
}

void Outages::end(NodeId concentrator, Instant time) {
  const std::scoped_lock lock(mutex_);
  for (Outage& outage : outages_) {
    if (outage.concentrator == names_[concentrator] && outage.until == Instant::max()) outage.until = time;
  }
}

bool Outages::leaves_no_excuse(const grid::Station& station, Instant time) const {
  const std::scoped_lock lock(mutex_);
  std::set<std::string_view> out;
  for (const Outage& outage : outages_) {
    if (time + wait_ < outage.from || time >= outage.until ||
        std::ranges::count(station.concentrators, outage.concentrator) == 0)
      continue;
    if (time < outage.from + failover_time) return false;
    out.insert(outage.concentrator);
  }
  return !out.empty() && out.size() < station.concentrators.size();
}

}  // namespace meridian::bench
