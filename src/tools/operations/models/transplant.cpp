#include "operations/models/transplant.hpp"

#include "grid/equipment/feeders.hpp"
#include "grid/injection_ranges.hpp"

namespace meridian::operations {
namespace {

// Nothing if the network has it already.
std::optional<grid::Feeder> feeder_for(const grid::Network& network, const grid::Network& other,
                                       grid::BranchIndex index) {
  using enum grid::EquipmentKind;
  const grid::Branch& tie = other.branches[index];
  const grid::EquipmentKind kind = tie.circuit == "load"        ? load
                                   : tie.circuit == "generator" ? generator
                                                                : shunt;
  if (other.equipment && network.equipment) {
    const std::string& id = other.equipment->branches[index].label.id;
    if (std::ranges::any_of(network.equipment->branches, [&](const auto& one) { return one.label.id == id; }))
      return std::nullopt;
    return grid::Directory(network).find(id, {kind});
  }
  const grid::Topology topology(network);
  if (topology.find_bus(other.buses[tie.to].number) >= 0) return std::nullopt;
  const grid::BusIndex host = topology.find_bus(other.buses[tie.from].number);
  if (host < 0 || other.equipment || network.equipment ||
      (kind == generator && std::ranges::count(network.generators, host, &grid::Generator::bus) == 0))
    throw Error("it has no such {} at bus {}", tie.circuit, other.buses[tie.from].number);
  return grid::Feeder{kind, host};
}

}  // namespace

void add_feeders_of(grid::Model& model, const grid::Network& other,
                    const std::set<grid::BranchIndex>& branches) {
  std::vector<grid::Feeder> feeders;
  for (const grid::BranchIndex index : branches) {
    if (!is_feeder(other.branches[index])) continue;
    if (const auto feeder = feeder_for(model.network, other, index)) feeders.push_back(*feeder);
  }
  if (feeders.empty()) return;
  for (grid::Channel& channel : model.channels) {
    if (channel.node >= std::ssize(model.network.buses))
      channel.node += static_cast<grid::NodeIndex>(feeders.size());
  }
  const auto first = static_cast<grid::BranchIndex>(model.network.branches.size());
  add_feeders(model.network, feeders);
  // As in limits.csv, a bus with limits is no zero injection, although its load has moved to a feeder.
  for (const grid::InjectionLimit& limit : model.limits) {
    grid::Bus& bus = model.network.buses[limit.bus];
    bus.zero_injection = bus.zero_injection_confirmed = false;
  }
  share_limits_with_feeders(model, first);
}

void Transplant::move(grid::Channel& row) const {
  if (row.node >= 0 && row.node != row.bus) {
    row.node = node_for(row.node);
    row.bus = to_.equipment->nodes[row.node].bus;
  } else {
    row.bus = bus_for(row.bus);
  }
  if (row.branch >= 0) move_end(row.branch, row.end);
}

grid::BusIndex Transplant::bus_for(grid::BusIndex old) const {
  const grid::BusIndex bus = new_.find_bus(from_.buses[old].number);
  if (bus < 0) throw Error("it has no bus {}", from_.buses[old].number);
  return bus;
}

grid::NodeIndex Transplant::node_for(grid::NodeIndex old) const {
  const std::string& id = from_.equipment->nodes[old].lasting_id();
  const auto nodes = to_.equipment ? std::span(to_.equipment->nodes) : std::span<const grid::Node>{};
  const auto found = std::ranges::find(nodes, id, &grid::Node::lasting_id);
  if (found == nodes.end()) throw Error("it has no node {}", id);
  return static_cast<grid::NodeIndex>(found - nodes.begin());
}

void Transplant::move_end(grid::BranchIndex& index, grid::End& end) const {
  const grid::Branch& branch = from_.branches[index];
  const grid::BusIndex near = grid::bus_at(branch, end), far = grid::bus_at(branch, grid::opposite(end));
  const auto circuits = [](const grid::Topology& topology, grid::BusIndex one, grid::BusIndex other) {
    return std::ranges::count(topology.ends_at(one), other, &grid::BranchEnd::far_bus);
  };
  const auto found = new_.find_end(bus_for(near), bus_for(far), branch.circuit);
  // Circuits may be numbered by their rows, so with one more or fewer the name proves nothing.
  if (!found || circuits(old_, near, far) != circuits(new_, bus_for(near), bus_for(far)))
    throw Error("it has other circuits between the buses {} and {}", from_.buses[near].number,
                from_.buses[far].number);
  index = found->branch;
  end = found->end;
}

}  // namespace meridian::operations
