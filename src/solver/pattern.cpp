#include "solver/pattern.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "solver/schedule.hpp"
#include "solver/tiles.hpp"

namespace meridian::solver {
namespace {

// Ghosts are sorted by their homes.
std::int32_t ghost_of(const std::vector<Pattern::Ghost>& ghosts, std::int32_t home) {
  const auto found = std::ranges::lower_bound(ghosts, home, {}, &Pattern::Ghost::home);
  MERIDIAN_CHECK(found != ghosts.end() && found->home == home);
  return found->ghost;
}

Slot slot_seen_by(const Pattern::Task& task, Slot home) {
  return home < task.columns_end ? home : ghost_of(task.slot_ghosts.own, home);
}

template <class T>
void sort_unique(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

// What one task's columns reach in later tasks, in steps of the elimination.
struct Reach {
  std::vector<std::int32_t> rows;
  std::vector<std::pair<std::int32_t, std::int32_t>> entries;  // Column, row.
};

// Only the roots of its subtrees count: whatever a column reaches above its parent, the parent does too.
Reach reach_of(const std::vector<std::vector<std::int32_t>>& columns, int begin, int end) {
  Reach reach;
  for (int step = begin; step < end; ++step) {
    const std::vector<std::int32_t>& rows = columns[step];
    if (rows.empty() || rows.front() < end) continue;
    reach.rows.insert(reach.rows.end(), rows.begin(), rows.end());
    for (std::size_t j = 0; j < rows.size(); ++j) {
      for (std::size_t i = j; i < rows.size(); ++i) reach.entries.emplace_back(rows[j], rows[i]);
    }
  }
  sort_unique(reach.rows);
  sort_unique(reach.entries);
  return reach;
}

// Columns are counted from the task's first.
std::vector<Pattern::Run> runs_of(const TaskBlocks& blocks) {
  std::vector<Pattern::Run> runs;
  Slot column = 0;
  for (const Block& block : blocks) {
    const auto width = static_cast<int>(block.nodes.size());
    const bool dense = width > 1 || block.rows_below > short_column_max;
    if (!dense && !runs.empty() && !runs.back().dense && runs.back().rows_below == block.rows_below) {
      ++runs.back().columns;
    } else {
      runs.push_back({column, width, block.rows_below, dense});
    }
    column += width;
  }
  return runs;
}

}  // namespace

Pattern::Pattern(const Graph& graph, std::span<const Node> order) : stage_starts{0}, slot_of(graph.size()) {
  std::vector<Node> regrouped;
  std::vector<int> task_ends;
  for (const Stage& stage : schedule(graph, order)) {
    for (const TaskBlocks& blocks : stage) {
      tasks.emplace_back().runs = runs_of(blocks);
      for (const Block& block : blocks)
        regrouped.insert(regrouped.end(), block.nodes.begin(), block.nodes.end());
      task_ends.push_back(static_cast<int>(regrouped.size()));
    }
    stage_starts.push_back(static_cast<int>(tasks.size()));
  }
  lay_out_columns(filled_columns(graph, regrouped), regrouped, task_ends);
  find_targets();
}

void Pattern::lay_out_columns(const std::vector<std::vector<std::int32_t>>& columns,
                              std::span<const Node> order, std::span<const int> task_ends) {
  std::vector<Reach> reaches;
  Entry next_entry = 0;
  int step = 0;
  for (int index = 0; index < std::ssize(tasks); ++index) {
    Task& task = tasks[index];
    const Reach& reach = reaches.emplace_back(reach_of(columns, step, task_ends[index]));
    task.first_slot = static_cast<Slot>(node_at.size());
    task.first_entry = next_entry;
    for (; step < task_ends[index]; ++step) {
      slot_of[order[step]] = static_cast<Slot>(node_at.size());
      node_at.push_back(order[step]);
      diagonal.push_back(next_entry);
      length.push_back(static_cast<std::int32_t>(columns[step].size()));
      next_entry += 1 + length.back();
    }
    task.columns_end = static_cast<Slot>(node_at.size());
    for (const int row : reach.rows) node_at.push_back(order[row]);
    task.slots_end = static_cast<Slot>(node_at.size());
    task.entries_end = next_entry + static_cast<Entry>(reach.entries.size());
    next_entry = task.entries_end + overrun;
    diagonal.resize(node_at.size(), -1);
    length.resize(node_at.size());
    task_at.resize(node_at.size(), index);
    for (Run& run : task.runs) run.first_column += task.first_slot;
  }

  MERIDIAN_CHECK(index_of(offset_of(next_entry)) == next_entry);
  row_home.resize(next_entry, -1);
  for (step = 0; step < std::ssize(order); ++step) {
    Entry entry = diagonal[slot_of[order[step]]];
    row_home[entry] = slot_of[order[step]];
    for (const int row : columns[step]) row_home[++entry] = slot_of[order[row]];
  }

  for (int index = 0; index < std::ssize(tasks); ++index) {
    Task& task = tasks[index];
    for (Slot ghost = task.columns_end; ghost < task.slots_end; ++ghost) {
      const Ghost link{ghost, slot_of[node_at[ghost]]};
      task.slot_ghosts.own.push_back(link);
      tasks[task_at[link.home]].slot_ghosts.incoming.push_back(link);
    }
    Entry ghost = task.entries_end - static_cast<Entry>(reaches[index].entries.size());
    for (const auto& [column, row] : reaches[index].entries) {
      const Ghost link{ghost++, find(slot_of[order[row]], slot_of[order[column]])};
      task.entry_ghosts.own.push_back(link);
      tasks[task_at[slot_of[order[column]]]].entry_ghosts.incoming.push_back(link);
    }
  }
}

void Pattern::find_targets() {
  std::vector<Entry> seen_as(row_home.size());  // By the task at hand.
  for (Task& task : tasks) {
    for (Entry entry = task.first_entry; entry < task.entries_end; ++entry) seen_as[entry] = entry;
    for (const Ghost link : task.entry_ghosts.own) seen_as[link.home] = link.ghost;
    for (Run& run : task.runs) {
      run.first_entry = diagonal[run.first_column];
      run.first_row_slot = static_cast<std::int32_t>(row_slots.size());
      run.first_target = static_cast<std::int32_t>(targets.size());
      block_rows_max = std::max(block_rows_max, length[run.first_column] + 1);
      const Slot end = run.first_column + run.columns;
      for (Slot column = run.dense ? end - 1 : run.first_column; column < end; ++column) {
        const Slot* const rows = row_home.data() + diagonal[column] + 1;
        for (int i = 0; i < run.rows_below; ++i) row_slots.push_back(offset_of(slot_seen_by(task, rows[i])));
        const auto list = [&](int i, int j) {
          targets.push_back(offset_of(seen_as[find(rows[i], rows[j])]));
        };
        if (run.dense) {
          for_each_tile(run.rows_below, [&](auto tile) {
            tile.for_each_cell([&](int i, int j) { list(tile.first_row + i, tile.first_column + j); });
          });
          continue;
        }
        for (int j = 0; j < run.rows_below; ++j) {
          for (int i = j; i < run.rows_below; ++i) list(i, j);
        }
      }
    }
    task.row_slots_end = static_cast<std::int32_t>(row_slots.size());
    task.targets_end = static_cast<std::int32_t>(targets.size());
  }
}

Entry Pattern::find(Slot row, Slot column) const {
  const auto begin = row_home.begin() + diagonal[column];
  const auto end = begin + length[column] + 1;
  const auto found = std::lower_bound(begin, end, row);
  return found != end && *found == row ? static_cast<Entry>(found - row_home.begin()) : -1;
}

Pattern::Placement Pattern::place(std::span<const Node> clique) const {
  Placement placement{.nodes = {clique.begin(), clique.end()}};
  std::ranges::sort(placement.nodes, {}, [&](Node node) { return slot_of[node]; });
  placement.task = task_at[slot_of[placement.nodes.front()]];
  const Task& task = tasks[placement.task];
  for (std::size_t j = 0; j < clique.size(); ++j) {
    const Slot column = slot_of[placement.nodes[j]];
    const bool own = column < task.columns_end;
    placement.slots.push_back(offset_of(slot_seen_by(task, column)));
    for (std::size_t i = j; i < clique.size(); ++i) {
      const Entry entry = find(slot_of[placement.nodes[i]], column);
      MERIDIAN_CHECK(entry >= 0);
      placement.entries.push_back(offset_of(own ? entry : ghost_of(task.entry_ghosts.own, entry)));
    }
  }
  return placement;
}

}  // namespace meridian::solver
