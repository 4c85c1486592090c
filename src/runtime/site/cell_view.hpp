#pragma once

// A site as one cell sees it. To agreement, clocks and quorums, that is a site of one cell.

#include "site/site.hpp"

namespace meridian::site {

// The cell's five estimators, the concentrators that feed it, the gateways that serve it, and its group's
// stores. It has no models, keys or history, and is cheap to make.
SitePtr roster_of_cell(const Site& site, CellId cell);

// What a replica runs on: the same with the keys and the cell's models. It estimates no slot before the
// oldest of those, so model_at never builds one. Making the view does, unless `before` is one that has them.
// Its find_model gives the cell's part of the model that a record names.
// A new cell has no models until one that is cut for it has been activated.
SitePtr view_of_cell(const Site& site, CellId cell, const Site* before = nullptr);

// For Site::outlets.
std::map<NodeId, Outlets> find_outlets(const Site& site);

// An estimator has no link to other cells' estimators, nor to a concentrator that doesn't feed its own. A
// concentrator has none to a store that is in none of its shards, and a relay none to estimators. For groups,
// see groups.hpp.
bool have_business(const Site& site, const NodeSpec& one, const NodeSpec& other);

}  // namespace meridian::site
