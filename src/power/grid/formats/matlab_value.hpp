#pragma once

#include <string>
#include <vector>

namespace meridian::grid {

// A matrix, a cell array, or a string as a cell array of one.
struct MatlabValue {
  std::size_t rows = 0;
  std::size_t columns = 0;
  std::vector<double> numbers;     // Row by row; NaN where there is text.
  std::vector<std::string> texts;  // Empty, or one for each number.
  std::vector<int> row_lines;      // Where each row was written, if it was written out.
  int line = 0;                    // Where it was assigned.
  mutable bool was_read = false;   // By visit_rows().

  static MatlabValue scalar(double value) { return {1, 1, {value}}; }
  [[nodiscard]] bool is_scalar() const { return numbers.size() == 1; }
  [[nodiscard]] int line_of(std::size_t row) const { return row < row_lines.size() ? row_lines[row] : line; }
};

}  // namespace meridian::grid
