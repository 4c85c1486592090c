#pragma once

#include <map>
#include <mutex>

#include "archive/block.hpp"
#include "base/disk.hpp"

namespace meridian::store {

// Where the stores differ for good, because stand-ins hold parts of blocks: the comparisons that have shown
// that this store needs nothing of the others'. They are kept on its disk, or each start would make them all
// again.
//
// Each is a fingerprint of what every member of the shard held in the window, this one included. It says only
// what a comparison of just those contents comes to, so it stays true on a disk of any age.
class Comparisons {
 public:
  using Place = std::pair<archive::Window, std::uint32_t>;  // With the shard.

  // These two on a worker, and the rest on any thread.
  void load(Disk& disk);
  void save(Disk& disk, archive::Window oldest_kept);

  [[nodiscard]] bool has(Place place, archive::Fingerprint holdings) const;
  [[nodiscard]] bool has_room_for(Place place) const;
  void add(Place place, archive::Fingerprint holdings);

 private:
  mutable std::mutex mutex_;
  std::map<Place, archive::Fingerprint> known_;
  bool changed_ = false;
};

}  // namespace meridian::store
