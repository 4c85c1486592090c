#include "changes/quorum.hpp"

#include <algorithm>
#include <numeric>

#include "site/groups.hpp"
#include "site/roster.hpp"

namespace meridian::changes {
namespace {

std::ptrdiff_t count_among(const std::vector<NodeId>& nodes, Role role, const std::set<node::Peer>& peers) {
  return std::ranges::count_if(nodes, [&](NodeId id) { return peers.contains({role, id}); });
}

int machines_holding(const site::Site& site, const std::vector<NodeId>& nodes,
                     const std::set<NodeId>& holders) {
  std::set<std::string_view> machines;
  for (const NodeId id : nodes) {
    if (holders.contains(id)) machines.insert(site.find_node(id)->machine);
  }
  return static_cast<int>(machines.size());
}

bool in_any_group(const site::Site& site, const std::function<bool(site::GroupId)>& holds) {
  if (!site.grouping.keeps_links_apart()) return holds(0);
  for (site::GroupId group = 1; group <= static_cast<site::GroupId>(site.grouping.groups.size()); ++group) {
    if (holds(group)) return true;
  }
  return false;
}

}  // namespace

site::Fault shortfall_of(const site::Site& site, const std::set<NodeId>& holders,
                         const std::set<node::Peer>& reached, site::GroupId group) {
  const int stores = machines_holding(site, site::stores_of(site, group), holders);
  const std::vector<CellId> cells = site::cells_of(site, group);
  int cells_holding = 0;
  int least = site::estimator_count;
  CellId least_cell = 1;
  bool awaited = false;
  for (const CellId cell : cells) {
    const std::vector<NodeId> estimators = site.estimators_of(cell);
    const int holding = machines_holding(site, estimators, holders);
    cells_holding += holding >= site::copies ? 1 : 0;
    awaited = awaited ||
              (holding < site::copies && count_among(estimators, Role::estimator, reached) >= site::copies);
    if (holding < least) std::tie(least, least_cell) = std::pair{holding, cell};
  }
  if (stores >= site::copies && 2 * cells_holding >= std::ssize(cells) && !awaited) return {};
  return fmt::format("only {} stores and {} estimators{} have saved it", stores, least,
                     cells.size() == 1 ? "" : fmt::format(" of cell {}", least_cell));
}

bool stores_include_a_holder(const site::Site& site, const std::set<node::Peer>& heard) {
  return in_any_group(site, [&](site::GroupId group) {
    const std::vector<NodeId> stores = site::stores_of(site, group);
    std::set<NodeId> unheard(stores.begin(), stores.end());
    std::erase_if(unheard, [&](NodeId store) { return heard.contains({Role::store, store}); });
    return machines_holding(site, stores, unheard) < site::copies;
  });
}

bool can_take_the_floor(const site::Site& site, const site::NodeSpec& node) {
  const site::GroupId group = group_with_the_floor(site);
  if (group == 0) return true;
  if (node.role == Role::store) return std::ranges::count(site::stores_of(site, group), node.id) > 0;
  return node.role == Role::gateway && (node.group == 0 || node.group == group);
}

bool are_most_stores(const site::Site& site, const std::function<bool(NodeId)>& counts) {
  std::map<std::string_view, std::pair<int, int>> by_machine;  // Those that count, and all.
  for (const NodeId store : site::stores_of(site, group_with_the_floor(site))) {
    auto& [counted, all] = by_machine[site.find_node(store)->machine];
    counted += counts(store) ? 1 : 0;
    ++all;
  }
  int vote = 1;
  for (const auto& [machine, stores] : by_machine) vote = std::lcm(vote, stores.second);
  std::int64_t lead = 0;
  for (const auto& [machine, stores] : by_machine) lead += 2 * stores.first * (vote / stores.second) - vote;
  return lead > 0;
}

bool includes_a_holder(const site::Site& site, const site::NodeSpec& self,
                       const std::set<node::Peer>& heard) {
  if (stores_include_a_holder(site, heard)) return true;
  const auto hears = [&](CellId cell) {
    return count_among(site.estimators_of(cell), Role::estimator, heard) >= site::copies;
  };
  if (self.role == Role::estimator) return hears(self.cell);
  return in_any_group(site, [&](site::GroupId group) {
    const std::vector<CellId> cells = site::cells_of(site, group);
    return 2 * std::ranges::count_if(cells, hears) > std::ssize(cells);
  });
}

std::set<node::Peer> founders_among(const site::Site& site, const std::set<node::Peer>& blank) {
  std::map<std::pair<Role, CellId>, std::vector<node::Peer>> groups;
  for (const node::Peer peer : blank) {
    if (const site::NodeSpec* node = site.find_node(static_cast<NodeId>(peer.id)))
      groups[{node->role, node->cell}].push_back(peer);
  }
  std::set<node::Peer> founders;
  for (const auto& [key, group] : groups) {
    std::set<std::string_view> machines;
    for (const node::Peer peer : group)
      machines.insert(site.find_node(static_cast<NodeId>(peer.id))->machine);
    if (std::ssize(machines) >= site::copies) founders.insert(group.begin(), group.end());
  }
  return founders;
}

}  // namespace meridian::changes
