#include "grid/controls.hpp"

#include <algorithm>

#include "grid/equipment/equipment.hpp"

namespace meridian::grid {
namespace {

constexpr double machine_kv_max = 35;

Range holding(Range range, double setting) {
  if (range.is_fixed()) return {setting, setting};
  return {std::min(range.least, setting), std::max(range.most, setting)};
}

bool is_tertiary(const Bus& end, const Bus& other) { return other.is_star() && end.base_kv < machine_kv_max; }

bool is_vector_group(double shift_rad) {
  return std::abs(std::remainder(shift_rad, to_radians(30))) < to_radians(0.001);
}

}  // namespace

std::vector<bool> generator_terminals(const Network& network) {
  std::vector<double> capacities_pu(network.buses.size(), no_value);
  for (const Generator& generator : network.generators) {
    double& capacity_pu = capacities_pu[generator.bus];
    capacity_pu =
        std::fmax(capacity_pu, 0) + std::max({0.0, generator.power_max_pu, generator.power_pu.real()});
  }
  std::vector<bool> terminals(network.buses.size());
  for (std::size_t bus = 0; bus < terminals.size(); ++bus) {
    terminals[bus] = network.buses[bus].base_kv < machine_kv_max &&
                     capacities_pu[bus] >= network.buses[bus].load_pu.real();
  }
  for (const Branch& branch : network.branches) {
    if (!branch.transformer) terminals[branch.from] = terminals[branch.to] = false;
  }
  return terminals;
}

std::vector<TapChanger> find_tap_changers(const Network& network) {
  const std::vector<bool> terminals = generator_terminals(network);
  std::vector<TapChanger> changers;
  for (BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
    const Branch& branch = network.branches[index];
    const Bus& from = network.buses[branch.from];
    const Bus& to = network.buses[branch.to];
    const Range tap = branch.tap_range.value_or(
        Range::around(branch.tap, branch.transformer ? default_tap_reach * branch.tap : 0));
    const Range shift_rad = branch.shift_range_rad.value_or(
        Range::around(branch.shift_rad, is_vector_group(branch.shift_rad) ? 0 : default_shift_reach_rad));
    if (tap.is_fixed() && shift_rad.is_fixed()) continue;
    changers.push_back({.branch = index,
                        .tap = holding(tap, branch.tap),
                        .shift_rad = holding(shift_rad, branch.shift_rad),
                        .is_step_up = !branch.tap_range && shift_rad.is_fixed() &&
                                      (terminals[branch.from] || terminals[branch.to] ||
                                       is_tertiary(from, to) || is_tertiary(to, from))});
  }
  if (!network.equipment) return changers;
  for (const Tap& tap : network.equipment->taps) {
    if (!tap.steps.has(tap.steps.position)) continue;
    const Complex present_pu = tap.steps.at(tap.steps.position).impedance_pu;
    for (TapChanger& changer : std::ranges::equal_range(changers, tap.branch, {}, &TapChanger::branch)) {
      for (const TapStep& step : tap.steps.values)
        changer.impedance_reach =
            std::fmax(changer.impedance_reach, std::abs(step.impedance_pu / present_pu - 1.0));
    }
  }
  return changers;
}

Range susceptance_range_pu(const Bus& bus) {
  const double modelled_pu = bus.shunt_pu.imag();
  return holding(bus.shunt_range_pu.value_or(Range::around(modelled_pu, std::abs(modelled_pu))), modelled_pu);
}

Branch with_inner_voltage(Branch branch, Complex from_pu, Complex inner_pu) {
  const Complex move = from_pu / inner_pu;
  branch.tap *= std::abs(move);
  branch.shift_rad += std::arg(move);
  return branch;
}

}  // namespace meridian::grid
