#include "estimation/state_estimator.hpp"

#include "estimation/bus_states.hpp"
#include "estimation/history.hpp"
#include "estimation/intake.hpp"

namespace meridian::estimation {
namespace {

// As opposed to the outcome of a test on values.
bool is_about_delivery(const Finding& finding) {
  return finding.subject != Subject::breaker &&
         (finding.verdict == Verdict::missing ||
          (finding.verdict == Verdict::excluded && finding.reason <= Reason::stamp_far_from_now));
}

}  // namespace

struct StateEstimator::Parts {
  Parts(grid::ModelPtr model, const EstimatorOptions& options)
      : layout(std::move(model)),
        team(options.threads),
        untouched(layout),
        selection(layout),
        signed_selection(layout),
        intake(layout, options.model_error),
        branches(layout),
        signed_solve(layout, branches, options.model_error, team),
        full_solve(layout, options.model_error, team),
        history(layout),
        bus_states(layout) {}

  void run_signed_solve(const Readings& readings, std::span<const Finding> silent_breakers) {
    signed_selection = selection;
    signed_selection.keep_only_signed();
    branches.read(readings, silent_breakers, intake.values_pu(), BranchReader::Scope::signed_stations, signed_selection);
    signed_solve.run(readings, intake.values_pu(), signed_selection);
  }

  std::vector<BusState> assess(bool test) {
    const BusStates::Evidence evidence{full_solve.problem(), full_solve.solution(), signed_solve.solution(),
                                       signed_solve.undisputed(signed_selection, selection), intake.sole_paths()};
    return bus_states.assess(evidence, test, selection, team);
  }

  Layout layout;
  solver::Team team;
  const Selection untouched;
  Selection selection;
  Selection signed_selection;
  Intake intake;
  BranchReader branches;
  SignedSolve signed_solve;
  FullSolve full_solve;
  History history;
  BusStates bus_states;
};

StateEstimator::StateEstimator(grid::ModelPtr model, EstimatorOptions options)
    : parts_(std::make_unique<Parts>(std::move(model), options)) {}

StateEstimator::~StateEstimator() = default;

State StateEstimator::estimate(const Readings& readings) {
  Parts& p = *parts_;
  const bool is_new = p.history.advance_to(readings.time);
  p.selection = p.untouched;
  p.intake.take(readings, p.selection);
  const auto values_pu = p.intake.values_pu();
  const std::vector<Finding> silent_breakers = p.branches.silent_breakers(readings);
  if (is_new) {
    p.branches.remember(readings);
    p.history.watch_for_frozen(values_pu, p.selection);
  }

  p.run_signed_solve(readings, silent_breakers);
  p.selection.adopt_signed(p.signed_selection);

  p.history.flag_frozen(p.selection);
  p.history.apply_quarantine(p.selection);
  p.branches.read(readings, silent_breakers, values_pu, BranchReader::Scope::all_stations, p.selection);
  p.full_solve.run(values_pu, p.signed_solve, p.signed_selection, p.selection);

  if (is_new) {
    for (const RowIndex row : p.full_solve.convicted()) p.history.convict(row);
    p.history.watch_for_jumps(p.full_solve.solution(), values_pu, p.selection);
  }
  p.history.flag_jumps(p.selection);

  State state{.buses = p.assess(true), .findings = p.intake.notes()};
  p.selection.append_findings(state.findings);
  state.findings.insert(state.findings.end(), silent_breakers.begin(), silent_breakers.end());
  return state;
}

State StateEstimator::recompute(const Readings& readings, const std::vector<Finding>& findings) {
  Parts& p = *parts_;
  p.selection = p.untouched;
  p.intake.take(readings, p.selection);
  for (const Finding& finding : findings) {
    if (is_about_delivery(finding)) p.selection.apply(finding);
  }

  // The findings don't say which solve gave up a branch or a zero injection, and the signed solve may only go by
  // its own verdicts. It reaches them again, as they follow from the signed readings alone.
  p.run_signed_solve(readings, findings);
  const int changes = p.signed_selection.changes();
  for (const Finding& finding : findings) {
    const bool on_channels = finding.subject == Subject::station || finding.subject == Subject::channel;
    if (on_channels && finding.verdict == Verdict::excluded) p.signed_selection.apply(finding);
  }
  if (p.signed_selection.changes() != changes) p.signed_solve.solve(readings, p.intake.values_pu(), p.signed_selection);
  p.selection.adopt_signed(p.signed_selection);

  for (const Finding& finding : findings) {
    if (!concerns_refused_copy(finding)) p.selection.apply(finding);
  }
  p.full_solve.solve(p.intake.values_pu(), p.selection);
  return {.buses = p.assess(false), .findings = findings};
}

const solver::Solution& StateEstimator::signed_solution() const { return parts_->signed_solve.solution(); }

int StateEstimator::solves() const { return parts_->full_solve.solves(); }

}  // namespace meridian::estimation
