#pragma once

#include <tsl/robin_map.h>

#include "base/prefetch.hpp"
#include "wire/compact_feed.hpp"

namespace meridian::client {

// A small value for each thing that findings speak of. In a storm an estimate has thousands of findings, in
// order of their index, and the table has left the cache by the next. So neighbours lie side by side.
template <class Value>
class SubjectTable {
 public:
  // A value is made empty at first mention, and never moves.
  Value& at(estimation::Subject subject, std::int32_t index) {
    const std::uint64_t key = wire::Names::key_of(subject, index);
    return page_of(key)[key % page_size];
  }

  // The values of `count` things, where `key_at(i)` is as in wire::Names. They are all on their way into the
  // cache at once.
  std::vector<Value*> find(std::size_t count, const auto& key_at) {
    std::vector<Value*> values(count);
    Value* page = nullptr;
    for (std::uint64_t i = 0, last_key = 0; i < count; ++i) {
      const std::uint64_t key = key_at(i);
      if (page == nullptr || key / page_size != last_key / page_size) page = page_of(key);
      last_key = key;
      values[i] = page + key % page_size;
      prefetch_bytes(values[i], 1);
    }
    return values;
  }

  std::vector<Value*> of(std::span<const estimation::Finding> findings) {
    return find(findings.size(),
                [&](std::size_t i) { return wire::Names::key_of(findings[i].subject, findings[i].index); });
  }

 private:
  static constexpr std::size_t page_size = 1024;
  struct Hash {
    std::size_t operator()(std::uint64_t page) const { return page * 0x9E37'79B9'7F4A'7C15ULL >> 40; }
  };

  Value* page_of(std::uint64_t key) {
    std::vector<Value>& page = pages_[key / page_size];
    if (page.empty()) page.resize(page_size);
    return page.data();
  }

  tsl::robin_map<std::uint64_t, std::vector<Value>, Hash> pages_;
};

}  // namespace meridian::client
