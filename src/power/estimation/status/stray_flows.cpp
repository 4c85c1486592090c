#include "estimation/status/stray_flows.hpp"

#include <set>

namespace meridian::estimation {

bool flow_misses(Complex flow_pu, Complex read_pu) {
  constexpr double miss_min_pu = 0.05;
  constexpr double miss_share_min = 0.1;  // Five sigmas of the default model error.
  return size_of(flow_pu - read_pu) > miss_min_pu + miss_share_min * size_of(read_pu);
}

std::vector<BranchIndex> stray_flows(const Layout& layout, const Selection& selection,
                                     std::span<const Complex> values_pu,
                                     std::span<const BusIndex> signed_valued, const State& state) {
  const auto voltage_at = [&](NodeIndex node) {
    return node < layout.bus_count ? state.buses[node].voltage_pu
                                   : state.inner_voltages_pu[node - layout.bus_count];
  };
  // A flow that has no value is NaN, and passes.
  const auto is_missed = [&](ChannelIndex current) {
    const EndModel& end = layout.end_model(layout.meters[current]);
    const Complex flow_pu = end.own * voltage_at(end.node) + end.mutual * voltage_at(end.far_node);
    const bool counts = layout.meters[current].is_signed ? selection.was_delivered(current)
                                                         : selection.standing(current) == Standing::used;
    return counts && flow_misses(flow_pu, values_pu[current]);
  };
  std::set<BranchIndex> stray;
  for (const BusIndex bus : signed_valued) {
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      if (selection.closed(end.branch) && std::ranges::any_of(layout.currents_on[end.branch], is_missed))
        stray.insert(end.branch);
    }
  }
  return {stray.begin(), stray.end()};
}

}  // namespace meridian::estimation
