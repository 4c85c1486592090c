#include "calibration/normal_matrix.hpp"

#include <algorithm>

namespace meridian::calibration {

NormalMatrix::NormalMatrix(const solver::Graph& graph)
    : order_(solver::order_by_least_fill(graph)),
      steps_(order_.size()),
      below_(solver::filled_columns(graph, order_)),
      entries_(order_.size()) {
  for (std::int32_t step = 0; step < std::ssize(order_); ++step) steps_[order_[step]] = step;
  clear();
  inverse_ = entries_;
}

void NormalMatrix::clear() {
  for (std::size_t step = 0; step < order_.size(); ++step) entries_[step].assign(below_[step].size() + 1, 0);
}

std::pair<std::int32_t, std::size_t> NormalMatrix::place_of(solver::Node row, solver::Node column) const {
  const auto [first, last] = std::minmax(steps_[row], steps_[column]);
  const std::vector<std::int32_t>& rows = below_[first];
  return {first, first == last ? rows.size() : std::ranges::lower_bound(rows, last) - rows.begin()};
}

void NormalMatrix::add(solver::Node row, solver::Node column, double value) {
  const auto [step, at] = place_of(row, column);
  entries_[step][at] += value;
}

double NormalMatrix::inverse(solver::Node row, solver::Node column) const {
  const auto [step, at] = place_of(row, column);
  return inverse_[step][at];
}

// Here and in invert(): the column of any row of a column has all that column's later rows.
void NormalMatrix::factor() {
  for (std::size_t step = 0; step < order_.size(); ++step) {
    const std::vector<std::int32_t>& rows = below_[step];
    Column& own = entries_[step];
    for (std::size_t one = 0; one < rows.size(); ++one) {
      const double multiple = own[one] / own.back();
      Column& target = entries_[rows[one]];
      const std::vector<std::int32_t>& its_rows = below_[rows[one]];
      target.back() -= multiple * own[one];
      for (std::size_t other = one + 1, at = 0; other < rows.size(); ++other) {
        while (its_rows[at] != rows[other]) ++at;
        target[at] -= multiple * own[other];
      }
      own[one] = multiple;
    }
  }
}

std::vector<double> NormalMatrix::solve(const std::vector<double>& right_side) const {
  std::vector<double> values(order_.size()), solution(order_.size());
  for (std::size_t step = 0; step < order_.size(); ++step) {
    const double value = values[step] += right_side[order_[step]];
    if (value == 0) continue;
    for (std::size_t at = 0; at < below_[step].size(); ++at)
      values[below_[step][at]] -= entries_[step][at] * value;
  }
  for (std::size_t step = order_.size(); step-- > 0;) {
    double value = values[step] / entries_[step].back();
    for (std::size_t at = 0; at < below_[step].size(); ++at)
      value -= entries_[step][at] * values[below_[step][at]];
    solution[order_[step]] = values[step] = value;
  }
  return solution;
}

// Takahashi's recurrence, from the last column back.
void NormalMatrix::invert() {
  for (std::size_t step = order_.size(); step-- > 0;) {
    const std::vector<std::int32_t>& rows = below_[step];
    const Column& multiples = entries_[step];
    Column& own = inverse_[step];
    std::ranges::fill(own, 0);
    own.back() = 1 / multiples.back();
    for (std::size_t one = 0; one < rows.size(); ++one) {
      const Column& known = inverse_[rows[one]];
      const std::vector<std::int32_t>& its_rows = below_[rows[one]];
      own[one] -= known.back() * multiples[one];
      for (std::size_t other = one + 1, at = 0; other < rows.size(); ++other) {
        while (its_rows[at] != rows[other]) ++at;
        own[one] -= known[at] * multiples[other];
        own[other] -= known[at] * multiples[one];
      }
      own.back() -= multiples[one] * own[one];
    }
  }
}

}  // namespace meridian::calibration
