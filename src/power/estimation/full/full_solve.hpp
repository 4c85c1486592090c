#pragma once

#include "estimation/full/fit.hpp"
#include "estimation/memory/lesson.hpp"
#include "estimation/screening/fringe.hpp"
#include "estimation/signed/signed_solve.hpp"
#include "estimation/signed/signed_state.hpp"

namespace meridian::estimation {

// The solve from all readings, and the rounds of tests that decide what it may use.
class FullSolve {
 public:
  FullSolve(const Layout& layout, const Taps& taps, double model_error, Team& team);

  // The neighbour test, and then the first solve. They don't need the signed solve, and so can run beside it.
  // If it has finished by the time of the second, it gets a head start on what finish() will ask of it.
  void begin(std::span<const Complex> values_pu, const Culprits& quarantined, const UsualSteps& usual,
             Selection& selection);
  void solve_first(std::span<const Complex> values_pu, SignedSolve* finished_anchor,
                   const Selection& selection);
  // Blames and solves again until every test passes. If the rounds run out first, what still fails is flagged
  // as unfinished.
  void finish(std::span<const Complex> values_pu, SignedSolve& anchor, Selection& selection);
  // Once nothing more will be taken out. The unsigned channels beside a plot that are to be flagged.
  std::vector<ChannelIndex> find_fringes(const UsualSteps& usual, const SignedState& signed_state,
                                         const Selection& selection);
  // Both without tests. The second is for the values of the last solve.
  void solve(std::span<const Complex> values_pu, const Selection& selection);
  void solve_again(std::span<const Complex> values_pu, const Selection& selection) {
    fit_.solve(values_pu, selection);
  }
  // Solves once more, with these taps where the operator has them unless readings show otherwise. Any later
  // solve undoes that.
  void centre_taps(std::span<const std::pair<BranchIndex, Complex>> inner_factors) {
    fit_.centre_taps(inner_factors);
  }

  [[nodiscard]] const solver::Problem& problem() const { return problem_; }
  [[nodiscard]] const solver::Solution& solution() const { return *solution_; }
  [[nodiscard]] const solver::Solver& solver() const { return solver_; }
  // After begin: the stations in quarantine for their injections tell the truth again, and are in use.
  [[nodiscard]] bool bends_have_ended() const { return neighbour_test_.held_bends() == HeldBends::ended; }
  // By the last solve_first().
  [[nodiscard]] bool took_nothing_out() const { return nothing_taken_out_; }
  // After finish: what counts towards a quarantine, or towards its end.
  [[nodiscard]] Culprits convictions(std::span<const Complex> values_pu, const Selection& selection) const;
  // Those of them that are worth telling other solvers.
  [[nodiscard]] Lesson lesson(Instant time, const Selection& selection) const;
  // After begin, by bus: near a real event.
  [[nodiscard]] const Flags& disturbed() const { return neighbour_test_.disturbed(); }
  [[nodiscard]] int solves() const { return solves_; }

 private:
  // The mean of a station's voltage residuals, relative to the voltages.
  struct Offset {
    Complex mean;
    double score = 0;
  };

  void find_suspects(int round);
  void blame_in_rounds(std::span<const Complex> values_pu, SignedSolve& anchor, Selection& selection);
  bool blame_odd_currents(const ResidualTest::Suspect& suspect, Selection& selection) const;
  bool blame_plot(const ResidualTest::Suspect& suspect, Selection& selection) const;
  void blame(const ResidualTest::Suspect& suspect, std::span<const Complex> values_pu,
             const SignedSolve& anchor, Selection& selection);
  void blame_signed(const ResidualTest::Suspect& suspect, const SignedSolve& anchor,
                    Selection& selection) const;
  [[nodiscard]] bool misses_as_by_a_tap(ChannelIndex voltage) const;
  [[nodiscard]] bool blame_taps(const ResidualTest::Suspect& suspect, Selection& selection) const;
  [[nodiscard]] Offset offset_of(StationIndex station) const;
  [[nodiscard]] bool is_in_question(ChannelIndex current, const Selection& selection) const;
  void flag_odd_partners(Selection& selection) const;
  [[nodiscard]] bool is_backed(StationIndex station) const;
  [[nodiscard]] std::vector<BusIndex> buses_far_from(const SignedState& signed_state) const;
  bool dispute_stations_at(const std::vector<BusIndex>& far, Selection& selection) const;
  void pull_back(BusIndex bus, const Selection& before, Selection& selection) const;
  enum class Retrial : std::uint8_t { passed, failed, untold };
  [[nodiscard]] Retrial retry(ChannelIndex channel, Complex value_pu) const;
  [[nodiscard]] bool may_be_held(const Selection& selection, RowIndex row) const;
  void spare_opponents(const Selection& selection, Culprits& convicted) const;
  void convict_branches(const Selection& before, const Selection& after);

  const Layout& layout_;
  Team& team_;
  double model_error_;
  Fit fit_;
  const solver::Problem& problem_ = fit_.problem();
  const solver::Solver& solver_ = fit_.solver();
  const solver::Solution* solution_ = &fit_.solution();
  NeighbourTest neighbour_test_;
  ResidualTest residual_test_;
  Fringe fringe_;
  const std::vector<ResidualTest::Suspect>* suspects_ = nullptr;  // Of the last solve.
  Culprits convicted_;
  int changes_when_weighed_ = 0;
  int solves_ = 0;
  bool lies_are_widespread_ = false;
  bool nothing_taken_out_ = true;
};

}  // namespace meridian::estimation
