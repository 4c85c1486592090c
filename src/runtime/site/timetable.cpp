#include "site/timetable.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

namespace meridian::site {

std::span<const ModelVersion> Timetable::from(Slot slot) const {
  const auto later = std::ranges::upper_bound(versions_, slot, {}, &ModelVersion::from_slot);
  return {later != versions_.begin() ? std::prev(later) : later, versions_.end()};
}

std::span<const ModelVersion> Timetable::between(Slot first, Slot last) const {
  return {from(first).data(), from(last).data() + 1};
}

Slot Timetable::next_change_after(Slot slot) const {
  const auto versions = from(slot);
  return versions.size() > 1 ? versions[1].from_slot : std::numeric_limits<Slot>::max();
}

const grid::Station* Timetable::station_from(StationId id, Slot slot) const {
  for (const ModelVersion& version : from(slot)) {
    if (const grid::StationIndex index = version.model->find_station(id); index >= 0)
      return &version.model->stations[index];
  }
  return nullptr;
}

std::vector<const grid::Station*> Timetable::stations_from(Slot slot) const {
  std::map<StationId, const grid::Station*> by_id;
  for (const ModelVersion& version : from(slot)) {
    for (const grid::Station& station : version.model->stations) by_id.emplace(station.id, &station);
  }
  const auto stations = std::views::values(by_id);
  return {stations.begin(), stations.end()};
}

const grid::Model& Timetable::largest() const {
  const auto channels = [](const ModelVersion& version) { return version.model->channels.size(); };
  return *std::ranges::max_element(versions_, {}, channels)->model;
}

}  // namespace meridian::site
