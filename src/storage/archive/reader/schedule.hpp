#pragma once

#include <numeric>

#include "archive/block.hpp"

namespace meridian::archive {

// When a station's frames are due, by C37.118's DATA_RATE.
class Schedule {
 public:
  Schedule(int data_rate, SlotRate rate)
      : frames_(std::max(data_rate, 1)), slots_(Slot{rate.per_second} * std::max(-data_rate, 1)) {}

  [[nodiscard]] std::int64_t frames_in(SlotRange range) const {
    return before(range.until) - before(range.from);
  }
  // The first from this one on.
  [[nodiscard]] Slot slot_due_from(Slot slot) const {
    const Slot period = slots_ / std::gcd(slots_, frames_);
    return (slot + period - 1) / period * period;
  }

 private:
  [[nodiscard]] std::int64_t before(Slot slot) const { return (slot * frames_ + slots_ - 1) / slots_; }

  std::int64_t frames_;  // In every `slots_`.
  Slot slots_;
};

}  // namespace meridian::archive
