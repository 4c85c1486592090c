#pragma once

#include <algorithm>
#include <vector>

#include "base/time.hpp"

namespace meridian::estimation {

// Holds whatever is convicted at timestamp after timestamp out for about two seconds, and then lets it be
// tried again. That saves the rounds it would take to find it each time.
class Quarantine {
 public:
  // Both only for a timestamp later than all before it, and in this order.
  void release_due(Instant now);
  void convict(std::int32_t index, Instant now);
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
    int convictions = 0;
    Instant last_conviction;
    Instant held_from;
    Instant release;
  };

  Record& record_of(std::int32_t index);

  std::vector<Record> records_;  // Up to the last index that was ever convicted.
  std::vector<std::int32_t> held_;
  Instant turn_, last_turn_;
};

}  // namespace meridian::estimation
