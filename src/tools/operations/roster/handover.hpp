#pragma once

// Stores take over shards from others while the cluster runs. Every function throws Error.

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Why the stores, `except` one, can't be said to have caught up and to hold three copies among the members.
site::Fault lack_of_copies(const changes::ChangeClient& change_client, NodeId except = 0);
// The same, but it doesn't wait for a repair that lacks room.
site::Fault objection_to_another_store(const changes::ChangeClient& change_client);

// Moves the store's shards to the others, and returns once they have three copies without it. Its disk counts
// until then, so only afterwards may it be revoked. It takes up where an interrupted call stopped.
void relieve_store(changes::ChangeClient& change_client, const site::NodeSpec& store, const std::string& note,
                   const Progress& progress);

// Spreads every shard over the zones as well as the stores allow, one new member at a time.
void spread_shards(changes::ChangeClient& change_client, const std::string& note, const Progress& progress);

}  // namespace meridian::operations
