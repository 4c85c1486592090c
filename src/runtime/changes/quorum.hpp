#pragma once

// When a change is saved, and when a node can be sure to have heard of every one that is.
//
// With several groups, a change is saved only once each of them has saved it as a site of its own would. So a
// node need hear only one group, and every count below is of one group's stores and cells. A site that moves
// to groups saves in this way from its first step, and hears in this way only from its second, which waits
// until every node has taken the first and has all the earlier changes.

#include "node/node.hpp"
#include "site/rules.hpp"

namespace meridian::changes {

// Nothing once three stores and three estimators have it, each on a machine of its own. With several cells
// that means three in at least half of them, and in every cell of which `reached` has three. So a lost cell
// doesn't stop changes to the others, and it gets them when it is back.
site::Fault shortfall_of(const site::Site& site, const std::set<NodeId>& holders,
                         const std::set<node::Peer>& reached, site::GroupId group = 0);

// Whether the stores among `heard` must include a holder of each saved change: all but two machines' do.
bool stores_include_a_holder(const site::Site& site, const std::set<node::Peer>& heard);

// The group whose stores give the lease. Any one would do, as no change is saved without it.
inline site::GroupId group_with_the_floor(const site::Site& site) {
  return site.grouping.groups.size() > 1 ? 1 : 0;
}
bool can_take_the_floor(const site::Site& site, const site::NodeSpec& node);

// Of that group. Each machine has one vote, which its stores share. So any two such majorities have a store
// in common, and the loss of two machines leaves one.
bool are_most_stores(const site::Site& site, const std::function<bool(NodeId)>& counts);

// Whether `heard` must include a holder of each saved change: those stores do, and so do three
// estimators in each of over half of the cells. An estimator goes by its own cell. A node never counts
// itself, as its own disk may be old.
bool includes_a_holder(const site::Site& site, const site::NodeSpec& self, const std::set<node::Peer>& heard);

// Those of the `blank` nodes that count all the same. At most two machines are lost at a time, so blank
// stores on three, or three of a cell's estimators, are new, or else there is nobody to wait for.
std::set<node::Peer> founders_among(const site::Site& site, const std::set<node::Peer>& blank);

}  // namespace meridian::changes
