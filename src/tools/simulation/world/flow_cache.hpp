#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>

#include "base/time.hpp"

namespace meridian::simulation {

struct Flow;
using FlowPtr = std::shared_ptr<const Flow>;

// The flows that were lately asked for, by the flow that each was made from and its first slot. Threads that
// want the same one share the work, and nobody waits for the making of another.
class FlowCache {
 public:
  FlowPtr get(const FlowPtr& origin, Slot first, const std::function<FlowPtr()>& make) {
    Entries stale;  // Freed after the lock.
    std::unique_lock lock(mutex_);
    const Clock::time_point now = Clock::now();
    const auto [found, is_new] = entries_.try_emplace({origin, first});
    found->second.used = now;
    if (is_new) found->second.flow = std::async(std::launch::deferred, make);
    const std::shared_future<FlowPtr> flow = found->second.flow;
    while (is_new) {
      const auto oldest =
          std::ranges::min_element(entries_, {}, [](const auto& one) { return one.second.used; });
      if (entries_.size() <= entries_max && now - oldest->second.used < idle_max) break;
      stale.insert(entries_.extract(oldest));
    }
    lock.unlock();
    return flow.get();
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Entry {
    std::shared_future<FlowPtr> flow;
    Clock::time_point used;
  };
  using Entries = std::map<std::pair<FlowPtr, Slot>, Entry>;

  // A flow takes 8 MB at 11,000 buses. Each replay or frozen sensor keeps some from the past in use.
  static constexpr std::size_t entries_max = 32;
  static constexpr Duration idle_max = 2s;

  std::mutex mutex_;
  Entries entries_;
};

}  // namespace meridian::simulation
