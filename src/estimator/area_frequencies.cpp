#include "estimator/area_frequencies.hpp"

#include <algorithm>
#include <cmath>
#include <map>

namespace meridian::estimator {
namespace {

float median(std::vector<float>& values) {
  if (values.empty()) return no_value;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return values.size() % 2 == 1 ? *middle : (*middle + *std::max_element(values.begin(), middle)) / 2;
}

std::vector<std::int32_t> channels_used_by_station(const grid::Model& model, const estimation::State& state) {
  std::vector<std::int32_t> used(model.stations.size());
  std::ranges::transform(model.stations, used.begin(), &grid::Station::channel_count);
  for (const estimation::Finding& finding : state.findings) {
    if (finding.verdict == estimation::Verdict::flagged) continue;
    if (finding.subject == estimation::Subject::station) used[finding.index] = 0;
    if (finding.subject == estimation::Subject::channel) --used[model.channels[finding.index].station];
  }
  return used;
}

}  // namespace

std::vector<wire::AreaFrequency> area_frequencies(const SlotInput& input, const estimation::State& state) {
  struct Area {
    estimation::BusStatus worst = estimation::BusStatus::anchored;
    std::vector<float> hz;
    std::vector<float> hz_per_s;
  };
  const grid::Model& model = *input.model;
  const std::vector<std::int32_t> used = channels_used_by_station(model, state);
  std::map<std::int32_t, Area> areas;
  for (std::size_t station = 0; station < used.size(); ++station) {
    const StationFrequency& frequency = input.frequencies[station];
    if (used[station] <= 0 || !std::isfinite(frequency.hz)) continue;
    const grid::BusIndex bus = model.channels[model.stations[station].first_channel].bus;
    Area& area = areas[model.network.buses[bus].area];
    area.worst = std::max(area.worst, state.buses[bus].status);
    area.hz.push_back(frequency.hz);
    if (std::isfinite(frequency.hz_per_s)) area.hz_per_s.push_back(frequency.hz_per_s);
  }

  std::vector<wire::AreaFrequency> frequencies;
  frequencies.reserve(areas.size());
  for (auto& [number, area] : areas) {
    frequencies.push_back({number, area.worst, median(area.hz), median(area.hz_per_s)});
  }
  return frequencies;
}

}  // namespace meridian::estimator
