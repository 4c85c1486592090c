#include "estimation/status/bus_states.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/screening/polarity.hpp"
#include "estimation/status/connections.hpp"
#include "estimation/status/lone_voltages.hpp"
#include "estimation/status/open_disputes.hpp"
#include "estimation/status/ties.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {
namespace {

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

BusStates::BusStates(const Analysis& analysis, const Facts& facts, double model_error)
    : layout_(analysis.layout),
      ties_(facts.ties),
      reliance_(facts.reliance),
      quarrels_(facts.quarrels),
      crowds_(facts.crowds),
      loose_bounds_(facts.loose_bounds),
      spurs_(analysis.spurs),
      witnesses_(layout_, analysis.witnesses, ties_, spurs_),
      taps_(analysis.taps),
      stray_max_pu_(model_error > 0 ? anchored_sigma_max_pu / 2 : solver::absent),
      contests_untied_(model_error > 0),
      empty_stubs_(empty_stubs(layout_)),
      wanted_(layout_.bus_count),
      solved_sigmas_pu_(layout_.bus_count) {
  const Layout& layout = layout_;
  Flags sourced(layout.bus_count);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) sourced[layout.island[bus]] |= layout.has_source[bus];
  has_dead_buses_as_modelled_ =
      std::ranges::any_of(layout.island, [&](std::int32_t i) { return sourced[i] == 0; });
}

// Dead is cut off from every generator, with no sign of life. A branch in doubt may still feed it, and so
// may one that only SCADA has open.
void BusStates::mark_dead(const Solves& evidence, const Selection& selection) {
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
                                std::span<const BusIndex> buses, std::span<BusState> states) const {
  if (buses.empty()) return;
  Flags in_dispute(layout_.bus_count);
  for (const BusIndex bus : buses) in_dispute[bus] = 1;
  grid::DisjointSets patches(layout_.bus_count);
  for (const BusIndex bus : buses) {
    for (const BusIndex neighbour : layout_.neighbours_of[bus]) {
      if (in_dispute[neighbour] != 0) patches.join(bus, neighbour);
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
    if (determines(evidence.full, bus) && !reliance_.rests_on_flagged(bus)) gauged.insert(patches.find(bus));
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
void BusStates::assess_bounded(const Evidence& evidence, BusIndex bus, BusState& state) const {
  const bool anchored = anchors(evidence.undisputed, bus) && is_proven(evidence.signed_only, bus);
  const bool use_signed = !determines(evidence.full, bus) || reliance_.is_withheld(bus) ||
                          (!anchored && reliance_.keeps_signed_value(bus));
  state.status = anchored ? BusStatus::anchored : BusStatus::contested;
  state.voltage_pu = (use_signed ? evidence.signed_only.voltages_pu : evidence.full.voltages_pu)[bus];
  state.sigma_pu =
      use_signed ? std::sqrt(evidence.signed_only.variances[bus]) : taps_.sigma_with_taps(bus, evidence.full);
  state.bound_pu = bound_from(evidence.signed_only, bus, state.voltage_pu);
  // It must hold whichever side of a dispute is right.
  if (anchored && &evidence.undisputed != &evidence.signed_only) {
    state.bound_pu = std::max(state.bound_pu, bound_from(evidence.undisputed, bus, state.voltage_pu));
  }
  if (!anchored) return;
  if (use_signed) {
    // The signed solve's own tests may not have finished, and then the value is the flagged rows' doing.
    if (std::norm(state.voltage_pu - evidence.undisputed.voltages_pu[bus]) >
        std::max(alarm_score * evidence.signed_only.variances[bus], square(stray_max_pu_)))
      state.status = BusStatus::contested;
    return;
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
}

void BusStates::hear_witnesses(const Solves& evidence, const Selection& selection, Team& team) {
  const auto list_due = [&] {
    for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
      const bool is_anchored = anchors(evidence.signed_only, bus) && is_proven(evidence.signed_only, bus);
      wanted_[bus] = !is_anchored && determines(evidence.full, bus) ? 1 : 0;
    }
    witnesses_.list_due(wanted_);
  };
  side_by_side(
      team, [&] { witnesses_.summon(evidence.problem, selection, evidence.sole_paths, team); }, list_due,
      [&] { witnesses_.grade_fleet(evidence.problem, evidence.full); });
  witnesses_.examine(evidence.problem, evidence.full, selection, team);
}

bool BusStates::is_unsteady(const SignedState& signed_only, BusIndex bus) const {
  return !signed_only.circles.empty() && !ties_.is_read(bus) && !signed_only.circles[bus].is_steady;
}

std::vector<BusIndex> BusStates::assess(const Evidence& evidence, const Selection& selection,
                                        std::span<BusState> states, Team& team) {
  std::vector<BusIndex> signed_valued;
  gather(team, layout_.bus_count, 512, signed_valued, [&](BusIndex bus, std::vector<BusIndex>& found) {
    BusState& state = states[bus] = {};
    assess(evidence, bus, state);
    if (!std::isnan(state.bound_pu)) {
      if (state.status == BusStatus::contested || state.voltage_pu != evidence.full.voltages_pu[bus])
        found.push_back(bus);
    } else if (state.status != BusStatus::unobservable) {
      state.loose_bound_pu = loose_bounds_.of(bus, state.voltage_pu);
      quarrels_.widen(bus, state);
      widen_if_untied(evidence, selection, bus, state);
    }
  });
  std::vector<BusIndex> in_dispute;
  std::ranges::copy_if(signed_valued, std::back_inserter(in_dispute), [&](BusIndex bus) {
    return states[bus].status == BusStatus::contested && states[bus].bound_pu > 0;
  });
  if (&evidence.undisputed != &evidence.signed_only) widen_contested(evidence, selection, in_dispute, states);
  std::erase_if(signed_valued,
                [&](BusIndex bus) { return states[bus].voltage_pu == evidence.full.voltages_pu[bus]; });
  return signed_valued;
}

inline BusStates::Basis BusStates::basis_of(const Evidence& evidence, BusIndex bus) const {
  const bool has_lapsed = evidence.full.observable[bus] == 0 && !evidence.undisputed.lapsed.empty() &&
                          evidence.undisputed.lapsed[bus] != 0;
  if (dead_[bus] != 0 || has_lapsed) return Basis::none;
  if (anchors(evidence.signed_only, bus) &&
      (is_proven(evidence.signed_only, bus) || reliance_.keeps_signed_value(bus)))
    return Basis::signed_solve;
  if (determines(evidence.full, bus) && !reliance_.is_withheld(bus)) return Basis::full_solve;
  return determines(evidence.signed_only, bus) ? Basis::signed_solve : Basis::none;
}

bool BusStates::is_anchored_and_live(const Evidence& evidence, BusIndex bus) const {
  BusState state;
  if (basis_of(evidence, bus) == Basis::signed_solve) assess_bounded(evidence, bus, state);
  return state.status == BusStatus::anchored && std::norm(state.voltage_pu) > square(live_voltage_min_pu);
}

void BusStates::assess(const Evidence& evidence, BusIndex bus, BusState& state) {
  state.dead = dead_[bus] != 0;
  const Basis basis = basis_of(evidence, bus);
  if (basis == Basis::signed_solve) assess_bounded(evidence, bus, state);
  if (basis != Basis::full_solve) return;
  // A voltage that no grid could have comes from a wrong reading or a wrong model, unless a sensor sees it.
  const bool is_absurd = std::norm(evidence.full.voltages_pu[bus]) > square(credible_voltage_max_pu);
  const auto measures_it = [&](ChannelIndex viewer) {
    return !layout_.meters[viewer].is_current() && evidence.full.used[viewer] != 0;
  };
  if (is_absurd && std::ranges::none_of(layout_.viewers_of[bus], measures_it)) return;

  const bool checked = witnesses_.checked(bus) && !crowds_.is_adrift(bus) && !crowds_.is_beside_liars(bus) &&
                       empty_stubs_[bus] == 0 && !is_unsteady(evidence.signed_only, bus) &&
                       reliance_.tap_floor_pu(bus) <= checked_shift_max_pu / alarm_sigmas;
  solved_sigmas_pu_[bus] = taps_.sigma_with_taps(bus, evidence.full);
  const double sigma_pu = std::max(solved_sigmas_pu_[bus], reliance_.tap_floor_pu(bus));
  if (sigma_pu > observable_sigma_max_pu) return;
  state.status = checked ? BusStatus::checked : BusStatus::unchecked;
  state.voltage_pu = evidence.full.voltages_pu[bus];
  state.sigma_pu = sigma_pu;
  // Signed readings that show the same bear that sensor out, as in an island that has lost its load.
  const bool is_signed_alike = anchors(evidence.undisputed, bus) &&
                               std::norm(state.voltage_pu - evidence.undisputed.voltages_pu[bus]) <=
                                   alarm_score * evidence.undisputed.variances[bus];
  if ((is_absurd && !is_signed_alike) || reliance_.rests_on_flagged(bus)) {
    state.status = BusStatus::contested;
    if (determines(evidence.signed_only, bus))
      state.bound_pu = bound_from(evidence.signed_only, bus, state.voltage_pu);
  }
}

// A bus that no reading ties to the grid may have been cut off unseen. So it is contested, and its loose
// bound reaches to nothing or, if it may have a generator, to any voltage.
void BusStates::widen_if_untied(const Solves& evidence, const Selection& selection, BusIndex bus,
                                BusState& state) const {
  if (std::isnan(state.loose_bound_pu)) return;
  const bool is_untied =
      contests_untied_
          ? !ties_.is_connected(bus) && !is_fed_by_balances(layout_, evidence.problem, evidence.full, bus)
          : state.status != BusStatus::checked &&
                tie_of(layout_, spurs_, selection, evidence.problem, evidence.full, bus) == Tie::none;
  if (!is_untied && !is_unsteady(evidence.signed_only, bus)) return;
  if (is_untied && contests_untied_) state.status = BusStatus::contested;
  const double furthest_pu =
      size_of(state.voltage_pu) + (layout_.may_have_source[bus] != 0 ? voltage_max_pu : dead_voltage_max_pu);
  state.loose_bound_pu = std::max(state.loose_bound_pu, furthest_pu);
}

// Bounds take no voltage to be over voltage_max_pu. If the bus's own sensor says otherwise, it may be right.
double BusStates::overvoltage_miss_pu(BusIndex bus, Complex value_pu, const Selection& selection,
                                      std::span<const Complex> delivered_pu) const {
  constexpr double miss_max_pu = 30;  // No record holds a larger voltage.
  double miss_pu = 0;
  for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
    if (layout_.branch_of(viewer) >= 0) break;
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
                                      std::span<BusState> states, Team& team) const {
  const auto widen = [](BusState& state, double most_pu) {
    // One of the bounds is NaN, or both.
    const double error_pu =
        std::fmin(std::fmin(state.bound_pu, state.loose_bound_pu), furthest_from(state.voltage_pu));
    state.sigma_pu = std::max(state.sigma_pu, std::min(error_pu / alarm_sigmas, most_pu));
  };
  team.run_ranges(layout_.bus_count, 2048, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) {
      BusState& state = states[bus];
      if (crowds_.least_sigma_pu(bus) > 0 && state.status == BusStatus::unchecked)
        widen(state, crowds_.least_sigma_pu(bus));
      if (state.status != BusStatus::contested) continue;
      widen(state, solver::absent);
      const double miss_pu = overvoltage_miss_pu(bus, state.voltage_pu, selection, delivered_pu);
      state.sigma_pu = std::max(state.sigma_pu, miss_pu / alarm_sigmas);
      double& bound_pu = std::isnan(state.bound_pu) ? state.loose_bound_pu : state.bound_pu;
      bound_pu = std::max(bound_pu, miss_pu);
    }
  });
}

bool BusStates::is_widened_for_liars(BusIndex bus, const BusState& state) const {
  constexpr double widened_ratio = 1.5;
  return state.status == BusStatus::unchecked && state.sigma_pu > widened_ratio * solved_sigmas_pu_[bus] &&
         (crowds_.least_sigma_pu(bus) > 0 || !quarrels_.explains_without_blame(bus, state.sigma_pu));
}

}  // namespace meridian::estimation
