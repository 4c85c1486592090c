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

// Of the current that a solution gives one end of a branch. `covariance` is of the near node with the far
// one.
inline double variance_of_current(const EndModel& end, const solver::Solution& solution, Complex covariance) {
  return std::max(0.0, std::norm(end.own) * solution.variances[end.node] +
                           std::norm(end.mutual) * solution.variances[end.far_node] +
                           2 * (end.own * std::conj(end.mutual) * covariance).real());
}

}  // namespace meridian::estimation
