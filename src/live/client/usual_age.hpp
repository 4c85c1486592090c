#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace meridian::client {

// The age that all but one record in fifty have stayed under. It moves by fixed steps, so that one very late
// record doesn't blunt it.
class UsualAge {
 public:
  static constexpr Duration step_up = 1ms, step_down = 20us;

  explicit UsualAge(Duration most) : most_(most) {}

  [[nodiscard]] Duration value() const { return value_; }
  void note(Duration age) { value_ = std::clamp(value_ + (age > value_ ? step_up : -step_down), {}, most_); }

 private:
  Duration most_;
  Duration value_{};
};

}  // namespace meridian::client
