#pragma once

#include <algorithm>

#include "estimation/layout.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// |residual|² over its own variance; 0 for a row that can't be tested.
inline double residual_score(const solver::Problem& problem, const solver::Solution& solution, RowIndex row) {
  const double redundancy = solution.redundancies[row];
  if (redundancy < solver::redundancy_min || problem.variances[row] <= 0) return 0;
  return std::norm(solution.residuals_pu[row]) / (redundancy * problem.variances[row]);
}

struct FlowMisfit {
  double redundancy = 0;
  double score = 0;
  double gap_pu = 0;  // The voltage across the branch that the other rows show, less what its currents imply.
};

// The same for all of a branch's currents as one reading of its flow. The zeros at the two ends of an open
// branch vouch for each other, so each scores low. Their sum, which the estimate can't follow, accounts for a
// redundancy of 1, and the flow has the rest.
inline FlowMisfit flow_misfit(const Layout& layout, const solver::Problem& problem,
                              const solver::Solution& solution, BranchIndex branch) {
  constexpr double rounding = 1e-6;
  Complex pull;
  double weight = 0;
  double redundancy = 1;
  for (const ChannelIndex channel : layout.currents_on[branch]) {
    if (solution.used[channel] == 0) continue;
    const Meter& meter = layout.meters[channel];
    const EndModel& end = layout.end_model(meter);
    const Complex per_from_voltage = meter.end == grid::End::from ? end.own : end.mutual;
    pull += std::conj(per_from_voltage) * solution.residuals_pu[channel] / problem.variances[channel];
    weight += std::norm(per_from_voltage) / problem.variances[channel];
    redundancy += solution.redundancies[channel] - 1;
  }
  if (weight == 0 || redundancy < rounding) return {};
  return {redundancy, std::norm(pull) / (weight * redundancy), std::abs(pull) / (weight * redundancy)};
}

// Of the current that a solution gives one end of a branch. `covariance` is of the near node with the far
// one.
inline double variance_of_current(const EndModel& end, const solver::Solution& solution, Complex covariance) {
  return std::max(0.0, std::norm(end.own) * solution.variances[end.node] +
                           std::norm(end.mutual) * solution.variances[end.far_node] +
                           2 * (end.own * std::conj(end.mutual) * covariance).real());
}

}  // namespace meridian::estimation
