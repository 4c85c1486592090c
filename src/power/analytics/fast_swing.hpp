#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

struct FastSwing {
  double hz = 0, amplitude_pu = 0;
};

// Ticks' means show a swing that is too fast for them at a lower frequency. This looks in the single
// estimates of a flow for one that makes most of what the means show at `seeming_hz`.
std::optional<FastSwing> find_fast_swing(const History& history, BranchIndex branch, bool is_reactive,
                                         double seeming_hz, double seeming_amplitude_pu);

}  // namespace meridian::analytics
