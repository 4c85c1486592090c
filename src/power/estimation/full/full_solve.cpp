#include "estimation/full/full_solve.hpp"

#include <algorithm>
#include <atomic>
#include <optional>
#include <set>

#include "estimation/full/error_sizes.hpp"
#include "estimation/gather.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// Gaps, or what is left at a plot's rim, often turn a tap by a little less, and no row fails for it. Holding
// a tap costs two solves.
constexpr double held_turn_min_pu = 0.007;
constexpr int solves_max = 5;
constexpr int impatient_from = 3;  // From this solve on, one remedy no longer waits to see if another works.

}  // namespace

FullSolve::FullSolve(const Layout& layout, const Taps& taps, double model_error, Team& team)
    : layout_(layout),
      team_(team),
      model_error_(model_error),
      fit_(layout, model_error, team),
      neighbour_test_(layout, team),
      residual_test_(layout, team, &taps),
      fringe_(layout) {}

void FullSolve::solve(std::span<const Complex> values_pu, const Selection& selection) {
  fit_.weigh(values_pu, selection);
  fit_.solve(values_pu, selection);
}

// How a channel that was left out compares with what the rest says of it.
FullSolve::Retrial FullSolve::retry(ChannelIndex channel, Complex value_pu) const {
  constexpr double failing_score = 12;
  constexpr double telling_variance_ratio = 4;
  const Meter& meter = layout_.meters[channel];
  const auto terms = layout_.rows->terms(channel);
  for (const solver::Term& term : terms) {
    if (!term.applies(problem_.branch_open) || solution_->variances[term.bus] == solver::absent)
      return Retrial::untold;
  }
  double own = meter.variance_of(value_pu);
  if (meter.is_current())
    own += (square(model_error_) + square(layout_.branches[meter.branch].tap_sigma)) * std::norm(value_pu);
  double others = 0;
  for (const solver::Term& a : terms) {
    for (const solver::Term& b : terms)
      others += (a.coefficient * solver_.covariance(a.node, b.node) * std::conj(b.coefficient)).real();
  }
  const Complex expected =
      layout_.rows->evaluate_at_nodes(channel, solution_->voltages_pu, problem_.branch_open);
  if (std::norm(value_pu - expected) > failing_score * (own + others)) return Retrial::failed;
  return others <= telling_variance_ratio * own ? Retrial::passed : Retrial::untold;
}

bool FullSolve::may_be_held(const Selection& selection, RowIndex row) const {
  return selection.standing(row) == Standing::excluded &&
         !(layout_.is_channel(row) && layout_.meters[row].is_signed);
}

// A quarantined channel is tried at every timestamp, against the estimate that was made without it. What
// becomes of a voltage goes for the rest of its station's too.
Culprits FullSolve::convictions(std::span<const Complex> values_pu, const Selection& selection) const {
  using enum Reason;
  Culprits found = convicted_;
  found.fitting_rows = neighbour_test_.acquitted();
  found.bends = neighbour_test_.held_bends();
  selection.for_each_demoted([&](RowIndex row) {
    if (!may_be_held(selection, row)) return;
    const Reason reason = selection.reason(row);
    if (reason == contradicts_neighbours || reason == contradicts_signed || reason == residual ||
        reason == clock_error || reason == model_mismatch || reason == impossible_injection)
      found.rows.push_back(row);
    if (reason != quarantined || !layout_.is_channel(row)) return;
    const Retrial result = retry(row, values_pu[row]);
    if (result == Retrial::untold && neighbour_test_.is_trusted(row)) found.fitting_rows.push_back(row);
    if (result == Retrial::untold) return;
    std::vector<RowIndex>& list = result == Retrial::failed ? found.rows : found.cleared_rows;
    list.push_back(row);
    if (layout_.meters[row].is_current()) return;
    const auto [first, last] = layout_.channels_of(layout_.meters[row].station);
    for (ChannelIndex channel = first; channel < last; ++channel) {
      if (selection.reason(channel) == quarantined) list.push_back(channel);
    }
  });
  spare_opponents(selection, found);
  return found;
}

Lesson FullSolve::lesson(Instant time, const Selection& selection) const {
  Culprits found = convicted_;
  selection.for_each_demoted([&](RowIndex row) {
    if (may_be_held(selection, row) && is_taught(selection.reason(row))) found.rows.push_back(row);
  });
  spare_opponents(selection, found);
  Lesson taught{time, {}, std::move(found.open_branches), std::move(found.doubtful_branches)};
  for (const RowIndex row : found.rows) taught.rows.push_back({row, selection.reason(row)});
  return taught;
}

// Where a signed channel is in dispute and the rest can't give its bus a value, the rows that went out with
// it were all that spoke against it. In quarantine they would fail no test, and it would be trusted again.
void FullSolve::spare_opponents(const Selection& selection, Culprits& convicted) const {
  constexpr int opponent_hops = 4;
  std::vector<BusIndex> disputed;
  for (const ChannelIndex channel : layout_.signed_channels) {
    const BusIndex bus = layout_.meters[channel].seen_bus;
    if (selection.standing(channel) == Standing::disputed &&
        solution_->variances[bus] > square(anchored_sigma_max_pu))
      disputed.push_back(bus);
  }
  if (disputed.empty()) return;
  Flags near;
  mark_around(layout_, disputed, opponent_hops, near);
  std::erase_if(convicted.rows, [&](RowIndex row) {
    return near[layout_.rows->bus_of(row)] != 0 && !selection.is_accused(row);
  });
  std::erase_if(convicted.doubtful_branches,
                [&](BranchIndex branch) { return near[layout_.branches[branch].from] != 0; });
}

void FullSolve::convict_branches(const Selection& before, const Selection& after) {
  for (BranchIndex branch = 0; branch < std::ssize(layout_.branches); ++branch) {
    if (after.branch(branch) == before.branch(branch)) continue;
    (after.branch(branch) == BranchState::open ? convicted_.open_branches : convicted_.doubtful_branches)
        .push_back(branch);
  }
}

// Beside stations that were found to lie in step, a signed row that fails is likelier to have met more of
// them than to be at fault itself.
bool FullSolve::blame_plot(const ResidualTest::Suspect& suspect, Selection& selection) const {
  if (!layout_.is_channel(suspect.row) || !layout_.meters[suspect.row].is_signed) return false;
  const BusIndex bus = layout_.meters[suspect.row].seen_bus;
  if (!neighbour_test_.is_near_plot(bus)) return false;
  selection.demote(suspect.row, Standing::flagged, Reason::sole_witness);
  if (suspect.in_shadow) return true;
  for (const StationIndex station : unsigned_stations_near(layout_, selection, bus))
    selection.demote_station(station, Standing::excluded, Reason::contradicts_signed);
  return true;
}

// A signed current that flag_odd_partners() doubts already, and that fails here too, is a likelier cause than
// a row that nothing else speaks against. That is so even if its partner's support lowers its score.
bool FullSolve::blame_odd_currents(const ResidualTest::Suspect& suspect, Selection& selection) const {
  if (layout_.is_channel(suspect.row) && layout_.meters[suspect.row].is_signed) return false;
  const int changes = selection.changes();
  for (const ChannelIndex channel : layout_.channels_touching[layout_.rows->bus_of(suspect.row)]) {
    if (layout_.meters[channel].is_signed && selection.reason(channel) == Reason::sole_witness &&
        neighbour_test_.is_odd_current(channel) &&
        !neighbour_test_.is_near_plot(layout_.meters[channel].seen_bus) &&
        residual_score(problem_, *solution_, channel) > alarm_score)
      selection.demote(channel, Standing::disputed, Reason::contradicts_neighbours);
  }
  return selection.changes() != changes;
}

void FullSolve::blame(const ResidualTest::Suspect& suspect, std::span<const Complex> values_pu,
                      const SignedSolve& anchor, Selection& selection) {
  // Among many liars, a station that neither fits nor passes is one more, and not a bad sensor or a moved
  // tap.
  if (suspect.moved_tap < 0 && layout_.is_channel(suspect.row) && neighbour_test_.is_misplaced(suspect.row) &&
      lies_are_widespread_)
    return selection.demote_station(layout_.meters[suspect.row].station, Standing::excluded,
                                    Reason::residual);
  if (blame_plot(suspect, selection)) return;
  if (blame_odd_currents(suspect, selection)) return;
  if (residual_test_.blame_branch(suspect, values_pu, selection)) return;
  if (blame_taps(suspect, selection)) return;
  if (layout_.is_channel(suspect.row) && layout_.meters[suspect.row].is_signed)
    return blame_signed(suspect, anchor, selection);
  residual_test_.blame_row(suspect, Standing::excluded, Reason::residual, selection);
}

// A moved tap changes the size of the voltage behind it by a few percent, and hardly turns it.
bool FullSolve::misses_as_by_a_tap(ChannelIndex voltage) const {
  constexpr double turn_share = 0.6;  // Noise included, for a miss that is only just an alarm.
  const Complex miss = solution_->residuals_pu[voltage] / problem_.values_pu[voltage];
  return std::abs(miss.imag()) < turn_share * std::abs(miss.real()) && std::abs(miss.real()) < tap_move_max;
}

// Where a fixed tap explains a suspect as well as its sensor does, neither is trusted. The signed solve
// allows for its having moved and this one doesn't, so for a signed row that passed there it is the likelier
// cause.
bool FullSolve::blame_taps(const ResidualTest::Suspect& suspect, Selection& selection) const {
  if (!layout_.is_channel(suspect.row) || suspect.whole_station) return false;
  const Meter& meter = layout_.meters[suspect.row];
  if (!meter.is_signed && (meter.is_current() || !misses_as_by_a_tap(suspect.row))) return false;
  const auto has_fixed_tap = [&](const grid::BranchEnd& end) {
    return layout_.branches[end.branch].has_fixed_tap();
  };
  if (meter.is_current()) {
    if (!layout_.branches[meter.branch].has_fixed_tap()) return false;
    selection.set_branch(meter.branch, BranchState::in_doubt);
    return true;
  }
  const auto ends = layout_.topology.ends_at(meter.bus);
  if (ends.empty() || !std::ranges::all_of(ends, has_fixed_tap)) return false;
  for (const grid::BranchEnd& end : ends) {
    if (selection.closed(end.branch)) selection.set_branch(end.branch, BranchState::in_doubt);
  }
  selection.demote(suspect.row, Standing::flagged, Reason::model_mismatch);
  return true;
}

FullSolve::Offset FullSolve::offset_of(StationIndex station) const {
  Complex sum;
  double weight = 0;
  const auto [first, last] = layout_.channels_of(station);
  for (ChannelIndex channel = first; channel < last; ++channel) {
    if (layout_.meters[channel].is_current() || solution_->used[channel] == 0) continue;
    sum += solution_->residuals_pu[channel] * std::conj(problem_.values_pu[channel]) /
           problem_.variances[channel];
    weight += std::norm(problem_.values_pu[channel]) / problem_.variances[channel];
  }
  return weight > 0 ? Offset{sum / weight, std::norm(sum) / weight} : Offset{};
}

// Unsigned liars leave neighbouring signed stations off in the same direction. A signed station's own fault
// leaves only itself off.
bool FullSolve::is_backed(StationIndex station) const {
  constexpr double telling_score = 4;
  const Offset own = offset_of(station);
  const auto [first, last] = layout_.channels_of(station);
  for (ChannelIndex channel = first; channel < last; ++channel) {
    for (const ChannelIndex viewer : layout_.viewers_of[layout_.meters[channel].seen_bus]) {
      const Meter& other = layout_.meters[viewer];
      if (!other.is_signed || other.station == station) continue;
      const Offset theirs = offset_of(other.station);
      if (theirs.score > telling_score &&
          (theirs.mean * std::conj(own.mean)).real() > std::norm(own.mean) / 2)
        return true;
    }
  }
  return false;
}

// Two currents that have changed places still sum to the same, and so vouch for each other and can outvote an
// honest one. So a signed current counts for less where signed data has quarrelled, or if it is far from its
// usual.
bool FullSolve::is_in_question(ChannelIndex current, const Selection& selection) const {
  const auto was_outvoted = [&](ChannelIndex channel) {
    return selection.reason(channel) == Reason::outvoted_by_signed;
  };
  const Meter& meter = layout_.meters[current];
  return neighbour_test_.is_odd_current(current) ||
         std::ranges::any_of(layout_.channels_touching[meter.bus], was_outvoted) ||
         std::ranges::any_of(layout_.channels_touching[meter.seen_bus], was_outvoted);
}

// For the same reason, an odd signed current beside a signed channel that failed a test shares the doubt.
void FullSolve::flag_odd_partners(Selection& selection) const {
  std::vector<ChannelIndex> failed;
  std::ranges::copy_if(layout_.signed_channels, std::back_inserter(failed), [&](ChannelIndex channel) {
    const Reason reason = selection.reason(channel);
    return reason == Reason::outvoted_by_signed || reason == Reason::sole_witness ||
           reason == Reason::contradicts_neighbours;
  });
  for (std::size_t next = 0; next < failed.size(); ++next) {
    for (const BusIndex bus : {layout_.meters[failed[next]].bus, layout_.meters[failed[next]].seen_bus}) {
      for (const ChannelIndex channel : layout_.channels_touching[bus]) {
        if (!layout_.meters[channel].is_signed || selection.standing(channel) != Standing::used ||
            !neighbour_test_.is_odd_current(channel))
          continue;
        selection.demote(channel, Standing::flagged, Reason::sole_witness);
        failed.push_back(channel);
      }
    }
  }
}

// If other signed data vouches for the row, its unsigned neighbours are wrong. Otherwise nobody can say who
// is.
void FullSolve::blame_signed(const ResidualTest::Suspect& suspect, const SignedSolve& anchor,
                             Selection& selection) const {
  const Meter& meter = layout_.meters[suspect.row];
  const Complex error_pu = solution_->residuals_pu[suspect.row] / solution_->redundancies[suspect.row];
  const bool backed = meter.is_current()
                          ? anchor.rules_out(suspect.row, error_pu) && !is_in_question(suspect.row, selection)
                          : is_backed(meter.station);
  if (!backed)
    residual_test_.blame_row(suspect, Standing::disputed, Reason::contradicts_neighbours, selection);
  if (!backed && meter.is_current()) return;
  for (const StationIndex station : unsigned_stations_near(layout_, selection, meter.seen_bus)) {
    selection.demote_station(station, backed ? Standing::excluded : Standing::flagged,
                             Reason::contradicts_signed);
  }
}

// A signed station that is off by itself takes the signed solve with it, and no exclusion of others would
// help.
bool FullSolve::dispute_stations_at(const std::vector<BusIndex>& far, Selection& selection) const {
  constexpr double off_score = 9;
  const int changes = selection.changes();
  std::set<StationIndex> stations;
  for (const BusIndex bus : far) {
    for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
      const Meter& meter = layout_.meters[viewer];
      if (!meter.is_signed || neighbour_test_.is_near_plot(bus)) continue;
      stations.insert(meter.station);
      if (meter.is_current() && is_in_question(viewer, selection))
        selection.demote(viewer, Standing::disputed, Reason::contradicts_neighbours);
    }
  }
  for (const StationIndex station : stations) {
    if (offset_of(station).score > off_score && !is_backed(station))
      selection.demote_station(station, Standing::disputed, Reason::contradicts_neighbours);
  }
  return selection.changes() != changes;
}

// The signed solution's sigma is at least that of its distance from this one, as this one has its rows and
// more.
std::vector<BusIndex> FullSolve::buses_far_from(const SignedState& signed_state) const {
  std::vector<BusIndex> far;
  gather(team_, layout_.bus_count, 1536, far, [&](BusIndex bus, std::vector<BusIndex>& found) {
    const double variance = signed_state.variances[bus];
    if (std::norm(solution_->voltages_pu[bus] - signed_state.voltages_pu[bus]) > alarm_score * variance &&
        variance <= square(observable_sigma_max_pu))
      found.push_back(bus);
  });
  return far;
}

void FullSolve::pull_back(BusIndex bus, const Selection& before, Selection& selection) const {
  for (const StationIndex station : unsigned_stations_near(layout_, before, bus)) {
    selection.demote_station(station, Standing::excluded, Reason::contradicts_signed);
  }
  // Where only zero injections carry the signed value, a trip that nobody saw would look just the same.
  const auto is_signed = [&](ChannelIndex channel) {
    return layout_.meters[channel].is_signed && before.in_use(channel);
  };
  if (std::ranges::any_of(layout_.viewers_of[bus], is_signed)) return;
  const auto doubt_balance_at = [&](BusIndex at) {
    const RowIndex row = layout_.rows->zero_injection_row(at);
    if (row >= 0) selection.demote(row, Standing::flagged, Reason::model_mismatch);
  };
  doubt_balance_at(bus);
  std::ranges::for_each(layout_.neighbours_of[bus], doubt_balance_at);
}

void FullSolve::find_suspects(int round) {
  const auto test = [&] {
    suspects_ = &residual_test_.find(problem_, *solution_, solver_, round,
                                     [&](RowIndex row) { return neighbour_test_.is_likely_fault(row); });
  };
  // Where a sensor is at fault, even a small turn helps to tell which. Only that needs a test before the
  // hold.
  const bool is_plot = neighbour_test_.found_a_plot();
  if (!is_plot) test();
  const double turn_min_pu = is_plot || suspects_->empty() ? held_turn_min_pu : 0;
  if (fit_.hold_impossible_moves(turn_min_pu) || is_plot) test();
}

void FullSolve::begin(std::span<const Complex> values_pu, const Culprits& quarantined,
                      const UsualSteps& usual, Selection& selection) {
  changes_when_weighed_ = selection.changes();
  fit_.weigh(values_pu, selection);
  std::optional<Selection> weighed;
  if (team_.threads() > 1) weighed = selection;
  std::atomic<bool> is_tested = false;
  team_.run(weighed ? 2 : 1, [&](int task) {
    if (task == 0) {
      neighbour_test_.among_all(problem_, usual, quarantined, selection);
      is_tested = true;
    } else if (!is_tested) {
      const Team::Urgency urgency(nothing_taken_out_);  // With nobody to take out, the test is soon over.
      fit_.guess_ahead(values_pu, std::move(*weighed));
    }
  });
  for (const BranchIndex branch : quarantined.open_branches) {
    if (flow_on(layout_, selection, values_pu, branch) == Flow::like_open)
      selection.set_branch(branch, BranchState::open);
  }
  for (const BranchIndex branch : quarantined.doubtful_branches) {
    if (selection.closed(branch)) selection.set_branch(branch, BranchState::in_doubt);
  }
  doubt_idle_branches_beside_open(layout_, values_pu, selection);
}

void FullSolve::solve_first(std::span<const Complex> values_pu, SignedSolve* finished_anchor,
                            const Selection& selection) {
  nothing_taken_out_ = selection.changes() == changes_when_weighed_;
  SignedSolve* const anchor = nothing_taken_out_ ? nullptr : finished_anchor;
  team_.run(anchor != nullptr ? 2 : 1, [&](int task) {
    if (task == 1) {
      anchor->undisputed(selection);
      return;
    }
    fit_.solve_first(values_pu, selection);
    find_suspects(0);
  });
}

void FullSolve::finish(std::span<const Complex> values_pu, SignedSolve& anchor, Selection& selection) {
  convicted_ = {};
  blame_in_rounds(values_pu, anchor, selection);
  if (fit_.holds_taps()) solve_again(values_pu, selection);
}

std::vector<ChannelIndex> FullSolve::find_fringes(const UsualSteps& usual, const SignedState& signed_state,
                                                  const Selection& selection) {
  std::vector<BusIndex> plotted;
  selection.for_each_demoted([&](RowIndex row) {
    if (selection.standing(row) != Standing::excluded || !layout_.is_channel(row) ||
        !selection.is_accused(row))
      return;
    const BusIndex bus = layout_.meters[row].bus;
    if (neighbour_test_.is_near_plot(bus) || selection.reason(row) == Reason::impossible_injection)
      plotted.push_back(bus);
  });
  fringe_.outline(plotted, 2);
  std::vector<ChannelIndex> suspects;
  for (const auto& [bus, lines_away, is_ringed, value, expected] :
       fringe_.find({*solution_, signed_state, usual, selection})) {
    // The log of the odds of a lie. They are even at the plot, and fall by e with each line. A ring of liars
    // more likely holds others than not.
    const auto odds = static_cast<float>(is_ringed ? 2 : -lines_away);
    if (disturbed()[bus] != 0 || (expected.exists() ? fit_between(value, expected) : 0) >= odds) continue;
    for (const ChannelIndex channel : layout_.channels_touching[bus]) {
      if (!layout_.meters[channel].is_signed && solution_->used[channel] != 0) suspects.push_back(channel);
    }
  }
  return suspects;
}

void FullSolve::blame_in_rounds(std::span<const Complex> values_pu, SignedSolve& anchor,
                                Selection& selection) {
  for (solves_ = 1;; ++solves_) {
    const auto& suspects = *suspects_;
    flag_odd_partners(selection);
    const std::vector<BusIndex> far = buses_far_from(anchor.undisputed(selection));
    if (suspects.empty() && far.empty()) return;

    const Selection before = selection;
    lies_are_widespread_ = selection.are_lies_widespread();
    if (solves_ < solves_max) {
      // Where branches have opened, others that nothing measures may have too. Readings wait for those.
      const auto is_disturbed = [&](RowIndex row) { return disturbed()[layout_.rows->bus_of(row)] != 0; };
      const bool model_failed = std::ranges::any_of(suspects, [&](const ResidualTest::Suspect& suspect) {
        return !layout_.is_channel(suspect.row) && is_disturbed(suspect.row);
      });
      for (const ResidualTest::Suspect& suspect : suspects) {
        if (model_failed && layout_.is_channel(suspect.row) &&
            (is_disturbed(suspect.row) || suspect.in_shadow)) {
          if (suspect.moved_tap < 0 && !suspect.in_shadow)
            residual_test_.blame_branch(suspect, values_pu, selection);
        } else {
          blame(suspect, values_pu, anchor, selection);
        }
      }
      std::vector<BusIndex> unexplained = model_failed ? std::vector<BusIndex>{} : far;
      if (solves_ < impatient_from)
        std::erase_if(unexplained, [&](BusIndex bus) { return residual_test_.in_shadow(bus); });
      if (!dispute_stations_at(unexplained, selection) || solves_ >= impatient_from) {
        for (const BusIndex bus : unexplained) pull_back(bus, before, selection);
      }
    }
    if (selection.changes() != before.changes()) {
      convict_branches(before, selection);
      team_.run(2, [&](int task) {
        if (task == 0) {
          solve_again(values_pu, selection);
          find_suspects(solves_);
        } else {
          anchor.undisputed(selection);
        }
      });
      continue;
    }

    for (const ResidualTest::Suspect& suspect : suspects) selection.mark_unfinished(suspect.row);
    for (const BusIndex bus : far) {
      for (const StationIndex station : unsigned_stations_near(layout_, selection, bus)) {
        const auto [first, last] = layout_.channels_of(station);
        for (ChannelIndex channel = first; channel < last; ++channel) selection.mark_unfinished(channel);
      }
    }
    return;
  }
}

}  // namespace meridian::estimation
