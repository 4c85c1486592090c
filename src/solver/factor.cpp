#include "solver/factor.hpp"

#include <ranges>

#include "solver/kernels.hpp"
#include "solver/schedule.hpp"

namespace meridian::solver {
namespace {

constexpr int triangle(int rows) { return rows * (rows + 1) / 2; }

Pair* scratch_for(const Pattern& pattern) {
  struct alignas(cache_line) Line {
    std::array<Pair, tile_size> pairs;
  };
  thread_local std::vector<Line> scratch;
  scratch.resize(std::max(scratch.size(), kernels::scratch_size(pattern.block_rows_max) / tile_size));
  return reinterpret_cast<Pair*>(scratch.data());
}

void clear_and_collect(Pair* values, int begin, int end, const Pattern::Ghosts& ghosts) {
  std::fill(values + begin, values + end, Pair{});
  for (const Pattern::Ghost link : ghosts.incoming) values[link.home] += values[link.ghost];
}

void refresh(Pair* values, const Pattern::Ghosts& ghosts) {
  for (const Pattern::Ghost link : ghosts.own) values[link.ghost] = values[link.home];
}

}  // namespace

Factor::Factor(Pattern pattern, VectorWidth width)
    : pattern_(std::move(pattern)),
      width_(width),
      matrix_(pattern_.row_home.size()),
      inverse_(pattern_.row_home.size()) {}

void Factor::start_matrix(int task) {
  const Pattern::Task& own = pattern_.tasks[task];
  clear_and_collect(matrix_.data(), own.first_entry, own.entries_end, own.entry_ghosts);
}

void Factor::start_vector(int task, Pair* by_slot) const {
  const Pattern::Task& own = pattern_.tasks[task];
  clear_and_collect(by_slot, own.first_slot, own.slots_end, own.slot_ghosts);
}

void Factor::finish_matrix(int task, Pair* by_slot) {
  Pair* const scratch = scratch_for(pattern_);
  with_vectors(width_, [&, by_slot](auto width) {
    Pair* const matrix = matrix_.data();
    for (const Pattern::Run run : pattern_.tasks[task].runs) {
      Pair* const first = matrix + run.first_entry;
      const Offset* const slots = pattern_.row_slots.data() + run.first_row_slot;
      const Offset* const targets = pattern_.targets.data() + run.first_target;
      prefetch(slots, kernels::targets_ahead);
      if (run.dense) {
        kernels::factor_dense<width>(matrix, first, run.columns, run.rows_below, targets, scratch);
        kernels::forward_dense<width>(by_slot, run.first_column, first, run.columns, run.rows_below, slots,
                                      scratch);
        continue;
      }
      with_constant<0, short_column_max>(run.rows_below, [&](auto rows) {
        for (int j = 0; j < run.columns; ++j) {
          kernels::factor_short<rows>(matrix, first + j * (rows + 1), targets + j * triangle(rows));
          kernels::forward_short<rows>(by_slot, run.first_column + j, first + j * (rows + 1),
                                       slots + j * rows);
        }
      });
    }
  });
}

void Factor::invert(int task) {
  Pair* const scratch = scratch_for(pattern_);
  with_vectors(width_, [&](auto width) {
    Pair* const inverse = inverse_.data();
    refresh(inverse, pattern_.tasks[task].entry_ghosts);
    Descent next_targets(pattern_.targets.data() + pattern_.tasks[task].targets_end);
    Descent next_results(inverse + pattern_.tasks[task].entries_end -
                         pattern_.tasks[task].entry_ghosts.own.size());
    for (const Pattern::Run run : std::views::reverse(pattern_.tasks[task].runs)) {
      const Pair* const first = matrix_.data() + run.first_entry;
      Pair* const result = inverse + run.first_entry;
      const Offset* const targets = pattern_.targets.data() + run.first_target;
      if (run.dense) {
        next_targets.reach(targets);
        next_results.reach(result);
        kernels::invert_dense<width>(inverse, result, first, run.columns, run.rows_below, targets, scratch);
        continue;
      }
      with_constant<0, short_column_max>(run.rows_below, [&](auto rows) {
        for (int j = run.columns - 1; j >= 0; --j) {
          const int start = j * (rows + 1);
          next_targets.reach(targets + j * triangle(rows));
          next_results.reach(result + start);
          kernels::invert_short<rows>(inverse, result + start, first + start, targets + j * triangle(rows));
        }
      });
    }
  });
}

void Factor::finish_vector(int task, Pair* by_slot) const {
  Pair* const scratch = scratch_for(pattern_);
  with_vectors(width_, [&, by_slot](auto width) {
    for (const Pattern::Run run : pattern_.tasks[task].runs) {
      const Pair* const first = matrix_.data() + run.first_entry;
      const Offset* const slots = pattern_.row_slots.data() + run.first_row_slot;
      if (run.dense) {
        kernels::forward_dense<width>(by_slot, run.first_column, first, run.columns, run.rows_below, slots,
                                      scratch);
        continue;
      }
      with_constant<0, short_column_max>(run.rows_below, [&](auto rows) {
        for (int j = 0; j < run.columns; ++j) {
          kernels::forward_short<rows>(by_slot, run.first_column + j, first + j * (rows + 1),
                                       slots + j * rows);
        }
      });
    }
  });
}

void Factor::substitute_back(int task, Pair* by_slot) const {
  Pair* const scratch = scratch_for(pattern_);
  with_vectors(width_, [&, by_slot](auto width) {
    const Pattern::Task& own = pattern_.tasks[task];
    refresh(by_slot, own.slot_ghosts);
    Descent next_columns(matrix_.data() + pattern_.diagonal[own.columns_end - 1]);
    Descent next_slots(pattern_.row_slots.data() + own.row_slots_end);
    for (const Pattern::Run run : std::views::reverse(own.runs)) {
      const Pair* const first = matrix_.data() + run.first_entry;
      const Offset* const slots = pattern_.row_slots.data() + run.first_row_slot;
      next_slots.reach(slots);
      next_columns.reach(first);
      if (run.dense) {
        kernels::backward_dense<width>(by_slot, run.first_column, first, run.columns, run.rows_below, slots,
                                       scratch);
        continue;
      }
      with_constant<0, short_column_max>(run.rows_below, [&](auto rows) {
        for (int j = run.columns - 1; j >= 0; --j) {
          kernels::backward_short<rows>(by_slot, run.first_column + j, first + j * (rows + 1),
                                        slots + j * rows);
        }
      });
    }
  });
}

// The block is Yᴴ·D⁻¹·Y, where Y is those columns of L⁻¹. They are zero but on the nodes' paths to the root.
void Factor::inverse_block(std::span<const Node> nodes, std::span<Complex> block) const {
  const auto count = static_cast<int>(nodes.size());
  thread_local std::vector<int> place_of;  // By slot; -1 between calls.
  place_of.resize(std::max(place_of.size(), pattern_.node_at.size()), -1);
  std::vector<Slot> path;
  for (const Node node : nodes) {
    for (Slot slot = pattern_.slot_of[node]; place_of[slot] < 0;) {
      place_of[slot] = 0;
      path.push_back(slot);
      if (pattern_.length[slot] > 0) slot = pattern_.row_home[pattern_.diagonal[slot] + 1];
    }
  }
  std::ranges::sort(path);
  for (int place = 0; place < std::ssize(path); ++place) place_of[path[place]] = place;

  std::vector<Pair> solutions(path.size() * count);
  std::vector<Pair> sums(block.size());
  for (int a = 0; a < count; ++a) solutions[place_of[pattern_.slot_of[nodes[a]]] * count + a] = Pair{1, 0};
  with_vectors(width_, [&](auto) {
    for (const Slot slot : path) {
      const Pair* const own = solutions.data() + place_of[slot] * count;
      const Entry diagonal = pattern_.diagonal[slot];
      for (Entry entry = diagonal + 1; entry <= diagonal + pattern_.length[slot]; ++entry) {
        Pair* const later = solutions.data() + place_of[pattern_.row_home[entry]] * count;
        const Pair multiplier = matrix_[entry];
        for (int a = 0; a < count; ++a) later[a] -= product(multiplier, own[a]);
      }
      for (int a = 0; a < count; ++a) {
        const Pair scaled = conjugate(own[a]) * matrix_[diagonal][0];
        for (int b = 0; b <= a; ++b) sums[a * count + b] += product(scaled, own[b]);
      }
    }
  });
  for (int a = 0; a < count; ++a) {
    for (int b = 0; b < a; ++b) {
      block[a * count + b] = to_complex(sums[a * count + b]);
      block[b * count + a] = std::conj(block[a * count + b]);
    }
    block[a * count + a] = sums[a * count + a][0];
  }
  for (const Slot slot : path) place_of[slot] = -1;
}

}  // namespace meridian::solver
