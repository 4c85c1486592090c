#include "estimation/state_estimator.hpp"

#include <mutex>

#include "estimation/bus_states.hpp"
#include "estimation/history.hpp"
#include "estimation/intake.hpp"
#include "estimation/lost_flows.hpp"
#include "estimation/polarity.hpp"

namespace meridian::estimation {

bool is_about_delivery(const Finding& finding) {
  return finding.subject != Subject::breaker &&
         (finding.verdict == Verdict::missing ||
          (finding.verdict == Verdict::excluded && finding.reason <= Reason::stamp_far_from_now));
}

struct StateEstimator::Parts {
  Parts(const grid::ModelPtr& model, const EstimatorOptions& options)
      : layout(model),
        team(options.threads),
        untouched(layout),
        delivered(layout),
        selection(layout),
        intake(layout, options.model_error),
        early_intake(layout, options.model_error),
        branches(layout),
        lost_flows(layout, team),
        signed_solve(layout, options.model_error, team),
        full_solve(layout, options.model_error, team),
        history(layout, team),
        bus_states(layout, options.model_error) {}

  void begin_full_solve(const SignedSolve::Verdicts& verdicts, Instant time) {
    selection = delivered;
    verdicts.apply_to(selection);
    branches.read(intake.bits(), silent_breakers, intake.values_pu(), selection);
    lost_flows.blame(intake.values_pu(), selection);
    full_solve.begin(intake.values_pu(), history.quarantined(time), history.baseline(), selection);
  }

  // The caller holds signed_mutex.
  const SignedSolve::Verdicts& solve_signed() {
    return signed_solve.run(intake.values_pu(), intake.bits(), silent_breakers, delivered);
  }

  // Everything that can be done without changing what is remembered of earlier timestamps.
  //
  // The full solve starts from the signed solve's verdicts. Those seldom change, so it starts at once from
  // the last ones, and again if they turn out different. The result is the same either way.
  void solve(const Readings& readings) {
    const Team::Standby standby(team);
    delivered = untouched;
    intake.take(readings, delivered);
    silent_breakers = branches.silent_breakers(intake.bits());
    const bool together = verdicts_are_steady && team.threads() > 1;
    std::unique_lock signed_lock(signed_mutex, std::try_to_lock);
    team.run(3, [&](int task) {
      if (task == 0) {
        lost_flows.find(intake.values_pu(), delivered);
        if (together) begin_full_solve(last_verdicts, readings.time);
      }
      if (task == 1 && signed_lock) solve_signed();
      if (task == 2) history.find_frozen(readings.time, intake.values_pu(), delivered);
    });
    if (!signed_lock) signed_lock.lock();
    verdicts_are_steady = solve_signed() == last_verdicts;
    if (!verdicts_are_steady) last_verdicts = solve_signed();
    if (!together || !verdicts_are_steady) begin_full_solve(last_verdicts, readings.time);
    history.flag_frozen(selection);
    full_solve.finish(intake.values_pu(), signed_solve, selection);
    flag_unchecked_reversals(layout, full_solve.problem(), full_solve.solution(), signed_solve.state(),
                             selection, team);
    lost_flows.settle(full_solve.solution(), selection);
  }

  // For a timestamp later than all before it, which it then adds to the past.
  void compare_with_past(const Selection& solved) {
    branches.remember(intake.bits());
    history.convict(full_solve.convicted());
    history.watch_for_jumps(full_solve.solution(), intake.values_pu(), solved);
    history.watch_for_drift(full_solve.solution(), signed_solve.state(), solved);
    history.note_expulsions(solved);
  }

  std::vector<BusState> assess(bool test) {
    const BusStates::Evidence evidence{full_solve.problem(), full_solve.solution(),
                                       signed_solve.state(), signed_solve.undisputed(selection),
                                       intake.sole_paths(),  intake.values_pu()};
    return bus_states.assess(evidence, test, selection, team);
  }

  // The past seldom brings a new accusation, so the buses are assessed meanwhile, and again if it does.
  std::vector<BusState> conclude(Instant time) {
    const bool is_new = history.advance_to(time);
    const Selection solved = selection;
    const auto assess_with = [&](const History::Accusations& accusations) {
      for (const auto& [station, reason] : accusations)
        selection.demote_station(station, Standing::flagged, reason);
      return assess(true);
    };
    const History::Accusations accused = history.accusations();
    std::vector<BusState> buses;
    team.run(is_new ? 4 : 1, [&](int task) {
      if (task == 0) buses = assess_with(accused);
      if (task == 1) compare_with_past(solved);
      if (task == 2) history.remember_values(intake.values_pu(), delivered);
      if (task == 3) lost_flows.remember(time, intake.values_pu(), delivered);
    });
    if (history.accusations() == accused) return buses;
    selection = solved;
    return assess_with(history.accusations());
  }

  Layout layout;
  Team team;
  const Selection untouched;
  Selection delivered;  // Before any test on values.
  Selection selection;
  Intake intake;
  std::vector<grid::BreakerIndex> silent_breakers;
  // Guards signed_solve, early_intake, and changes to `branches`.
  std::mutex signed_mutex;
  Intake early_intake;
  BranchReader branches;
  LostFlows lost_flows;
  SignedSolve signed_solve;
  FullSolve full_solve;
  History history;
  BusStates bus_states;
  SignedSolve::Verdicts last_verdicts;
  bool verdicts_are_steady = true;
  bool solved_ahead = false;
};

StateEstimator::StateEstimator(const grid::ModelPtr& model, EstimatorOptions options)
    : parts_(std::make_unique<Parts>(model, options)) {}

StateEstimator::~StateEstimator() = default;

void StateEstimator::solve_signed_ahead(const Readings& readings) {
  Parts& p = *parts_;
  const std::scoped_lock lock(p.signed_mutex);
  Selection delivered = p.untouched;
  p.early_intake.take(readings, delivered);
  const BranchReader::Bits bits = p.early_intake.bits();
  p.signed_solve.run(p.early_intake.values_pu(), bits, p.branches.silent_breakers(bits), delivered);
}

void StateEstimator::solve_ahead(const Readings& readings) {
  parts_->solve(readings);
  parts_->solved_ahead = true;
}

State StateEstimator::estimate(const Readings& readings) {
  Parts& p = *parts_;
  if (!std::exchange(p.solved_ahead, false) || !p.intake.take_paths_only(readings)) p.solve(readings);
  const std::scoped_lock lock(p.signed_mutex);
  p.solve_signed();  // In case a head start on another timestamp came in between.

  const Team::Standby standby(p.team);
  State state{.buses = p.conclude(readings.time), .findings = p.intake.notes()};
  p.selection.append_findings([&](RowIndex row) { return p.signed_solve.uses(row); }, state.findings);
  append_unmetered_suspects(p.layout, p.selection, p.full_solve.solution().voltages_pu, state.findings);
  p.branches.append_overruled(p.intake.bits(), p.selection, state.findings);
  for (const grid::BreakerIndex breaker : p.silent_breakers) {
    state.findings.push_back({Subject::breaker, breaker, Verdict::missing, Reason::branch_in_doubt});
  }
  return state;
}

State StateEstimator::recompute(const Readings& readings, const std::vector<Finding>& findings) {
  Parts& p = *parts_;
  const std::scoped_lock lock(p.signed_mutex);
  p.solved_ahead = false;
  p.selection = p.untouched;
  p.intake.take(readings, p.selection);
  std::vector<grid::BreakerIndex> silent_breakers;
  for (const Finding& finding : findings) {
    if (finding.subject == Subject::breaker && finding.reason == Reason::branch_in_doubt)
      silent_breakers.push_back(finding.index);
    if (is_about_delivery(finding)) p.intake.withdraw(finding, p.selection);
  }

  // The findings don't say which solve gave up a branch or a zero injection, and the signed solve may only go
  // by its own verdicts. It reaches them again, as they follow from the signed readings alone.
  p.signed_solve.run(p.intake.values_pu(), p.intake.bits(), silent_breakers, p.selection)
      .apply_to(p.selection);
  for (const Finding& finding : findings) {
    if (!concerns_refused_copy(finding)) p.selection.apply(finding);
  }
  p.signed_solve.follow_exclusions(p.selection);
  p.full_solve.solve(p.intake.values_pu(), p.selection);
  return {.buses = p.assess(false), .findings = findings};
}

const SignedState& StateEstimator::signed_state() const { return parts_->signed_solve.state(); }

Team& StateEstimator::team() { return parts_->team; }

int StateEstimator::solves() const { return parts_->full_solve.solves(); }

}  // namespace meridian::estimation
