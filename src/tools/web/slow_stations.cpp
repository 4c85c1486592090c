#include "web/slow_stations.hpp"

#include <algorithm>
#include <numeric>

namespace meridian::web {

void SlowStations::note(const client::Estimate& estimate) {
  for (auto& [id, station] : stations_) station.is_due = true;
  for (const wire::NamedFinding& finding : estimate.findings) {
    if (finding.reason == estimation::Reason::not_due) stations_[finding.station].is_due = false;
  }
  for (auto& [id, station] : stations_) {
    if (station.is_due) station.before = std::exchange(station.last, {});
  }
  for (const wire::NamedFinding& finding : estimate.findings) {
    const auto found = stations_.find(finding.station);
    if (found != stations_.end() && found->second.is_due) found->second.last.push_back(finding);
  }
}

SlowStations::Findings SlowStations::carried() const {
  Findings carried;
  for (const auto& entry : stations_) {
    const Station& station = entry.second;
    if (station.is_due) continue;
    std::ranges::copy_if(station.last, std::back_inserter(carried), [&](const wire::NamedFinding& finding) {
      return std::ranges::count(station.before, finding.verdict, &wire::NamedFinding::verdict) > 0;
    });
  }
  return carried;
}

Slot last_due_slot(const grid::Station& station, SlotRate rate, Slot slot) {
  return slot - slot % (rate.per_second / std::gcd(rate.per_second, station.rate));
}

}  // namespace meridian::web
