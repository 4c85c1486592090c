#include "site/roster.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/error.hpp"
#include "grid/placement.hpp"

namespace meridian::site {
namespace {

int at_least_one_per(std::size_t total, std::size_t each, int least) {
  return std::max(least, static_cast<int>((total + each - 1) / each));
}

// One store from each zone in turn, and within it from each machine in turn, so that neighbours in the ring
// can share a shard. Otherwise every shard would skip to the same few stores.
std::vector<const NodeSpec*> ring_of_stores(const std::vector<NodeSpec>& nodes) {
  std::vector<const NodeSpec*> ring;
  for (const NodeSpec& node : nodes) {
    if (node.role == Role::store) ring.push_back(&node);
  }
  for (const auto place : {&NodeSpec::machine, &NodeSpec::zone}) {
    std::map<std::string, int> seen;
    std::multimap<int, const NodeSpec*> by_turn;
    for (const NodeSpec* store : ring) by_turn.emplace(seen[store->*place]++, store);
    std::ranges::copy(by_turn | std::views::values, ring.begin());
  }
  return ring;
}

// Walks the ring from `first`, each time taking the next store on a new machine in a least used zone.
Shard shard_from(const std::vector<const NodeSpec*>& ring, std::size_t first) {
  Shard shard;
  std::set<std::string> machines;
  std::map<std::string, int> in_zone;
  while (shard.stores.size() < stores_per_shard) {
    const NodeSpec* best = nullptr;
    for (std::size_t step = 0; step < ring.size(); ++step) {
      const NodeSpec* store = ring[(first + step) % ring.size()];
      if (machines.contains(store->machine)) continue;
      if (best == nullptr || in_zone[store->zone] < in_zone[best->zone]) best = store;
    }
    if (best == nullptr) {
      throw Error("the stores are on {} machines, and a shard needs {}", machines.size(), stores_per_shard);
    }
    shard.stores.push_back(best->id);
    machines.insert(best->machine);
    ++in_zone[best->zone];
  }
  // The first three take the writes. In the order of choosing, a zone's only store would be among them in
  // every shard. In the ring's order each store has its share, and two zones are enough to outlive one.
  std::vector<const NodeSpec*> members;
  for (std::size_t step = 0; step < ring.size(); ++step) {
    const NodeSpec* store = ring[(first + step) % ring.size()];
    if (std::ranges::count(shard.stores, store->id) > 0) members.push_back(store);
  }
  const auto elsewhere =
      std::ranges::find_if(members, [&](const NodeSpec* store) { return store->zone != members[0]->zone; });
  if (elsewhere != members.end() && elsewhere >= members.begin() + copies)
    std::swap(members[copies - 1], *elsewhere);
  std::ranges::transform(members, shard.stores.begin(), &NodeSpec::id);
  return shard;
}

}  // namespace

NodeCounts counts_for(std::size_t buses, std::size_t stations) {
  return {.concentrators = grid::concentrator_count_for(static_cast<int>(stations)),
          .stores = at_least_one_per(stations, 800, stores_per_shard),
          .gateways = at_least_one_per(std::min<std::size_t>(buses, 11'000), 3'000, 2) +
                      static_cast<int>(buses / 20'000)};
}

std::string node_name(Role role, int number) { return fmt::format("{}-{}", to_string(role), number); }

std::vector<NodeSpec> make_nodes(const NodeCounts& counts) {
  std::vector<NodeSpec> nodes;
  for (const auto& [role, count] : counts.by_role()) {
    for (int number = 1; number <= count; ++number) {
      const std::string name = node_name(role, number);
      nodes.push_back(
          {.id = static_cast<NodeId>(nodes.size() + 1),
           .name = name,
           .role = role,
           .machine = name,
           .zone = "main",
           .host = "127.0.0.1",
           .cell = static_cast<CellId>(role == Role::estimator ? (number - 1) / estimator_count + 1 : 1)});
    }
  }
  return nodes;
}

std::vector<Shard> make_shards(const std::vector<NodeSpec>& nodes) {
  const auto ring = ring_of_stores(nodes);
  std::vector<Shard> shards{shard_from(ring, 0)};
  for (std::size_t first = 1; first < ring.size(); ++first) shards.push_back(shard_from(ring, first));
  return shards;
}

Shard with_stores(const Shard& shard, std::vector<NodeId> stores) {
  const auto only_in = [](const std::vector<NodeId>& these, const std::vector<NodeId>& those) {
    return std::ranges::find_if(these, [&](NodeId store) { return std::ranges::count(those, store) == 0; });
  };
  const auto from = only_in(shard.stores, stores);
  const auto to = only_in(stores, shard.stores);
  const bool hands_over = from != shard.stores.end() && to != stores.end();
  const std::optional<Handover> handover = hands_over ? Handover{*from, *to} : shard.handover;
  return {std::move(stores), handover};
}

}  // namespace meridian::site
