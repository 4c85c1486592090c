#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// How the whole grid moves at one frequency.
struct Motion {
  std::vector<Source> sources;  // The likeliest first. None unless the readings show one.
  std::vector<Swing> shape;     // Of a sample of the buses.
  bool is_confirmed = false;    // A signed station reads more of it than could be forged.
};

// What the course of an oscillation shows of its cause.
enum class Drive : std::uint8_t { none, unknown, steady };

// `ticks` end with the newest. `beat_hz` is that of another swing that must be kept out of it, or NaN.
Motion trace_motion(const Equipment& equipment, Ticks ticks, double hz, double beat_hz, Drive drive);

}  // namespace meridian::analytics
