#pragma once

#include "estimation/signed_solve.hpp"

namespace meridian::estimation {

// The solve from all readings, and the rounds of tests that decide what it may use.
class FullSolve {
 public:
  FullSolve(const Layout& layout, double model_error, solver::Team& team);

  // Solves, blames and solves again until every test passes. If the rounds run out first, what still fails is
  // flagged as unfinished. `signed_selection` is what `anchor` was run with.
  void run(std::span<const Complex> values_pu, SignedSolve& anchor, const Selection& signed_selection,
           Selection& selection);
  // Without tests.
  void solve(std::span<const Complex> values_pu, const Selection& selection);

  [[nodiscard]] const solver::Problem& problem() const { return problem_; }
  [[nodiscard]] const solver::Solution& solution() const { return *solution_; }
  // After run: unsigned rows and zero injections whose guilt was clear enough to count towards a quarantine.
  [[nodiscard]] const std::vector<RowIndex>& convicted() const { return convicted_; }
  [[nodiscard]] int solves() const { return solves_; }

 private:
  void blame(const ResidualTest::Suspect& suspect, std::span<const Complex> values_pu, const Flags& backed_rows,
             Selection& selection);
  [[nodiscard]] std::vector<BusIndex> buses_far_from(const solver::Solution& signed_solution) const;
  void pull_back(BusIndex bus, const Selection& before, Selection& selection) const;
  void convict_station(StationIndex station);

  const Layout& layout_;
  Weights weights_;
  solver::Problem problem_;
  solver::Solver solver_;
  const solver::Solution* solution_ = nullptr;
  NeighbourTest neighbour_test_;
  ResidualTest residual_test_;
  std::vector<RowIndex> convicted_;
  int solves_ = 0;
};

}  // namespace meridian::estimation
