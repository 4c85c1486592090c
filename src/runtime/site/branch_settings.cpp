#include "site/branch_settings.hpp"

#include <algorithm>

#include "tables/text.hpp"

namespace meridian::site {
namespace {

using Circuits = std::vector<MeantBranch::Circuit>;

// In the order of the case.
std::vector<grid::BranchIndex> joining(const BranchName& name, const grid::Topology& topology) {
  std::vector<grid::BranchIndex> branches;
  const grid::BusIndex bus = topology.find_bus(name.bus), far_bus = topology.find_bus(name.to_bus);
  if (bus < 0) return branches;
  for (const grid::BranchEnd& end : topology.ends_at(bus)) {
    if (end.far_bus == far_bus) branches.push_back(end.branch);
  }
  return branches;
}

Circuits circuits_of(const std::vector<grid::BranchIndex>& branches, const grid::Network& network) {
  Circuits circuits;
  for (const grid::BranchIndex index : branches)
    circuits.push_back({network.branches[index], network.buses[network.branches[index].from].number});
  return circuits;
}

// Positions of those with this name. An empty one fits all.
std::vector<std::size_t> named(const Circuits& circuits, const std::string& name) {
  std::vector<std::size_t> found;
  for (std::size_t at = 0; at < circuits.size(); ++at) {
    if (name.empty() || tables::lower_case(circuits[at].branch.circuit) == tables::lower_case(name))
      found.push_back(at);
  }
  return found;
}

std::vector<std::size_t> alike(const Circuits& circuits, const grid::Branch& branch) {
  std::vector<std::size_t> found;
  for (std::size_t at = 0; at < circuits.size(); ++at) {
    const grid::Branch& other = circuits[at].branch;
    if (other.impedance_pu == branch.impedance_pu && other.charging_pu == branch.charging_pu)
      found.push_back(at);
  }
  return found;
}

// A MATPOWER case names no circuits, so they are numbered by their rows, and anew when one comes or goes.
bool may_go_by_rows(const Circuits& circuits) {
  for (std::size_t at = 0; at < circuits.size(); ++at) {
    if (circuits[at].branch.circuit != std::to_string(at + 1)) return false;
  }
  return true;
}

struct Successor {
  std::optional<std::size_t> position;
  bool is_sure = true;
};

Successor successor_of(const MeantBranch& meant, const Circuits& now) {
  const Circuits& before = meant.parallel;
  const grid::Branch& branch = before[meant.index].branch;
  if (now.empty()) return {};
  if (before.size() == 1 && now.size() == 1) return {0};
  const std::vector<std::size_t> namesakes = named(now, branch.circuit);
  Successor by_name{namesakes.empty() ? std::nullopt : std::optional(namesakes.front())};
  const bool by_rows = may_go_by_rows(now);
  if (by_name.position && !by_rows) return by_name;

  const std::vector<std::size_t> twins = alike(now, branch);
  if (twins.size() == 1 && alike(before, branch).size() == 1) return {twins.front()};
  if (!by_rows || (by_name.position && now.size() >= before.size())) return by_name;
  const auto was_there = [&](const MeantBranch::Circuit& circuit) {
    return !alike(before, circuit.branch).empty();
  };
  if (twins.empty() && std::ranges::all_of(now, was_there)) return {};
  return {by_name.position, false};
}

bool is_release(const Action& setting) {
  const auto* tap = std::get_if<SetTap>(&setting);
  return tap != nullptr ? !tap->tap && !tap->shift_rad : !std::get<SetSwitch>(setting).closed;
}

}  // namespace

MeantBranch meaning_of(const BranchName& name, const grid::Network& network, const grid::Topology& topology) {
  Circuits circuits = circuits_of(joining(name, topology), network);
  const std::vector<std::size_t> found = named(circuits, name.circuit);
  return found.size() == 1 ? MeantBranch{std::move(circuits), found.front()} : MeantBranch{};
}

const BranchName* branch_named_by(const Action& action) {
  if (const auto* set = std::get_if<SetSwitch>(&action)) return &set->branch;
  const auto* tap = std::get_if<SetTap>(&action);
  return tap != nullptr ? &tap->branch : nullptr;
}

bool BranchSettings::needs_meaning(const Action& setting) const {
  const BranchName& name = *branch_named_by(setting);
  const std::size_t count = joining(name, topology_).size();
  const bool has_side = std::holds_alternative<SetTap>(setting) && !is_release(setting);
  return count > 1 || (count == 1 && (has_side || !name.circuit.empty()));
}

void BranchSettings::apply(const Action& setting) {
  const BranchName& name = *branch_named_by(setting);
  const grid::BusIndex bus = topology_.find_bus(name.bus), far_bus = topology_.find_bus(name.to_bus);
  const auto end = bus < 0 || far_bus < 0 ? std::nullopt : topology_.find_end(bus, far_bus, name.circuit);
  if (end) set(setting, end->branch, false);
}

void BranchSettings::apply(const Action& setting, const MeantBranch& meant) {
  if (meant.parallel.empty()) return apply(setting);
  const BranchName& name = *branch_named_by(setting);
  const std::vector<grid::BranchIndex> branches = joining(name, topology_);
  const Circuits now = circuits_of(branches, base_);
  const MeantBranch::Circuit& circuit = meant.parallel[meant.index];
  const auto [position, is_sure] = successor_of(meant, now);
  if (position) set(setting, branches[*position], now[*position].from_bus != circuit.from_bus);

  const std::string words =
      fmt::format("{} of {}-{} circuit {}", std::holds_alternative<SetTap>(setting) ? "tap" : "switch",
                  std::min(name.bus, name.to_bus), std::max(name.bus, name.to_bus), circuit.branch.circuit);
  in_doubt_.erase(words);
  if (!is_sure && !is_release(setting)) in_doubt_.insert(words);
}

void BranchSettings::set(const Action& setting, grid::BranchIndex index, bool is_turned) {
  grid::Branch& branch = network_.branches[index];
  const grid::Branch& modelled = base_.branches[index];
  if (const auto* position = std::get_if<SetSwitch>(&setting)) {
    branch.in_service = position->closed.value_or(modelled.in_service);
    return;
  }
  const auto& move = std::get<SetTap>(setting);
  const bool released = is_release(setting);
  if (move.shift_rad || released)
    branch.shift_rad = released ? modelled.shift_rad : (is_turned ? -*move.shift_rad : *move.shift_rad);
  if (!move.tap && !released) return;
  branch.tap = move.tap.value_or(modelled.tap);
  branch.impedance_pu = modelled.impedance_pu;
  branch.charging_pu = modelled.charging_pu;
  if (!is_turned || released) return;
  // The winding that moves is on the to side now, and the model's impedance is referred to that side.
  const double moved = *move.tap * modelled.tap;
  branch.tap = 1 / *move.tap;
  branch.impedance_pu *= moved * moved;
  branch.charging_pu /= moved * moved;
}

Fault BranchSettings::doubt() const {
  if (in_doubt_.empty()) return {};
  return fmt::format(
      "the {} is set, and nothing shows which of this model's circuits that is, if any. Release it from the "
      "model's time, activate the model, and set it again if it still applies",
      *in_doubt_.begin());
}

}  // namespace meridian::site
