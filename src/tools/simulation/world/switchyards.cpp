#include "simulation/world/switchyards.hpp"

#include <map>
#include <numeric>

#include "grid/disjoint_sets.hpp"
#include "grid/equipment/anchors.hpp"

namespace meridian::simulation {
namespace {

using grid::BusIndex;
using grid::NodeIndex;

grid::DisjointSets sections_with(const grid::Equipment& equipment, const Switches& toggled) {
  grid::DisjointSets sections(equipment.nodes.size());
  for (grid::SwitchIndex index = 0; const grid::Switch& device : equipment.switches) {
    if (device.closed != std::ranges::binary_search(toggled, index++)) sections.join(device.from, device.to);
  }
  return sections;
}

enum class Life : std::uint8_t { empty, open_ended, connected };

// By a section's first node: the best of its branches.
std::vector<Life> life_of_sections(const grid::Network& network, grid::DisjointSets& sections) {
  const grid::Equipment& equipment = *network.equipment;
  std::vector<int> things(equipment.nodes.size());
  const auto count = [&](const auto& items, auto node) {
    for (const auto& item : items) ++things[sections.find(item.*node)];
  };
  std::fill_n(things.begin(), network.buses.size(), 1);
  count(equipment.branches, &grid::BranchNodes::from);
  count(equipment.branches, &grid::BranchNodes::to);
  count(equipment.generators, &grid::GeneratorNode::node);
  count(equipment.loads, &grid::Load::node);
  count(equipment.shunts, &grid::Shunt::node);
  std::vector<Life> lives(equipment.nodes.size());
  for (std::size_t branch = 0; branch < network.branches.size(); ++branch) {
    const NodeIndex from = sections.find(equipment.branches[branch].from);
    const NodeIndex to = sections.find(equipment.branches[branch].to);
    const Life life = things[from] > 1 && things[to] > 1 ? Life::connected : Life::open_ended;
    if (!network.branches[branch].in_service) continue;
    for (const NodeIndex section : {from, to}) lives[section] = std::max(lives[section], life);
  }
  return lives;
}

void move_equipment(const grid::Equipment& equipment, const Wiring& wiring,
                    const std::vector<bool>& was_on_bus, grid::Network& network) {
  const std::vector<BusIndex>& now = wiring.bus_of_node;
  const auto has_moved = [&](NodeIndex node) {
    return now[node] != equipment.nodes[node].bus && was_on_bus[node];
  };
  for (std::size_t index = 0; index < network.branches.size(); ++index) {
    grid::Branch& branch = network.branches[index];
    const grid::BranchNodes& ends = equipment.branches[index];
    branch.in_service = branch.in_service && now[ends.from] != now[ends.to];
    if (branch.in_service) std::tie(branch.from, branch.to) = std::pair(now[ends.from], now[ends.to]);
  }
  const std::vector<grid::Bus> before = network.buses;
  for (std::size_t index = 0; index < network.generators.size(); ++index) {
    grid::Generator& generator = network.generators[index];
    const NodeIndex node = equipment.generators[index].node;
    generator.in_service = generator.in_service && now[node] >= 0;
    if (now[node] < 0 || !has_moved(node)) continue;
    grid::Bus& bus = network.buses[now[node]];
    bus.type = std::max(bus.type, before[std::exchange(generator.bus, now[node])].type);
    bus.zero_injection = false;
  }
  // A bus's load may be another than at import, and each of its parts keeps its share.
  std::vector<double> loads_pu(before.size());
  for (const grid::Load& load : equipment.loads)
    loads_pu[equipment.nodes[load.node].bus] += std::abs(load.power_pu);
  const auto carry = [&](NodeIndex node, Complex grid::Bus::* member, Complex part_pu) {
    network.buses[equipment.nodes[node].bus].*member -= part_pu;
    if (now[node] >= 0) network.buses[now[node]].*member += part_pu;
  };
  for (const grid::Load& load : equipment.loads) {
    const BusIndex was = equipment.nodes[load.node].bus;
    if (!has_moved(load.node) || load.power_pu == 0.0) continue;
    carry(load.node, &grid::Bus::load_pu, before[was].load_pu * std::abs(load.power_pu) / loads_pu[was]);
    if (now[load.node] >= 0) network.buses[now[load.node]].zero_injection = false;
  }
  for (const grid::Shunt& shunt : equipment.shunts) {
    if (has_moved(shunt.node))
      carry(shunt.node, &grid::Bus::shunt_pu, shunt.sections.at(shunt.sections.position));
  }
}

}  // namespace

Wiring rewire(grid::Network& network, const Switches& toggled) {
  if (toggled.empty()) return {};
  const std::shared_ptr<const grid::Equipment> equipment = network.equipment;
  const std::vector<grid::Node>& nodes = equipment->nodes;
  grid::DisjointSets sections = sections_with(*equipment, toggled);
  const std::vector<Life> lives = life_of_sections(network, sections);
  const std::vector<bool> was_on_bus = grid::nodes_on_their_buses(network);
  network.equipment.reset();

  std::vector<NodeIndex> mains(network.buses.size());
  std::iota(mains.begin(), mains.end(), 0);
  for (auto node = static_cast<NodeIndex>(nodes.size()); node-- > 0;) {
    if (lives[sections.find(node)] == Life::connected) mains[nodes[node].bus] = node;
  }
  Wiring wiring;
  std::vector<BusIndex> buses(nodes.size(), -1);  // By a section's first node.
  for (BusIndex row = 0; row < std::ssize(mains); ++row) {
    BusIndex& bus = buses[sections.find(mains[row])];
    if (bus < 0) bus = row;
    wiring.bus_of_row.push_back(bus);
  }
  for (NodeIndex node = 0; node < std::ssize(nodes); ++node) {
    if (buses[node] < 0 && lives[node] != Life::empty) {
      buses[node] = static_cast<BusIndex>(network.buses.size());
      wiring.parents.push_back(nodes[node].bus);
      const grid::Bus whole = network.buses[nodes[node].bus];
      network.buses.push_back({.number = nodes[node].number,
                               .base_kv = whole.base_kv,
                               .voltage_pu = whole.voltage_pu,
                               .zero_injection = true,
                               .area = whole.area,
                               .substation = whole.substation});
    }
    wiring.bus_of_node.push_back(buses[sections.find(node)]);
  }
  move_equipment(*equipment, wiring, was_on_bus, network);
  return wiring;
}

std::vector<Switches> switches_by_bus(const grid::Network& network) {
  std::vector<Switches> lists(network.buses.size());
  for (grid::SwitchIndex index = 0; const grid::Switch& device : network.equipment->switches)
    lists[network.equipment->nodes[device.from].bus].push_back(index++);
  return lists;
}

Switches spare_switches(const grid::Equipment& equipment) {
  grid::DisjointSets sections = sections_with(equipment, {});
  Switches spare;
  for (grid::SwitchIndex index = 0; index < std::ssize(equipment.switches); ++index) {
    const grid::Switch& device = equipment.switches[index];
    if (!device.closed && sections.find(device.from) == sections.find(device.to)) spare.push_back(index);
  }
  return spare;
}

// The two sides grow from their bars through closed switches, in a random order.
Switches draw_split(const grid::Network& network, BusIndex bus, const Switches& switches, Dice dice) {
  const grid::Equipment& equipment = *network.equipment;
  Switches closed;
  std::map<NodeIndex, int> sides{{bus, 1}};
  for (const grid::SwitchIndex index : switches) {
    const grid::Switch& device = equipment.switches[index];
    if (!device.closed) continue;
    closed.push_back(index);
    for (const NodeIndex node : {device.from, device.to}) {
      if (sides.size() == 1 && equipment.nodes[node].is_bus_bar) sides.emplace(node, 2);
    }
  }
  if (sides.size() == 1) return {};
  dice.shuffle(closed);
  Switches cut;
  const auto grow = [&](grid::SwitchIndex index) {
    int& from = sides[equipment.switches[index].from];
    int& to = sides[equipment.switches[index].to];
    if ((from | to) == 3) {
      cut.push_back(index);
    } else {
      from = to = from | to;
    }
    return from != 0;
  };
  while (std::erase_if(closed, grow) > 0) continue;
  std::array<int, 3> branches{};  // By side.
  for (std::size_t branch = 0; branch < network.branches.size(); ++branch) {
    for (const NodeIndex node : {equipment.branches[branch].from, equipment.branches[branch].to}) {
      if (equipment.nodes[node].bus == bus && network.branches[branch].in_service) ++branches.at(sides[node]);
    }
  }
  std::ranges::sort(cut);
  return branches[1] > 1 && branches[2] > 1 ? cut : Switches{};
}

}  // namespace meridian::simulation
