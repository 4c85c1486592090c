#include "grid/equipment/anchors.hpp"

#include <numeric>
#include <unordered_map>

#include "grid/arrangement.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::grid {
namespace {

// By node: the anchor of the bus that it was in, as a node of `equipment`. -1 if either is new or renumbered.
std::vector<NodeIndex> earlier_anchors(const Equipment& equipment, const Equipment& earlier) {
  std::unordered_map<std::int32_t, NodeIndex> by_number;
  for (const Node& node : equipment.nodes) by_number.emplace(node.number, by_number.size());
  const auto find = [&](const Node& node) {
    const auto found = by_number.find(node.number);
    const bool is_same =
        found != by_number.end() && equipment.nodes[found->second].lasting_id() == node.lasting_id();
    return is_same ? found->second : -1;
  };
  std::vector<NodeIndex> anchors(equipment.nodes.size(), -1);
  for (const Node& node : earlier.nodes) {
    if (const NodeIndex now = find(node); now >= 0) anchors[now] = find(earlier.nodes[node.bus]);
  }
  return anchors;
}

void reorder_nodes(Equipment& equipment, const std::vector<NodeIndex>& places) {
  std::vector<Node> nodes(places.size());
  for (std::size_t node = 0; node < places.size(); ++node)
    nodes[places[node]] = std::move(equipment.nodes[node]);
  equipment.nodes = std::move(nodes);
  const auto follow = [&](NodeIndex& node) { node = places[node]; };
  for_each_terminal(equipment, follow);
  for (Switch& device : equipment.switches) {
    follow(device.from);
    follow(device.to);
  }
}

}  // namespace

void keep_anchors(Network& network, const Network& earlier) {
  if (!network.equipment || !earlier.equipment) return;
  Equipment equipment = *network.equipment;
  std::vector<Node>& nodes = equipment.nodes;
  const std::vector<NodeIndex> anchors = earlier_anchors(equipment, *earlier.equipment);
  const std::vector<bool> is_on_bus = nodes_on_their_buses(network);
  DisjointSets sections = sections_at_import(equipment);
  std::vector<int> terminals(nodes.size());
  for_each_terminal(equipment, [&](NodeIndex node) { ++terminals[sections.find(node)]; });

  // A line's open end is no heir to a dead bar, and a stub with equipment stays with the bus that has that.
  const auto can_head = [&](NodeIndex anchor, NodeIndex member) {
    const NodeIndex own = sections.find(anchor), section = sections.find(member);
    return own == section || (!is_on_bus[anchor] && terminals[section] > 1 &&
                              (terminals[own] == 0 || nodes[anchor].bus == nodes[member].bus));
  };
  std::vector<NodeIndex> places(nodes.size());
  std::iota(places.begin(), places.end(), 0);
  std::unordered_map<NodeIndex, BusIndex> headed;  // By the anchor's section.
  for (NodeIndex member = 0; member < std::ssize(nodes); ++member) {
    const BusIndex bus = nodes[member].bus;
    const NodeIndex anchor = anchors[member];
    const bool is_settled = anchors[bus] == bus || places[bus] != bus;
    if (is_settled || !is_on_bus[member] || anchor < std::ssize(network.buses) || !can_head(anchor, member) ||
        !headed.emplace(sections.find(anchor), bus).second)
      continue;
    std::swap(places[anchor], places[bus]);
    network.buses[bus].number = nodes[anchor].number;
    network.buses[bus].name =
        equipment.substations[nodes[anchor].substation].name + '/' + nodes[anchor].label.name;
  }
  for (NodeIndex node = 0; node < std::ssize(nodes); ++node) {
    if (const auto found = headed.find(sections.find(node)); found != headed.end())
      nodes[node].bus = found->second;
  }
  reorder_nodes(equipment, places);
  network.equipment = std::make_shared<const Equipment>(std::move(equipment));
}

std::vector<bool> nodes_on_their_buses(const Network& network) {
  const Equipment& equipment = *network.equipment;
  DisjointSets sections = sections_at_import(equipment);
  std::vector<NodeIndex> homes(network.buses.size(), -1);  // The first section with a branch in service.
  for (std::size_t branch = 0; branch < network.branches.size(); ++branch) {
    for (const NodeIndex node : {equipment.branches[branch].from, equipment.branches[branch].to}) {
      NodeIndex& home = homes[equipment.nodes[node].bus];
      if (network.branches[branch].in_service && (home < 0 || sections.find(node) < home))
        home = sections.find(node);
    }
  }
  std::vector<bool> is_on_bus;
  for (NodeIndex node = 0; node < std::ssize(equipment.nodes); ++node) {
    const BusIndex bus = equipment.nodes[node].bus;
    is_on_bus.push_back(sections.find(node) == (homes[bus] < 0 ? bus : homes[bus]));
  }
  return is_on_bus;
}

}  // namespace meridian::grid
