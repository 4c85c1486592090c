#include "solver/small_equations.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "solver/quads.hpp"

namespace meridian::solver {
namespace {

// Each diagonal entry grows by this share, which is above its rounding. That holds an undetermined unknown
// at 0, far too loosely to pass for a reading.
constexpr double pin_share = 1e-13;

constexpr std::uint64_t bit_of(int unknown) { return std::uint64_t{1} << (unknown % 64); }

}  // namespace

void SmallEquations::list_ties(int unknown) {
  columns_.clear();
  for (int first = 0; std::uint64_t word : ties_of(unknown)) {
    for (; word != 0; word &= word - 1) columns_.push_back(first + std::countr_zero(word));
    first += 64;
  }
}

void SmallEquations::clear(int unknowns) {
  for (int row = 0; row < size_; ++row) {
    list_ties(row);
    for (const int column : columns_)
      matrix_[start_of(std::max(row, column)) + std::min(row, column)] = Pair{};
  }
  size_ = unknowns;
  words_ = (unknowns + 63) / 64;
  matrix_.resize(std::max<std::size_t>(matrix_.size(), start_of(unknowns)));
  ties_.assign(unknowns * words_, 0);
}

void SmallEquations::add_row(std::span<const Entry> row, double weight) {
  for (const Entry& a : row) {
    const Product<Pair> times_weighted = times_conjugate_of(to_pair(a.coefficient) * weight);
    Pair* const entries = &matrix_[start_of(a.unknown)];
    std::uint64_t* const ties = ties_of(a.unknown).data();
    for (const Entry& b : row) {
      ties[b.unknown / 64] |= bit_of(b.unknown);
      if (b.unknown <= a.unknown) entries[b.unknown] += times_weighted(to_pair(b.coefficient));
    }
  }
}

void SmallEquations::eliminate(int unknown) {
  const double pivot = std::exchange(matrix_[start_of(unknown) + unknown], Pair{})[0];
  const std::span<std::uint64_t> own = ties_of(unknown);
  own[unknown / 64] &= ~bit_of(unknown);
  list_ties(unknown);
  pivot_row_.resize(columns_.size());
  const double scale = pivot > 0 ? -1 / pivot : 0;
  for (std::size_t count = 0; const int column : columns_) {
    const Pair entry = column < unknown
                           ? std::exchange(matrix_[start_of(unknown) + column], Pair{})
                           : conjugate(std::exchange(matrix_[start_of(column) + unknown], Pair{}));
    pivot_row_[count++] = entry;
    const Product<Pair> times_multiplier = times_conjugate_of(entry * scale);
    Pair* const other = &matrix_[start_of(column)];
    for (std::size_t at = 0; at < count; ++at) other[columns_[at]] += times_multiplier(pivot_row_[at]);
    const std::span<std::uint64_t> ties = ties_of(column);
    for (std::size_t word = 0; word < words_; ++word) ties[word] |= own[word];
    ties[unknown / 64] &= ~bit_of(unknown);
  }
  std::ranges::fill(own, 0);
}

void SmallEquations::eliminate_down_to(int kept) {
  for (int row = kept; row < size_; ++row) matrix_[start_of(row) + row] *= 1 + pin_share;
  std::vector<int> left(size_ - kept);
  std::iota(left.rbegin(), left.rend(), kept);
  for (int ties_max = 4; !left.empty(); ties_max += ties_max / 3) {
    std::erase_if(left, [&](int unknown) {
      int count = 0;
      for (const std::uint64_t word : ties_of(unknown)) count += std::popcount(word);
      if (count <= ties_max) eliminate(unknown);
      return count <= ties_max;
    });
  }
}

}  // namespace meridian::solver
