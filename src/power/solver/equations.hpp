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
    // By row: its value or variance is not that of the last solve. Empty if any may not be.
    FlagsView changed;
  };

  NormalEquations(RowsPtr rows, const SolverOptions& options, Team& team,
                  VectorWidth width = widest_vectors());

  // Assembles, factors and substitutes, and no more. The result goes by node.
  void solve_roughly(const Inputs& inputs, std::span<Complex> voltages_pu);

  // With the selected inverse, and a step of refinement if rounding calls for it. Fills in voltages,
  // variances, residuals and redundancies from `solution.observable`, and returns the buses whose numbers
  // can't be trusted.
  std::vector<BusIndex> solve(const Inputs& inputs, Solution& solution, Want want = Want::everything);

  void swap_results() { factor_.swap_results(); }

  void multiply_by_inverse(std::span<Complex> by_node) const;
  [[nodiscard]] Complex inverse_across(BranchIndex branch) const;
  [[nodiscard]] const Factor& factor() const { return factor_; }

 private:
  // Fours of groups with one shape: see RowGroups.
  struct Run {
    int buses;
    int rows;
    int fours;
    double variance_min;
    int first_row;          // In row_numbers_.
    int first_place;        // In places_.
    int first_coefficient;  // In coefficients_.
  };
  // A zero injection: its bus and all the neighbours. Its slots and coefficients are `lanes` apart.
  struct Star {
    RowIndex row;
    int size;
    int first_place;
    int first_coefficient;
    int task;
  };
  // What a constraint has beyond being a row of moderate weight.
  struct Constraint {
    Star star;
    Offset multiplier;
    int buses_before;               // How many of its buses are eliminated before the multiplier.
    std::vector<Offset> couplings;  // The multiplier's entry with each bus.
  };
  struct alignas(cache_line) Share {
    std::vector<Run> runs;
    std::vector<Constraint> constraints;
    std::vector<Star> switched;  // Their coefficients are out of date.
    std::vector<Slot> pinned;
    std::vector<int> parents;  // The later tasks that take its ghosts.
    std::vector<BusIndex> troubled;
    double rounding = 0;  // The square of its share of the error before refinement, in sigmas.
  };
  // Where the inverse's entry for a branch's ends is, or its conjugate. -1 if it is not in the pattern.
  struct Crossing {
    Entry entry;
    float imaginary_sign;
  };
  // Equations with one pattern share these, and only lay_out() writes them.
  struct Tables {
    Stream<RowIndex> row_numbers;
    Stream<Offset> places;
    std::vector<std::array<Star, 2>> stars_on_branch;  // At its ends; of size 0 where there is none.
    Stream<Crossing> crossings;                        // By branch.
    std::vector<int> task_of;                          // By row; -1 outside the subset.
    // What each starts with.
    std::vector<Share> shares;
    Stream<Pair> coefficients;
  };
  struct Group;

  void lay_out(const SolverOptions& options);
  [[nodiscard]] std::vector<Group> group_rows(const SolverOptions& options) const;
  void list_dependencies(std::span<const Group> groups);
  void list_crossings();
  void place_four(std::span<const Group> groups, double variance_min);
  void place_star(const Group& group, const Star& star);
  void set_coefficients(const Star& star);
  void follow_branches(const Flags& branch_open);

  template <bool Unrolled, class Visit>
  void for_each_four(int task, const Inputs& inputs, const Visit& visit) const;
  [[nodiscard]] Flags find_stale_tasks(const Inputs& inputs) const;
  void eliminate(const Inputs& inputs);
  void assemble(int task, const Inputs& inputs);
  void add_residuals(int task, const Inputs& inputs);
  void refine(const Inputs& inputs, Solution& solution, bool with_rows);
  void report_buses(int task, Solution& solution);
  void report_rows(int task, const Inputs& inputs, Solution& solution);

  RowsPtr rows_;
  Team& team_;
  VectorWidth width_;
  Factor factor_;
  std::shared_ptr<Tables> tables_ = std::make_shared<Tables>();
  std::vector<Share> shares_;  // By task.
  Stream<Pair> coefficients_;
  Flags branch_open_;        // What the stars' coefficients stand for.
  Stream<Head> correction_;  // By slot.
  bool refined_ = false;
  Flags factored_rows_, factored_pins_;  // Inputs::used and pinned, for the factor. Empty if that is spoilt.
};

constexpr double constraint_weight = 100;

// Leaves no voltage or variance at the unobservable buses, or at the inner nodes that stand for them.
void blank_unobservable(const Rows& rows, Solution& solution);

}  // namespace meridian::solver
