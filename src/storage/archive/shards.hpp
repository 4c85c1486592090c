#pragma once

#include "archive/block.hpp"
#include "site/site.hpp"

namespace meridian::archive {

// `layout` is a site::Site or its site::ShardMap.
inline std::size_t shard_count_of(const site::Site& layout) { return layout.shards.size(); }
inline std::size_t shard_count_of(const site::ShardMap& layout) { return layout.count; }

std::size_t shard_of(Stream stream, const auto& layout) {
  if (holds_estimates(stream)) return (stream - estimate_streams) % shard_count_of(layout);
  return layout.shard_of(station_of(stream));
}

}  // namespace meridian::archive
