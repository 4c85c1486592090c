#include "solver/small_equations.hpp"

#include <algorithm>
#include <cstring>

#include "solver/quads.hpp"

namespace meridian::solver {
namespace {

// Each diagonal entry grows by this share, which is above its rounding. That holds an undetermined unknown
// at 0, far too loosely to pass for a reading.
constexpr double pin_share = 1e-13;

}  // namespace

void SmallEquations::clear(int unknowns) {
  size_ = unknowns;
  matrix_.resize(std::max<std::size_t>(matrix_.size(), start_of(unknowns)));
  std::memset(matrix_.data(), 0, start_of(unknowns) * sizeof(Pair));
}

void SmallEquations::add_row(std::span<const Entry> row, double weight) {
  for (const Entry& a : row) {
    const Product<Pair> times_weighted = times_conjugate_of(to_pair(a.coefficient) * weight);
    Pair* const entries = &matrix_[start_of(a.unknown)];
    for (const Entry& b : row) {
      if (b.unknown <= a.unknown) entries[b.unknown] += times_weighted(to_pair(b.coefficient));
    }
  }
}

void SmallEquations::eliminate_down_to(int kept) {
  for (int row = kept; row < size_; ++row) matrix_[start_of(row) + row] *= 1 + pin_share;
  columns_.resize(size_);
  for (int row = size_ - 1; row >= kept; --row) {
    const Pair* const own = &matrix_[start_of(row)];
    if (!(own[row][0] > 0)) continue;
    const double scale = -1 / own[row][0];
    int count = 0;
    for (int column = 0; column < row; ++column) {
      if (own[column][0] == 0 && own[column][1] == 0) continue;
      columns_[count++] = column;
      const Product<Pair> times_multiplier = times_conjugate_of(own[column] * scale);
      Pair* const other = &matrix_[start_of(column)];
      for (const int at : std::span(columns_).first(count)) other[at] += times_multiplier(own[at]);
    }
  }
}

}  // namespace meridian::solver
