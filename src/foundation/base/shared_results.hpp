#pragma once

#include <map>
#include <memory>
#include <mutex>

namespace meridian {

// Lets all that need the same immutable value hold one copy, which lasts until the last lets go.
template <class Key, class Value>
class SharedResults {
 public:
  // From any thread. The lock is not held while one is made, so a thread of low priority holds nobody up.
  template <class Make>
  std::shared_ptr<const Value> get(const Key& key, const Make& make) {
    std::unique_lock lock(mutex_);
    std::erase_if(in_use_, [](const auto& entry) { return entry.second.expired(); });
    if (auto value = in_use_[key].lock()) return value;
    lock.unlock();
    std::shared_ptr<const Value> value = make();
    lock.lock();
    in_use_[key] = value;
    return value;
  }

 private:
  std::mutex mutex_;
  std::map<Key, std::weak_ptr<const Value>> in_use_;
};

}  // namespace meridian
