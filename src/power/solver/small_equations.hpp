#pragma once

#include <span>
#include <vector>

#include "solver/vectors.hpp"

namespace meridian::solver {

// The normal equations of a few hundred unknowns at most, with no analysis beforehand. Unknowns are
// eliminated from the last on, so the work is least if they are numbered breadth first.
class SmallEquations {
 public:
  struct Entry {
    int unknown;
    Complex coefficient;
  };

  void clear(int unknowns);
  // An unknown may come twice.
  void add_row(std::span<const Entry> row, double weight);
  // Fits all but the first `kept` unknowns, whatever values those have. The rows needn't determine them.
  void eliminate_down_to(int kept);
  // Of HᴴWH, or of what elimination has left of it. The column is not after the row.
  [[nodiscard]] Complex at(int row, int column) const { return to_complex(matrix_[start_of(row) + column]); }

 private:
  static constexpr int start_of(int row) { return row * (row + 1) / 2; }

  int size_ = 0;
  std::vector<Pair> matrix_;  // The lower triangle, by rows.
  std::vector<int> columns_;
};

}  // namespace meridian::solver
