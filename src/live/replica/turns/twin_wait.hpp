#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace meridian::estimator {

// How much longer than its own solve a twin gives the proposer's, before it solves too. The margin settles
// where about one solve in twenty-five turns out needless, so it follows the spread of recent proposals.
class TwinWait {
 public:
  // The proposer's value won. `solve` is the typical one, and caps the margin so that a slow proposer can't
  // teach its twin to wait for it.
  void note_proposal(bool solved_too, Duration solve) {
    margin_ = std::clamp<Duration>(margin_ + (solved_too ? step : -step / 24), 0us, solve + margin_least_cap);
  }
  // Likewise it reads its frames before the wait ends, by as much as leaves about one reading in eight
  // needless.
  void note_reading(bool read_too) {
    reading_lead_ =
        std::clamp<Duration>(reading_lead_ + (read_too ? -step / 4 : step / 28), 0us, reading_time);
  }
  // Ours won, at this steady time. The proposer is then likely to be late again.
  void note_win(Duration now) { eager_until_ = now + eagerness; }
  // Another's won, so that is over.
  void note_loss() { eager_until_ = {}; }

  [[nodiscard]] bool is_eager(Duration now) const { return now < eager_until_; }
  [[nodiscard]] Duration margin() const { return margin_; }
  [[nodiscard]] Duration reading_lead() const { return reading_lead_; }

 private:
  static constexpr Duration reading_time = 3ms;  // Of a large cell, with the signatures on other threads.
  static constexpr Duration step = 1ms;
  static constexpr Duration margin_least_cap = 5ms;
  static constexpr Duration eagerness = 500ms;

  Duration margin_{};
  Duration reading_lead_ = reading_time;
  Duration eager_until_{};
};

}  // namespace meridian::estimator
