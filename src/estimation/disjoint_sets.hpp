#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

namespace meridian::estimation {

// Union and find. A set is named by its least member.
class DisjointSets {
 public:
  void reset(std::int32_t size) {
    parents_.resize(size);
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  std::int32_t find(std::int32_t member) {
    while (parents_[member] != member) member = parents_[member] = parents_[parents_[member]];
    return member;
  }

  void join(std::int32_t a, std::int32_t b) {
    a = find(a);
    b = find(b);
    parents_[std::max(a, b)] = std::min(a, b);
  }

 private:
  std::vector<std::int32_t> parents_;
};

}  // namespace meridian::estimation
