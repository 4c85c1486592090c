#pragma once

// How work moves when a store or concentrator joins or leaves. `site` has the node in both cases.

#include "site/history/actions.hpp"

namespace meridian::operations {

// No shard ends with more of its stores in one zone than it must, or than it had. None takes a store of
// another group.

// The new store takes the place of a busy one among a shard's first three. As far as zones allow, that one
// steps down to fourth and a later one leaves, so the stores that hold the shard's past stay members.
// It joins one group's shards: that with the fewest stores for its shards, if none is named.
std::vector<site::SetShard> shards_with(const site::Site& site, const site::NodeSpec& store,
                                        site::GroupId group = 0);

// Throws Error if no other machine has a store to take its place.
std::vector<site::SetShard> shards_without(const site::Site& site, const site::NodeSpec& store);

// One step towards the best spread over zones, in each shard that lacks it. None once all have it.
std::vector<site::SetShard> shards_spread(const site::Site& site);

// The new concentrator takes its share of paths from the busiest, of one cell if cells have their own. Those
// stay on the stations' lists as spares, and nothing leaves a list: a concentrator hears only the stations
// that list it, and a device that sends unasked, or an agent with an older bundle, goes on sending where it
// did.
void add_to_paths(grid::Model& model, const site::Site& site, const site::NodeSpec& concentrator);

}  // namespace meridian::operations
