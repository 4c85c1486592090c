#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.hpp"

namespace meridian::client {

// How long the active gateway may be behind a standby's word before the standby is asked too. Times are of
// the steady clock.
//
// A few bytes always outrun an estimate, and by far on a full link, which a second copy would only fill
// further. A subscriber can't tell whose link that is. So second copies are a debt, which is paid off at a
// small share of the feed's rate, and the grace grows with the debt without limit. However late the records
// are, the copies then settle at that share. journal/full-links.md has the figures.
class Grace {
 public:
  static constexpr Duration least = 3ms;
  static constexpr Duration usual_most = 48ms;  // With no debt.
  static constexpr double copies_share = 0.02;
  static constexpr double copies_free = 3;         // Enough for two failures in a row.
  static constexpr double copies_to_double = 0.5;  // Steep, as the copies are themselves a queue.

  explicit Grace(Duration interval) : interval_(interval) {}  // Between the subscriber's records.

  [[nodiscard]] Duration at(Duration steady) const {
    const double doublings = std::clamp((debt(steady) - copies_free) / copies_to_double, 0.0, 20.0);
    return from_seconds(to_seconds(usual()) * std::exp2(doublings));
  }
  [[nodiscard]] bool is_lengthened(Duration steady) const { return debt(steady) > copies_free; }

  // A record was whole this long after a standby's word of it. A large one always takes a while.
  void note_lag(Duration lag) {
    high_lag_ += (std::min(lag, usual()) - high_lag_) / (lag > high_lag_ ? 8 : 256);
  }

  // A second gateway sends this span of the feed.
  void note_copies(Duration span, Duration steady) {
    paid_at_ = std::max(paid_at_, steady) + from_seconds(to_seconds(span) / copies_share);
  }

 private:
  [[nodiscard]] Duration usual() const { return std::clamp(2 * high_lag_, least, usual_most); }
  [[nodiscard]] double debt(Duration steady) const {  // In records.
    return copies_share * to_seconds(paid_at_ - steady) / to_seconds(interval_);
  }

  Duration interval_;
  Duration high_lag_{};  // It rises quickly and falls slowly, so few lags are longer.
  Duration paid_at_{};
};

}  // namespace meridian::client
