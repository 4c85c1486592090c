#pragma once

#include "estimation/layout.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// What one station alone says of one bus's voltage: a voltage channel as it reads, or a current channel
// carried across its branch from the station's own voltage. Views need no solve, so a lie doesn't smear.
// Single precision is ample beside a sensor's noise, and halves the memory that the tests walk through.
struct View {
  std::complex<float> voltage_pu;
  float variance = std::numeric_limits<float>::infinity();
  // A tap changer on the way blurs the size of a voltage, but not its angle. This is without that blur.
  float turn_variance = variance;

  [[nodiscard]] bool exists() const { return variance < std::numeric_limits<float>::infinity(); }
};

inline View view_from(const Layout& layout, const solver::Problem& problem, ChannelIndex channel) {
  const Sight& sight = layout.sights[channel];
  using Narrow = std::complex<float>;
  const float noise = sight.reading_gain * static_cast<float>(problem.variances[channel]) +
                      sight.voltage_gain * static_cast<float>(problem.variances[sight.voltage]);
  return {sight.per_reading * Narrow(problem.values_pu[channel]) +
              sight.per_voltage * Narrow(problem.values_pu[sight.voltage]),
          noise + sight.tap_variance, noise + sight.tap_turn_variance};
}

// For views of different stations, whose errors are independent. It is 0 if either doesn't exist.
inline double score_between(const View& a, const View& b) {
  return std::norm(a.voltage_pu - b.voltage_pu) / (a.variance + b.variance);
}

}  // namespace meridian::estimation
