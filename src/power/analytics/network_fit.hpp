#pragma once

#include <vector>

#include "base/units.hpp"

namespace meridian::analytics {

// Sparse least squares. It serves to work out how buses with no value moved, from the fact that loads
// and junctions take little part in a disturbance.
class NetworkFit {
 public:
  // Those that are NaN are the unknowns.
  explicit NetworkFit(std::vector<Complex> values) : values_(std::move(values)) {}

  // Each row is a sum of weighted values that should come to nothing.
  void add(int row, int value, Complex weight) { terms_.push_back({row, value, weight}); }

  struct Result {
    std::vector<Complex> values;
    double misfit = 0;  // The rows' sum of squares.
  };
  [[nodiscard]] Result solve(int row_left_out = -1) const;

 private:
  struct Term {
    int row = 0, value = 0;
    Complex weight;
  };

  std::vector<Complex> values_;
  std::vector<Term> terms_;
};

}  // namespace meridian::analytics
