// NormalEquations: what is done for each problem.
#include "solver/equations.hpp"

#include <algorithm>
#include <cstring>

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

constexpr double constraint_weight = 100;
// Keeps a pivot from vanishing when constraints repeat each other, as they do in an island without shunts.
constexpr double slack_min = 1e-16;

// The weight w and slack r of a constraint. One that needs no more weight than w has no multiplier.
struct Split {
  double weight;
  double slack;
  bool coupled;

  explicit Split(double variance) : coupled(variance * constraint_weight < 0.5) {
    weight = coupled ? constraint_weight : 1 / variance;
    slack = coupled ? std::max(variance / (1 - constraint_weight * variance), slack_min) : 1;
  }
};

double weight_of_star(double variance) { return 1 / std::max(variance, zero_injection_variance_min); }

Pair both(double value) { return Pair{value, value}; }

// Rounding puts critical rows on either side of 0 at random, so a branch here would often be mispredicted.
double within_0_and_1(double value) {
  const Pair positive = both(value) > Pair{} ? both(value) : Pair{};
  return (positive < both(1) ? positive : both(1))[0];
}

// Nearly all stars are small.
template <class Work>
void with_star_size(int size, const Work& work) {
  if (!with_constant<3, 5>(size, work)) work(size);
}

}  // namespace

Pair NormalEquations::estimate_of(const Current& current) const {
  return product(current.coefficients[0], at(solution_.data(), current.slots[0])) +
         product(current.coefficients[1], at(solution_.data(), current.slots[1]));
}

Pair NormalEquations::estimate_of(const Star& star) const {
  const Pair* const coefficients = star_coefficients_.data() + star.first_term;
  const Offset* const slots = star_slots_.data() + star.first_term;
  Pair sum{};
  with_star_size(star.size, [&](const int size) {
#pragma GCC unroll 5
    for (int i = 0; i < size; ++i) sum += product(coefficients[i], at(solution_.data(), slots[i]));
  });
  return sum;
}

// Of the star's estimate.
double NormalEquations::variance_of(const Star& star) const {
  const Pair* const coefficients = star_coefficients_.data() + star.first_term;
  const Offset* entries = star_entries_.data() + star.first_entry;
  const Pair* const inverse = factor_.inverse();
  Pair sum{};
  with_star_size(star.size, [&](const int size) {
#pragma GCC unroll 5
    for (int j = 0; j < size; ++j) {
      Pair column = coefficients[j] * (at(inverse, *entries++)[0] / 2);
#pragma GCC unroll 4
      for (int i = j + 1; i < size; ++i) column += product(coefficients[i], at(inverse, *entries++));
      sum += column * coefficients[j];
    }
  });
  return 2 * (sum[0] + sum[1]);
}

void NormalEquations::add_to_vector(const Star& star, Pair weighted_value, Pair* vector) const {
  for (int i = star.first_term; i < star.first_term + star.size; ++i) {
    at(vector, star_slots_[i]) += product_conjugate(weighted_value, star_coefficients_[i]);
  }
}

void NormalEquations::add_star(const Star& star, double weight, Pair value) {
  const Pair* const coefficients = star_coefficients_.data() + star.first_term;
  const Offset* entries = star_entries_.data() + star.first_entry;
  Pair* const matrix = factor_.matrix();
  with_star_size(star.size, [&](const int size) {
#pragma GCC unroll 5
    for (int j = 0; j < size; ++j) {
      const Pair weighted = coefficients[j] * weight;
      at(matrix, *entries++) += both(dot(weighted, coefficients[j]));
#pragma GCC unroll 4
      for (int i = j + 1; i < size; ++i)
        at(matrix, *entries++) += product_conjugate(weighted, coefficients[i]);
    }
  });
  if (value[0] != 0 || value[1] != 0) add_to_vector(star, value * weight, solution_.data());
}

void NormalEquations::assemble(int task, const Inputs& inputs) {
  const Share& share = shares_[task];
  const std::uint8_t* const used = inputs.used.data();
  const double* const variances = inputs.problem.variances.data();
  const Complex* const values = inputs.problem.values_pu.data();
  Pair* const matrix = factor_.matrix();
  Pair* const vector = solution_.data();

  for (const Voltage& voltage : share.voltages) {
    if (used[voltage.row] == 0) continue;
    const double weight = 1 / variances[voltage.row];
    at(matrix, voltage.entry) += both(weight);
    at(vector, voltage.slot) += to_pair(values[voltage.row]) * weight;
  }
  for (const Current& current : share.currents) {
    if (used[current.row] == 0) continue;
    const double weight = 1 / variances[current.row];
    const Complex value = values[current.row];
    TwoPairs coefficients;  // Both buses at once.
    std::memcpy(&coefficients, current.coefficients.data(), sizeof coefficients);
    const TwoPairs weighted = coefficients * weight;
    const TwoPairs swapped = __builtin_shufflevector(weighted, weighted, 1, 0, 3, 2);
    const TwoPairs squares = weighted * coefficients;
    const TwoPairs diagonals = squares + __builtin_shufflevector(squares, squares, 1, 0, 3, 2);
    const TwoPairs right = weighted * value.real() * TwoPairs{1, -1, 1, -1} + swapped * value.imag();
    const Pair mutual =
        product_conjugate(__builtin_shufflevector(weighted, weighted, 0, 1), current.coefficients[1]);
    at(matrix, current.entries[0]) += __builtin_shufflevector(diagonals, diagonals, 0, 1);
    at(matrix, current.entries[1]) += mutual;
    at(matrix, current.entries[2]) += __builtin_shufflevector(diagonals, diagonals, 2, 3);
    at(vector, current.slots[0]) += __builtin_shufflevector(right, right, 0, 1);
    at(vector, current.slots[1]) += __builtin_shufflevector(right, right, 2, 3);
  }
  for (const Star& star : share.stars) {
    if (used[star.row] == 0) continue;
    add_star(star, weight_of_star(variances[star.row]), to_pair(values[star.row]));
  }
  for (const Constraint& constraint : share.constraints) {
    const Star& star = constraint.star;
    const Split split(used[star.row] != 0 ? variances[star.row] : absent);
    at(matrix, constraint.diagonal) -= Pair{split.slack, 1};
    if (used[star.row] != 0) add_star(star, split.weight, to_pair(values[star.row]));
    if (!split.coupled) continue;
    at(vector, constraint.multiplier) += to_pair(values[star.row]);
    for (int i = 0; i < star.size; ++i) {
      const Pair coefficient = star_coefficients_[star.first_term + i];
      at(matrix, star_entries_[constraint.first_coupling + i]) +=
          i < constraint.buses_before ? coefficient : conjugate(coefficient);
    }
  }

  const Pattern& pattern = factor_.pattern();
  for (Slot slot = pattern.tasks[task].first_slot; slot < pattern.tasks[task].columns_end; ++slot) {
    const Node node = pattern.node_at[slot];
    if (node >= std::ssize(inputs.pinned) || inputs.pinned[node] == 0) continue;
    Pair& diagonal = matrix[pattern.diagonal[slot]];
    diagonal += both(std::max(diagonal[1], pin_weight_min));
  }
}

// The right-hand side for the correction comes from the rows themselves, which the squaring has not rounded.
// Pins are left out: one that yields moves only unobservable buses.
void NormalEquations::add_residuals(int task, const Inputs& inputs) {
  const Share& share = shares_[task];
  const std::uint8_t* const used = inputs.used.data();
  const double* const variances = inputs.problem.variances.data();
  const Complex* const values = inputs.problem.values_pu.data();
  Pair* const vector = correction_.data();

  for (const Voltage& voltage : share.voltages) {
    if (used[voltage.row] == 0) continue;
    at(vector, voltage.slot) +=
        (to_pair(values[voltage.row]) - at(solution_.data(), voltage.slot)) / variances[voltage.row];
  }
  for (const Current& current : share.currents) {
    if (used[current.row] == 0) continue;
    const Pair weighted = (to_pair(values[current.row]) - estimate_of(current)) / variances[current.row];
    at(vector, current.slots[0]) += product_conjugate(weighted, current.coefficients[0]);
    at(vector, current.slots[1]) += product_conjugate(weighted, current.coefficients[1]);
  }
  for (const Star& star : share.stars) {
    if (used[star.row] == 0) continue;
    const double weight = weight_of_star(variances[star.row]);
    add_to_vector(star, (to_pair(values[star.row]) - estimate_of(star)) * weight, vector);
  }
  for (const Constraint& constraint : share.constraints) {
    const Star& star = constraint.star;
    if (used[star.row] == 0) continue;
    const Split split(variances[star.row]);
    const Pair residual = to_pair(values[star.row]) - estimate_of(star);
    const Pair multiplier = at(solution_.data(), constraint.multiplier);
    add_to_vector(star, residual * split.weight - multiplier, vector);
    if (split.coupled) at(vector, constraint.multiplier) += residual + multiplier * split.slack;
  }
}

void NormalEquations::report_buses(int task, Solution& solution) {
  const Pattern& pattern = factor_.pattern();
  const Pattern::Task& own = pattern.tasks[task];
  double rounding = 0;
  shares_[task].troubled.clear();
  for (Slot slot = own.first_slot; slot < own.columns_end; ++slot) {
    const BusIndex bus = pattern.node_at[slot];
    if (bus >= rows_->bus_count()) continue;
    const double variance = factor_.inverse()[pattern.diagonal[slot]][0];
    const double scale = factor_.matrix()[pattern.diagonal[slot]][1];
    const double amplification = variance * scale;
    rounding += amplification * scale * dot(solution_[slot], solution_[slot]);
    // A constraint can make a variance 0, give or take rounding.
    if (!(amplification > -1e-3 && amplification < amplification_max &&
          dot(solution_[slot], solution_[slot]) < absent)) {
      shares_[task].troubled.push_back(bus);
    }
    const bool observable = solution.observable[bus] != 0;
    solution.voltages_pu[bus] = observable ? to_complex(solution_[slot]) : Complex{no_value, no_value};
    solution.variances[bus] = observable ? std::max(variance, 0.0) : absent;
  }
  shares_[task].rounding = rounding * epsilon * epsilon;
}

void NormalEquations::report_rows(int task, const Inputs& inputs, Solution& solution) const {
  const Share& share = shares_[task];
  const std::uint8_t* const used = inputs.used.data();
  const double* const variances = inputs.problem.variances.data();
  const Complex* const values = inputs.problem.values_pu.data();
  const Pair* const inverse = factor_.inverse();
  Complex* const residuals = solution.residuals_pu.data();
  double* const redundancies = solution.redundancies.data();
  const auto skip = [&](RowIndex row) {
    if (used[row] != 0) return false;
    residuals[row] = redundancies[row] = 0;
    return true;
  };
  const auto put = [&](RowIndex row, Pair estimate, double leverage) {
    residuals[row] = to_complex(to_pair(values[row]) - estimate);
    redundancies[row] = within_0_and_1(1 - leverage);
  };

  for (const Voltage& voltage : share.voltages) {
    if (skip(voltage.row)) continue;
    put(voltage.row, at(solution_.data(), voltage.slot),
        at(inverse, voltage.entry)[0] / variances[voltage.row]);
  }
  for (const Current& current : share.currents) {
    if (skip(current.row)) continue;
    const auto [a, b] = current.coefficients;
    const Pair sum =
        a * (a * at(inverse, current.entries[0])[0] + 2 * product(b, at(inverse, current.entries[1]))) +
        b * b * at(inverse, current.entries[2])[0];
    put(current.row, estimate_of(current), (sum[0] + sum[1]) / variances[current.row]);
  }
  for (const Star& star : share.stars) {
    if (skip(star.row)) continue;
    put(star.row, estimate_of(star), variance_of(star) * weight_of_star(variances[star.row]));
  }
  for (const Constraint& constraint : share.constraints) {
    const Star& star = constraint.star;
    if (skip(star.row)) continue;
    // The multiplier's entry of the inverse gives the leverage without cancellation, even at r = 0.
    const Split split(variances[star.row]);
    put(star.row, estimate_of(star),
        split.coupled
            ? (1 + split.weight * split.slack) * (1 + split.slack * at(inverse, constraint.diagonal)[0])
            : variance_of(star) * split.weight);
  }
}

void NormalEquations::eliminate(const Inputs& inputs) {
  follow_branches(inputs.problem.branch_open);
  factor_.sweep_up(team_, [&](int task) {
    for (const Star& star : shares_[task].switched) set_coefficients(star);
    shares_[task].switched.clear();
    factor_.start_matrix(task);
    factor_.start_vector(task, solution_.data());
    with_vectors(width_, [&](auto) { assemble(task, inputs); });
    factor_.finish_matrix(task, solution_.data());
  });
}

void NormalEquations::solve_roughly(const Inputs& inputs, std::span<Complex> voltages_pu) {
  eliminate(inputs);
  factor_.sweep_down(team_, [&](int task) { factor_.substitute_back(task, solution_.data()); });
  for (BusIndex bus = 0; bus < rows_->bus_count(); ++bus) {
    voltages_pu[bus] = to_complex(solution_[factor_.pattern().slot_of[bus]]);
  }
}

void NormalEquations::report(int task, const Inputs& inputs, Solution& solution) {
  with_vectors(width_, [&](auto) {
    report_buses(task, solution);
    report_rows(task, inputs, solution);
  });
}

void NormalEquations::refine(const Inputs& inputs, Solution& solution) {
  factor_.sweep_up(team_, [&](int task) {
    factor_.start_vector(task, correction_.data());
    with_vectors(width_, [&](auto) { add_residuals(task, inputs); });
    factor_.finish_vector(task, correction_.data());
  });
  factor_.sweep_down(team_, [&](int task) {
    factor_.substitute_back(task, correction_.data());
    const Pattern::Task& own = factor_.pattern().tasks[task];
    for (Slot slot = own.first_slot; slot < own.slots_end; ++slot) solution_[slot] += correction_[slot];
    report(task, inputs, solution);
  });
}

std::vector<BusIndex> NormalEquations::solve(const Inputs& inputs, Solution& solution) {
  eliminate(inputs);
  factor_.sweep_down(team_, [&](int task) {
    factor_.substitute_back(task, solution_.data());
    factor_.invert(task);
    report(task, inputs, solution);
  });
  double rounding = 0;
  for (const Share& share : shares_) rounding += share.rounding;
  const bool constrained = std::ssize(factor_.pattern().slot_of) > rows_->bus_count();
  if (constrained || rounding > rounding_max_sigmas * rounding_max_sigmas) refine(inputs, solution);

  std::vector<BusIndex> troubled;
  for (const Share& share : shares_)
    troubled.insert(troubled.end(), share.troubled.begin(), share.troubled.end());
  return troubled;
}

void NormalEquations::multiply_by_inverse(std::span<Complex> by_bus) const {
  const Pattern& pattern = factor_.pattern();
  std::vector<Pair> vector(pattern.node_at.size());
  factor_.sweep_up(team_, [&](int task) {
    factor_.start_vector(task, vector.data());
    for (Slot slot = pattern.tasks[task].first_slot; slot < pattern.tasks[task].columns_end; ++slot) {
      if (pattern.node_at[slot] < rows_->bus_count()) vector[slot] += to_pair(by_bus[pattern.node_at[slot]]);
    }
    factor_.finish_vector(task, vector.data());
  });
  factor_.sweep_down(team_, [&](int task) { factor_.substitute_back(task, vector.data()); });
  for (BusIndex bus = 0; bus < rows_->bus_count(); ++bus)
    by_bus[bus] = to_complex(vector[pattern.slot_of[bus]]);
}

}  // namespace meridian::solver
