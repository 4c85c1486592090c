#include "switching/precedence.hpp"

#include <set>

#include "grid/arrangement.hpp"

namespace meridian::switching {
namespace {

// An export disconnects the terminals of whatever is off, and SCADA has no points for those. But a terminal
// may also stand for jumpers that were taken away, so its position becomes unknown, and not closed.
void doubt_terminals(const grid::Network& network, const std::vector<bool>& has_word,
                     std::vector<grid::Position>& positions) {
  const std::vector<grid::Switch>& switches = network.equipment->switches;
  if (std::ranges::count(switches, grid::SwitchKind::terminal, &grid::Switch::kind) == 0) return;
  grid::DisjointSets sections = sections_at_import(*network.equipment);
  std::set<grid::NodeIndex> reached;
  for (const grid::Position& position : positions) {
    if (position.device != grid::Device::switch_ || !position.is_closed()) continue;
    if (const grid::Switch& device = switches[position.index]; !device.closed)
      reached.insert({sections.find(device.from), sections.find(device.to)});
  }
  for (grid::SwitchIndex index = 0; index < std::ssize(switches); ++index) {
    const grid::Switch& device = switches[index];
    if (device.kind != grid::SwitchKind::terminal || device.closed || has_word[index]) continue;
    // The switches at a bus itself are those of other bays.
    if (const grid::NodeIndex bay = sections.find(device.from);
        bay >= std::ssize(network.buses) && reached.contains(bay))
      positions.push_back({grid::Device::switch_, index, 0, grid::Quality::invalid});
  }
}

// The switches of those branches' own bays: all up to their breakers, the disconnectors that choose a bar
// behind those, and whatever is in series. A RAW file doesn't say which nodes are bars.
std::set<grid::SwitchIndex> switches_in_bays(const grid::Network& network,
                                             std::span<const grid::BranchIndex> branches) {
  enum class Past : std::uint8_t { no_breaker, breaker, selector };
  const grid::Equipment& equipment = *network.equipment;
  std::vector<std::vector<grid::SwitchIndex>> at_node(equipment.nodes.size());
  for (grid::SwitchIndex index = 0; index < std::ssize(equipment.switches); ++index) {
    at_node[equipment.switches[index].from].push_back(index);
    at_node[equipment.switches[index].to].push_back(index);
  }
  std::set<std::pair<grid::NodeIndex, Past>> waiting, seen;
  for (const grid::BranchIndex branch : branches) {
    waiting.emplace(equipment.branches[branch].from, Past::no_breaker);
    waiting.emplace(equipment.branches[branch].to, Past::no_breaker);
  }
  std::set<grid::SwitchIndex> own;
  while (!waiting.empty()) {
    const auto [node, past] = waiting.extract(waiting.begin()).value();
    if (node < std::ssize(network.buses) || equipment.nodes[node].is_bus_bar ||
        !seen.emplace(node, past).second)
      continue;
    for (const grid::SwitchIndex index : at_node[node]) {
      const grid::Switch& device = equipment.switches[index];
      const bool is_breaker = device.kind == grid::SwitchKind::breaker;
      if (at_node[node].size() > 2 && (past == Past::selector || (past == Past::breaker && is_breaker)))
        continue;
      own.insert(index);
      Past next = past;
      if (past == Past::no_breaker && is_breaker) next = Past::breaker;
      if (past == Past::breaker && !is_breaker && device.kind != grid::SwitchKind::terminal)
        next = Past::selector;
      waiting.emplace(device.from == node ? device.to : device.from, next);
    }
  }
  return own;
}

// Each round reaches one switch further from the branch.
void connect_ordered_branches(const grid::Network& network, std::vector<grid::Position>& positions) {
  std::vector<grid::BranchIndex> ordered;
  for (const grid::Position& position : positions) {
    if (position.is_signed && position.device == grid::Device::branch && position.is_closed())
      ordered.push_back(position.index);
  }
  for (bool may_be_cut_off = !ordered.empty(); may_be_cut_off;) {
    const auto cutting = switches_around_stubs(network, grid::SwitchingState(positions), ordered);
    if (cutting.empty()) return;
    const std::set<grid::SwitchIndex> own = switches_in_bays(network, ordered);
    may_be_cut_off = std::erase_if(positions, [&](const grid::Position& position) {
                       return !position.is_signed && position.device == grid::Device::switch_ &&
                              std::ranges::binary_search(cutting, position.index) &&
                              own.contains(position.index);
                     }) > 0;
  }
}

}  // namespace

std::vector<grid::Position> positions_from(const grid::Network& network, std::vector<grid::Position> orders,
                                           std::span<const Point> points, std::span<const Report> reports) {
  std::vector<bool> has_word(network.equipment ? network.equipment->switches.size() : 0);
  for (const grid::Position& order : orders) {
    if (order.device == grid::Device::switch_) has_word[order.index] = true;
  }
  std::vector<grid::Position> positions = std::move(orders);
  auto point = points.begin();
  for (const Report& report : reports) {
    while (point != points.end() && point->id < report.point) ++point;
    if (point == points.end() || point->id != report.point) continue;
    if (point->kind == Kind::switch_) has_word[point->index] = true;
    if (const auto position = departure_of(*point, report)) positions.push_back(*position);
  }
  if (!network.equipment || positions.empty()) return positions;
  doubt_terminals(network, has_word, positions);
  connect_ordered_branches(network, positions);
  return positions;
}

}  // namespace meridian::switching
