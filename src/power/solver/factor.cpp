#include "solver/factor.hpp"

#include "solver/dense_block.hpp"
#include "solver/short_columns.hpp"

namespace meridian::solver {
namespace {

// Fours with up to this many rows have code of their own, in the steps that every solve takes.
constexpr int unrolled_rows = 4;

Pair* scratch_for(const Pattern& pattern) {
  thread_local Stream<Pair> scratch;
  scratch.resize(std::max(scratch.size(), scratch_size(pattern.block_quads_max)));
  return scratch.data();
}

template <class T>
void refresh(T* values, const Pattern::Ghosts& ghosts) {
  for (const Pattern::Ghost& link : ghosts.own) {
    fetch_ahead(&link, 1);
    fetch_ahead(values + link.ghost, 1);
    values[link.ghost] = values[link.home];
  }
}

}  // namespace

Factor::Factor(std::shared_ptr<const Pattern> pattern, VectorWidth width)
    : shared_pattern_(std::move(pattern)),
      pattern_(*shared_pattern_),
      width_(width),
      matrix_(pattern_.tasks.back().entries_end),
      heads_(pattern_.node_at.size()),
      inverse_(matrix_.size()),
      results_(heads_.size()) {}

// Calls on_four(ShortColumns, first slot) and on_block(DenseBlock, first slot) through a task.
template <bool Down, int Unrolled, class OnFour, class OnBlock>
void Factor::for_each_block(int task, const OnFour& on_four, const OnBlock& on_block) const {
  Pair* const scratch = scratch_for(pattern_);
  with_quads(width_, [&]<class Quad>() {
    // Only finish_matrix() writes through these.
    auto* const matrix = const_cast<Pair*>(matrix_.data());
    auto* const heads = const_cast<Head*>(heads_.data());
    const Offset* const all_places = pattern_.places.data();
    const std::span runs = pattern_.tasks[task].runs;
    prefetch(runs.data(), 0, static_cast<int>(runs.size()));
    for (std::size_t step = 0; step < runs.size(); ++step) {
      const Pattern::Run run = runs[Down ? runs.size() - 1 - step : step];
      const Offset* const places = all_places + run.first_place;
      if (run.dense) {
        const Front front{run.columns, run.rows_below};
        fetch_ahead<Down>(places, front.quads * lanes + run.rows_below * (run.rows_below - 1) / 2);
        if (Down) {
          fetch_ahead<Down>(matrix + run.first_entry, front.size());
          fetch_ahead<Down>(heads + run.first_column, run.columns);
        }
        on_block(DenseBlock<Quad>{front, matrix + run.first_entry, heads + run.first_column, places,
                                  places + front.quads * lanes, scratch},
                 run.first_column);
        continue;
      }
      with_size<1, Unrolled>(run.rows_below, [&](auto rows) {
        for (int done = 0; done < run.columns; done += lanes) {
          const int j = Down ? run.columns - lanes - done : done;
          const Offset* const slots = places + j / lanes * Pattern::places_of_four(rows);
          fetch_ahead<Down>(slots, Pattern::places_of_four(rows));
          if (Down) {
            fetch_ahead<Down>(matrix + run.first_entry + j * rows, lanes * rows);
            fetch_ahead<Down>(heads + run.first_column + j, lanes);
          }
          on_four(
              ShortColumns<Quad, decltype(rows)>{rows, matrix + run.first_entry + j * rows,
                                                 heads + run.first_column + j, slots, slots + rows * lanes},
              run.first_column + j);
        }
      });
    }
  });
}

void Factor::start_matrix(int task) {
  const Pattern::Task& own = pattern_.tasks[task];
  Pair* const matrix = matrix_.data();
  std::fill(matrix + own.first_entry, matrix + own.entries_end, Pair{});
  for (const Pattern::Ghost& link : own.entry_ghosts.incoming) {
    fetch_ahead(&link, 1);
    fetch_ahead(matrix + link.ghost, 1);
    matrix[link.home] += matrix[link.ghost];
  }
  start_vector(task, heads_.data());
}

void Factor::start_vector(int task, Head* vector) const {
  const Pattern::Task& own = pattern_.tasks[task];
  std::memset(vector + own.first_slot, 0, (own.slots_end - own.first_slot) * sizeof(Head));
  for (const Pattern::Ghost link : own.slot_ghosts.incoming) {
    vector[link.home].diagonal += vector[link.ghost].diagonal;
    vector[link.home].value += vector[link.ghost].value;
  }
}

void Factor::finish_matrix(int task) {
  const auto factor = [matrix = matrix_.data(), heads = heads_.data()](const auto& block, Slot) {
    block.factor(matrix, heads);
  };
  for_each_block<false, unrolled_rows>(task, factor, factor);
}

void Factor::finish_vector(int task, Head* vector) const {
  const auto substitute = [=](const auto& block, Slot first) { block.substitute_forward(vector, first); };
  for_each_block<false, 1>(task, substitute, substitute);
}

void Factor::substitute_back(int task, Head* vector) const {
  refresh(vector, pattern_.tasks[task].slot_ghosts);
  std::fill_n(&at(vector, pattern_.tasks[task].spare_slot(0)), lanes, Head{});
  for_each_block<true, unrolled_rows>(
      task, [=](const auto& four, Slot first) { four.substitute_back(vector, first); },
      [=](const auto& block, Slot first) { block.substitute_back(vector + first, vector, first); });
}

void Factor::invert(int task) {
  const Pair* const matrix = matrix_.data();
  Pair* const inverse = inverse_.data();
  Head* const results = results_.data();
  refresh(inverse, pattern_.tasks[task].entry_ghosts);
  refresh(results, pattern_.tasks[task].slot_ghosts);
  const auto invert = [=](const auto& block, Slot first) {
    fetch_ahead<true>(inverse + (block.entries - matrix), block.size());
    fetch_ahead<true>(results + first, lanes);
    block.invert(inverse, inverse + (block.entries - matrix), results, first);
  };
  for_each_block<true, unrolled_rows>(task, invert, [=](const auto& block, Slot first) {
    block.substitute_back(block.own, results, first);
    invert(block, first);
  });
}

void Factor::swap_results() {
  other_inverse_.resize(inverse_.size());
  other_results_.resize(results_.size());
  inverse_.swap(other_inverse_);
  results_.swap(other_results_);
}

Complex Factor::inverse_entry(Node a, Node b) const {
  const Slot row = pattern_.slot_of[a];
  const Slot column = pattern_.slot_of[b];
  if (row == column) return results_[row].diagonal[0];
  const Entry entry = pattern_.find(std::max(row, column), std::min(row, column));
  if (entry >= 0) return to_complex(row > column ? inverse_[entry] : conjugate(inverse_[entry]));
  std::array<Complex, 4> block;
  inverse_block(std::array{a, b}, block);
  return block[1];
}

void Factor::inverse_block(std::span<const Node> nodes, std::span<Complex> block) const {
  std::vector<Source> sources;
  sources.reserve(nodes.size());
  for (const Node node : nodes) sources.push_back({node, static_cast<int>(sources.size()), Pair{1, 0}});
  inverse_among(sources, static_cast<int>(nodes.size()), block);
}

double Factor::inverse_along(std::span<const std::pair<Node, Complex>> entries) const {
  std::vector<Source> sources;
  sources.reserve(entries.size());
  for (const auto& [node, value] : entries) sources.push_back({node, 0, to_pair(value)});
  Complex form;
  inverse_among(sources, 1, {&form, 1});
  return form.real();
}

// The block is Yᴴ·D⁻¹·Y, where Y is L⁻¹ times the vectors. It is zero but on their nodes' paths to the root.
void Factor::inverse_among(std::span<const Source> sources, int count, std::span<Complex> block) const {
  thread_local std::vector<int> place_of;  // By slot; -1 between calls.
  place_of.resize(std::max(place_of.size(), pattern_.node_at.size()), -1);
  std::vector<Slot> path;
  for (const Source& source : sources) {
    for (Slot slot = pattern_.slot_of[source.node]; place_of[slot] < 0;) {
      place_of[slot] = 0;
      path.push_back(slot);
      if (!pattern_.cells_of(slot).empty()) slot = pattern_.cells_of(slot).front().row;
    }
  }
  std::ranges::sort(path);
  for (int place = 0; place < std::ssize(path); ++place) place_of[path[place]] = place;

  std::vector<Pair> solutions(path.size() * count);
  std::vector<Pair> sums(block.size());
  for (const auto& [node, vector, value] : sources)
    solutions[place_of[pattern_.slot_of[node]] * count + vector] += value;
  with_quads(width_, [&]<class>() {
    for (const Slot slot : path) {
      const Pair* const own = solutions.data() + place_of[slot] * count;
      for (const Pattern::Cell cell : pattern_.cells_of(slot)) {
        Pair* const later = solutions.data() + place_of[cell.row] * count;
        const Product<Pair> times_multiplier = times(matrix_[cell.entry]);
        for (int a = 0; a < count; ++a) later[a] += times_multiplier(own[a]);
      }
      for (int a = 0; a < count; ++a) {
        const Product<Pair> times_scaled = times_conjugate_of(own[a] * heads_[slot].diagonal[0]);
        for (int b = 0; b <= a; ++b) sums[a * count + b] += times_scaled(own[b]);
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
