#pragma once

#include <stop_token>

#include "estimation/full/impossible_moves.hpp"
#include "estimation/full/residual_test.hpp"
#include "estimation/full/weights.hpp"
#include "estimation/screening/neighbour_test.hpp"
#include "estimation/signed/proof.hpp"
#include "estimation/signed/signed_part.hpp"
#include "estimation/signed/signed_state.hpp"
#include "estimation/switching/positions.hpp"
#include "estimation/switching/signed_joins.hpp"
#include "estimation/topology/branch_states.hpp"
#include "solver/observability.hpp"

namespace meridian::estimation {

// The solve that every bound comes from: signed readings and zero injections, and nothing else.
//
// It works on a model that has no unsigned station in it, and copies in only that model's values and bits. So
// its rows, weights, exclusions and topology are the same to the bit whatever unsigned stations say. Its
// members take and give the whole model's indices.
class SignedSolve {
 public:
  // With no model error, its state has no circles, and takes every channel's error as its own.
  SignedSolve(const Analysis& analysis, double model_error, Team& team);

  // What the signed data holds against its own rows and branches.
  struct Verdicts {
    std::vector<std::tuple<RowIndex, Standing, Reason>> rows;
    std::vector<std::pair<BranchIndex, BranchState>> branches;

    void apply_to(Selection& all) const;
    bool operator==(const Verdicts&) const = default;
  };

  // All that a run depends on, by the part's indices.
  struct Inputs {
    std::vector<Complex> values_pu;
    std::vector<BreakerReading> bits;
    std::vector<grid::BreakerIndex> silent_breakers;
    std::vector<std::tuple<ChannelIndex, Standing, Reason>> undelivered;
    std::vector<Nearby> nearby;         // As Remembered has them.
    std::vector<BranchIndex> switched;  // By the operator.
    SignedJoins joins;

    bool operator==(const Inputs& other) const;
  };

  // Takes the signed rows as `delivered` has them. It may be called during a run.
  [[nodiscard]] Inputs pick(std::span<const Complex> values_pu, BranchReader::Bits bits,
                            std::span<const grid::BreakerIndex> silent_breakers, const Selection& delivered,
                            std::vector<Nearby> nearby, const Positions& positions) const;
  // Solves and tests until the rows agree among themselves. If nothing has changed since the last call, it
  // only finds that out.
  const Verdicts& run(const Inputs& inputs);
  // The same, but it gives up between two steps once `stop` is requested. It then returns nothing, and only
  // run() may follow.
  const std::optional<Verdicts>& run_ahead(const Inputs& inputs, const std::stop_token& stop);
  // After run: solves again, without tests, if `all` excludes further signed channels.
  void follow_exclusions(const Selection& all);

  [[nodiscard]] const SignedState& state() const { return state_; }
  // After run: the branches that the signed data has otherwise than the model.
  [[nodiscard]] std::vector<std::pair<BranchIndex, BranchState>> switched_branches() const;
  // After run: state() comes in part from this row.
  [[nodiscard]] bool uses(RowIndex row) const;
  // After run: other signed data shows that this signed current is not off by so much.
  [[nodiscard]] bool rules_out(ChannelIndex current, Complex error_pu) const;

  // The state without whatever `all` flags, disputes or excludes, and without the branches that it sees
  // otherwise. This one does depend on unsigned data, so it may widen a bound but never gives one. It is
  // state() itself if `all` leaves the signed solve's rows alone.
  const SignedState& undisputed(const Selection& all);

 private:
  void start_selection();
  // It is in the solve, or is a zero injection that gave the flows by which branches were cut.
  [[nodiscard]] bool rests_on(RowIndex row) const;
  void mark_lapsed(const Selection& all);
  void compare_neighbours(Selection& selection);
  const std::vector<ResidualTest::Suspect>& find_suspects(int round);
  void solve_and_test(const std::stop_token& stop);
  void solve(const std::stop_token& stop = {});
  void fit(const std::stop_token& stop);
  void prove();
  void anchor_sections();
  void cut_measured_branches(BranchIndex begin, BranchIndex end);
  [[nodiscard]] std::optional<double> infer_flow(BranchIndex branch, const solver::Solution& first);
  [[nodiscard]] double leverage_at(BusIndex bus, BranchIndex branch) const;
  void weigh_unmeasured_branches(const solver::Solution& first);
  void publish(const solver::Solution& solution, SignedState& state) const;

  double model_error_;
  Team& team_;
  const SignedPart& part_;
  const Layout& layout_;              // The part's, as are the indices of all that follows.
  std::vector<RowIndex> whole_rows_;  // SignedPart::rows, in the restructured model.
  std::vector<std::pair<BusIndex, ChannelIndex>> read_sections_;  // Each with a channel at its first node.
  BranchReader branches_;
  std::vector<BranchIndex> balanced_branches_;  // Those with a zero injection at an end.

  const Flags empty_stubs_;                  // By bus.
  const std::vector<double> variances_min_;  // By bus.
  BranchWords words_;
  Selection untouched_;
  Selection selection_;
  Inputs inputs_;
  std::optional<Verdicts> verdicts_;  // While all else is as run() left it.
  Weights view_weights_, weights_;
  struct Inferred {
    BranchIndex branch = -1;
    double flow_squared = 0;
  };
  Stream<Inferred> unproven_;
  Flags settled_;  // By branch: open, cut, or shown to be closed.
  solver::Problem view_problem_, problem_;
  bool neighbours_agreed_ = true;  // At the last run.
  // Each of these sees much the same rows at every timestamp, and so rarely has to decide observability
  // afresh.
  solver::Solver flow_solver_, solver_, held_solver_;
  const solver::Solution* first_solution_ = nullptr;  // flow_solver_'s.
  // Of solver_'s solution for problem_. undisputed() goes on from that solver's factor, and so replaces it.
  Flags used_;                         // By row.
  std::vector<Complex> residuals_pu_;  // By channel.
  std::vector<double> redundancies_;   // By channel.
  NeighbourTest neighbour_test_;
  ResidualTest residual_test_;
  ImpossibleMoves impossible_moves_;
  std::optional<Proof> proof_;
  SignedState state_;

  solver::Problem undisputed_problem_;
  std::vector<RowIndex> disputed_rows_;  // What undisputed_state_ was solved without.
  SignedState undisputed_state_;
  solver::Observability observability_;
};

}  // namespace meridian::estimation
