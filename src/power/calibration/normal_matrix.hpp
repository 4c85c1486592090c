#pragma once

#include "solver/ordering.hpp"

namespace meridian::calibration {

// A sparse, real, positive definite matrix, with the entries of its inverse that lie on its factor's pattern.
// The estimator's solver is for complex unknowns, and a line's constants and a clock's angle are real.
class NormalMatrix {
 public:
  explicit NormalMatrix(const solver::Graph& graph);

  void clear();
  // On the diagonal, or between neighbours. It stands for both halves of the matrix.
  void add(solver::Node row, solver::Node column, double value);
  void factor();

  // These need the factor.
  [[nodiscard]] std::vector<double> solve(const std::vector<double>& right_side) const;
  void invert();
  // As of the last invert(), on the diagonal or between neighbours.
  [[nodiscard]] double inverse(solver::Node row, solver::Node column) const;

 private:
  // A column of the lower triangle. Its last entry is on the diagonal.
  using Column = std::vector<double>;

  [[nodiscard]] std::pair<std::int32_t, std::size_t> place_of(solver::Node row, solver::Node column) const;

  std::vector<solver::Node> order_;
  std::vector<std::int32_t> steps_;               // By node: its place in the order.
  std::vector<std::vector<std::int32_t>> below_;  // By step: the rows of its column.
  std::vector<Column> entries_, inverse_;         // By step. The factor L·D·Lᵀ replaces the entries.
};

}  // namespace meridian::calibration
