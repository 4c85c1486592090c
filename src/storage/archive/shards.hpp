#pragma once

#include <set>

#include "archive/block.hpp"
#include "site/site.hpp"

namespace meridian::archive {

// `layout` is a site::Site or its site::ShardMap.
inline std::size_t shard_count_of(const site::Site& layout) { return layout.shards.size(); }
inline std::size_t shard_count_of(const site::ShardMap& layout) { return layout.count; }

// A cell's estimates go round its group's shards. Those from before the site had groups go round all.
std::size_t shard_of(BlockKey key, const auto& layout) {
  if (!holds_estimates(key.stream)) return layout.shard_of(station_of(key.stream));
  if (holds_analogs(key.stream)) return 0;
  const site::Grouping& grouping = layout.grouping;
  const std::size_t turn = key.stream - estimate_streams;
  if (grouping.groups.empty() || key.window < window_of(grouping.from_slot))
    return turn % shard_count_of(layout);
  const CellId cell = key.stream >= gap_streams ? key.stream - gap_streams + 1 : cell_of(key.stream);
  const std::vector<std::uint16_t>& shards = grouping.groups[grouping.group_of(cell) - 1].shards;
  return shards[turn % shards.size()];
}

// Those that a reader needs for these cells' estimates, from that slot on. No cells means all of them.
inline std::set<std::size_t> shards_with_estimates(const site::Site& site, const std::set<CellId>& cells,
                                                   Slot from) {
  const site::Grouping& grouping = site.grouping;
  std::set<std::size_t> shards;
  if (cells.empty() || !grouping.keeps_links_apart() || from < grouping.from_slot) {
    for (std::size_t shard = 0; shard < site.shards.size(); ++shard) shards.insert(shard);
    return shards;
  }
  for (const CellId cell : cells)
    std::ranges::copy(grouping.groups[grouping.group_of(cell) - 1].shards,
                      std::inserter(shards, shards.end()));
  return shards;
}

}  // namespace meridian::archive
