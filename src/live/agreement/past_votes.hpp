#pragma once

#include <map>

#include "agreement/messages.hpp"

namespace meridian::agreement {

// The highest version that a life voted for in each of its last slots. No other life votes on those.
struct LastVotes {
  Slot from = 0;
  std::vector<std::uint8_t> highest{};
  MERIDIAN_FIELDS(from, highest)

  [[nodiscard]] bool rules_out(Key key) const {
    return key.slot >= from && key.slot - from < std::ssize(highest) &&
           highest[key.slot - from] < key.version;
  }
};

// The highest version of each slot that this process has voted for, long after the votes themselves are gone.
class PastVotes {
 public:
  void add(Key key) {
    std::uint8_t& highest = pages_[key.slot / page_slots][key.slot % page_slots];
    highest = std::max(highest, static_cast<std::uint8_t>(key.version));
    if (pages_.size() <= pages_max) return;
    kept_from_ = (pages_.begin()->first + 1) * page_slots;
    pages_.erase(pages_.begin());
  }

  [[nodiscard]] std::uint8_t highest_possible(Slot slot) const {
    if (slot < kept_from_) return std::numeric_limits<std::uint8_t>::max();
    const auto page = pages_.find(slot / page_slots);
    return page != pages_.end() ? page->second[slot % page_slots] : 0;
  }
  [[nodiscard]] bool may_include(Key key) const { return highest_possible(key.slot) >= key.version; }

 private:
  static constexpr Slot page_slots = 4096;
  static constexpr std::size_t pages_max = 1280;  // 5 MB, which is a day at 60 frames/s.

  std::map<Slot, std::array<std::uint8_t, page_slots>> pages_;
  Slot kept_from_ = 0;
};

}  // namespace meridian::agreement
