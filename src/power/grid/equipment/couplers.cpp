#include "grid/equipment/couplers.hpp"

#include "grid/equipment/equipment.hpp"

namespace meridian::grid {

std::vector<std::pair<BusIndex, BusIndex>> couplers_of(const Network& network) {
  std::vector<std::pair<BusIndex, BusIndex>> couplers;
  if (!network.equipment) return couplers;
  for (const Switch& one : network.equipment->switches) {
    const BusIndex from = network.equipment->nodes[one.from].bus, to = network.equipment->nodes[one.to].bus;
    if (from != to && std::min(from, to) >= 0) couplers.emplace_back(from, to);
  }
  return couplers;
}

}  // namespace meridian::grid
