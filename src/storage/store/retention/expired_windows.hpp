#pragma once

#include <mutex>

#include "archive/window_set.hpp"
#include "base/disk.hpp"

namespace meridian::store {

using archive::WindowSet;

// The windows that this store can't vouch for because of retention: it has deleted them, or it lacks them and
// other stores have. Reads of them say that they are incomplete. A window is struck off only once the store
// again holds all of it that three others don't.
// Releases before 0.3 gave every store every other's list, so theirs can name windows that the store kept.
// Nothing on the disk tells those from windows that were deleted and then written to again.
//
// Any thread may call; only `load` and `save` block, and those one at a time.
class ExpiredWindows {
 public:
  explicit ExpiredWindows(const std::string& name = "expired") : name_(name), spare_name_(name + "-spare") {}

  bool load(Disk& disk);  // False if the file is damaged.
  void save(Disk& disk);  // If anything is new. Throws DiskError.
  [[nodiscard]] const std::string& read_failure() const { return read_failure_; }  // Of the last `load`.

  void add(const WindowSet& windows);
  // For windows that are about to be deleted. Also adds the gap to the span before, if that ends at
  // `unheld_from` or later. Windows in which a store happened to have nothing then don't make the list grow.
  void extend(archive::WindowSpan span, archive::Window unheld_from);
  void strike_off(const WindowSet& windows);

  [[nodiscard]] bool overlaps(archive::WindowSpan span) const;
  [[nodiscard]] WindowSet windows() const;

 private:
  std::string name_;
  std::string spare_name_;  // That file takes over for good if the other's inode goes bad.
  std::string read_failure_;
  mutable std::mutex mutex_;
  WindowSet windows_;
  std::uint64_t changes_ = 0;
  std::uint64_t changes_saved_ = 0;
  bool uses_spare_ = false;
};

}  // namespace meridian::store
