#pragma once

#include "concentrator/station.hpp"

namespace meridian::concentrator {

// When a stamp is far from now, either clock may be the wrong one. Estimators alone can't settle that: one
// may share this machine, and all may share a bad time server. The stations' own clocks are the other
// witness.
class ClockTrust {
 public:
  // Every 50 ms or so. `in_touch` is with a majority of some cell's estimators.
  void review(Instant now, Duration steady, bool in_touch,
              std::span<const std::unique_ptr<Station>> stations);

  // Most of its stations agree with it. Only then may a frame be refused for good for its stamp.
  [[nodiscard]] bool is_confirmed(Instant now, Duration steady) const {
    return confirmed_ && !has_stepped(now, steady);
  }
  // That, or it has been compared with the estimators' and not just been outvoted. It may then mark a frame.
  [[nodiscard]] bool is_sure(Instant now, Duration steady) const {
    return sure_ && !has_stepped(now, steady);
  }
  [[nodiscard]] bool has_been_sure() const { return has_been_sure_; }
  // By how much it has stepped ahead of a time that its stations bore out, and still keep. Mostly zero.
  [[nodiscard]] Duration lead(Instant now, Duration steady) const {
    return has_stepped(now, steady) ? 0us : lead_;
  }
  // It is good enough to mark a frame that is only slightly ahead: for a while it has been compared with the
  // estimators', or few stations have been ahead of it.
  [[nodiscard]] bool is_exact() const { return exact_; }
  // It hasn't been compared, and most stations are ahead of it, so such a frame shows nothing.
  [[nodiscard]] bool is_slow() const { return slow_; }

 private:
  [[nodiscard]] bool has_stepped(Instant now, Duration steady) const;

  Instant zero_;  // The time at which the steady clock read zero, as of the last review.
  std::optional<Instant> confirmed_zero_;  // The same by the last time that the stations bore out.
  Duration lead_{};
  Duration compared_since_{}, outvoted_since_{}, seemed_slow_at_{};
  bool confirmed_ = false, sure_ = false, has_been_sure_ = false, exact_ = false, slow_ = false;
};

}  // namespace meridian::concentrator
