#include "switching/precedence.hpp"

#include <deque>
#include <map>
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

// The switches of a branch's own bays: all up to and with its first breakers, and those behind a breaker that
// lead to a bar without another. A RAW file doesn't say which nodes are bars, so there the bay ends at the
// breaker.
class Bays {
 public:
  explicit Bays(const grid::Network& network)
      : network_(network), equipment_(*network.equipment), at_node_(equipment_.nodes.size()) {
    for (grid::SwitchIndex index = 0; index < std::ssize(equipment_.switches); ++index) {
      at_node_[equipment_.switches[index].from].push_back(index);
      at_node_[equipment_.switches[index].to].push_back(index);
    }
  }

  void add(grid::BranchIndex branch) {
    std::set<grid::NodeIndex> waiting{equipment_.branches[branch].from, equipment_.branches[branch].to}, seen;
    while (!waiting.empty()) {
      const grid::NodeIndex node = waiting.extract(waiting.begin()).value();
      if (node < std::ssize(network_.buses) || equipment_.nodes[node].is_bus_bar || !seen.insert(node).second)
        continue;
      for (const grid::SwitchIndex index : at_node_[node]) {
        own_.insert(index);
        is_breaker(index) ? add_ways_to_bars(beyond(index, node)) : void(waiting.insert(beyond(index, node)));
      }
    }
  }

  [[nodiscard]] bool has(grid::SwitchIndex index) const { return own_.contains(index); }

 private:
  [[nodiscard]] bool is_breaker(grid::SwitchIndex index) const {
    return equipment_.switches[index].kind == grid::SwitchKind::breaker;
  }
  [[nodiscard]] grid::NodeIndex beyond(grid::SwitchIndex index, grid::NodeIndex node) const {
    const grid::Switch& device = equipment_.switches[index];
    return device.from == node ? device.to : device.from;
  }

  void add_ways_to_bars(grid::NodeIndex start) {
    std::map<grid::NodeIndex, grid::SwitchIndex> reached_by{{start, -1}};
    for (std::deque waiting{start}; !waiting.empty(); waiting.pop_front()) {
      const grid::NodeIndex node = waiting.front();
      if (equipment_.nodes[node].is_bus_bar) {
        for (grid::NodeIndex back = node; back != start; back = beyond(reached_by[back], back))
          own_.insert(reached_by[back]);
        continue;
      }
      for (const grid::SwitchIndex index : at_node_[node]) {
        if (!is_breaker(index) && reached_by.emplace(beyond(index, node), index).second)
          waiting.push_back(beyond(index, node));
      }
    }
  }

  const grid::Network& network_;
  const grid::Equipment& equipment_;
  std::vector<std::vector<grid::SwitchIndex>> at_node_;
  std::set<grid::SwitchIndex> own_;
};

// Each round reaches one switch further from the branch.
void connect_ordered_branches(const grid::Network& network, std::vector<grid::Position>& positions) {
  const std::vector<grid::BranchIndex> ordered = branches_ordered_closed(positions);
  for (bool may_be_cut_off = !ordered.empty(); may_be_cut_off;) {
    const auto cutting = switches_around_stubs(network, grid::SwitchingState(positions), ordered);
    if (cutting.empty()) return;
    Bays bays(network);
    for (const grid::BranchIndex branch : ordered) bays.add(branch);
    may_be_cut_off = std::erase_if(positions, [&](const grid::Position& position) {
                       return !position.is_signed && position.device == grid::Device::switch_ &&
                              std::ranges::binary_search(cutting, position.index) && bays.has(position.index);
                     }) > 0;
  }
}

}  // namespace

std::vector<grid::BranchIndex> branches_ordered_closed(std::span<const grid::Position> positions) {
  std::vector<grid::BranchIndex> ordered;
  for (const grid::Position& position : positions) {
    if (position.is_signed && position.device == grid::Device::branch && position.is_closed())
      ordered.push_back(position.index);
  }
  return ordered;
}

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
