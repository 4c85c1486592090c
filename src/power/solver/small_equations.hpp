#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "solver/vectors.hpp"

namespace meridian::solver {

// The normal equations of a few hundred unknowns at most, with no analysis beforehand. The unknowns
// with the fewest ties are eliminated first, and only the entries that are there are touched.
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

  [[nodiscard]] std::span<std::uint64_t> ties_of(int unknown) {
    return std::span(ties_).subspan(static_cast<std::size_t>(unknown) * words_, words_);
  }
  void list_ties(int unknown);
  void eliminate(int unknown);

  int size_ = 0;
  std::size_t words_ = 0;
  std::vector<Pair> matrix_;  // The lower triangle, by rows. It is zero wherever there is no tie.
  // By unknown, a bit for each that it has an entry with, itself too. Empty once it is eliminated.
  std::vector<std::uint64_t> ties_;
  std::vector<int> columns_;     // The bits of one unknown.
  std::vector<Pair> pivot_row_;  // As those.
};

}  // namespace meridian::solver
