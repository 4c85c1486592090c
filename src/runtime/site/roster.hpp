#pragma once

#include "site/site.hpp"

namespace meridian::site {

constexpr int estimator_count = 5;
constexpr int stores_per_shard = 5;
constexpr int copies = 3;

struct NodeCounts {
  int concentrators = 3;
  int stores = stores_per_shard;
  int cells = 1;
  int gateways = 2;

  // In the order in which nodes get their ids.
  [[nodiscard]] std::array<std::pair<Role, int>, 4> by_role() const {
    return {{{Role::estimator, cells * estimator_count},
             {Role::store, stores},
             {Role::gateway, gateways},
             {Role::concentrator, concentrators}}};
  }
};

NodeCounts counts_for(std::size_t buses, std::size_t stations);

std::string node_name(Role role, int number);

// Estimators first, cell by cell, with ids from 1; then stores, gateways and concentrators. Each is a machine
// of its own on loopback, and has no ports yet.
std::vector<NodeSpec> make_nodes(const NodeCounts& counts);

// Shards in which every store stands equally often at each rank, as far as zones allow: the first three of
// a shard are in as many zones as there are. Throws Error if the stores aren't on five machines.
std::vector<Shard> make_shards(const std::vector<NodeSpec>& nodes);

// The shard with these stores, of which at most one is new to it.
Shard with_stores(const Shard& shard, std::vector<NodeId> stores);

}  // namespace meridian::site
