#pragma once

#include <algorithm>

#include "estimation/layout.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

inline bool has_shared_errors(const Layout& layout) {
  return std::ranges::any_of(layout.common_variances,
                             [](double variance) { return variance > 0 && variance != solver::absent; });
}

// What the errors that stations' channels share add to the variance of a weighted sum of residuals.
// `weight_of` gives a channel's weight in that sum, and `reach` is the covariance times the sum's pull on the
// nodes.
template <class WeightOf>
double variance_from_shared_errors(const Layout& layout, const solver::Problem& problem,
                                   const solver::Solution& solution, std::span<const Complex> reach,
                                   const WeightOf& weight_of) {
  double added = 0;
  for (StationIndex station = 0; station < std::ssize(layout.common_variances); ++station) {
    Complex together;
    double apart = 0;
    for (auto [channel, last] = layout.channels_of(station); channel < last; ++channel) {
      if (solution.used[channel] == 0) continue;
      const Complex pull = std::conj(layout.rows->evaluate_at_nodes(channel, reach, problem.branch_open)) /
                           problem.variances[channel];
      const Complex part = (weight_of(channel) - pull) * problem.values_pu[channel];
      together += part;
      apart += std::norm(part);
    }
    if (std::norm(together) > apart)
      added += layout.common_variances[station] * (std::norm(together) - apart);
  }
  return added;
}

}  // namespace meridian::estimation
