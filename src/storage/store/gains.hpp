#pragma once

#include "archive/block.hpp"
#include "archive/sighting.hpp"

namespace meridian::store {

// From which window on the backups of each disk may lack what that disk held later. It errs only towards
// earlier windows, so any two stores' lists can be joined. A store's id in place of a disk's stands for all
// its disks.
struct Gains {
  std::vector<archive::Gain> all;  // By disk and count. A disk's later ones have later windows.
  MERIDIAN_FIELDS(all)

  bool add(const archive::Gain& gain);  // True if that is news.
  [[nodiscard]] std::vector<archive::Gain> of(std::uint64_t disk) const;
  [[nodiscard]] archive::Window oldest_since(std::uint64_t disk, std::uint64_t count) const;
};

}  // namespace meridian::store
