#pragma once

#include <span>

#include "solver/memory.hpp"

namespace meridian::solver {

// For each key from 0, a list of indices.
class Lists {
 public:
  Lists() = default;
  explicit Lists(const std::vector<std::vector<std::int32_t>>& lists) {
    std::size_t size = 0;
    for (const auto& list : lists) size += list.size();
    first_.reserve(lists.size() + 1);
    items_.reserve(size);
    for (const auto& list : lists) {
      items_.insert(items_.end(), list.begin(), list.end());
      first_.push_back(static_cast<std::int32_t>(items_.size()));
    }
  }

  [[nodiscard]] std::span<const std::int32_t> operator[](std::int32_t key) const {
    return {items_.data() + first_[key], items_.data() + first_[key + 1]};
  }
  // Before a search that reads many of them out of order.
  [[gnu::always_inline]] void fetch() const {
    fetch_whole(first_);
    fetch_whole(items_);
  }
  // Those of all the keys in [begin, end).
  [[nodiscard]] std::span<const std::int32_t> between(std::int32_t begin, std::int32_t end) const {
    return {items_.data() + first_[begin], items_.data() + first_[end]};
  }

 private:
  Stream<std::int32_t> first_{0};
  Stream<std::int32_t> items_;
};

}  // namespace meridian::solver
