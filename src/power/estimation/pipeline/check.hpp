#pragma once

#include "estimation/analysis.hpp"
#include "estimation/full/full_solve.hpp"
#include "estimation/injections/injection_test.hpp"
#include "estimation/injections/loose_bounds.hpp"
#include "estimation/memory/frozen_readings.hpp"
#include "estimation/memory/history.hpp"
#include "estimation/pipeline/stages.hpp"
#include "estimation/screening/intake.hpp"
#include "estimation/status/bus_states.hpp"
#include "estimation/status/open_disputes.hpp"
#include "estimation/status/quarrels.hpp"
#include "estimation/status/recent_moves.hpp"
#include "estimation/switching/hidden_splits.hpp"
#include "estimation/topology/fault_draws.hpp"
#include "estimation/topology/inferred_flows.hpp"
#include "estimation/topology/lost_flows.hpp"
#include "estimation/topology/unmetered_trips.hpp"

namespace meridian::estimation {

// The mathematics of one timestamp's check, stage by stage. Calling the stages in the order given here is a
// whole check. Scheduler decides which of them run side by side or ahead of time, and that changes no result.
class Check {
 public:
  // `analysis` and `team` must outlive it.
  Check(const Analysis& analysis, double model_error, Team& team);

  // Channels: one plausible value for each that has any, and the flows that have gone.
  void read_channels(const Readings& readings, Remembered remembered, PositionsPtr positions);

  // Anchor: the solve from signed data alone, and its circles.
  [[nodiscard]] SignedSolve::Inputs signed_inputs() const;
  const SignedSolve::Verdicts& anchor(const SignedSolve::Inputs& inputs);

  // Solve: branch states as read, the sides, and the first solve from all readings. It may run beside
  // `anchor` on a guess at its verdicts, and again. Once `is_anchored`, it may use the signed solve.
  void solve(const SignedSolve::Verdicts& verdicts, const std::atomic<bool>& is_anchored);

  // Test: residuals, injections and branches, with more solves until all pass.
  void test();

  // Enclose: the circles for the loose bounds. The first half needs only `anchor`, and may run beside `solve`
  // and `test`. The second may run beside `survey` and `grade`, or be left to `conclude`.
  void enclose_as_signed();
  void enclose_as_estimated();

  // Survey: the flags that change no solve, and beside them all that can be said of the solve without those.
  void survey();

  // Grade: what the flags and the witnesses mean for the buses. Then `conclude` makes the state. Both may be
  // called again after intake()'s paths have changed, unless was_solved_again().
  void grade();
  State conclude();
  [[nodiscard]] bool was_solved_again() const { return was_solved_again_; }

  // Remember: the only stage that changes what later timestamps go by. False for a correction, which doesn't.
  bool remember(const State& concluded);
  [[nodiscard]] Lesson lesson() const { return full_solve_.lesson(time_, tested_); }
  bool hear(const Lesson& lesson) { return history_.hear(lesson); }
  // In place of all that it has remembered. The other has the same model.
  void take_over_from(const Check& other);
  // The part of that which is worth keeping for any solver. True if it has taken any.
  [[nodiscard]] LearntSteps learnt() const;
  bool adopt(const LearntSteps& steps, Instant now);

  // In place of all the stages: see StateEstimator::recompute.
  State recompute(const Readings& readings, PositionsPtr positions, const std::vector<Finding>& findings,
                  bool all_steady);

  [[nodiscard]] Intake& intake() { return intake_; }
  [[nodiscard]] SignedSolve& signed_solve() { return signed_solve_; }
  [[nodiscard]] const FullSolve& full_solve() const { return full_solve_; }
  [[nodiscard]] UsualSteps& usual_steps() { return usual_steps_; }
  [[nodiscard]] const Remembered& remembered() const { return remembered_; }
  [[nodiscard]] const PositionsPtr& positions() const { return positions_; }
  [[nodiscard]] const StageTimes& times() const { return times_; }

 private:
  [[nodiscard]] Solved last_solve() const {
    return {full_solve_.problem(), full_solve_.solution(), full_solve_.solver()};
  }
  void take_positions(PositionsPtr positions);
  void solve_again();
  void centre_taps();
  [[nodiscard]] std::vector<BranchIndex> overruled() const;
  bool doubt_branches();
  bool decide_branches();
  void flag_oddities();
  void flag_doubts();
  void survey_solve(const Selection& selection);
  [[nodiscard]] BusStates::Solves solves() const;
  void examine_buses();
  void grade_selection();
  std::vector<BusIndex> assess();
  void widen_sigmas();
  void list_findings();
  void name_suspect_branches();
  void name_stray_flows(std::span<const BusIndex> signed_valued);

  const Analysis& analysis_;
  const Layout& layout_;
  double model_error_;
  Team& team_;
  StageTimes times_;

  Intake intake_;
  FrozenReadings frozen_readings_;
  LostFlows lost_flows_;
  SignedSolve signed_solve_;
  BranchReader branches_;
  History history_;
  UsualSteps usual_steps_;
  FullSolve full_solve_;
  BusInjections injections_;
  InjectionTest injection_test_;
  InferredFlows inferred_flows_;
  FaultDraws fault_draws_;
  UnmeteredTrips past_trips_;
  UnmeteredTrips trips_;  // The same, with this timestamp added if it is new.
  LooseBounds loose_bounds_;
  OpenDisputes open_disputes_;
  ShownTies ties_;
  Reliance reliance_;
  Quarrels quarrels_;
  Crowds crowds_;
  BusStates bus_states_;
  HiddenSplits hidden_splits_;
  RecentMoves recent_moves_;

  // Of the timestamp in hand.
  Instant time_;
  Remembered remembered_;
  std::vector<grid::BreakerIndex> silent_breakers_;
  std::vector<FrozenChannel> frozen_;
  std::vector<std::int32_t> leaking_lines_;
  Culprits quarantined_;
  PositionsPtr positions_;
  Selection untouched_;
  Selection delivered_;  // After `read_channels`.
  Selection tested_;     // After the tests, and the flags that go by this timestamp alone.
  Selection surveyed_;   // After `survey`.
  Selection selection_;
  bool was_solved_again_ = false;  // Since `test`.
  const SignedState* undisputed_ = nullptr;
  State state_;
};

}  // namespace meridian::estimation
