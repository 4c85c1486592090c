#pragma once

#include <algorithm>
#include <random>
#include <utility>

#include "base/time.hpp"

namespace meridian::concentrator {

// How many frames stations may resend in each receipt interval. Backfill gets only spare capacity: the budget
// grows slowly while the stores and this machine keep up, and halves as soon as either lags. A fixed budget
// turns a moment's overload into a lasting one.
class ResendBudget {
 public:
  // `live_frames_late`: most were, as when resending saturates the links or machines that they come over.
  void begin_interval(bool live_frames_late, Duration slowest_save, Duration latest_wake,
                      std::size_t backlog_bytes) {
    const bool lagging = live_frames_late || slowest_save > save_max || latest_wake > wake_lateness_max ||
                         backlog_bytes > backlog_bytes_max;
    const bool used = resenders_counted_ > 0;
    // Unused, it settles where a failover's resends are quick and a whole fleet's are harmless.
    budget_ = lagging ? std::max(budget_ / 2, budget_min)
                      : std::min(budget_ + growth, used ? budget_max : budget_idle);
    left_ = budget_;
    resenders_ = std::exchange(resenders_counted_, 0);
  }

  // `room` is how many more of the station's frames can be held.
  int grant(bool is_resending, int room) {
    if (room <= 0) return 0;
    // Most stations have nothing to resend, so each is offered one frame with which to show that it has;
    // under strain only a few are.
    if (!is_resending) return left_ > 0 && (budget_ >= budget_idle || offers_() % 8 == 0) ? 1 : 0;
    const int share = std::clamp(budget_ / std::max({resenders_, ++resenders_counted_}), 1, station_max);
    const int credit = std::min({share, room, left_});
    left_ -= credit;
    return credit;
  }

 private:
  static constexpr int budget_min = 10;
  static constexpr int budget_idle = 100;
  static constexpr int budget_max = 400;   // 8,000 frames a second,
  static constexpr int station_max = 100;  // and 2,000 for one station.
  static constexpr int growth = 4;
  static constexpr Duration save_max = 150ms;
  static constexpr Duration wake_lateness_max = 15ms;
  static constexpr std::size_t backlog_bytes_max = 4 << 20;

  int budget_ = budget_min;
  int left_ = 0;
  int resenders_ = 0;          // In the last interval,
  int resenders_counted_ = 0;  // and so far in this one.
  std::minstd_rand offers_;
};

}  // namespace meridian::concentrator
