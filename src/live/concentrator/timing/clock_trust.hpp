#pragma once

#include "concentrator/station.hpp"
#include "concentrator/timing/verdict.hpp"

namespace meridian::concentrator {

// When a stamp is far from now, either clock may be the wrong one. Estimators alone can't settle that: one
// may share this machine, and all may share a bad time server. The stations' own clocks are the other
// witness.
class ClockTrust {
 public:
  explicit ClockTrust(Duration wait) : kept_time_(wait) {}  // The site's.

  // Every 50 ms or so. `in_touch` is with a majority of some cell's estimators, and `is_proven` as in Host.
  void review(Instant now, Duration steady, Duration unslewed, bool in_touch, bool is_proven,
              std::span<const std::unique_ptr<Station>> stations);

  // Nothing speaks for a clock that has stepped since the last review.
  [[nodiscard]] OwnClock at(Instant now, Duration steady) const {
    if (has_stepped(now, steady)) return {};
    OwnClock clock = clock_;
    const Instant zero = now - steady + slew_;
    clock.error = kept_time_.error_of(zero);
    clock.stations = stations_.count;
    clock.shared_lead = stations_.zero - zero;
    return clock;
  }
  [[nodiscard]] bool has_been_sure() const { return has_been_sure_; }

 private:
  [[nodiscard]] bool has_stepped(Instant now, Duration steady) const;

  Instant zero_;  // The time at which the steady clock read zero, as of the last review.
  std::optional<Instant> confirmed_zero_;  // The same by the last time that the stations bore out.
  OwnClock clock_;
  KeptTime kept_time_;
  KeptTime::Witnesses stations_;
  Duration slew_{};  // The steady clock less the unslewed one.
  Duration compared_since_{}, outvoted_since_{}, seemed_slow_at_{};
  bool has_been_sure_ = false;
};

}  // namespace meridian::concentrator
