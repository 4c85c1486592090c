// NormalEquations: what is done for each problem.
#include "solver/equations.hpp"

#include <algorithm>

#include "solver/row_groups.hpp"

namespace meridian::solver {
namespace {

// A bus's diagonal entry times its variance is how much elimination amplifies rounding there. At this
// value, variances and leverages keep about three digits.
constexpr double amplification_max = 1e13;

// Rounding disturbs a bus's equation by about epsilon times its diagonal entry and its voltage. Weighed by
// the variances, those add up to an estimate of how many sigmas any result is off. Above this it is refined.
constexpr double epsilon = std::numeric_limits<double>::epsilon();
constexpr double rounding_max_sigmas = 3e-4;

// Any positive weight would do for a pin; one like its neighbours' keeps the matrix well scaled.
constexpr double pin_weight_min = 1e6;

constexpr double slack_min = 1e-16;
// When constraints repeat each other, as they do in an island without shunts, the last one's pivot is only
// the slack. Its reciprocal would drown the variances near it in rounding, so this scale holds it at 1e-13.
constexpr double multiplier_scale = 10;

// The slack r of a constraint. One that needs hardly more weight than w is cut off from its multiplier.
struct Split {
  bool coupled;
  double slack;

  Split(const NormalEquations::Inputs& inputs, RowIndex row) {
    const double variance = inputs.used[row] != 0 ? inputs.problem.variances[row] : absent;
    coupled = variance * constraint_weight < 1 - 1e-6;
    slack = coupled ? std::max(variance / (1 - constraint_weight * variance), slack_min) : 1;
  }
};

}  // namespace

void blank_unobservable(const Rows& rows, Solution& solution) {
  const auto blank = [&](NodeIndex node) {
    solution.voltages_pu[node] = {no_value, no_value};
    solution.variances[node] = absent;
  };
  for_each_flag(solution.observable, 0, blank);
  for (NodeIndex node = rows.bus_count(); node < rows.node_count(); ++node) {
    if (solution.observable[rows.bus_at(node)] == 0) blank(node);
  }
}

// Calls visit(RowGroups) through a task. Nearly all groups are small, and worth code of their own.
template <bool Unrolled, class Visit>
void NormalEquations::for_each_four(int task, const Inputs& inputs, const Visit& visit) const {
  with_quads(width_, [&]<class Quad>() {
    const Readings readings{inputs.used.data(), inputs.problem.variances.data(),
                            inputs.problem.values_pu.data()};
    const Visit own_visit = visit;
    for (const Run run : shares_[task].runs) {
      const auto go_through = [&](auto rows, auto buses) {
        RowGroups<Quad, rows, decltype(buses)> four{buses,
                                                    run.variance_min,
                                                    tables_->row_numbers.data() + run.first_row,
                                                    tables_->places.data() + run.first_place,
                                                    coefficients_.data() + run.first_coefficient,
                                                    readings};
        for (int index = 0; index < run.fours; ++index) {
          fetch_ahead(four.rows, 1);
          fetch_ahead(four.places, Pattern::places_of_four(buses));
          fetch_ahead(four.coefficients, rows * buses * lanes);
          own_visit(four);
          four.rows += rows * lanes;
          four.places += Pattern::places_of_four(buses);
          four.coefficients += rows * buses * lanes;
        }
      };
      if (run.rows == 2) {
        go_through(std::integral_constant<int, 2>{}, std::integral_constant<int, 2>{});
      } else {
        with_size<1, Unrolled ? 4 : 1>(
            run.buses, [&](auto buses) { go_through(std::integral_constant<int, 1>{}, buses); });
      }
    }
  });
}

void NormalEquations::assemble(int task, const Inputs& inputs) {
  Pair* const matrix = factor_.matrix();
  Head* const heads = factor_.heads();
  for_each_four<true>(task, inputs, [=](const auto& four) { four.assemble(matrix, heads); });
  for (const Constraint& constraint : shares_[task].constraints) {
    const Star& star = constraint.star;
    const Split split(inputs, star.row);
    at(heads, constraint.multiplier).diagonal -= Pair{split.slack, multiplier_scale};
    if (!split.coupled) continue;
    at(heads, constraint.multiplier).value += to_pair(inputs.problem.values_pu[star.row]);
    for (int i = 0; i < star.size; ++i) {
      const Pair coefficient = coefficients_[star.first_coefficient + i * lanes];
      at(matrix, constraint.couplings[i]) +=
          i < constraint.buses_before ? coefficient : conjugate(coefficient);
    }
  }
  for (const Slot slot : shares_[task].pinned)
    heads[slot].diagonal += std::max(heads[slot].diagonal[1], pin_weight_min);
}

// The right-hand side for the correction comes from the rows themselves, which the squaring has not rounded.
// Pins are left out: one that yields moves only unobservable buses.
void NormalEquations::add_residuals(int task, const Inputs& inputs) {
  const Head* const results = factor_.results();
  Head* const vector = correction_.data();
  for_each_four<false>(task, inputs, [=](const auto& four) { four.add_residuals(results, vector); });
  for (const Constraint& constraint : shares_[task].constraints) {
    const Star& star = constraint.star;
    const Split split(inputs, star.row);
    if (!split.coupled) continue;
    const Pair multiplier = at(results, constraint.multiplier).value;
    Pair residual = to_pair(inputs.problem.values_pu[star.row]);
    for (int i = 0; i < star.size * lanes; i += lanes) {
      const Pair coefficient = coefficients_[star.first_coefficient + i];
      const Offset slot = tables_->places[star.first_place + i];
      residual -= times(at(results, slot).value)(coefficient);
      at(vector, slot).value -= conjugate_times(multiplier)(coefficient);
    }
    at(vector, constraint.multiplier).value += residual + multiplier * split.slack;
  }
}

void NormalEquations::report_buses(int task, Solution& solution) {
  Share& share = shares_[task];
  share.troubled.clear();
  with_quads(width_, [&]<class>() {
    const Pattern::Task& own = factor_.pattern().tasks[task];
    const Node* const nodes = factor_.pattern().node_at.data();
    const Head* const heads = factor_.heads();
    const Head* const results = factor_.results();
    const NodeIndex node_count = rows_->node_count();
    Complex* const voltages = solution.voltages_pu.data();
    double* const variances = solution.variances.data();
    double rounding = 0;
    for (Slot slot = own.first_slot, end = own.columns_end; slot < end; ++slot) {
      prefetch_to_write(voltages, nodes[slot + buses_ahead]);
      prefetch_to_write(variances, nodes[slot + buses_ahead]);
      const NodeIndex node = nodes[slot];
      if (node >= node_count) continue;
      const auto [variance, voltage] = results[slot];
      const double scale = heads[slot].diagonal[1];
      const double amplification = variance[0] * scale;
      const double size_squared = sum_of_parts(voltage * voltage)[0];
      rounding += amplification * scale * size_squared;
      // A constraint can make a variance 0, give or take rounding.
      if (!(amplification > -1e-3 && amplification < amplification_max && size_squared < absent)) [[unlikely]]
        share.troubled.push_back(rows_->bus_at(node));
      store(voltages + node, voltage);
      variances[node] = at_least(variance, Pair{})[0];
    }
    share.rounding = rounding * epsilon * epsilon;
  });
}

void NormalEquations::report_rows(int task, const Inputs& inputs, Solution& solution) {
  const Pair* const inverse = factor_.inverse();
  const Head* const results = factor_.results();
  Complex* const residuals = solution.residuals_pu.data();
  double* const redundancies = solution.redundancies.data();
  for_each_four<true>(task, inputs,
                      [=](const auto& four) { four.report(inverse, results, residuals, redundancies); });
  for (const Constraint& constraint : shares_[task].constraints) {
    const Split split(inputs, constraint.star.row);
    if (!split.coupled) continue;
    // The multiplier's entry of the inverse gives the leverage without cancellation, even at r = 0.
    const double leverage = (1 + constraint_weight * split.slack) *
                            (1 + split.slack * at(results, constraint.multiplier).diagonal[0]);
    redundancies[constraint.star.row] = std::clamp(1 - leverage, 0.0, 1.0);
  }
}

// By task. A task's part of the factor follows from its own rows and pins, and the ghosts of earlier tasks.
Flags NormalEquations::find_stale_tasks(const Inputs& inputs) const {
  const bool all = inputs.changed.empty() || factored_rows_.empty();
  Flags stale(shares_.size(), all ? 1 : 0);
  if (all) return stale;
  const Pattern& pattern = factor_.pattern();
  const auto mark_row = [&](RowIndex row) {
    if (tables_->task_of[row] >= 0) stale[tables_->task_of[row]] = 1;
  };
  for_each_flag(inputs.changed, 1, mark_row);
  for_each_difference(inputs.used, factored_rows_, mark_row);
  for_each_difference(inputs.pinned, factored_pins_,
                      [&](BusIndex bus) { stale[pattern.task_at[pattern.slot_of[bus]]] = 1; });
  for (std::size_t task = 0; task < shares_.size(); ++task) {
    if (!shares_[task].switched.empty()) stale[task] = 1;
    for (const int parent : shares_[task].parents) stale[parent] |= stale[task];
  }
  return stale;
}

void NormalEquations::eliminate(const Inputs& inputs) {
  follow_branches(inputs.problem.branch_open);
  const Flags stale = find_stale_tasks(inputs);
  factored_rows_.assign(inputs.used.begin(), inputs.used.end());
  factored_pins_.assign(inputs.pinned.begin(), inputs.pinned.end());
  const Pattern& pattern = factor_.pattern();
  fetch_whole(pattern.slot_of);
  fetch_whole(pattern.task_at);
  for (Share& share : shares_) share.pinned.clear();
  for_each_flag(inputs.pinned, 1, [&](BusIndex bus) {
    shares_[pattern.task_at[pattern.slot_of[bus]]].pinned.push_back(pattern.slot_of[bus]);
  });
  factor_.sweep_up(team_, [&](int task) {
    if (stale[task] == 0) return;
    for (const Star& star : shares_[task].switched) set_coefficients(star);
    shares_[task].switched.clear();
    factor_.start_matrix(task);
    assemble(task, inputs);
    factor_.finish_matrix(task);
  });
}

void NormalEquations::solve_roughly(const Inputs& inputs, std::span<Complex> voltages_pu) {
  eliminate(inputs);
  factored_rows_.clear();  // The substitution overwrites the right-hand side.
  const Pattern& pattern = factor_.pattern();
  Head* const heads = factor_.heads();
  factor_.sweep_down(team_, [&](int task) {
    factor_.substitute_back(task, heads);
    const Node* const nodes = pattern.node_at.data();
    for (Slot slot = pattern.tasks[task].first_slot, end = pattern.tasks[task].columns_end; slot < end;
         ++slot) {
      prefetch_to_write(voltages_pu.data(), nodes[slot + buses_ahead]);
      if (nodes[slot] < std::ssize(voltages_pu)) voltages_pu[nodes[slot]] = to_complex(heads[slot].value);
    }
  });
}

void NormalEquations::refine(const Inputs& inputs, Solution& solution, bool with_rows) {
  correction_.resize(factor_.pattern().node_at.size());
  factor_.sweep_up(team_, [&](int task) {
    factor_.start_vector(task, correction_.data());
    add_residuals(task, inputs);
    factor_.finish_vector(task, correction_.data());
  });
  factor_.sweep_down(team_, [&](int task) {
    factor_.substitute_back(task, correction_.data());
    const Pattern::Task& own = factor_.pattern().tasks[task];
    for (Slot slot = own.first_slot; slot < own.slots_end; ++slot)
      factor_.results()[slot].value += correction_[slot].value;
    report_buses(task, solution);
    if (with_rows) report_rows(task, inputs, solution);
  });
}

std::vector<BusIndex> NormalEquations::solve(const Inputs& inputs, Solution& solution, Want want) {
  eliminate(inputs);
  if (want == Want::factor_only) return {};
  const bool with_rows = want == Want::everything;
  // Rows wait for the refinement if the last solve needed one. That changes the time taken, and no bits.
  const bool rows_wait = refined_;
  factor_.sweep_down(team_, [&](int task) {
    factor_.invert(task);
    report_buses(task, solution);
    if (with_rows && !rows_wait) report_rows(task, inputs, solution);
  });
  double rounding = 0;
  for (const Share& share : shares_) rounding += share.rounding;
  const bool constrained = std::ssize(factor_.pattern().slot_of) > rows_->node_count();
  refined_ = constrained || rounding > rounding_max_sigmas * rounding_max_sigmas;
  if (refined_) {
    refine(inputs, solution, with_rows);
  } else if (with_rows && rows_wait) {
    team_.run(static_cast<int>(shares_.size()), [&](int task) { report_rows(task, inputs, solution); });
  }

  blank_unobservable(*rows_, solution);
  std::vector<BusIndex> troubled;
  for (const Share& share : shares_)
    troubled.insert(troubled.end(), share.troubled.begin(), share.troubled.end());
  return troubled;
}

Complex NormalEquations::inverse_across(BranchIndex branch) const {
  const auto [entry, imaginary_sign] = tables_->crossings[branch];
  if (entry < 0) return factor_.inverse_entry(rows_->from_node(branch), rows_->ends_of(branch).second);
  return to_complex(factor_.inverse()[entry] * Pair{1, imaginary_sign});
}

void NormalEquations::multiply_by_inverse(std::span<Complex> by_node) const {
  const Pattern& pattern = factor_.pattern();
  std::vector<Head> vector(pattern.node_at.size());
  factor_.sweep_up(team_, [&](int task) {
    factor_.start_vector(task, vector.data());
    for (Slot slot = pattern.tasks[task].first_slot; slot < pattern.tasks[task].columns_end; ++slot) {
      if (pattern.node_at[slot] < rows_->node_count())
        vector[slot].value += to_pair(by_node[pattern.node_at[slot]]);
    }
    factor_.finish_vector(task, vector.data());
  });
  factor_.sweep_down(team_, [&](int task) { factor_.substitute_back(task, vector.data()); });
  for (NodeIndex node = 0; node < rows_->node_count(); ++node)
    by_node[node] = to_complex(vector[pattern.slot_of[node]].value);
}

}  // namespace meridian::solver
