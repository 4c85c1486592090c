#pragma once

// A large site is divided into groups of about three neighbouring cells. A group's shards keep its cells'
// frames, estimates and spare ledgers, and its gateways serve those cells. Gateways with no group serve the
// whole grid.

#include "site/rules.hpp"

namespace meridian::site {

constexpr int cells_per_group = 3;

// Ascending. Group 0 has every cell.
std::vector<CellId> cells_of(const Site& site, GroupId group);

inline bool serves(const Site& site, const NodeSpec& gateway, CellId cell) {
  return gateway.group == 0 || gateway.group == site.grouping.group_of(cell);
}

Fault fault_in_groups(const Site& site);

}  // namespace meridian::site
