#include "estimation/status/bus_states.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "estimation/limits.hpp"
#include "estimation/screening/polarity.hpp"
#include "estimation/status/connections.hpp"
#include "estimation/status/lone_voltages.hpp"
#include "estimation/status/open_disputes.hpp"
#include "estimation/status/ties.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {
namespace {

constexpr int withheld_hops = 3;
constexpr double branch_gain_max = 1.2;
constexpr double dead_voltage_max_pu = 0.01;

template <class Solution>
bool determines(const Solution& solution, BusIndex bus) {
  return solution.variances[bus] <= square(observable_sigma_max_pu);
}

bool anchors(const SignedState& solution, BusIndex bus) {
  return solution.variances[bus] <= square(anchored_sigma_max_pu);
}

Circle circle_of(const SignedState& solution, BusIndex bus) {
  return solution.circles[bus].is_steady ? solution.circles[bus] : Circle{};
}

// No trip or short circuit could put it further off than an anchored bus may be.
bool is_proven(const SignedState& solution, BusIndex bus) {
  return solution.circles.empty() ||
         circle_of(solution, bus).radius_pu <= alarm_sigmas * anchored_sigma_max_pu;
}

// By the triangle inequality this holds for any value at all, however it was arrived at.
double bound_from(const SignedState& signed_solution, BusIndex bus, Complex value_pu) {
  const double bound_pu = std::sqrt(std::norm(value_pu - signed_solution.voltages_pu[bus])) +
                          alarm_sigmas * std::sqrt(signed_solution.variances[bus]);
  if (signed_solution.circles.empty()) return bound_pu;
  const Circle circle = circle_of(signed_solution, bus);
  return std::max(bound_pu, std::sqrt(std::norm(value_pu - circle.centre_pu)) + circle.radius_pu);
}

// Its signed reading is in dispute, and no other station sees it. The opponents then spoke through zero
// injections, and no view tells how far off they would have it.
bool is_disputed_from_afar(const Layout& layout, const Selection& selection, BusIndex bus) {
  const auto has_lost_balance = [&](BusIndex at) {
    const RowIndex row = layout.rows->zero_injection_row(at);
    return row >= 0 && !selection.in_use(row) && selection.reason(row) == Reason::model_mismatch;
  };
  if (!has_lost_balance(bus) && std::ranges::none_of(layout.neighbours_of[bus], has_lost_balance))
    return false;
  const auto viewers = layout.viewers_of[bus];
  const auto disputed = std::ranges::find_if(
      viewers, [&](ChannelIndex viewer) { return selection.standing(viewer) == Standing::disputed; });
  return disputed != viewers.end() && std::ranges::none_of(viewers, [&](ChannelIndex viewer) {
           return layout.owners[viewer] != layout.owners[*disputed] && selection.was_delivered(viewer) &&
                  selection.was_delivered(layout.meters[viewer].voltage);
         });
}

}  // namespace

BusStates::BusStates(const Analysis& analysis, const ShownTies& ties, double model_error)
    : layout_(analysis.layout),
      ties_(ties),
      spurs_(analysis.spurs),
      witnesses_(layout_, analysis.witnesses, ties, spurs_),
      taps_(analysis.taps),
      observability_(analysis.series_rows),
      sharp_(analysis.series_rows, {}, solver::Observability::WeakRows::left_out),
      sharp_unflagged_(analysis.series_rows, {}, solver::Observability::WeakRows::left_out),
      stray_max_pu_(model_error > 0 ? anchored_sigma_max_pu / 2 : solver::absent),
      contests_untied_(model_error > 0),
      crowds_(layout_, contests_untied_),
      tap_floors_(layout_),
      empty_stubs_(empty_stubs(layout_)),
      wanted_(layout_.bus_count) {
  const Layout& layout = layout_;
  Flags sourced(layout.bus_count);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) sourced[layout.island[bus]] |= layout.has_source[bus];
  has_dead_buses_as_modelled_ =
      std::ranges::any_of(layout.island, [&](std::int32_t i) { return sourced[i] == 0; });
}

void BusStates::mark_flagged(const Evidence& evidence, const Selection& selection, Team& team) {
  keeps_signed_value_.assign(layout_.bus_count, 0);
  std::vector<BusIndex> unfinished;
  bool any_flagged = false;
  selection.for_each_demoted([&](RowIndex row) {
    const Standing standing = selection.standing(row);
    if (standing != Standing::flagged && standing != Standing::disputed) return;
    any_flagged = any_flagged || standing == Standing::flagged;
    if (standing == Standing::flagged && selection.reason(row) != Reason::checks_unfinished) return;
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (selection.reason(row) == Reason::checks_unfinished) unfinished.push_back(term.bus);
      if (standing == Standing::disputed) keeps_signed_value_[term.bus] = 1;
    }
  });
  mark_around(layout_, unfinished, withheld_hops, withheld_);

  rests_on_flagged_.assign(layout_.bus_count, 0);
  const bool has_taps = !layout_.rows->inner_nodes().empty();
  if (!any_flagged && !has_taps) return;
  Flags present(layout_.rows->size());
  std::ranges::transform(std::span(evidence.problem.variances).first(present.size()), present.begin(),
                         [](double variance) { return variance != solver::absent; });
  const Flags& open = evidence.problem.branch_open;
  const auto find_sharp = [&] {
    const solver::FlagsView is_sharp = sharp_.analyse(present, open);
    if (has_taps) tap_floors_.find(evidence.problem, evidence.full, is_sharp);
    return is_sharp;
  };
  if (!any_flagged) {
    find_sharp();
    return;
  }
  Flags unflagged = present;
  selection.for_each_demoted([&](RowIndex row) { unflagged[row] = 0; });
  // So does a bus of which, without them, only a tap changer's range would be known.
  std::array<solver::FlagsView, 3> known;
  team.run(has_taps ? 3 : 1, [&](int task) {
    known.at(task) = task == 0   ? observability_.analyse(unflagged, open)
                     : task == 1 ? sharp_unflagged_.analyse(unflagged, open)
                                 : find_sharp();
  });
  const auto [observable, sharp_unflagged, sharp] = known;
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    rests_on_flagged_[bus] = observable[bus] == 0 || (has_taps && sharp[bus] > sharp_unflagged[bus]) ? 1 : 0;
}

void BusStates::mark_unsteady(const Evidence& evidence) {
  unsteady_.assign(layout_.bus_count, 0);
  for (BusIndex bus = 0; bus < std::ssize(evidence.signed_only.circles); ++bus) {
    if (!evidence.signed_only.circles[bus].is_steady && !ties_.is_read(bus)) unsteady_[bus] = 1;
  }
}

// Dead is cut off from every generator, with no sign of life. A branch in doubt may still feed it, and so
// may one that only SCADA has open.
void BusStates::mark_dead(const Evidence& evidence, const Selection& selection) {
  dead_.assign(layout_.bus_count, 0);
  bool switched = has_dead_buses_as_modelled_ || selection.words().open != layout_.words.open;
  selection.for_each_switched(
      [&](BranchIndex branch) { switched = switched || selection.branch(branch) == BranchState::open; });
  if (!switched) return;

  grid::DisjointSets islands(layout_.bus_count);
  for (BranchIndex branch = 0; branch < std::ssize(layout_.branches); ++branch) {
    if (selection.branch(branch) != BranchState::open ||
        (selection.words().said_open[branch] != 0 &&
         !is_witnessed(layout_, selection, evidence.delivered_pu, branch, Flow::like_open)))
      islands.join(layout_.rows->ends_of(branch).first, layout_.rows->ends_of(branch).second);
  }
  const auto shows_life = [](const auto& solution, BusIndex bus) {
    return determines(solution, bus) && std::norm(solution.voltages_pu[bus]) > square(live_voltage_min_pu);
  };
  // A machine that the case has out of service may be running, unless a voltage there shows otherwise.
  Flags seen(layout_.bus_count);
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    seen[islands.find(bus)] |= determines(evidence.full, bus) ? 1 : 0;
  Flags live(layout_.bus_count);
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (layout_.has_source[bus] != 0 || layout_.may_have_source[bus] > seen[islands.find(bus)] ||
        shows_life(evidence.full, bus) || shows_life(evidence.signed_only, bus)) {
      live[islands.find(bus)] = 1;
    }
  }
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) dead_[bus] = live[islands.find(bus)] == 0 ? 1 : 0;
}

// A contested bus has its bound from the very rows that are in dispute. So that it holds if the other side
// is right, each patch of such buses gets the widest quarrel in it on top.
void BusStates::widen_contested(const Evidence& evidence, const Selection& selection,
                                std::vector<BusState>& states) const {
  const auto in_dispute = [&](BusIndex bus) {
    return states[bus].status == BusStatus::contested && states[bus].bound_pu > 0;
  };
  grid::DisjointSets patches(layout_.bus_count);
  std::vector<BusIndex> buses;
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (!in_dispute(bus)) continue;
    buses.push_back(bus);
    for (const BusIndex neighbour : layout_.neighbours_of[bus]) {
      if (in_dispute(neighbour)) patches.join(bus, neighbour);
    }
    // A wrong clock turns all that its station sees.
    for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
      if (selection.standing(viewer) == Standing::disputed)
        patches.join(bus, layout_.meters[layout_.channels_of(layout_.meters[viewer].station).first].bus);
    }
  }
  std::map<BusIndex, double> quarrels_pu;
  std::set<BusIndex> contradicted, gauged;  // Patches.
  for (const BusIndex bus : buses) {
    double& quarrel = quarrels_pu[patches.find(bus)];
    if (determines(evidence.full, bus) && rests_on_flagged_[bus] == 0) gauged.insert(patches.find(bus));
    if (determines(evidence.full, bus))
      quarrel =
          std::max(quarrel, std::abs(evidence.full.voltages_pu[bus] - evidence.signed_only.voltages_pu[bus]));
    // Behind a branch that may be open, with nothing else to show it, it may be dead or in another island.
    const auto is_switched = [&](const grid::BranchEnd& end) { return !selection.as_modelled(end.branch); };
    if (!determines(evidence.full, bus) && std::ranges::any_of(layout_.topology.ends_at(bus), is_switched))
      quarrel = std::max(quarrel, 2 * std::abs(states[bus].voltage_pu));
    const auto has_silent_opponents = [&](ChannelIndex viewer) {
      return is_in_open_dispute(selection, viewer) || is_lone_suspect(layout_, selection, viewer);
    };
    if (std::ranges::any_of(layout_.viewers_of[bus], has_silent_opponents) ||
        (!determines(evidence.full, bus) && is_disputed_from_afar(layout_, selection, bus)))
      quarrel = std::max(quarrel, furthest_from(states[bus].voltage_pu));
    for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
      const Meter& meter = layout_.meters[viewer];
      if (!selection.was_delivered(viewer) || !selection.was_delivered(meter.voltage)) continue;
      if (selection.standing(viewer) == Standing::disputed ||
          (meter.is_signed && selection.standing(viewer) == Standing::flagged &&
           selection.reason(viewer) == Reason::sole_witness))
        contradicted.insert(patches.find(bus));
      if (!meter.is_signed) gauged.insert(patches.find(bus));
      const Complex value = evidence.delivered_pu[viewer];
      const Sight& sight = layout_.sights[viewer];
      const Complex view = Complex(sight.per_reading) * value +
                           Complex(sight.per_voltage) * evidence.delivered_pu[meter.voltage];
      quarrel = std::max(quarrel, std::abs(view - evidence.signed_only.voltages_pu[bus]));
      if (meter.is_signed && meter.is_current() &&
          selection.standing(viewer) != selection.standing(meter.voltage))
        quarrel = std::max(quarrel, reversal_shift_pu(layout_, viewer, value));
    }
  }
  for (const BusIndex bus : buses) {
    const BusIndex patch = patches.find(bus);
    // Its opponents may have spoken through rows that show no bus, and then nothing tells how far off it is.
    const bool is_gauged = !contradicted.contains(patch) || gauged.contains(patch);
    // A quarrel that shows only at other buses comes here through a branch's voltage ratio.
    const double gain = determines(evidence.full, bus) ? 1 : branch_gain_max;
    states[bus].bound_pu +=
        is_gauged ? gain * quarrels_pu[patch] : size_of(states[bus].voltage_pu) + voltage_max_pu;
  }
}

// For a bus that the signed solve anchors, or determines only with the help of something disputed.
BusState BusStates::bounded_state(const Evidence& evidence, BusIndex bus) const {
  const bool anchored = anchors(evidence.undisputed, bus) && is_proven(evidence.signed_only, bus);
  const bool use_signed =
      !determines(evidence.full, bus) || withheld_[bus] != 0 || (!anchored && keeps_signed_value_[bus] != 0);
  BusState state{
      .status = anchored ? BusStatus::anchored : BusStatus::contested,
      .voltage_pu = (use_signed ? evidence.signed_only.voltages_pu : evidence.full.voltages_pu)[bus],
      .sigma_pu = use_signed ? std::sqrt(evidence.signed_only.variances[bus])
                             : taps_.sigma_with_taps(bus, evidence.full)};
  state.bound_pu = bound_from(evidence.signed_only, bus, state.voltage_pu);
  // It must hold whichever side of a dispute is right.
  if (anchored && &evidence.undisputed != &evidence.signed_only) {
    state.bound_pu = std::max(state.bound_pu, bound_from(evidence.undisputed, bus, state.voltage_pu));
  }
  if (!anchored) return state;
  if (use_signed) {
    // The signed solve's own tests may not have finished, and then the value is the flagged rows' doing.
    if (std::norm(state.voltage_pu - evidence.undisputed.voltages_pu[bus]) >
        std::max(alarm_score * evidence.signed_only.variances[bus], square(stray_max_pu_)))
      state.status = BusStatus::contested;
    return state;
  }

  // The full solve's sigma holds only if the unsigned stations are honest. The bound keeps the distance
  // between the two solves, so that it also holds if a signed station is a little off.
  const Complex signed_pu = evidence.undisputed.voltages_pu[bus];
  const double stray_squared = std::max(std::norm(state.voltage_pu - signed_pu),
                                        std::norm(state.voltage_pu - evidence.signed_only.voltages_pu[bus]));
  if (stray_squared > square(stray_max_pu_) || crowds_.is_beside_liars(bus))
    state.sigma_pu = std::max(state.sigma_pu, std::sqrt(evidence.undisputed.variances[bus] + stray_squared));
  // Both solves take the lines to be sound. The circle doesn't, but its centre has a single reading's noise.
  if (!evidence.signed_only.circles.empty()) {
    const double off_centre_pu = size_of(state.voltage_pu - circle_of(evidence.signed_only, bus).centre_pu);
    state.sigma_pu = std::max(state.sigma_pu, off_centre_pu - stray_max_pu_);
  }
  return state;
}

void BusStates::examine(const Evidence& evidence, const Selection& selection, Team& team) {
  team.run(4, [&](int task) {
    if (task == 0) crowds_.find(evidence.for_crowds(), selection, team);
    if (task == 1) mark_flagged(evidence, selection, team);
    if (task == 2) {
      witnesses_.summon(evidence.problem, selection, evidence.sole_paths, team);
      for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
        const bool is_anchored = anchors(evidence.signed_only, bus) && is_proven(evidence.signed_only, bus);
        wanted_[bus] = !is_anchored && determines(evidence.full, bus) ? 1 : 0;
      }
      mark_unsteady(evidence);
      witnesses_.examine(evidence.problem, evidence.full, selection, wanted_, team);
    }
    if (task == 3) mark_dead(evidence, selection);
  });
}

void BusStates::flag_contradicted(const Evidence& evidence, Selection& selection, Team& team) {
  if (!witnesses_.flag_contradicted(selection)) return;
  team.run(2, [&](int task) {
    if (task == 0) return mark_flagged(evidence, selection, team);
    crowds_.mark_adrift(evidence.for_crowds(), selection);
  });
}

std::vector<BusState> BusStates::assess(const Evidence& evidence, const Selection& selection,
                                        Team& team) const {
  std::vector<BusState> states(layout_.bus_count);
  team.run_ranges(layout_.bus_count, 1024, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) states[bus] = state_of(evidence, bus);
  });
  if (&evidence.undisputed != &evidence.signed_only) widen_contested(evidence, selection, states);
  return states;
}

BusState BusStates::state_of(const Evidence& evidence, BusIndex bus) const {
  const bool has_value = determines(evidence.full, bus) && withheld_[bus] == 0;
  const bool has_signed_value = determines(evidence.signed_only, bus);
  if (dead_[bus] != 0) return {.dead = true};
  if (evidence.full.observable[bus] == 0 && !evidence.undisputed.lapsed.empty() &&
      evidence.undisputed.lapsed[bus] != 0)
    return {};
  const bool is_bounded = anchors(evidence.signed_only, bus) &&
                          (is_proven(evidence.signed_only, bus) || keeps_signed_value_[bus] != 0);
  if (is_bounded || (has_signed_value && !has_value)) return bounded_state(evidence, bus);
  if (!has_value) return {};
  // A voltage that no grid could have comes from a wrong reading or a wrong model, unless a sensor sees it.
  const bool is_absurd = std::norm(evidence.full.voltages_pu[bus]) > square(credible_voltage_max_pu);
  const auto measures_it = [&](ChannelIndex viewer) {
    return !layout_.meters[viewer].is_current() && evidence.full.used[viewer] != 0;
  };
  if (is_absurd && std::ranges::none_of(layout_.viewers_of[bus], measures_it)) return {};

  const bool checked = witnesses_.checked(bus) && !crowds_.is_adrift(bus) && !crowds_.is_beside_liars(bus) &&
                       empty_stubs_[bus] == 0 && unsteady_[bus] == 0 &&
                       tap_floors_.sigma_pu(bus) <= checked_shift_max_pu / alarm_sigmas;
  BusState state{.status = checked ? BusStatus::checked : BusStatus::unchecked,
                 .voltage_pu = evidence.full.voltages_pu[bus],
                 .sigma_pu = std::max(taps_.sigma_with_taps(bus, evidence.full), tap_floors_.sigma_pu(bus))};
  if (state.sigma_pu > observable_sigma_max_pu) return {};
  // Signed readings that show the same bear that sensor out, as in an island that has lost its load.
  const bool is_signed_alike = anchors(evidence.undisputed, bus) &&
                               std::norm(state.voltage_pu - evidence.undisputed.voltages_pu[bus]) <=
                                   alarm_score * evidence.undisputed.variances[bus];
  if ((is_absurd && !is_signed_alike) || rests_on_flagged_[bus] != 0) {
    state.status = BusStatus::contested;
    if (has_signed_value) state.bound_pu = bound_from(evidence.signed_only, bus, state.voltage_pu);
  }
  return state;
}

void BusStates::widen_untied(const solver::Problem& problem, const solver::Solution& full,
                             const Selection& selection, std::span<BusState> states, Team& team) const {
  team.run_ranges(layout_.bus_count, 1024, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) {
      BusState& state = states[bus];
      if (std::isnan(state.loose_bound_pu)) continue;
      const bool is_untied =
          contests_untied_ ? !ties_.is_connected(bus) && !is_fed_by_balances(layout_, problem, full, bus)
                           : state.status != BusStatus::checked &&
                                 tie_of(layout_, spurs_, selection, problem, full, bus) == Tie::none;
      if (!is_untied && unsteady_[bus] == 0) continue;
      if (is_untied && contests_untied_) state.status = BusStatus::contested;
      const double furthest_pu = size_of(state.voltage_pu) +
                                 (layout_.may_have_source[bus] != 0 ? voltage_max_pu : dead_voltage_max_pu);
      state.loose_bound_pu = std::max(state.loose_bound_pu, furthest_pu);
    }
  });
}

// Bounds take no voltage to be over voltage_max_pu. If the bus's own sensor says otherwise, it may be right.
double BusStates::overvoltage_miss_pu(BusIndex bus, Complex value_pu, const Selection& selection,
                                      std::span<const Complex> delivered_pu) const {
  constexpr double miss_max_pu = 30;  // No record holds a larger voltage.
  double miss_pu = 0;
  for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
    if (layout_.meters[viewer].is_current()) break;
    const bool was_read =
        selection.was_delivered(viewer) || selection.reason(viewer) == Reason::implausible_value;
    if (!was_read || !(std::norm(delivered_pu[viewer]) > square(voltage_max_pu))) continue;
    const double noise_pu =
        alarm_sigmas * std::sqrt(layout_.meters[viewer].variance_of(delivered_pu[viewer]));
    miss_pu = std::max(miss_pu, std::fmin(size_of(delivered_pu[viewer] - value_pu) + noise_pu, miss_max_pu));
  }
  return miss_pu;
}

void BusStates::widen_doubtful_sigmas(const Selection& selection, std::span<const Complex> delivered_pu,
                                      std::span<BusState> states) const {
  const auto widen = [](BusState& state, double most_pu) {
    // One of the bounds is NaN, or both.
    const double error_pu =
        std::fmin(std::fmin(state.bound_pu, state.loose_bound_pu), furthest_from(state.voltage_pu));
    state.sigma_pu = std::max(state.sigma_pu, std::min(error_pu / alarm_sigmas, most_pu));
  };
  crowds_.for_each_least_sigma([&](BusIndex bus, double sigma_pu) {
    if (states[bus].status == BusStatus::unchecked) widen(states[bus], sigma_pu);
  });
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    BusState& state = states[bus];
    if (state.status != BusStatus::contested) continue;
    widen(state, solver::absent);
    const double miss_pu = overvoltage_miss_pu(bus, state.voltage_pu, selection, delivered_pu);
    state.sigma_pu = std::max(state.sigma_pu, miss_pu / alarm_sigmas);
    double& bound_pu = std::isnan(state.bound_pu) ? state.loose_bound_pu : state.bound_pu;
    bound_pu = std::max(bound_pu, miss_pu);
  }
}

}  // namespace meridian::estimation
