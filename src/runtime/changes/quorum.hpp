#pragma once

// When a change is saved, and when a node can be sure to have heard of every one that is.

#include "node/node.hpp"
#include "site/rules.hpp"

namespace meridian::changes {

// Nothing once three stores and three estimators have it, each on a machine of its own. With several cells
// that means three in at least half of them, and in every cell of which `reached` has three. So a lost cell
// doesn't stop changes to the others, and it gets them when it is back.
site::Fault shortfall_of(const site::Site& site, const std::set<NodeId>& holders,
                         const std::set<node::Peer>& reached);

// Whether the stores among `heard` must include a holder of each saved change: all but two machines' do.
bool stores_include_a_holder(const site::Site& site, const std::set<node::Peer>& heard);

// Each machine has one vote, which its stores share. So any two such majorities have a store in common, and
// the loss of two machines leaves one.
bool are_most_stores(const site::Site& site, const std::function<bool(NodeId)>& counts);

// Whether `heard` must include a holder of each saved change: those stores do, and so do three
// estimators in each of over half of the cells. An estimator goes by its own cell. A node never counts
// itself, as its own disk may be old.
bool includes_a_holder(const site::Site& site, const site::NodeSpec& self, const std::set<node::Peer>& heard);

// Those of the `blank` nodes that count all the same. At most two machines are lost at a time, so blank
// stores on three, or three of a cell's estimators, are new, or else there is nobody to wait for.
std::set<node::Peer> founders_among(const site::Site& site, const std::set<node::Peer>& blank);

}  // namespace meridian::changes
