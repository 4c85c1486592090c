#pragma once

#include <optional>

#include "base/time.hpp"

namespace meridian::concentrator {

// How much backfill one station's link carries without making its live frames late. They queue behind it at
// the link's narrowest place, where nobody can put them first.
class LinkPace {
 public:
  static constexpr int credit_max = 100;  // 2,000 frames a second.

  // `delay` is from its stamp to its arrival. The next is due a `period` later.
  void note_live(Duration delay, Duration period);
  void note_resent() { ++arrived_; }
  void note_credit(int frames) { on_their_way_ += frames; }

  // Once a receipt interval. `wait` is the site's. Without `judges`, lateness is no fault of the link's.
  void begin_interval(Duration wait, bool judges);
  [[nodiscard]] int credit_allowed() const;

 private:
  std::optional<Duration> least_delay_;
  std::optional<Duration> latest_;  // The longest delay in this interval.
  Duration next_delay_{};           // The least that the next live frame's can be.
  int arrived_ = 0;                 // In this interval.
  double on_their_way_ = 0;
  double carried_ = 0, most_carried_ = 0;  // Resent frames an interval: lately, and at best.
  double pace_ = credit_max;               // Frames an interval.
};

}  // namespace meridian::concentrator
