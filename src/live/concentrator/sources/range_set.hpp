#pragma once

#include <algorithm>
#include <vector>

#include "wire/station_link.hpp"

namespace meridian::concentrator {

// A set of sequence numbers that mostly run on, as disjoint ranges. There is usually one, which takes no
// memory elsewhere.
class RangeSet {
 public:
  [[nodiscard]] std::size_t range_count() const {
    return earlier_.size() + (latest_.first < latest_.end ? 1 : 0);
  }
  // With the latest changed one last.
  void copy_to(std::vector<wire::SequenceRange>& ranges) const {
    ranges = earlier_;
    if (latest_.first < latest_.end) ranges.push_back(latest_);
  }
  [[nodiscard]] bool contains(wire::Sequence sequence) const {
    return has(latest_, sequence) || find_earlier(sequence) != earlier_.end();
  }

  // `sequence` is below the largest number there is.
  void insert(wire::Sequence sequence) {
    wire::SequenceRange joined{sequence, sequence + 1};
    const auto join = [&](const wire::SequenceRange& range) {
      if (range.end < sequence || range.first > sequence + 1) return false;
      joined = {std::min(joined.first, range.first), std::max(joined.end, range.end)};
      return true;
    };
    std::erase_if(earlier_, join);
    if (join(latest_)) latest_ = {};
    add_latest(joined);
  }

  void erase(wire::Sequence sequence) {
    wire::SequenceRange range;
    if (has(latest_, sequence)) {
      range = std::exchange(latest_, {});
    } else if (const auto found = find_earlier(sequence); found != earlier_.end()) {
      range = *found;
      earlier_.erase(found);
    } else {
      return;
    }
    add_latest({range.first, sequence});
    if (sequence + 1 < range.end) add_latest({sequence + 1, range.end});
  }

  void keep_latest(std::size_t count) {  // One or more.
    if (range_count() > count)
      earlier_.erase(earlier_.begin(), earlier_.begin() + static_cast<std::ptrdiff_t>(range_count() - count));
  }

 private:
  static bool has(const wire::SequenceRange& range, wire::Sequence sequence) {
    return range.first <= sequence && sequence < range.end;
  }
  [[nodiscard]] std::vector<wire::SequenceRange>::const_iterator find_earlier(wire::Sequence sequence) const {
    return std::ranges::find_if(earlier_, [&](const auto& range) { return has(range, sequence); });
  }
  void add_latest(wire::SequenceRange range) {
    if (latest_.first < latest_.end) earlier_.push_back(latest_);
    latest_ = range;
  }

  wire::SequenceRange latest_;  // It may be empty.
  std::vector<wire::SequenceRange> earlier_;
};

}  // namespace meridian::concentrator
