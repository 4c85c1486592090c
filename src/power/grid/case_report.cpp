#include "grid/case_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "grid/base_values.hpp"
#include "grid/controls.hpp"
#include "grid/disjoint_sets.hpp"
#include "grid/equipment/equipment.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

constexpr double tie_impedance_max_pu = 1e-4;
constexpr double mismatch_of_note_mva = 1;
constexpr double mismatch_of_concern_mva = 20;  // Rounded voltages alone seldom leave so much.
constexpr std::size_t mismatches_shown = 5;

std::string describe_contents(const Network& network) {
  const auto count = [](const auto& items, auto which) { return std::ranges::count_if(items, which); };
  std::string text = fmt::format(
      "{} buses in {} substations: {} with zero injection, {} isolated\n"
      "{} branches: {} transformers, {} out of service\n"
      "{} generators: {} in service\n",
      network.buses.size(), buses_by_substation(network).size(), count(network.buses, &Bus::zero_injection),
      count(network.buses, [](const Bus& bus) { return bus.type == BusType::isolated; }),
      network.branches.size(), count(network.branches, &Branch::transformer),
      std::ssize(network.branches) - count(network.branches, &Branch::in_service), network.generators.size(),
      count(network.generators, &Generator::in_service));
  if (const auto& equipment = network.equipment) {
    const Topology topology(network);
    const auto is_fed = [&](BusIndex bus) {
      return std::ranges::any_of(topology.ends_at(bus), [&](const BranchEnd& end) {
        return network.branches[end.branch].in_service;
      });
    };
    text += fmt::format("{} nodes and {} switches, {} of them open; {} buses have a branch in service\n",
                        equipment->nodes.size(), equipment->switches.size(),
                        std::ssize(equipment->switches) - count(equipment->switches, &Switch::closed),
                        count(std::views::iota(0, static_cast<BusIndex>(network.buses.size())), is_fed));
  }
  const std::vector<TapChanger> changers = find_tap_changers(network);
  text +=
      fmt::format("Taken to move: {} taps, {} phase shifters and {} shunts\n",
                  count(changers, [](const TapChanger& one) { return !one.tap.is_fixed(); }),
                  count(changers, [](const TapChanger& one) { return !one.shift_rad.is_fixed(); }),
                  count(network.buses, [](const Bus& bus) { return !susceptance_range_pu(bus).is_fixed(); }));
  if (const auto unstated = count(network.buses, [](const Bus& bus) { return bus.base_kv == 0; });
      unstated > 0) {
    text += fmt::format(
        "{} buses have no base voltage; simulated stations take it for {} kV, and real ones need it\n",
        unstated, assumed_base_kv);
  }
  return text;
}

bool holds_a_solution(const Network& network) {
  return std::ranges::any_of(network.buses, [](const Bus& bus) { return bus.voltage_pu.imag() != 0; });
}

std::string describe_mismatch(const Network& network) {
  if (!holds_a_solution(network)) {
    return "Mismatch: the file holds no solution (every angle is 0), so there is nothing to check against\n";
  }
  const std::vector<Mismatch> ranked = ranked_mismatches(network);
  const std::size_t large = std::ranges::count_if(
      ranked, [](const Mismatch& mismatch) { return std::abs(mismatch.power_mva) > mismatch_of_note_mva; });
  std::string text = fmt::format(
      "Mismatch at the file's voltages: largest {:.3f} MVA, median {:.3f} MVA; {} buses over {} MVA\n",
      std::abs(ranked.front().power_mva), std::abs(ranked[ranked.size() / 2].power_mva), large,
      mismatch_of_note_mva);
  for (const auto& [index, power] : std::span(ranked).first(std::min(large, mismatches_shown))) {
    const Bus& bus = network.buses[index];
    text += fmt::format("  bus {:<8} {:<24} {:+10.2f} MW {:+10.2f} Mvar\n", bus.number, bus.name,
                        power.real(), power.imag());
  }
  if (large > 0)
    text += "  Either the file's voltages are rounded, stale or unsolved, or the model differs there.\n";
  return text;
}

std::string describe_power_flow(const Network& network) {
  const PowerFlowResult flow = PowerFlow().solve(network);
  if (!flow.converged) return "Power flow: no solution found; the case can be estimated, but not simulated\n";
  std::vector<double> live;
  for (const Complex voltage : flow.voltages_pu) {
    if (voltage != Complex{}) live.push_back(std::abs(voltage));
  }
  if (live.empty()) return "Power flow: no generator is in service\n";
  return fmt::format(
      "Power flow: converges, with voltages from {:.3f} to {:.3f} pu; {} islands, {} dead buses\n",
      std::ranges::min(live), std::ranges::max(live), flow.island_converged.size(),
      network.buses.size() - live.size());
}

}  // namespace

std::vector<std::int32_t> tied_groups(const Network& network) {
  DisjointSets tied(network.buses.size());
  for (const Branch& branch : network.branches) {
    if (branch.in_service && std::abs(branch.impedance_pu) <= tie_impedance_max_pu)
      tied.join(branch.from, branch.to);
  }
  return tied.labels();
}

std::vector<Complex> mismatches_of_tied_groups(const Network& network) {
  std::vector<Complex> mismatches_pu = mismatches_at_stored_voltages(network);
  const std::vector<std::int32_t> groups = tied_groups(network);
  std::vector<Complex> by_group_pu(groups.size());
  for (std::size_t bus = 0; bus < groups.size(); ++bus) by_group_pu[groups[bus]] += mismatches_pu[bus];
  for (std::size_t bus = 0; bus < groups.size(); ++bus) mismatches_pu[bus] = by_group_pu[groups[bus]];
  return mismatches_pu;
}

std::optional<std::string> note_on_mismatch(const Network& network) {
  if (!holds_a_solution(network)) return std::nullopt;
  const Mismatch worst = ranked_mismatches(network).front();
  if (std::abs(worst.power_mva) < mismatch_of_concern_mva) return std::nullopt;
  return fmt::format(
      "bus {} is {:.0f} MVA out of balance at the case's own voltages; `meridian import` says more",
      network.buses[worst.bus].number, std::abs(worst.power_mva));
}

std::vector<Mismatch> ranked_mismatches(const Network& network) {
  const std::vector<Complex> by_bus = mismatches_of_tied_groups(network);
  const std::vector<std::int32_t> groups = tied_groups(network);
  std::vector<Mismatch> ranked;
  for (BusIndex bus = 0; bus < std::ssize(groups); ++bus) {
    if (groups[bus] == std::ssize(ranked)) ranked.push_back({bus, by_bus[bus] * network.base_mva});
  }
  std::ranges::stable_sort(ranked, std::greater(),
                           [](const Mismatch& mismatch) { return std::abs(mismatch.power_mva); });
  return ranked;
}

std::string describe_case(const ImportedCase& imported) {
  const Network& network = imported.network;
  std::string text =
      fmt::format("{}, {} MVA base, {} Hz\n", imported.format, network.base_mva, network.nominal_hz);
  text += describe_contents(network);
  for (const std::string& note : imported.notes) text += "Note: " + note + '\n';
  return text + describe_mismatch(network) + describe_power_flow(network);
}

}  // namespace meridian::grid
