#include "estimation/state_estimator.hpp"

#include <atomic>
#include <mutex>
#include <optional>

#include "estimation/analysis.hpp"
#include "estimation/injections/injection_test.hpp"
#include "estimation/injections/loose_bounds.hpp"
#include "estimation/memory/frozen_readings.hpp"
#include "estimation/memory/history.hpp"
#include "estimation/memory/memory.hpp"
#include "estimation/screening/intake.hpp"
#include "estimation/screening/mute_stations.hpp"
#include "estimation/screening/polarity.hpp"
#include "estimation/status/bus_states.hpp"
#include "estimation/status/inner_voltages.hpp"
#include "estimation/status/quarrels.hpp"
#include "estimation/topology/branch_memory.hpp"
#include "estimation/topology/fault_draws.hpp"
#include "estimation/topology/inferred_flows.hpp"
#include "estimation/topology/last_words.hpp"
#include "estimation/topology/line_faults.hpp"
#include "estimation/topology/lost_flows.hpp"
#include "estimation/topology/rival_branches.hpp"
#include "estimation/topology/unmetered_trips.hpp"

namespace meridian::estimation {

bool is_about_delivery(const Finding& finding) {
  return finding.subject != Subject::breaker &&
         (finding.verdict == Verdict::missing ||
          (finding.verdict == Verdict::excluded && finding.reason <= Reason::stamp_far_from_now));
}

struct StateEstimator::Parts {
  Parts(const grid::ModelPtr& model, const EstimatorOptions& options)
      : analysis(analysis_of(model, options.model_error, options.revision)),
        layout(analysis->layout),
        model_error(options.model_error),
        is_steady(options.is_steady),
        team(options.threads),
        untouched(layout),
        delivered(layout),
        selection(layout),
        intake(layout, team, options.model_error),
        early_intake(layout, team, std::nullopt),
        branches(layout),
        lost_flows(layout, analysis->spurs, team),
        inferred_flows(layout, analysis->injections),
        fault_draws(layout, analysis->injections, analysis->spurs, options.model_error, team),
        signed_solve(layout, analysis->signed_part, options.model_error,
                     options.model_error > 0 && options.revision >= Revision::v0_3, team),
        full_solve(layout, analysis->taps, options.model_error, team),
        injection_test(layout, analysis->injections, options.model_error, team),
        loose_bounds(layout, analysis->injections, team),
        history(layout),
        frozen_readings(layout),
        usual_steps(layout),
        past_trips(layout),
        trips(past_trips),
        bus_states(*analysis, options.model_error, options.revision >= Revision::v0_3),
        begun(layout),
        solved(layout),
        usual_paths(model->stations.size()) {}

  void begin_full_solve() {
    selection = delivered;
    last_verdicts.apply_to(selection);
    branches.read(intake.bits(), silent_breakers, intake.values_pu(), selection);
    branches.doubt_unheard(intake.bits(), remembered, intake.values_pu(), selection);
    doubt_faulted_lines(layout, analysis->feeds, intake.values_pu(), model_error, selection);
    lost_flows.blame(intake.values_pu(), selection);
    full_solve.begin(
        intake.values_pu(), quarantined, usual_steps,
        [&] { return signed_is_solved.load() ? &signed_solve : nullptr; }, selection);
    flag_frozen(frozen, selection);
    history.flag_fringes(selection);
    begun = selection;
  }

  void follow_trips(const Selection& used) {
    if (std::exchange(is_new, history.is_new(time))) trips = past_trips;
    if (is_new) trips.follow(time, full_solve.solution(), used, team);
  }

  void find_reversals() {
    reversals = find_unchecked_reversals(layout, full_solve.problem(), full_solve.solution(), team);
  }

  // What follows the first full solve and needs no signed one, in case that first solve stands.
  void go_ahead() {
    team.run(3, [&](int task) {
      if (task == 0)
        bus_states.examine_ahead(full_solve.problem(), full_solve.solution(), intake.sole_paths(), begun,
                                 team);
      if (task == 1) follow_trips(begun);
      if (task == 2) find_reversals();
    });
    went_ahead = true;
  }

  [[nodiscard]] Solved last_solve() const {
    return {full_solve.problem(), full_solve.solution(), full_solve.solver()};
  }

  bool decide_branches() {
    return branches.decide(intake.bits(), silent_breakers, intake.values_pu(), lost_flows, last_solve(),
                           selection);
  }

  // After the tests. True if the solve no longer fits the selection.
  bool doubt_branches() {
    const int changes = selection.changes();
    const Solved solve = last_solve();
    const std::vector<BranchIndex> faulted =
        fault_draws.find(time, solve, selection, injection_test.limits_fit());
    decide_branches();
    lost_flows.doubt_beside_misfits(solve, selection);
    inferred_flows.doubt(time, solve, selection);
    doubt_rival_branches(layout, intake.values_pu(), model_error, full_solve.problem(), full_solve.solution(),
                         selection);
    fault_draws.doubt(faulted, selection);
    return selection.changes() != changes;
  }

  void finish_solves() {
    full_solve.finish(intake.values_pu(), signed_solve, selection);
    if (injection_test.exclude_liars(
            {full_solve.problem(), full_solve.solution(), full_solve.solver(), signed_solve.state()},
            selection)) {
      full_solve.solve(intake.values_pu(), selection);
      went_ahead = false;
    }
    for (bool is_stale = doubt_branches(); is_stale;) {
      full_solve.solve(intake.values_pu(), selection);
      went_ahead = false;
      const int changes = selection.changes();
      decide_branches();
      is_stale = selection.changes() != changes;
    }
    if (!went_ahead || full_solve.solves() > 1) find_reversals();
    flag_harmful_reversals(layout, reversals, full_solve.problem(), full_solve.solution(),
                           signed_solve.state(), selection);
    full_solve.flag_fringes(usual_steps, signed_solve.state(), selection);
    solved = selection;
    first_solve_stood = solved == begun;
    went_ahead = went_ahead && first_solve_stood;
    if (!went_ahead) bus_states.forget_ahead();
  }

  std::vector<BusState> assess(bool test) {
    return bus_states.assess(
        {full_solve.problem(), full_solve.solution(), signed_solve.state(),
         signed_solve.undisputed(selection), intake.sole_paths(), intake.values_pu(), injection_test.named()},
        test, selection, team);
  }

  void add_loose_bounds(std::vector<BusState>& states) {
    loose_bounds.enclose(signed_solve, full_solve.problem().branch_open);
    loose_bounds.fill(states);
    if (layout.revision >= Revision::v0_3 && model_error > 0) {
      widen_beside_quarrels(layout, analysis->injections, last_solve(), selection, intake.values_pu(),
                            model_error, states);
    }
    if (layout.revision >= Revision::v0_3)
      bus_states.widen_untied(full_solve.problem(), full_solve.solution(), selection, states, team);
    if (layout.revision >= Revision::v0_4) widen_bounds_on_frozen(layout, selection, states);
    bus_states.widen_doubtful_sigmas(states);
  }

  std::vector<Finding> findings_of(const Selection& used) {
    std::vector<Finding> findings = intake.notes();
    used.append_findings([&](RowIndex row) { return signed_solve.uses(row); }, findings);
    injection_test.append_findings(findings);
    branches.append_findings(intake.bits(), remembered, used, findings);
    return findings;
  }

  // The witnesses seldom flag anything, so the findings don't wait for them.
  void make_state() {
    flag_unread_last_words(layout, remembered.unread, full_solve.solution(), signed_solve.state(), selection);
    const Selection before = selection;
    state = std::make_shared<State>();
    team.run(2, [&](int task) {
      const Team::Urgency urgency(task == 0);
      if (task == 0) state->buses = assess(true);
      if (task == 1) state->findings = findings_of(before);
    });
    if (selection != before) state->findings = findings_of(selection);
    state->lone_copies = intake.lone_copies();
    assessed_paths = intake.sole_paths();
  }

  // After make_state, and not beside it. The last tests may have flagged a switched branch's only witness.
  void complete_state() {
    while (decide_branches()) {
      is_solved_again = true;
      full_solve.solve(intake.values_pu(), selection);
      make_state();
    }
    team.run(2, [&](int task) {
      if (task == 0) add_loose_bounds(state->buses);
      if (task == 1) name_suspect_branches();
      if (task == 1) add_inner_voltages(*state);
    });
  }

  void add_inner_voltages(State& made) const {
    made.inner_voltages_pu = inner_voltages_of(
        layout, {full_solve.problem(), full_solve.solution(), full_solve.solver()}, selection, made.buses);
  }

  // These branches stay closed in the solve.
  void name_suspect_branches() {
    std::set<BranchIndex> suspects = unmetered_suspects(layout, selection, full_solve.solution().voltages_pu);
    for (const BranchIndex branch : trips.suspects_at(time)) suspects.insert(branch);
    suspects.insert(lost_flows.idle_today().begin(), lost_flows.idle_today().end());
    for (const BranchIndex branch : suspects) {
      if (selection.closed(branch))
        state->findings.push_back({Subject::branch, branch, Verdict::flagged, Reason::model_mismatch});
    }
  }

  // Once the signed solve and the first full one are in.
  void test_and_conclude(bool full_is_begun, const std::stop_token& stop) {
    verdicts_are_steady = *signed_verdicts == last_verdicts;
    if (!verdicts_are_steady) last_verdicts = *signed_verdicts;
    if (!full_is_begun || !verdicts_are_steady) {
      went_ahead = false;
      begin_full_solve();
    }
    if (stop.stop_requested()) return;
    finish_solves();
    if (stop.stop_requested()) return;
    team.run(3, [&](int task) {
      if (task == 0) make_state();
      if (task == 1 && is_enclosed_ahead)
        loose_bounds.enclose(signed_solve, full_solve.problem().branch_open);
      if (task == 2 && !went_ahead) follow_trips(solved);
    });
  }

  // Waits for a signed head start that is running, having stopped it if it has other readings. No other
  // starts until give_back_signed_solve().
  void take_signed_solve() {
    {
      const std::scoped_lock lock(ahead_mutex);
      signed_is_taken = true;
      if (inputs_ahead && *inputs_ahead != signed_inputs) stop_ahead.request_stop();
    }
    const std::scoped_lock lock(signed_mutex);
  }

  void give_back_signed_solve() {
    const std::scoped_lock lock(ahead_mutex);
    signed_is_taken = false;
    inputs_ahead.reset();
  }

  // The full solve starts from the signed solve's verdicts. Those seldom change, so it starts at once from
  // the last ones, and again if they turn out different. The result is the same either way. Whichever of the
  // two ends last goes on to the tests. It leaves no `state` if it is stopped before those are done.
  void solve_both(const std::stop_token& stop) {
    silent_breakers = silent_among(remembered.breakers, intake.bits());
    went_ahead = signed_is_solved = is_enclosed_ahead = false;
    const bool together = verdicts_are_steady && team.threads() > 1;
    // The signed solve takes longer than the full one, unless that has liars to take out first.
    const bool signed_is_urgent = full_solve.took_nothing_out();
    std::atomic<int> unfinished = 2;
    const auto go_on_if_last = [&] {
      const Team::Urgency urgency;
      if (--unfinished == 0 && !stop.stop_requested()) test_and_conclude(together, stop);
    };
    const auto solve_signed = [&] {
      const Team::Urgency urgency(signed_is_urgent);
      signed_inputs =
          signed_solve.pick(intake.values_pu(), intake.bits(), silent_breakers, delivered, remembered.nearby);
      if (stop.stop_requested()) return;
      take_signed_solve();
      signed_verdicts = &signed_solve.run(signed_inputs);
      signed_is_solved = true;
      team.run(stop.stop_requested() ? 0 : 2, [&](int task) {
        if (task == 1) return go_on_if_last();
        loose_bounds.enclose_ahead(signed_solve);
        is_enclosed_ahead = true;
      });
    };
    team.run(2, [&](int task) {
      if (task == 1) return solve_signed();
      const Team::Urgency urgency(!signed_is_urgent);
      lost_flows.find(time, intake.values_pu(), delivered, remembered.opened);
      quarantined = history.quarantined(time);
      if (together && !stop.stop_requested()) {
        begin_full_solve();
        if (!signed_is_solved && first_solve_stood && !full_solve.has_suspects() && !stop.stop_requested())
          go_ahead();
      }
      go_on_if_last();
    });
    state ? complete_state() : bus_states.forget_ahead();
    give_back_signed_solve();
  }

  // Makes `state`, and changes nothing that later timestamps go by.
  void check(const Readings& readings, const Remembered* shared, bool is_final,
             const std::stop_token& stop = {}) {
    remember();
    const Remembered before = std::exchange(remembered, recall(shared, readings));
    const bool is_solved =
        state && !is_solved_again && remembered == before && intake.take_paths_only(readings);
    std::optional<Team::Standby> standby;
    if (!is_solved) {
      standby.emplace(team);
      time = readings.time;
      delivered = untouched;
      intake.take(readings, delivered);
      exclude_mute_stations(layout, intake.values_pu(), delivered);
      frozen = frozen_readings.find(readings, intake.values_pu(), delivered, remembered.frozen);
      exclude_frozen(frozen, delivered);
      usual_steps.scale_case_to(intake.values_pu(), delivered);
    }
    if (!is_final) intake.expect_second_copies(usual_paths);
    if (!is_solved) {
      state.reset();
      is_solved_again = false;
      solve_both(stop);
      if (!state) return;
    } else if (intake.sole_paths() != assessed_paths) {
      standby.emplace(team);
      const std::scoped_lock lock(signed_mutex);
      signed_solve.run(signed_inputs);  // In case a head start on another timestamp came in between.
      selection = solved;
      make_state();
      complete_state();
    }
    to_be_remembered = is_final;
    if (!is_final || shared != nullptr) return;
    const std::scoped_lock lock(memory_mutex);
    own_memory.learn(*layout.model, time, state->findings);
    if (!is_steady) own_memory.learn(*layout.model, readings);
  }

  Remembered recall(const Remembered* shared, const Readings& readings) {
    if (shared != nullptr) return *shared;
    const std::scoped_lock lock(memory_mutex);
    Remembered own = own_memory.recall(*layout.model, readings);
    if (is_steady) own.nearby.clear();
    return own;
  }

  void remember() {
    if (!std::exchange(to_be_remembered, false)) return;
    const StatePtr concluded = std::move(state);
    if (!std::exchange(is_new, false)) return;
    usual_paths = assessed_paths;
    team.run(4, [&](int task) {
      if (task == 3) usual_steps.remember(time, *concluded, full_solve.disturbed(), selection);
      if (task == 0) past_trips = trips;
      if (task == 0) inferred_flows.remember(time);
      if (task == 0) fault_draws.remember(time);
      if (task == 1) frozen_readings.remember(time, intake.values_pu(), delivered, frozen);
      if (task == 1) history.remember(time, solved, full_solve.convictions(intake.values_pu(), solved));
      if (task == 2) lost_flows.remember(time, intake.values_pu(), delivered);
    });
  }

  std::shared_ptr<const Analysis> analysis;
  const Layout& layout;
  double model_error;
  bool is_steady;
  Team team;
  const Selection untouched;
  Selection delivered;  // Before any test on values, but those for mute stations and frozen readings.
  Selection selection;
  Intake intake;
  std::vector<grid::BreakerIndex> silent_breakers;
  std::mutex memory_mutex;
  Memory own_memory{3s};
  // Guards early_intake, and signed_solve while that isn't taken. A taken one passes from thread to thread,
  // which a lock can't.
  std::mutex signed_mutex;
  std::mutex ahead_mutex;  // Guards the next three.
  bool signed_is_taken = false;
  std::optional<SignedSolve::Inputs> inputs_ahead;
  std::stop_source stop_ahead;
  Intake early_intake;
  BranchReader branches;
  LostFlows lost_flows;
  InferredFlows inferred_flows;
  FaultDraws fault_draws;
  SignedSolve signed_solve;
  FullSolve full_solve;
  InjectionTest injection_test;
  LooseBounds loose_bounds;
  History history;
  FrozenReadings frozen_readings;
  UsualSteps usual_steps;
  UnmeteredTrips past_trips;
  UnmeteredTrips trips;  // The same, or with `time` added.
  bool is_new = false;   // The latter.
  BusStates bus_states;
  SignedSolve::Verdicts last_verdicts;
  bool verdicts_are_steady = true;
  bool first_solve_stood = true;  // Last time.

  // Of the timestamp last checked.
  Instant time;
  Remembered remembered;
  std::vector<FrozenChannel> frozen;
  SignedSolve::Inputs signed_inputs;
  std::atomic<bool> signed_is_solved{false};  // Other tasks then only read its state.
  const SignedSolve::Verdicts* signed_verdicts = nullptr;
  std::atomic<bool> is_enclosed_ahead{false};  // Until then, another task has loose_bounds.
  Culprits quarantined;
  Selection begun;          // After the first full solve.
  bool went_ahead = false;  // From there, and rightly.
  std::vector<ChannelIndex> reversals;
  Selection solved;              // Before the witnesses have had their say.
  bool is_solved_again = false;  // Since then, so that full_solve no longer has what goes with `solved`.
  std::shared_ptr<State> state;  // Null once it can't be used again.
  std::vector<NodeId> assessed_paths;
  bool to_be_remembered = false;
  std::vector<NodeId> usual_paths;  // Of the timestamp last remembered.
};

StateEstimator::StateEstimator(const grid::ModelPtr& model, EstimatorOptions options)
    : parts_(std::make_unique<Parts>(model, options)) {}

StateEstimator::~StateEstimator() = default;

void StateEstimator::solve_signed_ahead(const Readings& readings, const Remembered* shared) {
  Parts& p = *parts_;
  const std::scoped_lock lock(p.signed_mutex);
  Selection delivered = p.untouched;
  p.early_intake.take(readings, delivered);
  const BranchReader::Bits bits = p.early_intake.bits();
  Remembered remembered = p.recall(shared, readings);
  exclude_frozen(remembered.frozen, delivered);
  const auto silent_breakers = silent_among(remembered.breakers, bits);
  const SignedSolve::Inputs inputs = p.signed_solve.pick(p.early_intake.values_pu(), bits, silent_breakers,
                                                         delivered, std::move(remembered.nearby));
  const std::stop_source stop;
  {
    const std::scoped_lock ahead_lock(p.ahead_mutex);
    if (p.signed_is_taken) return;
    p.inputs_ahead = inputs;
    p.stop_ahead = stop;
  }
  p.signed_solve.run_ahead(inputs, stop.get_token());
}

StatePtr StateEstimator::solve_ahead(const Readings& readings, const Remembered* shared,
                                     const std::stop_token& stop) {
  if (stop.stop_requested()) return nullptr;
  parts_->check(readings, shared, false, stop);
  return parts_->state;
}

StatePtr StateEstimator::conclude(const Readings& readings, const Remembered* shared) {
  parts_->check(readings, shared, true);
  return parts_->state;
}

void StateEstimator::remember() { parts_->remember(); }

LearntSteps StateEstimator::learnt_steps() {
  parts_->remember();
  return parts_->usual_steps.learnt();
}

void StateEstimator::adopt_steps(const LearntSteps& steps, Instant now) {
  parts_->remember();
  if (parts_->usual_steps.adopt(steps, now)) parts_->state.reset();
}

std::vector<BranchMemory::Name> StateEstimator::switched_branches() const {
  const std::scoped_lock lock(parts_->memory_mutex);
  return parts_->own_memory.branches().standing();
}

void StateEstimator::adopt_switched_branches(std::span<const BranchMemory::Name> names) {
  const std::scoped_lock lock(parts_->memory_mutex);
  parts_->own_memory.branches().restore(names);
}

State StateEstimator::estimate(const Readings& readings) {
  parts_->check(readings, nullptr, true);
  const std::shared_ptr<State> state = parts_->state;
  parts_->remember();
  if (state.use_count() > 1) return *state;
  return std::move(*state);
}

State StateEstimator::recompute(const Readings& readings, const std::vector<Finding>& findings,
                                bool all_steady) {
  Parts& p = *parts_;
  p.remember();
  p.state.reset();
  const std::scoped_lock lock(p.signed_mutex);
  p.selection = p.untouched;
  p.intake.take(readings, p.selection);
  std::vector<grid::BreakerIndex> silent_breakers;
  for (const Finding& finding : findings) {
    if (finding.subject == Subject::breaker && finding.reason == Reason::branch_in_doubt)
      silent_breakers.push_back(finding.index);
    if (is_about_delivery(finding)) p.intake.withdraw(finding, p.selection);
    if (finding.reason == Reason::frozen_value && finding.verdict == Verdict::excluded)
      p.selection.apply(finding);
  }

  std::vector<Nearby> nearby(p.layout.signed_channels.size());
  for (std::size_t at = 0; at < nearby.size() && all_steady; ++at) {
    const ChannelIndex channel = p.layout.signed_channels[at];
    if (p.selection.in_use(channel)) nearby[at].value_pu = p.intake.values_pu()[channel];
  }

  // The findings don't say which solve gave up a branch or a zero injection, and the signed solve may only go
  // by its own verdicts. It reaches them again, as they follow from the signed readings alone.
  p.signed_solve
      .run(p.signed_solve.pick(p.intake.values_pu(), p.intake.bits(), silent_breakers, p.selection,
                               std::move(nearby)))
      .apply_to(p.selection);
  // The currents of a branch that is not closed are named with it, though no test has demoted them.
  const auto only_follows_branch = [&](const Finding& finding) {
    return finding.subject == Subject::channel &&
           static_cast<std::size_t>(finding.index) < p.layout.meters.size() &&
           p.layout.meters[finding.index].is_current() &&
           (finding.reason == Reason::branch_open || finding.reason == Reason::branch_in_doubt);
  };
  for (const Finding& finding : findings) {
    if (!concerns_refused_copy(finding) && !only_follows_branch(finding)) p.selection.apply(finding);
  }
  p.injection_test.take_findings(findings);
  p.signed_solve.follow_exclusions(p.selection);
  p.full_solve.solve(p.intake.values_pu(), p.selection);
  State state{.buses = p.assess(false), .findings = findings};
  p.add_loose_bounds(state.buses);
  p.add_inner_voltages(state);
  return state;
}

const SignedState& StateEstimator::signed_state() const { return parts_->signed_solve.state(); }

Team& StateEstimator::team() { return parts_->team; }

int StateEstimator::solves() const { return parts_->full_solve.solves(); }

}  // namespace meridian::estimation
