#include "simulation/world/scada.hpp"

#include <set>

namespace meridian::simulation {

Switches scada_word(const World& world, Slot slot) {
  const grid::Equipment& equipment = *world.model().network.equipment;
  const auto bus_of = [&](grid::SwitchIndex index) {
    return equipment.nodes[equipment.switches[index].from].bus;
  };
  std::set<grid::SwitchIndex> toggled;
  std::set<grid::BusIndex> split;
  for (const auto& plot : world.plots()) {
    if (!plot->active(slot) || plot->event.what == What::switching) continue;
    if (plot->event.what == What::bus_split) split.insert(plot->buses.begin(), plot->buses.end());
    if (plot->event.reported) toggled.insert(plot->switches.begin(), plot->switches.end());
  }
  // The switches take turns. Each change closes the next one, or opens the one that has been closed longest.
  for (const auto& plot : world.plots()) {
    if (!plot->active(slot) || plot->event.what != What::switching) continue;
    const auto count = std::ssize(plot->switches);
    const auto changes =
        std::llround(plot->event.changes_per_s * (slot - plot->from) / world.rate().per_second);
    const auto closed_max = std::min<long long>(20, count / 2);
    for (auto turn = std::max(0LL, changes / 2 - closed_max); turn < (changes + 1) / 2; ++turn) {
      if (const auto index = plot->switches[turn % count]; !split.contains(bus_of(index)))
        toggled.insert(index);
    }
  }
  return {toggled.begin(), toggled.end()};
}

grid::SwitchingState reported_state(const World& world, Slot slot) {
  std::vector<grid::Position> positions;
  for (const grid::SwitchIndex index : scada_word(world, slot - world.rate().slots_in(scada_delay))) {
    const bool was_closed = world.model().network.equipment->switches[index].closed;
    positions.push_back({grid::Device::switch_, index, was_closed ? 0.0 : 1.0});
  }
  return grid::SwitchingState(std::move(positions));
}

}  // namespace meridian::simulation
