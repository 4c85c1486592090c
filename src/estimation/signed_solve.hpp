#pragma once

#include "estimation/branch_states.hpp"
#include "estimation/neighbour_test.hpp"
#include "estimation/residual_test.hpp"
#include "estimation/weights.hpp"

namespace meridian::estimation {

// The solve that every bound comes from: signed readings and zero injections, and nothing else.
//
// It is handed a selection in which every unsigned row is missing, and reads only signed stations' breaker
// bits. So its rows, weights, exclusions and topology are the same to the bit whatever unsigned stations say.
class SignedSolve {
 public:
  SignedSolve(const Layout& layout, const BranchReader& branches, double model_error, solver::Team& team);

  // Tests the signed data against itself, changing `selection`, and solves with what passes.
  void run(const Readings& readings, std::span<const Complex> values_pu, Selection& selection);
  // Without tests.
  void solve(const Readings& readings, std::span<const Complex> values_pu, const Selection& selection);

  [[nodiscard]] const solver::Solution& solution() const { return *solution_; }
  // By row, after run: other signed data checks it.
  [[nodiscard]] const Flags& backed_rows() const { return backed_rows_; }

  // The solution without whatever `all` flags, disputes or excludes, and without the branches that it sees
  // otherwise. This one does depend on unsigned data, so it may widen a bound but never gives one. It is
  // solution() itself if `all` leaves the signed solve's rows alone.
  const solver::Solution& undisputed(const Selection& own, const Selection& all);

 private:
  void cut_measured_branches(const Readings& readings, std::span<const Complex> values_pu, const Selection& selection);
  void weigh_unmeasured_branches(const Readings& readings);
  [[nodiscard]] bool is_only_way_out(BranchIndex branch, BusIndex bus) const;

  const Layout& layout_;
  const BranchReader& branches_;
  double model_error_;
  Weights weights_;
  solver::Problem problem_;
  solver::Solver solver_;
  const solver::Solution* solution_ = nullptr;
  NeighbourTest neighbour_test_;
  ResidualTest residual_test_;
  Flags backed_rows_;
  Flags settled_;  // By branch: open, cut, or shown to be closed.

  solver::Problem undisputed_problem_;
  solver::Solver undisputed_solver_;
  const solver::Solution* undisputed_ = nullptr;
  std::vector<RowIndex> disputed_rows_;  // What undisputed_ was solved without.
};

}  // namespace meridian::estimation
