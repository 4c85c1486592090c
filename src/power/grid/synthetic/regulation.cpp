#include "grid/synthetic/regulation.hpp"

#include <algorithm>
#include <map>

#include "grid/controls.hpp"

namespace meridian::grid {
namespace {

constexpr double transmission_kv_min = 100;

// A network transformer has one changer, on its high side, of ±10% in 32 steps. Step-up units have none. One
// bank in forty also regulates its angle.
void add_tap_changers(Network& network) {
  constexpr std::size_t banks_per_phase_shifter = 40;
  std::vector<double> highest_kv(network.buses.size());  // Of the windings that meet at a bus.
  for (const Branch& branch : network.branches)
    highest_kv[branch.to] = std::max(highest_kv[branch.to], network.buses[branch.from].base_kv);
  std::map<std::pair<std::int32_t, double>, std::size_t> banks;
  for (Branch& branch : network.branches) {
    const Bus& from = network.buses[branch.from];
    const Bus& to = network.buses[branch.to];
    if (!branch.transformer || from.base_kv < transmission_kv_min ||
        (to.base_kv < transmission_kv_min && !to.is_star()))
      continue;
    if (to.is_star() && from.base_kv < highest_kv[branch.to]) {
      branch.tap_range = Range{branch.tap, branch.tap};
      continue;
    }
    branch.tap_range = Range{0.9, 1.1};
    const std::size_t bank =
        banks.emplace(std::pair(from.substation, from.base_kv), banks.size()).first->second;
    if (bank % banks_per_phase_shifter == 0) branch.shift_range_rad = Range::around(0, to_radians(10));
  }
  for (const TapChanger& changer : find_tap_changers(network)) {
    Branch& branch = network.branches[changer.branch];
    if (changer.is_step_up) branch.tap_range = Range{branch.tap, branch.tap};
  }
}

// The shunts that hold the case's voltages are banks that can be switched off, with half as much again to
// spare. One load in thirty has a capacitor that is off in the case.
void add_switched_shunts(Network& network) {
  constexpr int loads_per_capacitor = 30;
  constexpr double capacitor_mvar = 25;
  int loads = 0;
  for (Bus& bus : network.buses) {
    double whole_mvar =
        std::copysign(std::ceil(1.5 * std::abs(bus.shunt_pu.imag()) * network.base_mva), bus.shunt_pu.imag());
    if (whole_mvar == 0 && bus.load_pu != Complex{} && loads++ % loads_per_capacitor == 0)
      whole_mvar = capacitor_mvar;
    const double whole_pu = whole_mvar / network.base_mva;
    if (whole_pu != 0) bus.shunt_range_pu = Range{std::min(whole_pu, 0.0), std::max(whole_pu, 0.0)};
  }
}

}  // namespace

void add_regulation(Network& network) {
  add_tap_changers(network);
  add_switched_shunts(network);
}

}  // namespace meridian::grid
