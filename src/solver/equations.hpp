#pragma once

#include <array>
#include <vector>

#include "solver/factor.hpp"
#include "solver/solver.hpp"

namespace meridian::solver {

// The normal equations Hᴴ·W·H·x = Hᴴ·W·z of a set of rows, each row kept with the task that first needs it.
//
// With exact_zero_injections each such row C also has a multiplier λ, and the system is
//   [Hᴴ·W·H + w·Cᴴ·C   Cᴴ] [x]
//   [C                 -r] [λ],   where w + 1/r is the row's weight.
// A moderate w keeps the buses' pivots positive without the rounding that a huge weight would bring.
class NormalEquations {
 public:
  struct Inputs {
    const Problem& problem;
    FlagsView used;    // By row.
    FlagsView pinned;  // By bus: held at 0, so that the matrix has full rank.
  };

  NormalEquations(RowsPtr rows, const SolverOptions& options, Team& team,
                  VectorWidth width = widest_vectors());

  // Assembles, factors and substitutes, and no more. The result goes by bus.
  void solve_roughly(const Inputs& inputs, std::span<Complex> voltages_pu);

  // With the selected inverse, and a step of refinement if rounding calls for it. Fills in voltages,
  // variances, residuals and redundancies from `solution.observable`, and returns the buses whose numbers
  // can't be trusted.
  std::vector<BusIndex> solve(const Inputs& inputs, Solution& solution);

  void multiply_by_inverse(std::span<Complex> by_bus) const;
  [[nodiscard]] const Factor& factor() const { return factor_; }

 private:
  struct Voltage {
    RowIndex row;
    Offset slot;
    Offset entry;
  };
  struct Current {
    std::array<Pair, 2> coefficients;
    RowIndex row;
    std::array<Offset, 2> slots;
    std::array<Offset, 3> entries;
  };
  // A zero injection: its bus and all the neighbours.
  struct Star {
    RowIndex row;
    int size;
    int first_term;   // In star_slots_ and star_coefficients_.
    int first_entry;  // In star_entries_.
    int task;
  };
  struct Constraint {
    Star star;
    Offset multiplier;
    Offset diagonal;
    int buses_before;    // How many of its buses are eliminated before the multiplier.
    int first_coupling;  // In star_entries_: the multiplier's entry with each bus.
  };
  struct Share {
    std::vector<Voltage> voltages;
    std::vector<Current> currents;
    std::vector<Star> stars;
    std::vector<Constraint> constraints;
    std::vector<Star> switched;  // Their coefficients are out of date.
    std::vector<BusIndex> troubled;
    double rounding = 0;  // The square of its share of the error before refinement, in sigmas.
  };

  void place_rows(const SolverOptions& options);
  Star place_star(RowIndex row, const Pattern::Placement& placement);
  void set_coefficients(const Star& star);
  void follow_branches(const Flags& branch_open);

  void eliminate(const Inputs& inputs);
  void assemble(int task, const Inputs& inputs);
  void add_star(const Star& star, double weight, Pair value);
  void add_to_vector(const Star& star, Pair weighted_value, Pair* vector) const;
  void add_residuals(int task, const Inputs& inputs);
  void refine(const Inputs& inputs, Solution& solution);
  void report(int task, const Inputs& inputs, Solution& solution);
  void report_buses(int task, Solution& solution);
  void report_rows(int task, const Inputs& inputs, Solution& solution) const;
  [[nodiscard]] Pair estimate_of(const Current& current) const;
  [[nodiscard]] Pair estimate_of(const Star& star) const;
  [[nodiscard]] double variance_of(const Star& star) const;

  RowsPtr rows_;
  Team& team_;
  VectorWidth width_;
  Factor factor_;
  std::vector<Share> shares_;  // By task.
  std::vector<Offset> star_slots_;
  std::vector<Pair> star_coefficients_;
  std::vector<Offset> star_entries_;
  std::vector<std::array<Star, 2>> stars_on_branch_;  // At its ends; of size 0 where there is none.
  Flags branch_open_;                                 // What star_coefficients_ stand for.

  std::vector<Pair> solution_;  // By slot.
  std::vector<Pair> correction_;
};

}  // namespace meridian::solver
