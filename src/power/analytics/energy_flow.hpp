#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// How the whole grid moves at one frequency.
struct Motion {
  std::vector<Source> sources;  // The likeliest first.
  std::vector<Swing> shape;     // Of a sample of the buses.
  bool is_confirmed = false;    // A signed station reads more of it than could be forged.
};

// `ticks` end with the newest. `is_reactive` if the largest swing of any flow is in Mvar.
Motion trace_motion(const Equipment& equipment, Ticks ticks, double hz, bool is_reactive);

}  // namespace meridian::analytics
