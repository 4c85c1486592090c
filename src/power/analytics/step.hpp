#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// The last ticks, as a step a little over a second ago would divide them. Between `before` and `after` is
// room for a meter's filter, or a short circuit that caused the step.
struct StepWindow {
  static constexpr Slot side_ticks = 12, half_gap_ticks = 3;
  static constexpr Slot middle_age = side_ticks + half_gap_ticks;

  explicit StepWindow(const History& history)
      : all(history.aged(2 * middle_age)),
        before(history.aged(2 * middle_age, middle_age + half_gap_ticks + 1)),
        after(history.aged(side_ticks - 1)),
        middle(history.newest().index - middle_age),
        // At ten frames a second a side has only eight ticks, and may lack half of those too.
        side_ticks_least(
            history.ticks_per_second() > 8.5 && history.ticks_per_second() < 12.5 ? 4 : side_ticks / 2) {}

  [[nodiscard]] bool is_filled() const {
    return std::min(std::ssize(before), std::ssize(after)) >= side_ticks_least;
  }

  Ticks all, before, after;
  Slot middle, side_ticks_least;
};

constexpr Duration same_instant = 600ms;  // For two steps to have one cause.

// A line is also doubted when a load beyond it leaps, but only for 2 s, and a little more among slow
// stations.
constexpr Duration passing_doubt_max = 3s;

// A sudden change from one steady level to another, well clear of the noise.
struct Step {
  float before = 0, size = 0;
  const Tick* onset = nullptr;  // The first that isn't at the old level.
  const Tick* seen = onset;     // The first that is at the new one. Those between have no value.

  // Across a longer gap, nothing shows that.
  [[nodiscard]] bool is_sudden() const {
    return seen->index - onset[-1].index <= 2 * StepWindow::half_gap_ticks;
  }
};

// The earlier's time, if what the later one first shows can have begun well before it.
inline std::optional<Instant> gap_between(const Tick& earlier, const Tick& later) {
  return later.index - earlier.index > StepWindow::half_gap_ticks ? std::optional(earlier.first)
                                                                  : std::nullopt;
}

// The last tick that has the branch's current, if what the last of these ticks first shows can have begun
// well before it. The estimates have a branch closed while its meter is unheard.
std::optional<Instant> unseen_since(Ticks ticks, BranchIndex index);

// `series` is of `window.all`. Nothing for a swing, a ramp or noise. It may have been a ramp within a gap.
std::optional<Step> find_change_of_level(const StepWindow& window, const Series& series);
// Only one that is shown to be sudden.
std::optional<Step> find_step(const StepWindow& window, const Series& series);

// A jump at the window's middle, after which the series may swing, but not back. Nothing for the start of a
// swing or a ramp, which goes on at its pace.
std::optional<Step> find_jolt(const StepWindow& window, const Series& series);

// How far a series that was steady leaps at that tick, whatever it does next. Its size is 0 if it doesn't.
Step jump_at(const StepWindow& window, const Series& series, const Tick& onset);

}  // namespace meridian::analytics
