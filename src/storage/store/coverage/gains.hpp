#pragma once

#include <map>

#include "archive/block.hpp"
#include "archive/sighting.hpp"

namespace meridian::store {

// The oldest windows that have had new items lately.
struct Growth {
  archive::Window written = archive::window_end;  // In any shard.
  std::map<std::size_t, archive::Window> copied;  // By repair, for each shard.
  archive::Window moved = archive::window_end;    // Nothing is new there but the files' names.
};

// From which window on the backups of each disk may lack what that disk held later. It errs only towards
// earlier windows, so any two stores' lists can be joined.
//
// Two other numbers can stand in place of a disk's id. `part_of` is for gains in one shard. A store's id says
// that another disk took the place of the one that had that count: its window is where the losses end that
// such a backup can still speak for.
struct Gains {
  std::vector<archive::Gain> all;  // By disk and count. A disk's later ones have later windows.
  MERIDIAN_FIELDS(all)

  static std::uint64_t part_of(std::uint64_t disk, std::size_t shard) { return disk + 1 + shard; }

  bool add(const archive::Gain& gain);  // True if that is news.
  [[nodiscard]] std::vector<archive::Gain> of(std::uint64_t disk) const;
  [[nodiscard]] archive::Window oldest_since(std::uint64_t disk, std::uint64_t count) const;
  // The same for each shard, with the gains in it alone.
  [[nodiscard]] std::vector<archive::Window> oldest_by_shard(std::uint64_t disk, std::uint64_t count,
                                                             std::size_t shards) const;
};

}  // namespace meridian::store
