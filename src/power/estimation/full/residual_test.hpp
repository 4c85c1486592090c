#pragma once

#include "estimation/selection.hpp"
#include "estimation/topology/taps.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Finds the rows to blame for a solution's large residuals, many in one round.
//
// One bad row raises the residuals all round it. So each suspect, from the worst down, casts a shadow on the
// buses near it, and a suspect in shadow waits for the next round. Suspects whose scores are nearly equal
// can't be told apart, and are all blamed.
class ResidualTest {
 public:
  struct Suspect {
    RowIndex row = 0;
    double score = 0;
    bool whole_station = false;  // Its station is turned, as by a wrong clock.
    BranchIndex moved_tap = -1;  // The score is this transformer's, and the row is one of its rows.
    bool in_shadow = false;      // A worse suspect may account for it.
  };

  // With `taps`, a fixed tap can be a suspect too.
  ResidualTest(const Layout& layout, Team& team, const Taps* taps = nullptr);

  // Each round is less patient than the last, so that a few are enough. `is_likely` says which rows other
  // evidence points to.
  const std::vector<Suspect>& find(const solver::Problem& problem, const solver::Solution& solution,
                                   const solver::Solver& solver, int round,
                                   const std::function<bool(RowIndex)>& is_likely = {});
  // After find: a suspect may have moved this bus.
  [[nodiscard]] bool in_shadow(BusIndex bus) const;

  // Puts a suspect down to its branch, if the branch explains it as well as the sensor does.
  bool blame_branch(const Suspect& suspect, std::span<const Complex> values_pu, Selection& selection) const;
  // Takes out the row, or its station if that is turned or keeps failing.
  void blame_row(const Suspect& suspect, Standing standing, Reason reason, Selection& selection) const;

 private:
  struct TwiceMetered {
    std::array<ChannelIndex, 2> currents;
    float idle_squared_max;  // If the first's |z|² is any larger, it doesn't read as nothing.
  };

  [[nodiscard]] static bool may_fail_as_idle(const TwiceMetered& branch, const solver::Problem& problem,
                                             const solver::Solution& solution);
  void score_station(StationIndex station, const solver::Problem& problem, const solver::Solution& solution,
                     std::vector<Suspect>& found) const;
  void score_idle_branch(BranchIndex branch, const solver::Problem& problem, const solver::Solution& solution,
                         std::vector<Suspect>& found) const;
  void score_tap_changer(BranchIndex branch, const solver::Problem& problem, const solver::Solution& solution,
                         std::vector<Suspect>& found) const;
  [[nodiscard]] bool is_explained_by_taps(const Suspect& suspect, const solver::Problem& problem,
                                          const solver::Solution& solution,
                                          const solver::Solver& solver) const;
  void allow_for_shared_errors(const solver::Problem& problem, const solver::Solution& solution,
                               const solver::Solver& solver);
  void cast_shadow(RowIndex row, double level, int full_hops, int hops_max);

  const Layout& layout_;
  std::vector<TwiceMetered> twice_metered_;
  Team& team_;
  const Taps* taps_;
  std::vector<Suspect> candidates_;
  std::vector<Suspect> blamed_;
  std::vector<double> shadows_;  // By bus.
  std::vector<BusIndex> shadowed_;
};

}  // namespace meridian::estimation
