#include "operations/roster/rebalance.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include "operations/models/shared_streams.hpp"
#include "operations/setup/cell_layout.hpp"
#include "site/groups.hpp"
#include "site/roster.hpp"
#include "site/rules.hpp"

namespace meridian::operations {
namespace {

// In how many shards each store is among the first `ranks`.
std::map<NodeId, int> store_loads(const std::vector<site::Shard>& shards, std::size_t ranks) {
  std::map<NodeId, int> loads;
  for (const site::Shard& shard : shards) {
    for (const NodeId store : std::span(shard.stores).first(std::min(ranks, shard.stores.size())))
      ++loads[store];
  }
  return loads;
}

using Stores = std::vector<NodeId>;

bool is_on_five_machines(const site::Site& site, const Stores& stores) {
  return !site::fault_in(site::Shard{stores}, site);
}

// What the loss of a zone would cost; the less the better. A zone with three of the five stops
// acknowledgements, and one with the first three takes every copy with it.
std::pair<int, bool> crowding(const site::Site& site, const Stores& stores) {
  std::map<std::string_view, int> in_zone;
  int excess = 0;
  bool has_every_copy = false;
  for (int rank = 0; rank < std::ssize(stores); ++rank) {
    const int count = ++in_zone[site.find_node(stores[rank])->zone];
    excess += count >= site::copies ? count : 0;
    has_every_copy |= count == site::copies && rank == site::copies - 1;
  }
  return {excess, has_every_copy};
}

Stores with_first_three_spread(const site::Site& site, Stores stores) {
  const auto elsewhere = std::ranges::find_if(
      stores, [&](NodeId store) { return site.find_node(store)->zone != site.find_node(stores[0])->zone; });
  if (elsewhere != stores.end() && elsewhere >= stores.begin() + site::copies)
    std::swap(stores[site::copies - 1], *elsewhere);
  return stores;
}

// 0 if there aren't several.
site::GroupId group_of_shard(const site::Site& site, std::size_t shard) {
  const std::vector<site::Group>& groups = site.grouping.groups;
  if (groups.size() < 2) return 0;
  const auto has_it = [&](const site::Group& group) { return std::ranges::count(group.shards, shard) > 0; };
  return std::ranges::find_if(groups, has_it) - groups.begin() + 1;
}

site::GroupId neediest_group(const site::Site& site) {
  const std::vector<site::Group>& groups = site.grouping.groups;
  if (groups.size() < 2) return 0;
  return std::ranges::min(std::views::iota(std::size_t{1}, groups.size() + 1), {}, [&](std::size_t group) {
    return static_cast<double>(site::stores_of(site, group).size()) /
           static_cast<double>(groups[group - 1].shards.size());
  });
}

// The shard with another store at that rank: the least busy of those that spread it best.
std::optional<Stores> with_successor(const site::Site& site, const std::vector<site::Shard>& shards,
                                     std::size_t shard, std::size_t rank) {
  const Stores& stores = shards[shard].stores;
  std::map<NodeId, int> loads =
      store_loads(shards, rank < site::copies ? site::copies : site::stores_per_shard);
  const auto cost = [&](const Stores& option) {
    return std::pair(crowding(site, option), loads[option[rank]]);
  };
  std::optional<Stores> best;
  for (const NodeId candidate : site::stores_of(site, group_of_shard(site, shard))) {
    Stores option = stores;
    if (std::exchange(option[rank], candidate) == candidate || !is_on_five_machines(site, option)) continue;
    if (!best || cost(option) < cost(*best)) best = std::move(option);
  }
  if (!best) return std::nullopt;
  return with_first_three_spread(site, *std::move(best));
}

// The shard with the new store at that rank, and without the one at the rank `leaves`.
Stores with_newcomer(Stores stores, NodeId store, std::size_t rank, std::size_t leaves) {
  const NodeId displaced = std::exchange(stores[rank], store);
  if (leaves == rank) return stores;
  stores.erase(stores.begin() + static_cast<std::ptrdiff_t>(leaves));
  stores.insert(stores.begin() + site::copies, displaced);
  return stores;
}

std::vector<site::SetShard> changes_between(const std::vector<site::Shard>& before,
                                            const std::vector<site::Shard>& after) {
  std::vector<site::SetShard> changes;
  for (std::uint32_t shard = 0; shard < before.size(); ++shard) {
    if (before[shard].stores != after[shard].stores) changes.push_back({shard, after[shard].stores});
  }
  return changes;
}

}  // namespace

std::vector<site::SetShard> shards_with(const site::Site& site, const site::NodeSpec& store,
                                        site::GroupId group) {
  std::vector<site::Shard> shards = site.shards;
  if (group == 0 || site.grouping.groups.size() < 2) group = neediest_group(site);
  const auto [shard_count, store_count] =
      group == 0
          ? std::pair{shards.size(), site.nodes_with(Role::store).size()}
          : std::pair{site.grouping.groups[group - 1].shards.size(), site::stores_of(site, group).size() + 1};
  const std::size_t share = std::max<std::size_t>(site::copies * shard_count / store_count, 1);
  for (std::size_t taken = 0; taken < share; ++taken) {
    std::map<NodeId, int> loads = store_loads(shards, site::copies);
    site::Shard* best = nullptr;
    Stores best_stores;
    std::tuple<bool, bool, bool, int> best_merit;
    for (site::Shard& shard : shards) {
      if (std::ranges::count(shard.stores, store.id) > 0 ||
          group_of_shard(site, &shard - shards.data()) != group)
        continue;
      const auto before = crowding(site, shard.stores);
      for (std::size_t rank = 0; rank < site::copies; ++rank) {
        const NodeId displaced = shard.stores[rank];
        for (const std::size_t leaves : {std::size_t{4}, std::size_t{3}, rank}) {
          Stores option = with_newcomer(shard.stores, store.id, rank, leaves);
          const auto after = crowding(site, option);
          if (after > before || !is_on_five_machines(site, option)) continue;
          // Standing in for a store of its own zone keeps the shard's copies as far apart as they were.
          const std::tuple merit(after < before, site.find_node(displaced)->zone == store.zone,
                                 leaves != rank, loads[displaced]);
          if (best != nullptr && merit <= best_merit) continue;
          best = &shard;
          best_stores = std::move(option);
          best_merit = merit;
        }
      }
    }
    if (best == nullptr) break;
    best->stores = std::move(best_stores);
  }
  return changes_between(site.shards, shards);
}

std::vector<site::SetShard> shards_without(const site::Site& site, const site::NodeSpec& store) {
  std::vector<site::Shard> shards = site.shards;
  for (site::Shard& shard : shards) {
    const auto place = std::ranges::find(shard.stores, store.id);
    if (place == shard.stores.end()) continue;
    auto stores = with_successor(site, shards, &shard - shards.data(), place - shard.stores.begin());
    if (!stores) {
      const site::GroupId group = group_of_shard(site, &shard - shards.data());
      throw Error(
          "without {}, a shard would be on four machines: add a store{} first, or replace this one's machine",
          store.name, group == 0 ? "" : fmt::format(" with --group {}", group));
    }
    shard.stores = *std::move(stores);
  }
  return changes_between(site.shards, shards);
}

std::vector<site::SetShard> shards_spread(const site::Site& site) {
  std::vector<site::Shard> shards = site.shards;
  for (site::Shard& shard : shards) {
    Stores best = with_first_three_spread(site, shard.stores);
    // From the last, who has the least to hand over.
    for (std::size_t rank = shard.stores.size(); rank-- > 0;) {
      auto option = with_successor(site, shards, &shard - shards.data(), rank);
      if (option && crowding(site, *option) < crowding(site, best)) best = *std::move(option);
    }
    shard.stores = std::move(best);
  }
  return changes_between(site.shards, shards);
}

void add_to_paths(grid::Model& model, const site::Site& site, const site::NodeSpec& concentrator) {
  std::map<std::string, std::vector<std::pair<grid::Station*, int>>> paths;
  std::set<std::string_view> pool;
  for (const NodeId id : site.nodes_with(Role::concentrator)) pool.insert(site.find_node(id)->name);
  for (const auto& [cell, own] : concentrators_by_cell(model, site)) {
    if (std::ranges::count(own, concentrator.id, &site::NodeSpec::id) > 0) continue;
    for (const site::NodeSpec* other : own) pool.erase(other->name);
  }
  std::size_t total = 0;
  for (grid::Station& station : model.stations) {
    if (!pool.contains(station.concentrators.front())) continue;
    for (int path = 0; path < station.paths; ++path, ++total)
      paths[station.concentrators[path]].emplace_back(&station, path);
  }
  const std::size_t share = total / pool.size();
  const std::vector<std::vector<grid::Station*>> streams = shared_streams(model);
  std::map<const grid::Station*, std::span<grid::Station* const>> mates;
  for (const std::vector<grid::Station*>& stream : streams) {
    for (const grid::Station* station : stream) mates[station] = stream;
  }
  for (std::size_t taken = 0; taken < share;) {
    auto& busiest =
        std::ranges::max_element(paths, {}, [](const auto& entry) { return entry.second.size(); })->second;
    if (busiest.empty()) break;
    const auto [station, path] = busiest.back();
    busiest.pop_back();
    std::vector<std::string>& list = station->concentrators;
    const auto shares_machine = [&](const std::string& name) {
      return site.find_node(name)->machine == concentrator.machine;
    };
    const auto shares_zone = [&](const std::string& name) {
      return site.find_node(name)->zone == concentrator.zone;
    };
    const std::span used = std::span(list).first(station->paths);
    if (std::ranges::any_of(used, shares_machine) ||
        (std::ranges::any_of(used, shares_zone) && !shares_zone(list[path])) ||
        std::ranges::count(list, concentrator.name) > 0)
      continue;
    const std::vector<std::string> before = list;
    const std::string displaced = std::exchange(list[path], concentrator.name);
    list.insert(list.begin() + station->paths, displaced);
    ++taken;
    for (grid::Station* mate : mates[station]) {
      if (mate->concentrators != before) continue;
      mate->concentrators = list;
      ++taken;
    }
  }
}

}  // namespace meridian::operations
