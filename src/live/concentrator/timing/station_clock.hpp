#pragma once

#include <algorithm>

#include "concentrator/timing/frame_age.hpp"

namespace meridian::concentrator {

// What a station's live frames show of its device's clock. Each gives a *zero*: what that clock read when our
// steady clock read zero, less the frame's time on its way. So no step of our own time of day spoils it.
class StationClock {
 public:
  StationClock(Instant stamp, Duration made_at)
      : zero_(stamp - made_at), read_at_(made_at), run_since_(made_at) {}

  // `made_at` is on the steady clock.
  void note(Instant stamp, Duration made_at) {
    zero_ = stamp - made_at;
    read_at_ = made_at;
    usual_zero_ = std::max(usual_zero_, zero_);  // No delay makes a frame early.
    run_best_ = std::max(run_best_, zero_);
    const bool holds_still = std::chrono::abs(zero_ - run_first_) <= jitter_max;
    if (holds_still && made_at - run_since_ < settling_time) return;
    if (holds_still) usual_zero_ = run_best_;
    run_first_ = run_best_ = zero_;
    run_since_ = made_at;
  }
  // The last frame has shown by itself that the clock is off.
  void settle() { usual_zero_ = zero_; }

  [[nodiscard]] Duration read_at() const { return read_at_; }
  // `own_zero` is the cluster's time less the steady clock's.
  [[nodiscard]] Duration last_lateness(Instant own_zero) const { return own_zero - zero_; }
  // That of the promptest frame of the last second in which it held still. A stall doesn't move it, nor does
  // the burst after one.
  [[nodiscard]] Duration usual_lateness(Instant own_zero) const { return own_zero - usual_zero_; }

 private:
  static constexpr Duration settling_time = 1s;

  Instant zero_, usual_zero_ = zero_;
  Instant run_first_ = zero_, run_best_ = zero_;  // Of the frames since `run_since_`.
  Duration read_at_, run_since_;
};

}  // namespace meridian::concentrator
