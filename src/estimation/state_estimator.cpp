#include "estimation/state_estimator.hpp"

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
        branches(layout),
        lost_flows(layout),
        signed_solve(layout, options.model_error, team),
        full_solve(layout, options.model_error, team),
        history(layout, team),
        bus_states(layout, options.model_error) {}

  void begin_full_solve(const SignedSolve::Verdicts& verdicts,
                        std::span<const grid::BreakerIndex> silent_breakers) {
    selection = delivered;
    verdicts.apply_to(selection);
    branches.read(intake.bits(), silent_breakers, intake.values_pu(), selection);
    lost_flows.blame(intake.values_pu(), selection);
    full_solve.begin(intake.values_pu(), history.quarantined(), history.baseline(), selection);
  }

  // The full solve starts from the signed solve's verdicts. Those seldom change, so it starts at once from
  // the last ones, and again if they turn out different. The result is the same either way.
  void run_solves(std::span<const grid::BreakerIndex> silent_breakers, Instant time, bool is_new) {
    lost_flows.find(intake.values_pu(), delivered);
    const bool together = verdicts_are_steady && team.threads() > 1;
    SignedSolve::Verdicts verdicts;
    team.run(4, [&](int task) {
      if (task == 0)
        verdicts = signed_solve.run(intake.values_pu(), intake.bits(), silent_breakers, delivered);
      if (task == 1 && together) begin_full_solve(last_verdicts, silent_breakers);
      if (task == 2 && is_new) history.watch_for_frozen(intake.values_pu(), delivered);
      if (task == 3 && is_new) lost_flows.remember(time, intake.values_pu(), delivered);
    });
    verdicts_are_steady = verdicts == last_verdicts;
    if (!together || !verdicts_are_steady) begin_full_solve(verdicts, silent_breakers);
    last_verdicts = std::move(verdicts);
    history.flag_frozen(selection);
    full_solve.finish(intake.values_pu(), signed_solve, selection);
    flag_unchecked_reversals(layout, full_solve.problem(), full_solve.solution(), signed_solve.state(),
                             selection);
    lost_flows.settle(full_solve.solution(), selection);
  }

  std::vector<BusState> assess(bool test) {
    const BusStates::Evidence evidence{full_solve.problem(), full_solve.solution(),
                                       signed_solve.state(), signed_solve.undisputed(selection),
                                       intake.sole_paths(),  intake.values_pu()};
    return bus_states.assess(evidence, test, selection, team);
  }

  Layout layout;
  Team team;
  const Selection untouched;
  Selection delivered;  // Before any test on values.
  Selection selection;
  Intake intake;
  BranchReader branches;
  LostFlows lost_flows;
  SignedSolve signed_solve;
  FullSolve full_solve;
  History history;
  BusStates bus_states;
  SignedSolve::Verdicts last_verdicts;
  bool verdicts_are_steady = true;
};

StateEstimator::StateEstimator(const grid::ModelPtr& model, EstimatorOptions options)
    : parts_(std::make_unique<Parts>(model, options)) {}

StateEstimator::~StateEstimator() = default;

State StateEstimator::estimate(const Readings& readings) {
  Parts& p = *parts_;
  const bool is_new = p.history.advance_to(readings.time);
  p.delivered = p.untouched;
  p.intake.take(readings, p.delivered);
  const std::vector<grid::BreakerIndex> silent_breakers = p.branches.silent_breakers(p.intake.bits());
  p.run_solves(silent_breakers, readings.time, is_new);

  if (is_new) {
    p.branches.remember(p.intake.bits());
    p.history.convict(p.full_solve.convicted());
    p.history.watch_for_jumps(p.full_solve.solution(), p.intake.values_pu(), p.selection);
    p.history.watch_for_drift(p.full_solve.solution(), p.signed_solve.state(), p.selection);
    p.history.note_expulsions(p.selection);
  }
  p.history.flag_stations(p.selection);

  State state{.buses = p.assess(true), .findings = p.intake.notes()};
  p.selection.append_findings([&](RowIndex row) { return p.signed_solve.uses(row); }, state.findings);
  append_unmetered_suspects(p.layout, p.selection, p.full_solve.solution().voltages_pu, state.findings);
  p.branches.append_overruled(p.intake.bits(), p.selection, state.findings);
  for (const grid::BreakerIndex breaker : silent_breakers) {
    state.findings.push_back({Subject::breaker, breaker, Verdict::missing, Reason::branch_in_doubt});
  }
  return state;
}

State StateEstimator::recompute(const Readings& readings, const std::vector<Finding>& findings) {
  Parts& p = *parts_;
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

int StateEstimator::solves() const { return parts_->full_solve.solves(); }

}  // namespace meridian::estimation
