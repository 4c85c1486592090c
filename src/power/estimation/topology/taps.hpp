#pragma once

#include <boost/container/static_vector.hpp>

#include "estimation/layout.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// What a fixed tap that was moved unreported does to the full solve.
//
// That solve takes such a tap as modelled, which is nearly always so, and lets a test name one that has
// moved. But one step is often within the noise of the only sensor behind it, and then the bus is off by that
// step. So the allowance for taps goes into the published sigma, and not into the weights.
class Taps {
 public:
  // Solves once with every row present, which is too slow for the estimate's path.
  Taps(const Layout& layout, double model_error);
  // For the same model with buses split or joined. Its transformers at those buses go untested.
  Taps(const Layout& layout, const Taps& unsplit);

  struct Move {
    BranchIndex branch = 0;
    RowIndex row = 0;  // One that has the transformer in it.
    double score = 0;
  };
  // The transformers whose tap would account for at least so much of the residuals. One move spoils the
  // currents and zero injections at both ends alike, so that they vouch for each other and none scores high.
  [[nodiscard]] std::vector<Move> moves(const solver::Problem& problem, const solver::Solution& solution,
                                        const solver::Solver& solver, double score_min, Team& team) const;

  [[nodiscard]] double sigma_with_taps(BusIndex bus, const solver::Solution& full) const;

 private:
  struct Miss {
    RowIndex row;
    Complex per_move;  // At a voltage of 1.
  };
  // With every row present, and the flows of the case.
  struct Transformer {
    BranchIndex branch = 0;
    boost::container::static_vector<Miss, 4> misses;
    double weight = 0;       // Of a move, if the estimate didn't follow it.
    double information = 0;  // What is left of that in the residuals.
  };
  struct Exposure {
    float per_variance = 0;  // The sigma that taps add, for each unit of the solve's variance.
    float sigma_min_pu = 0;
    float sigma_max_pu = 0;
    // Above this variance, gaps have left the bus to zero injections.
    float inferred_variance = std::numeric_limits<float>::infinity();
    float untested_sigma_pu = 0;  // A star point's, while no reading tests its windings' ratios.
  };

  void list_transformers(const solver::Problem& usual);
  [[nodiscard]] std::vector<solver::Term> pull_of(const Transformer& transformer,
                                                  const solver::Problem& usual) const;
  [[nodiscard]] Transformer as_solved(const Transformer& usual, const solver::Problem& problem,
                                      const solver::Solution& solution, const solver::Solver& solver) const;
  [[nodiscard]] double shared_variance(const Transformer& used, const solver::Problem& problem,
                                       const solver::Solution& solution, const solver::Solver& solver) const;
  void find_exposures(const std::vector<std::vector<solver::Term>>& pulls, const solver::Solver& solver,
                      const solver::Solution& usual, double tap_sigma);

  const Layout& layout_;
  Lists fixed_windings_;
  std::vector<Transformer> transformers_;
  Stream<Exposure> exposures_;  // By bus.
};

}  // namespace meridian::estimation
