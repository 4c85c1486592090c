#pragma once

#include <algorithm>
#include <vector>

#include "base/time.hpp"

namespace meridian::estimation {

// Two convictions within this time count as a run.
inline constexpr Duration conviction_memory = 250ms;

// Holds whatever is convicted at timestamp after timestamp out for about two seconds, and then lets it be
// tried again. That saves the rounds it would take to find it each time.
class Quarantine {
 public:
  // Both only for a timestamp later than all before it, and in this order.
  void release_due(Instant now);
  void convict(std::int32_t index, Instant now);
  // By another solver, at an earlier timestamp than the next here. True if that puts it in quarantine.
  bool hear_conviction(std::int32_t index, Instant time);
  // It has passed a test. After the convictions of the same timestamp.
  void clear(std::int32_t index, Instant now);
  // Before release_due, which then lets it go.
  void pardon(std::int32_t index, Instant now) { record_of(index).release = now; }
  void forget_from(std::int32_t first) {
    records_.resize(std::min<std::size_t>(records_.size(), first));
    std::erase_if(held_, [&](std::int32_t index) { return index >= first; });
  }

  [[nodiscard]] std::vector<std::int32_t> held_at(Instant time) const;

 private:
  struct Record {
    Instant last_conviction = Instant::min();
    Instant held_from;
    Instant release = Instant::min();
    bool is_listed = false;  // In held_.
  };

  Record& record_of(std::int32_t index);
  bool count_conviction(std::int32_t index, Instant time, Instant lately);

  std::vector<Record> records_;  // Up to the last index that was ever convicted.
  std::vector<std::int32_t> held_;
  Instant turn_, last_turn_;
};

}  // namespace meridian::estimation
