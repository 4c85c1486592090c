#include "estimation/pipeline/check.hpp"

#include "estimation/gather.hpp"
#include "estimation/screening/mute_stations.hpp"
#include "estimation/screening/polarity.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/status/inner_voltages.hpp"
#include "estimation/status/lone_voltages.hpp"
#include "estimation/status/stray_flows.hpp"
#include "estimation/switching/reports.hpp"
#include "estimation/switching/shown_splits.hpp"
#include "estimation/topology/last_words.hpp"
#include "estimation/topology/line_faults.hpp"
#include "estimation/topology/rival_branches.hpp"

namespace meridian::estimation {

Check::Check(const Analysis& analysis, double model_error, Team& team)
    : analysis_(analysis),
      layout_(analysis.layout),
      model_error_(model_error),
      team_(team),
      intake_(layout_, team, model_error),
      frozen_readings_(layout_),
      lost_flows_(layout_, analysis.spurs),
      signed_solve_(analysis, model_error, team),
      branches_(layout_),
      history_(layout_),
      usual_steps_(layout_, analysis.model->network),
      full_solve_(layout_, analysis.taps, model_error, team),
      injections_(layout_, analysis.injections, team),
      injection_test_(layout_, analysis.injections, model_error, team),
      inferred_flows_(layout_, analysis.injections),
      fault_draws_(layout_, analysis.injections, injections_, analysis.spurs, model_error, team),
      past_trips_(layout_),
      trips_(past_trips_),
      loose_bounds_(analysis, team),
      open_disputes_(layout_, model_error, team),
      ties_(layout_),
      reliance_(analysis),
      quarrels_(layout_, analysis.injections, injections_, ties_, model_error),
      crowds_(layout_, model_error > 0),
      bus_states_(analysis, {ties_, reliance_, quarrels_, crowds_, loose_bounds_}, model_error),
      hidden_splits_(layout_, model_error),
      recent_moves_(layout_, ties_, model_error > 0),
      untouched_(layout_),
      delivered_(layout_),
      tested_(layout_),
      surveyed_(layout_),
      selection_(layout_) {}

void Check::take_positions(PositionsPtr positions) {
  if (positions == positions_) return;
  positions_ = std::move(positions);
  untouched_ = Selection(layout_, positions_->branches);
}

void Check::read_channels(const Readings& readings, Remembered remembered, PositionsPtr positions) {
  const StageTimes::Timer timer(times_, Stage::channels);
  time_ = readings.time;
  remembered_ = std::move(remembered);
  take_positions(std::move(positions));
  delivered_ = untouched_;
  intake_.take(readings, delivered_);
  const std::span<const Complex> values_pu = intake_.values_pu();
  const auto find_lost_flows = [&] {
    lost_flows_.find(time_, intake_, delivered_, remembered_.opened, team_);
  };
  const auto find_frozen = [&] {
    frozen_ = frozen_readings_.find(readings, values_pu, delivered_, remembered_.frozen, team_);
  };
  std::vector<StationIndex> mute;
  side_by_side(
      team_, find_lost_flows, find_frozen, [&] { leaking_lines_ = find_leaking_lines(layout_, values_pu); },
      [&] { mute = find_mute_stations(layout_, values_pu, intake_.small_currents(), delivered_); },
      [&] { quarantined_ = history_.quarantined(time_); });
  // Both of these are rare, and then what went by the channels in use is done again.
  const int changes = delivered_.changes();
  for (const StationIndex station : mute)
    delivered_.demote_station(station, Standing::excluded, Reason::residual);
  if (!mute.empty()) find_frozen();
  exclude_frozen(frozen_, delivered_);
  if (delivered_.changes() != changes) find_lost_flows();
  usual_steps_.scale_case_to(intake_.values_pu(), delivered_);
  silent_breakers_ = silent_among(remembered_.breakers, intake_.bits());
}

SignedSolve::Inputs Check::signed_inputs() const {
  return signed_solve_.pick(intake_.values_pu(), intake_.bits(), silent_breakers_, delivered_,
                            remembered_.nearby, *positions_);
}

const SignedSolve::Verdicts& Check::anchor(const SignedSolve::Inputs& inputs) {
  const StageTimes::Timer timer(times_, Stage::anchor);
  return signed_solve_.run(inputs);
}

void Check::solve(const SignedSolve::Verdicts& verdicts, const std::atomic<bool>& is_anchored) {
  const StageTimes::Timer timer(times_, Stage::solve);
  selection_ = delivered_;
  leave_out_detached(*positions_, intake_.values_pu(), selection_);
  loosen_split_buses(*positions_, intake_.values_pu(), model_error_, selection_);
  verdicts.apply_to(selection_);
  branches_.read(intake_.bits(), silent_breakers_, intake_.values_pu(), selection_);
  hear_reports(layout_, *positions_, intake_.values_pu(), selection_);
  branches_.doubt_unheard(intake_.bits(), remembered_, intake_.values_pu(), selection_);
  doubt_faulted_lines(layout_, analysis_.feeds, leaking_lines_, intake_.values_pu(), model_error_,
                      selection_);
  lost_flows_.blame(intake_.values_pu(), selection_);
  full_solve_.begin(intake_.values_pu(), quarantined_, usual_steps_, selection_);
  branches_.doubt_if_opened_by_liars(intake_.bits(), selection_);
  full_solve_.solve_first(intake_.values_pu(), is_anchored.load() ? &signed_solve_ : nullptr, selection_);
  flag_frozen(frozen_, selection_);
  if (!full_solve_.bends_have_ended()) history_.flag_fringes(selection_);
}

void Check::solve_again() {
  full_solve_.solve_again(intake_.values_pu(), selection_);
  injections_.forget();
}

void Check::centre_taps() {
  if (positions_->inner_factors.empty()) return;
  full_solve_.centre_taps(positions_->inner_factors);
  injections_.forget();
}

std::vector<BranchIndex> Check::overruled() const {
  return overruled_reports(layout_, analysis_.injections, *positions_, last_solve(), selection_,
                           intake_.values_pu(), model_error_);
}

bool Check::decide_branches() {
  const auto may_have_split = [&](BusIndex bus) {
    return positions_->yards &&
           looks_split(*positions_->yards, bus, intake_.values_pu(), model_error_, selection_);
  };
  return branches_.decide(intake_.bits(), silent_breakers_, intake_.values_pu(), lost_flows_, last_solve(),
                          may_have_split, selection_);
}

// True if the solve no longer fits the selection.
bool Check::doubt_branches() {
  const int changes = selection_.changes();
  const Solved solved = last_solve();
  injections_.update(solved.solution, selection_);
  const std::vector<BranchIndex> faulted =
      fault_draws_.find(time_, solved, selection_, injection_test_.limits_fit());
  hear_reports(layout_, *positions_, intake_.values_pu(), selection_);
  decide_branches();
  lost_flows_.doubt_beside_misfits(solved, selection_);
  inferred_flows_.doubt(time_, solved, selection_);
  doubt_rival_branches(layout_, intake_.values_pu(), model_error_, solved.problem, solved.solution,
                       selection_);
  fault_draws_.doubt(faulted, selection_);
  return selection_.changes() != changes;
}

void Check::test() {
  const StageTimes::Timer timer(times_, Stage::test);
  full_solve_.finish(intake_.values_pu(), signed_solve_, selection_);
  injections_.forget();
  bool is_bent = false;
  const auto test_injections = [&] {
    is_bent = injection_test_.exclude_liars(
        {full_solve_.problem(), full_solve_.solution(), full_solve_.solver(), signed_solve_.state()},
        selection_);
  };
  // That test changes no branch, which is all that the sums read. It seldom finds a bend.
  team_.run(team_.threads() > 1 ? 2 : 1, [&](int task) {
    task == 0 ? test_injections() : injections_.update(full_solve_.solution(), selection_);
  });
  if (is_bent) solve_again();
  for (bool is_stale = doubt_branches(); is_stale;) {
    solve_again();
    const int changes = selection_.changes();
    decide_branches();
    is_stale = selection_.changes() != changes;
  }
  accept_reports(*positions_, overruled(), selection_);
  centre_taps();
  was_solved_again_ = false;
}

void Check::enclose_as_signed() {
  const StageTimes::Timer timer(times_, Stage::enclose);
  loose_bounds_.enclose_as_signed(signed_solve_, *positions_);
}

void Check::enclose_as_estimated() {
  const StageTimes::Timer timer(times_, Stage::enclose);
  loose_bounds_.enclose_as_estimated(signed_solve_, *positions_, full_solve_.problem().branch_open);
}

void Check::flag_oddities() {
  const Solved solved = last_solve();
  std::vector<ChannelIndex> fringe, reversed;
  side_by_side(
      team_, [&] { fringe = full_solve_.find_fringes(usual_steps_, signed_solve_.state(), selection_); },
      [&] { reversed = find_unchecked_reversals(layout_, solved.problem, solved.solution, team_); });
  flag_harmful_reversals(layout_, reversed, solved.problem, solved.solution, signed_solve_.state(),
                         selection_);
  for (const ChannelIndex channel : fringe)
    selection_.demote(channel, Standing::flagged, Reason::contradicts_neighbours);
}

void Check::flag_doubts() {
  flag_unread_last_words(layout_, remembered_.unread, full_solve_.solution(), signed_solve_.state(),
                         selection_);
  open_disputes_.flag(time_, remembered_, full_solve_.problem(), full_solve_.solution(), selection_);
  flag_lone_suspects(layout_, intake_.values_pu(), full_solve_.solution(), selection_);
}

// These go by which rows and branches are in the solve, and by no flag.
void Check::survey_solve(const Selection& selection) {
  const Solved solved = last_solve();
  const auto find_quarrels = [&] {
    side_by_side(
        team_, [&] { ties_.update(selection, intake_.values_pu(), intake_.small_currents()); },
        [&] { injections_.update(solved.solution, selection); });
    quarrels_.find(solved, selection, intake_.values_pu(), team_);
  };
  side_by_side(team_, find_quarrels, [&] { reliance_.follow_solve(solved.problem, solved.solution); });
}

void Check::survey() {
  const StageTimes::Timer timer(times_, Stage::survey);
  surveyed_ = selection_;  // It stands still while the flags are set.
  const auto flag = [&] {
    flag_oddities();
    tested_ = selection_;
    flag_doubts();
  };
  const auto survey_unflagged = [&] {
    const Team::Urgency can_wait(false);
    survey_solve(surveyed_);
    if (history_.is_new(time_))
      trips_.follow(past_trips_, time_, full_solve_.solution(), injections_, surveyed_, team_);
  };
  side_by_side(team_, flag, survey_unflagged);
  surveyed_ = selection_;
}

BusStates::Solves Check::solves() const {
  return {full_solve_.problem(), full_solve_.solution(), signed_solve_.state(), intake_.sole_paths(),
          intake_.values_pu()};
}

// Nothing here changes the selection.
void Check::examine_buses() {
  const Selection& selection = selection_;
  const auto find_crowds = [&] {
    crowds_.find(
        {full_solve_.solution(), signed_solve_.state(), injection_test_.named()},
        [&]() -> const SignedState& { return *(undisputed_ = &signed_solve_.undisputed(selection)); },
        selection, team_);
  };
  const auto find_the_rest = [&] {
    if (positions_->yards)
      hidden_splits_.find(*positions_->yards, selection, intake_.values_pu(), full_solve_.solution());
    bus_states_.mark_dead(solves(), selection);
    recent_moves_.find_candidates(selection, full_solve_.solution(), signed_solve_.state());
  };
  side_by_side(
      team_, find_crowds, [&] { bus_states_.hear_witnesses(solves(), selection, team_); },
      [&] { reliance_.follow_flags(full_solve_.problem(), selection, team_); }, find_the_rest,
      [&] { state_.buses.resize(layout_.bus_count); });
}

void Check::list_findings() {
  state_.findings = intake_.notes();
  selection_.append_findings([&](RowIndex row) { return signed_solve_.uses(row); }, state_.findings);
  name_hidden_disputes(remembered_.disputed, selection_, state_.findings);
  injection_test_.append_findings(state_.findings);
  hidden_splits_.append_findings(state_.findings);
  branches_.append_findings(intake_.bits(), remembered_, selection_, state_.findings);
  state_.lone_copies = intake_.lone_copies();
  state_.sole_paths = intake_.sole_paths();
}

void Check::grade_selection() {
  examine_buses();
  // This is rare. What went by the flags is then done again.
  if (!bus_states_.witnesses().flag_contradicted(selection_)) return;
  side_by_side(
      team_, [&] { reliance_.follow_flags(full_solve_.problem(), selection_, team_); },
      [&] { crowds_.mark_adrift(full_solve_.solution(), selection_); });
}

void Check::grade() {
  const StageTimes::Timer timer(times_, Stage::grade);
  selection_ = surveyed_;
  grade_selection();
}

// Statuses and bounds. Returns the buses that have the signed solve's value.
std::vector<BusIndex> Check::assess() {
  std::vector<BusIndex> signed_valued =
      bus_states_.assess({solves(), *undisputed_}, selection_, state_.buses, team_);
  widen_bounds_on_frozen(layout_, selection_, state_.buses);
  hidden_splits_.claim_less(state_.buses);
  return signed_valued;
}

// A flow goes by its ends' sigmas as these leave them, before any recent move.
void Check::widen_sigmas() {
  bus_states_.widen_doubtful_sigmas(selection_, intake_.values_pu(), state_.buses, team_);
  state_.inner_voltages_pu =
      inner_voltages_of(layout_, last_solve(), bus_states_, selection_, state_.buses, team_);
}

// This changes no branch in the solve.
void Check::name_suspect_branches() {
  std::set<BranchIndex> suspects =
      unmetered_suspects(layout_, selection_, full_solve_.solution().voltages_pu);
  for (const BranchIndex branch : (history_.is_new(time_) ? trips_ : past_trips_).suspects_at(time_))
    suspects.insert(branch);
  suspects.insert(lost_flows_.idle_today().begin(), lost_flows_.idle_today().end());
  std::erase_if(suspects, [&](BranchIndex branch) { return !selection_.closed(branch); });
  for (const BranchIndex branch : overruled()) suspects.insert(branch);
  for (const BranchIndex branch : suspects)
    state_.findings.push_back({Subject::branch, branch, Verdict::flagged, Reason::model_mismatch});
}

void Check::name_stray_flows(std::span<const BusIndex> signed_valued) {
  for (const BranchIndex branch :
       stray_flows(layout_, selection_, intake_.values_pu(), signed_valued, state_)) {
    const Finding finding{Subject::branch, branch, Verdict::flagged, Reason::model_mismatch};
    if (std::ranges::count(state_.findings, finding) == 0) state_.findings.push_back(finding);
  }
}

State Check::conclude() {
  const StageTimes::Timer timer(times_, Stage::publish);
  // The witnesses may have flagged a switched branch's only meter.
  while (decide_branches()) {
    was_solved_again_ = true;
    solve_again();
    centre_taps();
    flag_doubts();
    survey_solve(selection_);
    grade_selection();
  }
  loose_bounds_.enclose_as_estimated(signed_solve_, *positions_, full_solve_.problem().branch_open);
  std::vector<BusIndex> signed_valued;
  const auto make_buses = [&] {
    const BusStates::Evidence evidence{solves(), *undisputed_};
    const auto leads = [&](BusIndex bus) { return bus_states_.is_anchored_and_live(evidence, bus); };
    side_by_side(
        team_, [&] { recent_moves_.search_from_leaders(selection_, leads); },
        [&] { signed_valued = assess(); });
    recent_moves_.find_frames(selection_, state_.buses);
  };
  const auto name_all = [&] {
    list_findings();
    name_suspect_branches();
  };
  side_by_side(
      team_, make_buses, [&] { crowds_.allow_for_bends(full_solve_.solution(), selection_); }, name_all);
  widen_sigmas();
  recent_moves_.widen(time_, state_.buses, team_);
  name_stray_flows(signed_valued);
  return std::move(state_);
}

bool Check::remember(const State& concluded) {
  if (!history_.is_new(time_)) return false;
  const StageTimes::Timer timer(times_, Stage::remember);
  const std::span<const Complex> values_pu = intake_.values_pu();
  team_.run(4, [&](int task) {
    if (task == 0)
      usual_steps_.remember(time_, concluded, recent_moves_.narrow_sigmas_pu(), full_solve_.disturbed(),
                            selection_);
    if (task == 1) frozen_readings_.remember(time_, values_pu, delivered_, frozen_);
    if (task == 1) history_.remember(time_, tested_, full_solve_.convictions(values_pu, tested_));
    if (task == 2) lost_flows_.remember(time_, intake_, delivered_, tested_);
    if (task == 2) recent_moves_.remember(time_, concluded.buses);
    if (task == 3) std::swap(past_trips_, trips_);
    if (task == 3) inferred_flows_.remember(time_);
    if (task == 3) fault_draws_.remember(time_);
  });
  open_disputes_.remember(time_, remembered_, full_solve_.problem(), full_solve_.solution());
  return true;
}

void Check::take_over_from(const Check& other) {
  MERIDIAN_CHECK(analysis_.model->hash == other.analysis_.model->hash);
  usual_steps_.take_over_from(other.usual_steps_);
  frozen_readings_.take_over_from(other.frozen_readings_);
  history_.take_over_from(other.history_);
  lost_flows_.take_over_from(other.lost_flows_);
  past_trips_.take_over_from(other.past_trips_);
  inferred_flows_.take_over_from(other.inferred_flows_);
  fault_draws_.take_over_from(other.fault_draws_);
  recent_moves_.adopt(other.recent_moves_.learnt(), other.recent_moves_.last_time());
}

LearntSteps Check::learnt() const {
  LearntSteps steps = usual_steps_.learnt();
  steps.buses = recent_moves_.learnt();
  return steps;
}

// A model with other branches has no use for the steps, but its buses have their usual voltages still.
bool Check::adopt(const LearntSteps& steps, Instant now) {
  if (!steps.are_worth_adopting(recent_moves_.last_time(), now)) return false;
  usual_steps_.adopt(steps, now);
  recent_moves_.adopt(steps.buses, steps.time);
  return true;
}

State Check::recompute(const Readings& readings, PositionsPtr positions, const std::vector<Finding>& findings,
                       bool all_steady) {
  take_positions(std::move(positions));
  selection_ = untouched_;
  intake_.take(readings, selection_);
  std::vector<grid::BreakerIndex> silent_breakers;
  for (const Finding& finding : findings) {
    if (finding.subject == Subject::breaker && finding.reason == Reason::branch_in_doubt)
      silent_breakers.push_back(finding.index);
    if (is_about_delivery(finding)) intake_.withdraw(finding, selection_);
  }

  remembered_ = {};
  std::vector<Nearby> nearby(layout_.signed_channels.size());
  for (std::size_t at = 0; at < nearby.size() && all_steady; ++at) {
    const ChannelIndex channel = layout_.signed_channels[at];
    if (selection_.in_use(channel)) nearby[at].value_pu = intake_.values_pu()[channel];
  }

  // The findings don't say which solve gave up a branch or a zero injection, and the signed solve may only go
  // by its own verdicts. It reaches them again, as they follow from the signed readings alone.
  signed_solve_.run(signed_solve_.pick(intake_.values_pu(), intake_.bits(), silent_breakers, selection_,
                                       std::move(nearby), *positions_));
  // The full solve goes by the findings alone: later evidence may have settled a doubt of the signed solve's.
  // The currents of a branch that is not closed are named with it, though no test has demoted them.
  const auto only_follows_branch = [&](const Finding& finding) {
    return finding.subject == Subject::channel &&
           static_cast<std::size_t>(finding.index) < layout_.meters.size() &&
           layout_.meters[finding.index].is_current() &&
           (finding.reason == Reason::branch_open || finding.reason == Reason::branch_in_doubt);
  };
  for (const Finding& finding : findings) {
    if (!concerns_refused_copy(finding) && !only_follows_branch(finding)) selection_.apply(finding);
  }
  // No finding names a tie.
  for (auto tie = std::ssize(analysis_.model->network.branches); tie < std::ssize(layout_.branches); ++tie)
    selection_.set_branch(static_cast<BranchIndex>(tie), BranchState::in_doubt);
  injection_test_.take_findings(findings);
  signed_solve_.follow_exclusions(selection_);
  full_solve_.solve(intake_.values_pu(), selection_);
  injections_.forget();
  accept_reports(*positions_, overruled(), selection_);
  centre_taps();
  survey_solve(selection_);
  examine_buses();
  enclose_as_signed();
  enclose_as_estimated();
  assess();
  crowds_.allow_for_bends(full_solve_.solution(), selection_);
  widen_sigmas();
  return {.buses = std::move(state_.buses),
          .findings = findings,
          .inner_voltages_pu = std::move(state_.inner_voltages_pu)};
}

}  // namespace meridian::estimation
