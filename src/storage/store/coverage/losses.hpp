#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "archive/upkeep_messages.hpp"

namespace meridian::store {

// The windows in which a store has lost something that no other has. Every store keeps them all, and lists
// them to readers as damaged, so a loss is known for as long as any disk lasts. Any thread may call; none
// blocks.
class Losses {
 public:
  void add(const archive::Loss& loss);

  [[nodiscard]] std::vector<archive::Loss> all() const;
  // Those that haven't been made good, increasing.
  [[nodiscard]] std::vector<archive::Window> windows(archive::Window from, archive::Window until) const;
  [[nodiscard]] bool contains(archive::Window window) const { return !windows(window, window + 1).empty(); }
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<archive::Window, std::uint64_t>, bool> made_good_;  // By window and id.
  std::atomic<std::uint64_t> changes_{0};
};

}  // namespace meridian::store
