#pragma once

// A large site is divided into groups of about three neighbouring cells. A group's shards keep its cells'
// frames, estimates and spare ledgers, and its gateways serve those cells. Gateways with no group serve the
// whole grid.
//
// No other node has links beyond its own groups, apart from a concentrator's to the cells in whose halos its
// stations lie, and a ring of links between the groups' stores, for the site's changes and the spans that
// events protect.

#include "site/rules.hpp"

namespace meridian::site {

constexpr int cells_per_group = 3;

// Ascending. Group 0 has every cell.
std::vector<CellId> cells_of(const Site& site, GroupId group);

inline bool serves(const Site& site, const NodeSpec& gateway, CellId cell) {
  return gateway.group == 0 || gateway.group == site.grouping.group_of(cell);
}

// Those that may hold anything of its shards, ascending. Group 0 has every store.
std::vector<NodeId> stores_of(const Site& site, GroupId group);

// Those whose stores the node works with. Only group 0, unless the site keeps its groups' links apart.
std::vector<GroupId> groups_of(const Site& site, const NodeSpec& node);
bool share_a_group(const Site& site, const NodeSpec& one, const NodeSpec& other);
// The stores or the estimators of the node's groups, ascending. That includes the node.
std::vector<NodeId> fellows_of(const Site& site, NodeId node, Role role);

// Its earlier estimates lie on all its stores, which stay linked to look after their summaries.
inline bool was_regrouped(const Site& site) {
  return site.grouping.groups.size() > 1 && site.grouping.from_slot > 0;
}

// Of two stores. Each is joined to two of the next group's and two of the last's, so links remain when a
// store joins or leaves and only one end knows of it yet.
bool are_joined_in_ring(const Site& site, const NodeSpec& one, const NodeSpec& other);

// The shards whose stores keep the cell's spare ledger. Each has all of it, and there are two only while a
// site moves to groups.
std::vector<std::size_t> ledger_shards_of(const Site& site, CellId cell);

Fault fault_in_groups(const Site& site);

}  // namespace meridian::site
