#include "estimation/screening/mute_stations.hpp"

#include <algorithm>
#include <ranges>

#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {

std::vector<StationIndex> find_mute_stations(const Layout& layout, std::span<const Complex> values_pu,
                                             std::span<const ChannelIndex> small_currents,
                                             const Selection& selection) {
  constexpr int contradicted_min = 3;
  const auto is_mute = [&](ChannelIndex channel) {
    if (!selection.in_use(channel)) return true;
    const double squared = std::norm(values_pu[channel]);
    if (layout.idle_limits[channel] < 0) return squared > square(live_voltage_min_pu);  // A voltage.
    return squared <= layout.idle_limits[channel] &&
           layout.idle_models[channel].score_from_nothing(values_pu[channel]) <= alarm_score;
  };
  const auto should_flow = [&](ChannelIndex channel) {
    const Meter& meter = layout.meters[channel];
    return meter.is_current() && selection.in_use(channel) && selection.closed(meter.branch) &&
           layout.branches[meter.branch].usual_flow_squared > square(small_flow_pu);
  };
  const auto is_contradicted = [&](ChannelIndex channel) {
    return should_flow(channel) &&
           flow_on(layout, selection, values_pu, layout.meters[channel].branch) == Flow::flowing;
  };
  std::vector<StationIndex> mute;
  int contradicted = 0;
  StationIndex station = -1;
  for (const ChannelIndex small : small_currents) {
    if (small < layout.first_channels[station + 1]) continue;
    while (layout.first_channels[station + 1] <= small) ++station;
    const auto [first, last] = layout.channels_of(station);
    const auto channels = std::views::iota(first, last);
    if (!std::ranges::all_of(channels, is_mute) || std::ranges::none_of(channels, should_flow) ||
        layout.is_signed(station))
      continue;
    mute.push_back(station);
    contradicted += std::ranges::any_of(channels, is_contradicted) ? 1 : 0;
  }
  if (contradicted < contradicted_min) mute.clear();
  return mute;
}

}  // namespace meridian::estimation
