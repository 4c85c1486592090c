#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// An oscillation, as the branch shows it that carries most of it.
struct Oscillation {
  BranchIndex branch = 0;
  bool is_reactive = false;
  double hz = 0, damping = 0;
  double amplitude_pu = 0;  // The largest.
  double last_amplitude_pu = 0;
  Instant began;           // Or when the history does.
  Ticks ticks;             // Over which it was measured.
  bool is_steady = false;  // It has kept its size and phase all that while.
};

// The few strongest that have lasted for some cycles, whatever their damping.
std::vector<Oscillation> find_oscillations(const History& history, double amplitude_least_pu);

}  // namespace meridian::analytics
