#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/time.hpp"

namespace meridian::node {

// Watches work that may block for ever, as on a disk that hangs. `on_stall` is called at most once, on
// another thread, if `patience` passes with no progress before the guard is destroyed.
class StallGuard {
 public:
  StallGuard(Duration patience, std::function<void()> on_stall)
      : thread_([this, patience, on_stall = std::move(on_stall)](const std::stop_token& stop) {
          if (stalls(stop, patience)) on_stall();
        }) {}

  void note_progress() {
    const std::scoped_lock lock(mutex_);
    has_moved_ = true;
    moved_.notify_one();
  }

 private:
  bool stalls(const std::stop_token& stop, Duration patience) {
    std::unique_lock lock(mutex_);
    while (moved_.wait_for(lock, stop, patience, [this] { return has_moved_; })) has_moved_ = false;
    return !stop.stop_requested();
  }

  std::mutex mutex_;
  std::condition_variable_any moved_;
  bool has_moved_ = false;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace meridian::node
