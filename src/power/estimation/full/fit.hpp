#pragma once

#include "estimation/full/impossible_moves.hpp"
#include "estimation/full/weights.hpp"

namespace meridian::estimation {

// The least-squares fit of one timestamp's readings, which follows a selection as the tests change it. Each
// step redoes only what differs from the last. The result depends on the readings and the selection alone.
class Fit {
 public:
  Fit(const Layout& layout, double model_error, Team& team);

  // Begins a timestamp. Afterwards there is a problem(), and no solution() yet.
  void weigh(std::span<const Complex> values_pu, const Selection& selection);
  // A head start between weigh() and solve_first(), while others read problem(). It guesses that the tests
  // will take out what they did last time. A wrong guess only costs time.
  void guess_ahead(std::span<const Complex> values_pu, Selection weighed);
  void solve_first(std::span<const Complex> values_pu, const Selection& selection);
  // For the values that were weighed. It releases any taps that are held.
  void solve(std::span<const Complex> values_pu, const Selection& selection);

  // After a solve. Holds the taps that have turned by over so much, if any: see ImpossibleMoves.
  bool hold_impossible_moves(double turn_min_pu);
  // After a solve. Holds these taps where the operator has them, unless readings show otherwise.
  void centre_taps(std::span<const std::pair<BranchIndex, Complex>> inner_factors);
  [[nodiscard]] bool holds_taps() const { return holds_taps_; }

  // These stay at one address.
  [[nodiscard]] const solver::Problem& problem() const { return problem_; }
  [[nodiscard]] const solver::Solution& solution() const { return solver_.solution(); }
  [[nodiscard]] const solver::Solver& solver() const { return solver_; }

 private:
  enum class Progress : std::uint8_t { weighed, factored, solved };

  // True if the problem is now another.
  bool follow(std::span<const Complex> values_pu, const Selection& selection);
  void solve_as_it_is(const solver::Problem& problem, solver::Want want = solver::Want::everything);
  void solve_with_taps_held();

  const Layout& layout_;
  Weights weights_;
  solver::Solver solver_;
  ImpossibleMoves impossible_moves_;
  solver::Problem problem_;
  Progress progress_ = Progress::weighed;
  Flags changed_;            // By row: since the solver last saw the problem.
  bool holds_taps_ = false;  // The solver has then set aside the solution without.

  Selection last_first_;  // What solve_first() was last given.
  solver::Problem guessed_;
  bool is_guessed_ = false;  // weights_ and solver_ have gone on to guessed_.
  int right_guesses_ = 0;    // In a row.
};

}  // namespace meridian::estimation
