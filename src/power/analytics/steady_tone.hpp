#pragma once

#include <optional>

#include "analytics/modes.hpp"

namespace meridian::analytics {

// A wave that keeps its size and phase from `onset` to the signal's end.
struct SteadyTone {
  Mode mode;
  std::ptrdiff_t onset = 0;
};

// Loads wander by more than many a forced oscillation swings, and a fit of modes then spends itself on them.
// This looks at one frequency alone, within `reach_hz` of `rough_hz`.
std::optional<SteadyTone> find_steady_tone(std::span<const float> signal, double samples_per_second,
                                           double rough_hz, double reach_hz);

// The standard error of a mode's damping, if the random pushes that show at the frequencies beside it act on
// it too. Those can keep a well damped mode at one size for many cycles.
double damping_error_of(const Mode& mode, std::span<const float> signal, double samples_per_second);

}  // namespace meridian::analytics
