#include "analytics/network_fit.hpp"

#include <Eigen/SparseCholesky>

namespace meridian::analytics {

NetworkFit::Result NetworkFit::solve(int row_left_out) const {
  using Matrix = Eigen::SparseMatrix<Complex>;
  std::vector<int> columns(values_.size(), -1);
  int rows = 0, unknowns = 0;
  for (const Term& term : terms_) {
    rows = std::max(rows, term.row + 1);
    if (std::isnan(values_[term.value].real()) && columns[term.value] < 0) columns[term.value] = unknowns++;
  }
  Eigen::VectorXcd sums = Eigen::VectorXcd::Zero(rows + unknowns);
  std::vector<Eigen::Triplet<Complex>> entries;
  for (const auto& [row, value, weight] : terms_) {
    if (row == row_left_out) continue;
    if (columns[value] < 0) {
      sums[row] += weight * values_[value];
    } else {
      entries.emplace_back(row, columns[value], weight);
    }
  }
  Result result{values_};
  if (unknowns > 0) {
    // What no row speaks for hasn't moved.
    for (int column = 0; column < unknowns; ++column) entries.emplace_back(rows + column, column, 0.01);
    Matrix matrix(rows + unknowns, unknowns);
    matrix.setFromTriplets(entries.begin(), entries.end());
    const Eigen::VectorXcd found =
        Eigen::SimplicialLDLT<Matrix>(matrix.adjoint() * matrix).solve(-(matrix.adjoint() * sums));
    sums += matrix * found;
    for (std::size_t value = 0; value < columns.size(); ++value) {
      if (columns[value] >= 0) result.values[value] = found[columns[value]];
    }
  }
  result.misfit = sums.squaredNorm();
  return result;
}

}  // namespace meridian::analytics
