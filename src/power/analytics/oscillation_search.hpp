#pragma once

#include "analytics/history.hpp"
#include "base/team.hpp"

namespace meridian::analytics {

constexpr double traced_highest_hz = 5.1;  // Ticks show nothing of a faster swing's shape or source.

// An oscillation, as the branch shows it that carries most of it.
struct Oscillation {
  BranchIndex branch = 0;
  bool is_reactive = false;
  double hz = 0, damping = 0;
  double damping_error = 0;
  double amplitude_pu = 0;  // The largest.
  double last_amplitude_pu = 0;
  Instant began;           // Or when the history does.
  Ticks ticks;             // Over which it was measured.
  bool is_steady = false;  // It has kept its size and phase all that while.
  double seeming_hz = 0;   // In the ticks' means. It differs from `hz` if that is too fast for them.
  // Of a second steady one that is too near to have a peak of its own, and its largest amplitude.
  double beat_hz = no_value, beat_amplitude_pu = 0;

  // Natural swings that seemed undamped had errors from 0.005 up: journal/oscillation-evidence.md.
  [[nodiscard]] bool shows_damping() const { return damping_error < std::max(0.003, std::abs(damping) / 4); }
};

// The few strongest that have lasted for some cycles, whatever their damping.
std::vector<Oscillation> find_oscillations(const History& history, double amplitude_least_pu, Team& team);

}  // namespace meridian::analytics
