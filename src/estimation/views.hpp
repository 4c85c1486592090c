#pragma once

#include "estimation/layout.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// What one station alone says of one bus's voltage: a voltage channel as it reads, or a current channel
// carried across its branch from the station's own voltage. Views need no solve, so a lie doesn't smear.
struct View {
  Complex voltage_pu;
  double variance = solver::absent;

  [[nodiscard]] bool exists() const { return variance != solver::absent; }
};

inline View view_from(const Layout& layout, const solver::Problem& problem, ChannelIndex channel) {
  const Meter& meter = layout.meters[channel];
  if (!meter.is_current()) return {problem.values_pu[channel], problem.variances[channel]};
  if (meter.voltage < 0 || problem.variances[channel] == solver::absent ||
      problem.variances[meter.voltage] == solver::absent) {
    return {};
  }
  const EndModel& end = layout.end_model(meter);
  return {end.per_current * problem.values_pu[channel] + end.per_voltage * problem.values_pu[meter.voltage],
          std::norm(end.per_current) * problem.variances[channel] +
              std::norm(end.per_voltage) * problem.variances[meter.voltage]};
}

// For views of different stations, whose errors are independent.
inline double score_between(const View& a, const View& b) {
  return std::norm(a.voltage_pu - b.voltage_pu) / (a.variance + b.variance);
}

}  // namespace meridian::estimation
