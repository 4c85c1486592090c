#include "site/groups.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace meridian::site {
namespace {

bool may_hold(const Shard& shard, NodeId store) {
  return std::ranges::count(shard.stores, store) > 0 || (shard.handover && shard.handover->from == store);
}

bool leads_to(const Site& site, const NodeSpec& one, NodeId other) {
  const auto rank_in = [&](std::size_t group, NodeId store) -> std::optional<std::ptrdiff_t> {
    const std::vector<NodeId> stores = stores_of(site, static_cast<GroupId>(group));
    const auto found = std::ranges::find(stores, store);
    return found != stores.end() ? std::optional(found - stores.begin()) : std::nullopt;
  };
  return std::ranges::any_of(groups_of(site, one), [&](GroupId group) {
    const auto from = rank_in(group, one.id);
    const auto to = rank_in(group % site.grouping.groups.size() + 1, other);
    return from && (to == *from || to == *from + 1);
  });
}

}  // namespace

GroupId Grouping::group_of(CellId cell) const {
  if (groups.empty()) return 0;
  const auto listing = std::ranges::find_if(
      groups, [&](const Group& group) { return std::ranges::count(group.cells, cell) > 0; });
  return 1 + (listing != groups.end() ? listing - groups.begin() : (cell - 1) % std::ssize(groups));
}

std::vector<CellId> cells_of(const Site& site, GroupId group) {
  std::vector<CellId> cells;
  const CellId count = site.cell_count();
  for (CellId cell = 1; cell <= count; ++cell) {
    if (group == 0 || site.grouping.group_of(cell) == group) cells.push_back(cell);
  }
  return cells;
}

std::vector<NodeId> stores_of(const Site& site, GroupId group) {
  if (group == 0) return site.nodes_with(Role::store);
  std::vector<NodeId> stores;
  for (const std::size_t number : site.grouping.groups.at(group - 1).shards) {
    const Shard& shard = site.shards[number];
    stores.insert(stores.end(), shard.stores.begin(), shard.stores.end());
    if (shard.handover) stores.push_back(shard.handover->from);
  }
  std::ranges::sort(stores);
  stores.erase(std::ranges::unique(stores).begin(), stores.end());
  return stores;
}

std::vector<GroupId> groups_of(const Site& site, const NodeSpec& node) {
  if (!site.grouping.keeps_links_apart()) return {0};
  if (node.role == Role::estimator) return {site.grouping.group_of(node.cell)};
  if (node.group != 0) return {node.group};
  const auto works_with = [&](std::size_t shard) {
    return node.role == Role::store ? may_hold(site.shards[shard], node.id) : site.uses_shard(node.id, shard);
  };
  std::vector<GroupId> groups;
  for (GroupId id = 1; id <= static_cast<GroupId>(site.grouping.groups.size()); ++id) {
    if (std::ranges::any_of(site.grouping.groups[id - 1].shards, works_with)) groups.push_back(id);
  }
  if (groups.empty()) groups.push_back(1);  // It still needs the site's changes.
  return groups;
}

bool share_a_group(const Site& site, const NodeSpec& one, const NodeSpec& other) {
  if (!site.grouping.keeps_links_apart()) return true;
  const std::vector<GroupId> groups = groups_of(site, one);
  return std::ranges::find_first_of(groups, groups_of(site, other)) != groups.end();
}

std::vector<NodeId> fellows_of(const Site& site, NodeId node, Role role) {
  const NodeSpec* self = site.find_node(node);
  if (self == nullptr || !site.grouping.keeps_links_apart()) return site.nodes_with(role);
  std::set<NodeId> fellows;
  for (const GroupId group : groups_of(site, *self)) {
    if (role == Role::store) {
      std::ranges::copy(stores_of(site, group), std::inserter(fellows, fellows.end()));
      continue;
    }
    for (const CellId cell : cells_of(site, group))
      std::ranges::copy(site.estimators_of(cell), std::inserter(fellows, fellows.end()));
  }
  return {fellows.begin(), fellows.end()};
}

bool are_joined_in_ring(const Site& site, const NodeSpec& one, const NodeSpec& other) {
  return site.grouping.keeps_links_apart() &&
         (leads_to(site, one, other.id) || leads_to(site, other, one.id));
}

std::vector<std::size_t> ledger_shards_of(const Site& site, CellId cell) {
  const Grouping& grouping = site.grouping;
  const std::size_t own =
      grouping.groups.size() > 1 ? grouping.groups[grouping.group_of(cell) - 1].shards.front() : 0;
  if (grouping.is_apart || own == 0) return {own};
  return {0, own};
}

Fault fault_in_groups(const Site& site) {
  const std::vector<Group>& groups = site.grouping.groups;
  std::set<CellId> cells;
  std::set<std::uint16_t> shards;
  for (const Group& group : groups) {
    if (group.cells.empty() || group.shards.empty()) return "a group needs a cell and a shard";
    for (const CellId cell : group.cells) {
      if (cell < 1 || cell > site.cell_count() || !cells.insert(cell).second)
        return fmt::format("a group lists cell {}, which the site lacks or another group has", cell);
    }
    for (const std::uint16_t shard : group.shards) {
      if (shard >= site.shards.size() || !shards.insert(shard).second)
        return fmt::format("a group lists shard {}, which the site lacks or another group has", shard);
    }
  }
  if (!groups.empty() && shards.size() < site.shards.size()) return "every shard must be in a group";
  std::set<std::string_view> whole_grid;
  for (const NodeSpec& node : site.nodes) {
    if (node.group > (node.role == Role::gateway && !node.relay ? groups.size() : 0)) {
      return fmt::format("{} is in group {}; only a gateway that isn't a relay has one, and the site has {}",
                         node.name, node.group, groups.size());
    }
    if (node.role == Role::gateway && !node.relay && node.group == 0) whole_grid.insert(node.machine);
  }
  if (whole_grid.size() < 2) return "a site needs gateways for the whole grid on at least two machines";
  return {};
}

}  // namespace meridian::site
