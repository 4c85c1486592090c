#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "solver/memory.hpp"
#include "solver/schedule.hpp"
#include "solver/vectors.hpp"

namespace meridian::solver {

// Where everything is kept in the factor of a sparse Hermitian matrix, and in what order it is worked on. A
// slot has a Head, with the diagonal entry. The entries proper are those under the diagonal.
//
// The columns are split among tasks. A task's slots are its own columns and then its ghosts; likewise its
// entries. A ghost stands in for a place that belongs to a task of a later stage, so a task touches nothing
// but its own memory. Going up the stages, a task first adds the ghosts of its places to them; going down,
// it first copies its own ghosts from the places they stand for.
//
// Last come a spare slot and a spare entry for each lane. Lanes with nothing to do point there, and add
// zeros.
struct Pattern {
  struct Ghost {
    std::int32_t ghost;
    std::int32_t home;
  };

  // Consecutive columns: fours of short ones with `rows_below` each, or one dense block.
  struct Run {
    Slot first_column;
    std::int32_t columns;
    std::int32_t rows_below;
    bool dense;
    Entry first_entry;
    std::int32_t first_place;  // In `places`.
  };

  struct Ghosts {
    std::vector<Ghost> own;
    std::vector<Ghost> incoming;
  };

  struct Task {
    Slot first_slot = 0;
    Slot columns_end = 0;
    Slot slots_end = 0;
    Entry first_entry = 0;
    Entry first_ghost_entry = 0;
    Entry entries_end = 0;
    std::int32_t places_end = 0;
    std::vector<Run> runs;
    Ghosts slot_ghosts;
    Ghosts entry_ghosts;

    [[nodiscard]] Offset spare_slot(int lane) const { return offset_of<Head>(slots_end - lanes + lane); }
    [[nodiscard]] Offset spare_entry(int lane) const { return offset_of<Pair>(entries_end - lanes + lane); }
  };

  struct Cell {
    Slot row;  // That row's own column.
    Entry entry;
  };

  std::vector<Task> tasks;
  std::vector<int> stage_starts;  // In `tasks`, with its size at the end.
  int block_quads_max = 0;

  std::vector<Slot> slot_of;  // By node.
  std::vector<Node> node_at;  // By slot; a ghost has its home's, and a spare -1.
  std::vector<int> task_at;   // By slot.
  // For each four or dense block, as its task sees them: the slots of its rows, and then the entries among
  // its rows below. ShortColumns and DenseBlock fix their order.
  Stream<Offset> places;

  // Where a clique of the graph is worked on: in the task of its first column.
  struct Placement {
    int task = 0;
    boost::container::small_vector<Node, 4> nodes;      // In order of elimination.
    boost::container::small_vector<Offset, 4> slots;    // Of those nodes.
    boost::container::small_vector<Offset, 6> entries;  // Among them, by columns.

    [[nodiscard]] Offset entry(int row, int column) const {
      return entries[column * (2 * nodes.size() - column - 1) / 2 + row - column - 1];
    }
  };

  Pattern(const Graph& graph, std::span<const Node> order);

  [[nodiscard]] Placement place(std::span<const Node> clique) const;
  // In order of their rows.
  [[nodiscard]] std::span<const Cell> cells_of(Slot column) const {
    return {cells_.data() + first_cell_[column], cells_.data() + first_cell_[column + 1]};
  }
  // Between two columns, row > column; -1 if it is not in the pattern.
  [[nodiscard]] Entry find(Slot row, Slot column) const;

  static constexpr int places_of_four(int rows) { return lanes * rows * (rows + 1) / 2; }

 private:
  void lay_out_columns(const std::vector<std::vector<std::int32_t>>& columns, std::span<const Node> order,
                       std::span<const int> task_ends);
  void list_places();

  std::vector<std::int32_t> first_cell_;  // By slot.
  std::vector<Cell> cells_;
};

}  // namespace meridian::solver
