#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace meridian::estimator {

// A token bucket. It starts full, and may be overdrawn by one withdrawal.
class Allowance {
 public:
  explicit Allowance(Duration savings_max) : savings_max_(savings_max) {}

  // Whether anything is left, once the time up to `steady` has been credited at this rate.
  bool has_some(Duration steady, double per_second) {
    const double earned = per_second * to_seconds(steady - std::exchange(credited_at_, steady));
    left_ = std::min(left_ + earned, per_second * to_seconds(savings_max_));
    return left_ > 0;
  }
  void spend(double amount) { left_ -= amount; }
  void refund(double amount) { left_ += amount; }

 private:
  Duration savings_max_;
  Duration credited_at_{};
  double left_ = 0;
};

}  // namespace meridian::estimator
