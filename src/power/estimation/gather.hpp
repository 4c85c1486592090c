#pragma once

#include <span>
#include <vector>

#include "base/team.hpp"
#include "solver/memory.hpp"

namespace meridian::estimation {

// Runs these on the team's threads. They start in this order, so the longest should come first.
template <class... Tasks>
void side_by_side(Team& team, const Tasks&... tasks) {
  team.run(sizeof...(tasks), [&](int number) {
    int next = 0;
    ((next++ == number ? void(tasks()) : void()), ...);
  });
}

// Calls examine(index, list) for each index below `size`, on the team's threads. `found` gets what they add
// to their lists, in the order of the indices.
template <class Item, class Examine>
void gather(Team& team, int size, int grain, std::vector<Item>& found, const Examine& examine) {
  found.clear();
  if (team.threads() == 1) {
    for (int index = 0; index < size; ++index) examine(index, found);
    return;
  }
  std::vector<std::vector<Item>> lists(size / grain + 1);
  team.run_ranges(size, grain, [&](int begin, int end) {
    std::vector<Item> list;
    for (int index = begin; index < end; ++index) examine(index, list);
    if (!list.empty()) lists[begin / grain] = std::move(list);
  });
  for (const std::vector<Item>& list : lists) found.insert(found.end(), list.begin(), list.end());
}

// Keeps the indices that pass, in their order. The entries of `tables` are fetched ahead of the test.
template <class Test>
void sift(Team& team, std::span<const std::int32_t> indices, int grain, std::vector<std::int32_t>& kept,
          const Test& passes, const auto&... tables) {
  constexpr std::size_t ahead = 12;
  gather(team, static_cast<int>(indices.size()), grain, kept,
         [&](std::size_t at, std::vector<std::int32_t>& found) {
           (solver::prefetch(tables.data(), indices[std::min(at + ahead, indices.size() - 1)]), ...);
           if (passes(indices[at])) found.push_back(indices[at]);
         });
}

// A list that is offered items and keeps some, with no branch to mispredict. Its memory serves again.
template <class Item>
class Sieve {
 public:
  void clear() { kept_ = 0; }
  void offer(const Item& item, bool keep) {
    if (kept_ == std::ssize(items_)) [[unlikely]]
      items_.resize(2 * kept_ + 64);
    items_[kept_] = item;
    kept_ += keep ? 1 : 0;
  }
  // For a tight loop, which writes up to so many items there, and then says how many it keeps.
  [[nodiscard]] Item* room_for(std::size_t count) {
    if (kept_ + count > items_.size()) items_.resize(2 * kept_ + count);
    return items_.data() + kept_;
  }
  void keep_up_to(const Item* end) { kept_ = end - items_.data(); }
  [[nodiscard]] std::span<Item> kept() { return std::span(items_).first(kept_); }
  [[nodiscard]] std::span<const Item> kept() const { return std::span(items_).first(kept_); }

 private:
  std::vector<Item> items_;
  std::ptrdiff_t kept_ = 0;
};

}  // namespace meridian::estimation
