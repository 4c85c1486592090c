#pragma once

#include <cmath>
#include <ctime>

#include "base/time.hpp"

namespace meridian::node {

// How far a crystal can be off, as a share: the kernel corrects no more. A faster change is a slew.
constexpr double crystal_error_max = 500e-6;

// A steady clock that the time service corrects, but can't slew. The kernel's moves with every slew, and its
// raw one drifts as the crystal does.
class UnslewedClock {
 public:
  static Duration raw() {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC_RAW, &time);
    return std::chrono::floor<Duration>(1s * time.tv_sec + 1ns * time.tv_nsec);
  }

  [[nodiscard]] Duration now(Duration raw_now = raw()) const {
    return raw_now + Duration(std::llround(gained_us_ + correction_ * microseconds_since(raw_now)));
  }

  // A few times a second.
  void compare(Duration raw_now, Duration steady) {
    const double span_us = microseconds_since(raw_now);
    gained_us_ += correction_ * span_us;
    const double correction = static_cast<double>((steady - steady_).count()) / span_us - 1;
    if (std::abs(correction) <= crystal_error_max) correction_ += (correction - correction_) / memory;
    raw_ = raw_now;
    steady_ = steady;
  }

 private:
  static constexpr double memory =
      1024;  // Comparisons. It takes minutes, so a gentle slew's share stays small.

  [[nodiscard]] double microseconds_since(Duration raw_now) const {
    return static_cast<double>((raw_now - raw_).count());
  }

  Duration raw_{}, steady_{};
  double gained_us_ = 0;
  double correction_ = 0;
};

}  // namespace meridian::node
