#pragma once

#include <vector>

#include "solver/ordering.hpp"
#include "solver/vectors.hpp"

namespace meridian::solver {

using Slot = std::int32_t;   // A place in a vector.
using Entry = std::int32_t;  // A place in a matrix.

// Where everything is kept in the factor of a sparse Hermitian matrix, and in what order it is worked on.
//
// The columns are split among tasks. A task's slots are its own columns and then its ghosts; likewise its
// entries. A ghost stands in for a place that belongs to a task of a later stage, so a task touches nothing
// but its own memory. Going up the stages, a task first adds the ghosts of its places to them; going down,
// it first copies its own ghosts from the places they stand for.
//
// A column's entries are its diagonal and then those below, in order.
struct Pattern {
  struct Ghost {
    std::int32_t ghost;
    std::int32_t home;
  };

  // Consecutive columns: short ones with `rows_below` each, or one dense block.
  struct Run {
    Slot first_column;
    std::int32_t columns;
    std::int32_t rows_below;
    bool dense;
    Entry first_entry;
    std::int32_t first_row_slot;
    std::int32_t first_target;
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
    Entry entries_end = 0;
    std::int32_t row_slots_end = 0;
    std::int32_t targets_end = 0;
    std::vector<Run> runs;
    Ghosts slot_ghosts;
    Ghosts entry_ghosts;
  };

  // Vector loops may read this far past a column's end, so each task's entries are followed by as many spare.
  static constexpr int overrun = 8;

  std::vector<Task> tasks;
  std::vector<int> stage_starts;  // In `tasks`, with its size at the end.
  int block_rows_max = 0;

  std::vector<Slot> slot_of;         // By node.
  std::vector<Node> node_at;         // By slot; a ghost has its home's.
  std::vector<int> task_at;          // By slot.
  std::vector<Entry> diagonal;       // By slot, for columns.
  std::vector<std::int32_t> length;  // By slot: a column's entries under the diagonal.
  std::vector<Slot> row_home;        // By entry: its row's own column.
  // For each short column or dense block, as its task sees them: the slots of its rows below, and the entries
  // among those. The entries are a lower triangle, by columns for a short column and by tiles for a block.
  std::vector<Offset> row_slots;
  std::vector<Offset> targets;

  // Where a clique of the graph is worked on: in the task of its first column.
  struct Placement {
    int task = 0;
    std::vector<Node> nodes;      // In order of elimination.
    std::vector<Offset> slots;    // Of those nodes.
    std::vector<Offset> entries;  // Among them, a lower triangle by columns.
  };

  Pattern(const Graph& graph, std::span<const Node> order);

  [[nodiscard]] Placement place(std::span<const Node> clique) const;
  // Between two columns, row >= column; -1 if it is not in the pattern.
  [[nodiscard]] Entry find(Slot row, Slot column) const;

 private:
  void lay_out_columns(const std::vector<std::vector<std::int32_t>>& columns, std::span<const Node> order,
                       std::span<const int> task_ends);
  void find_targets();
};

}  // namespace meridian::solver
