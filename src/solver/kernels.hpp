#pragma once

#include <algorithm>
#include <array>
#include <cstring>

#include "solver/pattern.hpp"
#include "solver/vectors.hpp"

// The inner loops of A = L·D·Lᴴ and of the selected inverse Z of A, for one column or block. The diagonal
// entry of a factored column is (1/d, scale): see Factor.
namespace meridian::solver::kernels {

// A pivot this small beside its column's scale is rounding error. Raising it keeps the rest of the matrix
// positive, and leaves a variance so large that the caller sees the trouble.
constexpr double pivot_share_min = 1e-14;

// Returns d.
inline double take_pivot(Pair& diagonal) {
  const double pivot = diagonal[1] > 0 ? std::max(diagonal[0], pivot_share_min * diagonal[1]) : diagonal[0];
  diagonal = Pair{1 / pivot, diagonal[1]};
  return pivot;
}

template <int Rows>
void factor_short(Pair* matrix, Pair* column, const Entry* targets) {
  take_pivot(column[0]);
  const double reciprocal = column[0][0];
  std::array<Pair, Rows> unscaled;
  std::array<Pair, Rows> scaled;
#pragma GCC unroll 8
  for (int i = 0; i < Rows; ++i) {
    unscaled[i] = column[i + 1];
    column[i + 1] = scaled[i] = unscaled[i] * reciprocal;
  }
#pragma GCC unroll 8
  for (int j = 0; j < Rows; ++j) {
#pragma GCC unroll 8
    for (int i = j; i < Rows; ++i) matrix[*targets++] -= product_conjugate(scaled[i], unscaled[j]);
  }
}

// Under the diagonal a column of Z is -Z·l, where Z is needed only among the rows of l.
template <int Rows>
void invert_short(Pair* inverse, Pair* result, const Pair* column, const Entry* targets) {
  std::array<Pair, Rows> sums{};
#pragma GCC unroll 8
  for (int j = 0; j < Rows; ++j) {
    sums[j] -= column[j + 1] * inverse[*targets++][0];
#pragma GCC unroll 8
    for (int i = j + 1; i < Rows; ++i) {
      const Pair z = inverse[*targets++];
      sums[i] -= product(column[j + 1], z);
      sums[j] -= product_conjugate(column[i + 1], z);
    }
  }
  Pair own{};
#pragma GCC unroll 8
  for (int i = 0; i < Rows; ++i) {
    result[i + 1] = sums[i];
    own += sums[i] * column[i + 1];
  }
  result[0] = Pair{column[0][0] - (own[0] + own[1]), 0};
}

template <int Width>
struct Lanes;
template <>
struct Lanes<1> {
  using Type = Pair;
};
template <>
struct Lanes<2> {
  using Type = double __attribute__((vector_size(32)));
};
template <>
struct Lanes<4> {
  using Type = double __attribute__((vector_size(64)));
};

// out[i] = Σ column k[i] · weights[k], for i < length. Column k + 1 starts `stride` - k·`shrink` after column
// k. Reads and writes up to Pattern::overrun past the end.
template <int Width>
void combine_columns(Pair* out, int length, const Pair* columns, int stride, int shrink, const Pair* weights,
                     int count) {
  using Vector = typename Lanes<Width>::Type;
  constexpr int vectors = Width == 4 ? 2 : 4;
  for (int i = 0; i < length; i += vectors * Width) {
    Vector by_real[vectors] = {};
    Vector by_imaginary[vectors] = {};
    const Pair* column = columns + i;
    for (int k = 0, step = stride; k < count; ++k, column += step, step -= shrink) {
#pragma GCC unroll 4
      for (int v = 0; v < vectors; ++v) {
        Vector values;
        std::memcpy(&values, column + v * Width, sizeof values);
        by_real[v] += values * weights[k][0];
        by_imaginary[v] += values * weights[k][1];
      }
    }
#pragma GCC unroll 4
    for (int v = 0; v < vectors; ++v) {
      const Vector& y = by_imaginary[v];
      if constexpr (Width == 1) {
        by_real[v] += times_i(y);
      } else if constexpr (Width == 2) {
        by_real[v] += __builtin_shufflevector(y, y, 1, 0, 3, 2) * Vector{-1, 1, -1, 1};
      } else {
        by_real[v] +=
            __builtin_shufflevector(y, y, 1, 0, 3, 2, 5, 4, 7, 6) * Vector{-1, 1, -1, 1, -1, 1, -1, 1};
      }
      std::memcpy(out + i + v * Width, &by_real[v], sizeof(Vector));
    }
  }
}

// In pairs, for a block with this many rows in all.
constexpr std::size_t scratch_size(int rows) {
  return std::size_t{1} * (rows + 3) * (rows + Pattern::overrun);
}

// Column j of the block's front, its own or one of those below, loses L·D·conj(row j of L).
template <int Width>
void factor_dense(Pair* matrix, Pair* block, int columns, int rows_below, const Entry* targets,
                  Pair* scratch) {
  const int rows = columns + rows_below;
  Pair* const pivots = scratch;
  Pair* const weights = pivots + columns;
  Pair* const sums = weights + columns;
  Pair* column = block;
  for (int j = 0; j < rows; ++j) {
    const int count = std::min(j, columns);
    const int length = rows - j;
    for (int k = 0, at = j; k < count; at += rows - 1 - k, ++k) weights[k] = block[at] * pivots[k];
    combine_columns<Width>(sums, length, block + j, rows - 1, 1, weights, count);
    if (j < columns) {
      column[0] -= sums[0];
      const double pivot = take_pivot(column[0]);
      pivots[j] = Pair{pivot, -pivot};  // Scales and conjugates at once.
      const double reciprocal = column[0][0];
      for (int i = 1; i < length; ++i) column[i] = (column[i] - sums[i]) * reciprocal;
      column += length;
    } else {
      for (int i = 0; i < length; ++i) matrix[targets[i]] -= sums[i];
      targets += length;
    }
  }
}

// Gathers Z among the rows below into a full square, which then grows by a row and a column at a time.
template <int Width>
void invert_dense(Pair* inverse, Pair* result, const Pair* block, int columns, int rows_below,
                  const Entry* targets, Pair* scratch) {
  const int rows = columns + rows_below;
  const int stride = rows + Pattern::overrun;
  for (int j = columns; j < rows; ++j) {
    for (int i = j; i < rows; ++i) {
      const Pair z = inverse[*targets++];
      scratch[i * stride + j] = conjugate(z);
      scratch[j * stride + i] = z;
    }
  }
  for (int j = columns - 1; j >= 0; --j) {
    const int start = j * rows - j * (j - 1) / 2;
    const int length = rows - j - 1;
    const Pair* const column = block + start;
    Pair* const square = scratch + j * stride + j;
    combine_columns<Width>(square + 1, length, square + stride + 1, stride, 0, column + 1, length);
    Pair own{};
    for (int i = 1; i <= length; ++i) {
      const Pair z = -square[i];
      own += z * column[i];
      result[start + i] = square[i] = z;
      square[i * stride] = conjugate(z);
    }
    result[start] = square[0] = Pair{column[0][0] - (own[0] + own[1]), 0};
  }
}

inline void forward_column(Pair* vector, Slot slot, const Pair* column, const Slot* rows, int length) {
  const Pair value = vector[slot];
#pragma GCC unroll 8
  for (int i = 1; i <= length; ++i) vector[rows[i]] -= product(value, column[i]);
}

inline void backward_column(Pair* vector, Slot slot, const Pair* column, const Slot* rows, int length) {
  Pair by_real = vector[slot] * column[0][0];
  Pair by_imaginary{};
  // The nearest row was solved last, so it comes last here.
#pragma GCC unroll 8
  for (int i = length; i >= 1; --i) {
    const Pair value = vector[rows[i]];
    by_real -= value * column[i][0];
    by_imaginary += value * column[i][1];
  }
  vector[slot] = by_real + times_i(by_imaginary);
}

}  // namespace meridian::solver::kernels
