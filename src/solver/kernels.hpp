#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "solver/memory.hpp"
#include "solver/pattern.hpp"
#include "solver/tiles.hpp"
#include "solver/vectors.hpp"

// The inner loops of A = L·D·Lᴴ and of the selected inverse Z of A, for one column or block. The diagonal
// entry of a factored column is (1/d, scale): see Factor.
namespace meridian::solver::kernels {

// A pivot this small beside its column's scale is rounding error. Raising it keeps the rest of the matrix
// positive, and leaves a variance so large that the caller sees the trouble.
constexpr double pivot_share_min = 1e-14;

constexpr int targets_ahead = 256;

inline void take_pivot(Pair& diagonal) {
  const double pivot = diagonal[1] > 0 ? std::max(diagonal[0], pivot_share_min * diagonal[1]) : diagonal[0];
  diagonal = Pair{1 / pivot, diagonal[1]};
}

template <int Rows>
void factor_short(Pair* matrix, Pair* column, const Offset* targets) {
  prefetch(targets, targets_ahead, Rows * (Rows + 1) / 2);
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
    for (int i = j; i < Rows; ++i) at(matrix, *targets++) -= product_conjugate(scaled[i], unscaled[j]);
  }
}

// Under the diagonal a column of Z is -Z·l, where Z is needed only among the rows of l.
template <int Rows>
void invert_short(Pair* inverse, Pair* result, const Pair* column, const Offset* targets) {
  std::array<Pair, Rows> sums{};
#pragma GCC unroll 8
  for (int j = 0; j < Rows; ++j) {
    sums[j] -= column[j + 1] * at(inverse, *targets++)[0];
#pragma GCC unroll 8
    for (int i = j + 1; i < Rows; ++i) {
      const Pair z = at(inverse, *targets++);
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
  using Vector = Pair;
  static constexpr Vector signs{-1, 1};
  static void swap_parts(Vector& z) { z = Pair{z[1], z[0]}; }
};
template <>
struct Lanes<2> {
  using Vector = TwoPairs;
  static constexpr Vector signs{-1, 1, -1, 1};
  static void swap_parts(Vector& z) { z = __builtin_shufflevector(z, z, 1, 0, 3, 2); }
};
template <>
struct Lanes<4> {
  using Vector = double __attribute__((vector_size(64)));
  static constexpr Vector signs{-1, 1, -1, 1, -1, 1, -1, 1};
  static void swap_parts(Vector& z) { z = __builtin_shufflevector(z, z, 1, 0, 3, 2, 5, 4, 7, 6); }
};

// Vectors of a matrix whose column k + 1 starts `stride` - k·`shrink` after column k.
struct Strided {
  const Pair* start;
  int stride;
  int shrink;
};

// out[j·Rows + i] = Σ left[k][i] · right[k][j], for k < depth, in registers.
template <int Width, int Rows, int Columns>
void multiply_tile(Pair* out, Strided left, Strided right, int depth) {
  using Vector = typename Lanes<Width>::Vector;
  constexpr int vectors = Rows / Width;
  Vector by_real[Columns * vectors] = {};
  Vector by_imaginary[Columns * vectors] = {};
  for (int k = 0; k < depth; ++k) {
#pragma GCC unroll 16
    for (int v = 0; v < Columns * vectors; ++v) {
      Vector values;
      std::memcpy(&values, left.start + v % vectors * Width, sizeof values);
      by_real[v] += values * right.start[v / vectors][0];
      by_imaginary[v] += values * right.start[v / vectors][1];
    }
    left.start += std::exchange(left.stride, left.stride - left.shrink);
    right.start += std::exchange(right.stride, right.stride - right.shrink);
  }
#pragma GCC unroll 16
  for (int v = 0; v < Columns * vectors; ++v) {
    Lanes<Width>::swap_parts(by_imaginary[v]);
    by_real[v] += by_imaginary[v] * Lanes<Width>::signs;
    std::memcpy(out + v * Width, &by_real[v], sizeof(Vector));
  }
}

// A matrix times one column. Reads and writes up to Pattern::overrun past the end.
template <int Width>
void multiply_column(Pair* out, int length, Strided left, Strided right, int depth) {
  for (int i = 0; i < length; i += Pattern::overrun, left.start += Pattern::overrun) {
    multiply_tile<Width, Pattern::overrun, 1>(out + i, left, right, depth);
  }
}

// Keeps the columns of a scratch square on cache lines, with room to overrun.
constexpr int padded(int rows) { return (rows + Pattern::overrun + tile_size - 1) / tile_size * tile_size; }

// In pairs, for a block with this many rows in all.
constexpr std::size_t scratch_size(int rows) { return std::size_t{1} * (rows + 1) * padded(rows); }

// Each column of the block, and then the triangle among its rows below, loses L·D·Lᴴ of the columns before.
template <int Width>
void factor_dense(Pair* matrix, Pair* block, int columns, int rows_below, const Offset* targets,
                  Pair* scratch) {
  const int rows = columns + rows_below;
  const int stride = padded(rows);
  Pair* const sums = scratch;
  Pair* const conjugates = scratch + stride;  // Of L·D.
  const auto lower = [&](int row) { return Strided{block + row, rows - 1, 1}; };
  const auto upper = [&](int row) { return Strided{conjugates + row, stride, 0}; };

  Pair* column = block;
  for (int j = 0; j < columns; column += rows - j, ++j) {
    multiply_column<Width>(sums, rows - j, lower(j), upper(j), j);
    column[0] -= sums[0];
    take_pivot(column[0]);
    const double reciprocal = column[0][0];
    for (int i = 1; i < rows - j; ++i) {
      const Pair unscaled = column[i] - sums[i];
      conjugates[j * stride + j + i] = conjugate(unscaled);
      column[i] = unscaled * reciprocal;
    }
  }
  for_each_tile(rows_below, [&](auto tile) {
    prefetch(targets, targets_ahead);
    alignas(64) std::array<Pair, tile_size * tile_size> cells;
    multiply_tile<Width, tile_size, tile.columns>(cells.data(), lower(columns + tile.first_row),
                                                  upper(columns + tile.first_column), columns);
    tile.for_each_cell([&](int i, int j) { at(matrix, *targets++) -= cells[j * tile_size + i]; });
  });
}

// Gathers Z among the rows below into a full square, which then grows by a row and a column at a time.
template <int Width>
void invert_dense(Pair* inverse, Pair* result, const Pair* block, int columns, int rows_below,
                  const Offset* targets, Pair* square) {
  const int rows = columns + rows_below;
  const int stride = padded(rows);
  for_each_tile(rows_below, [&](auto tile) {
    Pair* const below = square + (columns + tile.first_column) * stride + columns + tile.first_row;
    Pair* const above = square + (columns + tile.first_row) * stride + columns + tile.first_column;
    tile.for_each_cell([&](int i, int j) {
      const Pair z = at(inverse, *targets++);
      above[i * stride + j] = conjugate(z);
      below[j * stride + i] = z;
    });
  });
  for (int j = columns - 1; j >= 0; --j) {
    const int start = j * rows - j * (j - 1) / 2;
    const int length = rows - j - 1;
    const Pair* const column = block + start;
    // Starting on a cache line adds a few rows of nonsense above, which are written again before they count.
    const int top = (j + 1) / tile_size * tile_size;
    multiply_column<Width>(square + j * stride + top, rows - top,
                           {square + (j + 1) * stride + top, stride, 0}, {column + 1, 1, 0}, length);
    Pair* const diagonal = square + j * stride + j;
    Pair own{};
    for (int i = 1; i <= length; ++i) {
      const Pair z = -diagonal[i];
      own += z * column[i];
      result[start + i] = diagonal[i] = z;
      diagonal[i * stride] = conjugate(z);
    }
    result[start] = diagonal[0] = Pair{column[0][0] - (own[0] + own[1]), 0};
  }
}

template <int Rows>
void forward_short(Pair* vector, Slot slot, const Pair* column, const Offset* rows) {
  const Pair value = vector[slot];
#pragma GCC unroll 8
  for (int i = 1; i <= Rows; ++i) at(vector, rows[i - 1]) -= product(value, column[i]);
}

template <int Rows>
void backward_short(Pair* vector, Slot slot, const Pair* column, const Offset* rows) {
  Pair by_real = vector[slot] * column[0][0];
  Pair by_imaginary{};
  // The nearest row was solved last, so it comes last here.
#pragma GCC unroll 8
  for (int i = Rows; i >= 1; --i) {
    const Pair value = at(vector, rows[i - 1]);
    by_real -= value * column[i][0];
    by_imaginary += value * column[i][1];
  }
  vector[slot] = by_real + times_i(by_imaginary);
}

template <int Width>
void forward_dense(Pair* vector, Slot slot, const Pair* block, int columns, int rows_below,
                   const Offset* rows_at, Pair* sums) {
  const int rows = columns + rows_below;
  const Pair* column = block;
  for (int j = 0; j + 1 < columns; column += rows - j, ++j) {
    const Pair value = vector[slot + j];
    for (int i = 1; i < columns - j; ++i) vector[slot + j + i] -= product(value, column[i]);
  }
  multiply_column<Width>(sums, rows_below, {block + columns, rows - 1, 1}, {vector + slot, 1, 0}, columns);
  for (int i = 0; i < rows_below; ++i) at(vector, rows_at[i]) -= sums[i];
}

// Σ conj(column[i]) · values[i] over whole tiles, in four running sums whatever the width.
template <int Width>
Pair conjugate_dot(const Pair* column, const Pair* values, int tiles) {
  using Vector = typename Lanes<Width>::Vector;
  constexpr int vectors = tile_size / Width;
  Vector straight[vectors] = {};
  Vector crossed[vectors] = {};
  for (int v = 0; v < tiles * vectors; v += vectors) {
#pragma GCC unroll 4
    for (int part = 0; part < vectors; ++part) {
      Vector l;
      Vector x;
      std::memcpy(&l, column + (v + part) * Width, sizeof l);
      std::memcpy(&x, values + (v + part) * Width, sizeof x);
      straight[part] += l * x;
      Lanes<Width>::swap_parts(x);
      crossed[part] += l * x;
    }
  }
  const auto total = [](const Vector* sums) {
    std::array<Pair, tile_size> lanes;
    std::memcpy(lanes.data(), sums, sizeof lanes);
    return (lanes[0] + lanes[2]) + (lanes[1] + lanes[3]);
  };
  const Pair real = total(straight);
  const Pair imaginary = total(crossed);
  return Pair{real[0] + real[1], imaginary[0] - imaginary[1]};
}

// Whole tiles are counted from the bottom. They hold the older values, so no wide load waits for a fresh
// store.
template <int Width>
void backward_dense(Pair* vector, Slot slot, const Pair* block, int columns, int rows_below,
                    const Offset* rows_at, Pair* values) {
  const int rows = columns + rows_below;
  for (int i = 0; i < rows_below; ++i) values[columns + i] = at(vector, rows_at[i]);
  for (int j = columns - 1; j >= 0; --j) {
    const Pair* const column = block + j * rows - j * (j - 1) / 2;
    const int length = rows - j - 1;
    const int loose = length % tile_size;
    Pair sum = conjugate_dot<Width>(column + 1 + loose, values + j + 1 + loose, length / tile_size);
    for (int i = loose; i >= 1; --i) sum += product_conjugate(values[j + i], column[i]);
    values[j] = vector[slot + j] = vector[slot + j] * column[0][0] - sum;
  }
}

}  // namespace meridian::solver::kernels
