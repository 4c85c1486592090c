#include "site/groups.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace meridian::site {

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
