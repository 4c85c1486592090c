#include "estimation/pipeline/scheduler.hpp"

namespace meridian::estimation {

Scheduler::Scheduler(const Layout& layout, Check& check, Team& team)
    : check_(check),
      team_(team),
      early_intake_(layout, team, std::nullopt),
      untouched_(layout),
      usual_paths_(layout.model->stations.size()) {}

std::shared_ptr<State> Scheduler::run(const Readings& readings, Remembered remembered, PositionsPtr positions,
                                      bool is_final, const std::stop_token& stop) {
  remember();
  Intake& intake = check_.intake();
  const bool is_solved = state_ && !check_.was_solved_again() &&
                         remembered.solves_like(check_.remembered()) && positions == check_.positions() &&
                         intake.take_paths_only(readings);
  std::optional<Team::Standby> standby;
  if (!is_solved) {
    standby.emplace(team_);
    check_.read_channels(readings, std::move(remembered), std::move(positions));
  }
  if (!is_final) intake.expect_second_copies(usual_paths_);
  if (!is_solved) {
    run_stages(stop);
  } else if (intake.sole_paths() != graded_paths_) {
    standby.emplace(team_);
    const std::scoped_lock lock(signed_mutex_);
    check_.anchor(signed_inputs_);  // In case a head start on another timestamp came in between.
    check_.grade();
    state_ = std::make_shared<State>(check_.conclude());
  }
  graded_paths_ = intake.sole_paths();
  is_to_be_remembered_ = is_final && state_;
  return state_;
}

// The full solve starts from the signed solve's verdicts. Those seldom change, so it starts at once from the
// head start's or the last ones, and again if they turn out different. Whichever of the two ends last goes on
// to the tests.
void Scheduler::run_stages(const std::stop_token& stop) {
  state_.reset();
  is_anchored_ = is_enclosed_ = false;
  if (const std::scoped_lock lock(ahead_mutex_); verdicts_ahead_) {
    last_verdicts_ = *std::exchange(verdicts_ahead_, std::nullopt);
    verdicts_are_steady_ = true;
  }
  const bool together = verdicts_are_steady_ && team_.threads() > 1;
  // The signed solve takes longer than the full one, unless that has liars to take out first.
  const bool signed_is_urgent = check_.full_solve().took_nothing_out();
  std::atomic<int> unfinished = 2;
  bool is_graded = false;
  const auto go_on_if_last = [&] {
    const Team::Urgency urgency;
    if (--unfinished == 0 && !stop.stop_requested()) is_graded = test_and_grade(together, stop);
  };
  const auto anchor = [&] {
    const Team::Urgency urgency(signed_is_urgent);
    signed_inputs_ = check_.signed_inputs();
    if (stop.stop_requested()) return;
    take_signed_solve();
    verdicts_ = &check_.anchor(signed_inputs_);
    is_anchored_ = true;
    team_.run(stop.stop_requested() ? 0 : 2, [&](int task) {
      if (task == 1) return go_on_if_last();
      check_.enclose_as_signed();
      is_enclosed_ = true;
    });
  };
  team_.run(2, [&](int task) {
    if (task == 1) return anchor();
    const Team::Urgency urgency(!signed_is_urgent);
    if (together && !stop.stop_requested()) check_.solve(last_verdicts_, is_anchored_);
    go_on_if_last();
  });
  if (is_graded) state_ = std::make_shared<State>(check_.conclude());
  give_back_signed_solve();
}

// False if it is stopped first.
bool Scheduler::test_and_grade(bool is_solved, const std::stop_token& stop) {
  verdicts_are_steady_ = *verdicts_ == last_verdicts_;
  if (!verdicts_are_steady_) last_verdicts_ = *verdicts_;
  if (!is_solved || !verdicts_are_steady_) check_.solve(last_verdicts_, is_anchored_);
  if (stop.stop_requested()) return false;
  check_.test();
  if (stop.stop_requested()) return false;
  team_.run(2, [&](int task) {
    if (task == 0) check_.survey();
    if (task == 0 && !stop.stop_requested()) check_.grade();
    if (task == 1 && is_enclosed_) check_.enclose_as_estimated();
  });
  return !stop.stop_requested();
}

void Scheduler::remember() {
  if (!std::exchange(is_to_be_remembered_, false)) return;
  if (check_.remember(*std::exchange(state_, nullptr))) usual_paths_ = graded_paths_;
}

// Waits for a head start that is running, having stopped it if it has other readings. No other starts until
// give_back_signed_solve().
void Scheduler::take_signed_solve() {
  {
    const std::scoped_lock lock(ahead_mutex_);
    signed_is_taken_ = true;
    if (inputs_ahead_ && *inputs_ahead_ != signed_inputs_) stop_ahead_.request_stop();
  }
  const std::scoped_lock lock(signed_mutex_);
}

void Scheduler::give_back_signed_solve() {
  const std::scoped_lock lock(ahead_mutex_);
  signed_is_taken_ = false;
  inputs_ahead_.reset();
}

void Scheduler::anchor_ahead(const Readings& readings, Remembered remembered, const Positions& positions) {
  const std::scoped_lock lock(signed_mutex_);
  Selection delivered = untouched_;
  early_intake_.take(readings, delivered);
  exclude_frozen(remembered.frozen, delivered);
  const BranchReader::Bits bits = early_intake_.bits();
  const SignedSolve::Inputs inputs =
      check_.signed_solve().pick(early_intake_.values_pu(), bits, silent_among(remembered.breakers, bits),
                                 delivered, std::move(remembered.nearby), positions);
  const std::stop_source stop;
  {
    const std::scoped_lock ahead_lock(ahead_mutex_);
    if (signed_is_taken_) return;
    inputs_ahead_ = inputs;
    stop_ahead_ = stop;
  }
  const std::optional<SignedSolve::Verdicts>& verdicts =
      check_.signed_solve().run_ahead(inputs, stop.get_token());
  const std::scoped_lock ahead_lock(ahead_mutex_);
  if (!signed_is_taken_) verdicts_ahead_ = verdicts;
}

State Scheduler::recompute(const Readings& readings, PositionsPtr positions,
                           const std::vector<Finding>& findings, bool all_steady) {
  remember();
  forget_state();
  const std::scoped_lock lock(signed_mutex_);
  return check_.recompute(readings, std::move(positions), findings, all_steady);
}

}  // namespace meridian::estimation
