#include "estimation/screening/mute_stations.hpp"

#include <algorithm>
#include <ranges>

#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {

void exclude_mute_stations(const Layout& layout, std::span<const Complex> values_pu, Selection& selection) {
  constexpr int contradicted_min = 3;
  const auto is_mute = [&](ChannelIndex channel) {
    if (!selection.in_use(channel)) return true;
    return layout.meters[channel].is_current()
               ? layout.idle_models[channel].score_from_nothing(values_pu[channel]) <= alarm_score
               : std::norm(values_pu[channel]) > square(live_voltage_min_pu);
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
  for (StationIndex station = 0; station + 1 < std::ssize(layout.first_channels); ++station) {
    const auto [first, last] = layout.channels_of(station);
    const auto channels = std::views::iota(first, last);
    if (!std::ranges::all_of(channels, is_mute) || std::ranges::none_of(channels, should_flow) ||
        layout.is_signed(station))
      continue;
    mute.push_back(station);
    contradicted += std::ranges::any_of(channels, is_contradicted) ? 1 : 0;
  }
  if (contradicted < contradicted_min) return;
  for (const StationIndex station : mute)
    selection.demote_station(station, Standing::excluded, Reason::residual);
}

}  // namespace meridian::estimation
