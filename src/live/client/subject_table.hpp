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
    std::vector<Value>& page = pages_[key / page_size];
    if (page.empty()) page.resize(page_size);
    return page[key % page_size];
  }

  // Each finding's value. They are all on their way into the cache at once.
  std::vector<Value*> of(std::span<const estimation::Finding> findings) {
    std::vector<Value*> values(findings.size());
    std::uint64_t last_key = 0;
    for (std::size_t i = 0; i < findings.size(); ++i) {
      const std::uint64_t key = wire::Names::key_of(findings[i].subject, findings[i].index);
      values[i] = i > 0 && key / page_size == last_key / page_size
                      ? values[i - 1] - last_key % page_size + key % page_size
                      : &at(findings[i].subject, findings[i].index);
      last_key = key;
      prefetch_bytes(values[i], 1);
    }
    return values;
  }

 private:
  static constexpr std::size_t page_size = 1024;
  struct Hash {
    std::size_t operator()(std::uint64_t page) const { return page * 0x9E37'79B9'7F4A'7C15ULL >> 40; }
  };

  tsl::robin_map<std::uint64_t, std::vector<Value>, Hash> pages_;
};

}  // namespace meridian::client
