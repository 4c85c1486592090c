#pragma once

#include <algorithm>
#include <vector>

#include "wire/station_link.hpp"

namespace meridian::concentrator {

// A set of sequence numbers that mostly run on, as disjoint ranges with the latest changed one last.
class RangeSet {
 public:
  [[nodiscard]] const std::vector<wire::SequenceRange>& ranges() const { return ranges_; }
  [[nodiscard]] bool contains(wire::Sequence sequence) const { return find(sequence) != ranges_.end(); }

  // `sequence` is below the largest number there is.
  void insert(wire::Sequence sequence) {
    if (ranges_.size() == 1 && ranges_[0].end == sequence) {
      ++ranges_[0].end;
      return;
    }
    wire::SequenceRange joined{sequence, sequence + 1};
    std::erase_if(ranges_, [&](const wire::SequenceRange& range) {
      if (range.end < sequence || range.first > sequence + 1) return false;
      joined = {std::min(joined.first, range.first), std::max(joined.end, range.end)};
      return true;
    });
    ranges_.push_back(joined);
  }

  void erase(wire::Sequence sequence) {
    const auto found = find(sequence);
    if (found == ranges_.end()) return;
    const wire::SequenceRange range = *found;
    ranges_.erase(found);
    if (range.first < sequence) ranges_.push_back({range.first, sequence});
    if (sequence + 1 < range.end) ranges_.push_back({sequence + 1, range.end});
  }

  void keep_latest(std::size_t count) {
    if (ranges_.size() > count)
      ranges_.erase(ranges_.begin(), ranges_.end() - static_cast<std::ptrdiff_t>(count));
  }

 private:
  [[nodiscard]] std::vector<wire::SequenceRange>::const_iterator find(wire::Sequence sequence) const {
    return std::ranges::find_if(
        ranges_, [&](const auto& range) { return range.first <= sequence && sequence < range.end; });
  }

  std::vector<wire::SequenceRange> ranges_;
};

}  // namespace meridian::concentrator
