#pragma once

#include <atomic>
#include <functional>

#include "base/disk.hpp"

namespace meridian::store {

// Deleting takes room: for a summary, for the record of what goes, for a file's new name, and for the kind
// that stays. So a store keeps an empty file of that size, which nothing else on the disk can take, and gives
// it up while a full disk has something to delete, or a log that can go only once its windows are sealed.
class Reserve {
 public:
  // It blocks, and throws DiskError. One thread at a time.
  void adjust(Disk& disk, std::uint64_t window_bytes, const std::function<bool()>& has_a_use);
  static void give_up(Disk& disk);
  // Free space that is meant for deleting, so frames mustn't have it. Any thread may call.
  [[nodiscard]] std::uint64_t lent_bytes() const { return lent_bytes_; }

 private:
  std::uint64_t held_bytes_ = 0;
  std::atomic<std::uint64_t> lent_bytes_{0};
};

}  // namespace meridian::store
