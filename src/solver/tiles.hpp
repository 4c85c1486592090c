#pragma once

#include <type_traits>

// The order in which a dense block goes through the lower triangle among its rows below. Tiles have fixed
// shapes, so their code has no loops whose ends the processor would mispredict.
namespace meridian::solver {

constexpr int tile_size = 4;

template <int Rows, int Columns, bool OnDiagonal>
struct Tile {
  static constexpr int columns = Columns;
  int first_row;
  int first_column;

  // Calls visit(i, j), counted from the tile's corner.
  template <class Visit>
  static void for_each_cell(const Visit& visit) {
#pragma GCC unroll 4
    for (int j = 0; j < Columns; ++j) {
#pragma GCC unroll 4
      for (int i = OnDiagonal ? j : 0; i < Rows; ++i) visit(i, j);
    }
  }
};

template <int Columns, class Visit>
void for_each_tile_of_strip(int first, int size, const Visit& visit) {
  visit(Tile<Columns, Columns, true>{first, first});
  for (int row = first + Columns; row < size; row += tile_size)
    visit(Tile<tile_size, Columns, false>{row, first});
}

// The first strip of columns is the narrow one, which leaves whole tiles for all the rest.
template <class Visit>
void for_each_tile(int size, const Visit& visit) {
  const int narrow = size % tile_size;
  if (narrow == 1) for_each_tile_of_strip<1>(0, size, visit);
  if (narrow == 2) for_each_tile_of_strip<2>(0, size, visit);
  if (narrow == 3) for_each_tile_of_strip<3>(0, size, visit);
  for (int first = narrow; first < size; first += tile_size)
    for_each_tile_of_strip<tile_size>(first, size, visit);
}

}  // namespace meridian::solver
