#include "estimation/status/bus_states.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/screening/polarity.hpp"
#include "estimation/screening/side_verdicts.hpp"
#include "estimation/status/connections.hpp"
#include "estimation/status/ties.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {
namespace {

constexpr int withheld_hops = 3;
constexpr int beside_liars_hops = 3;
constexpr int near_crowd_hops = 6;
constexpr int crowd_fringe_lines = 3;  // See journal/fringes.md.
constexpr double dead_voltage_max_pu = 0.01;
constexpr double tying_redundancy_min = 0.01;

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

// The ends of each closed branch that is in a row which has passed a test.
void list_tested_branches(const Layout& layout, const solver::Solution& full, const Selection& selection,
                          Sieve<grid::DisjointSets::Pair>& ends) {
  Flags passed(layout.rows->size());
  std::ranges::transform(std::span(full.redundancies).first(passed.size()), passed.begin(),
                         [](double redundancy) { return redundancy >= tying_redundancy_min; });
  selection.for_each_demoted([&](RowIndex row) { passed[row] = 0; });
  Flags metered;
  mark_places(layout, passed, metered);
  Flags balanced(layout.bus_count);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    const RowIndex row = layout.rows->zero_injection_row(bus);
    balanced[bus] = row >= 0 ? passed[row] : 0;
  }
  for (BranchIndex branch = 0; branch < layout.rows->branch_count(); ++branch) {
    const auto [from, to] = layout.rows->ends_of(branch);
    ends.offer({from, to},
               selection.closed(branch) && (metered[branch] | balanced[from] | balanced[to]) != 0);
  }
}

}  // namespace

BusStates::BusStates(const Analysis& analysis, const ShownTies& ties, double model_error, bool asks_for_ties)
    : layout_(analysis.layout),
      ties_(ties),
      spurs_(analysis.spurs),
      witnesses_(layout_, ties, asks_for_ties ? spurs_ : spurs_.first(0), model_error),
      taps_(analysis.taps),
      observability_(analysis.series_rows),
      sharp_(analysis.series_rows, {}, solver::Observability::WeakRows::left_out),
      sharp_unflagged_(analysis.series_rows, {}, solver::Observability::WeakRows::left_out),
      stray_max_pu_(model_error > 0 ? anchored_sigma_max_pu / 2 : solver::absent),
      contests_untied_(model_error > 0 && layout_.revision >= Revision::v0_4),
      case_steps_(layout_),
      fringe_(layout_),
      empty_stubs_(empty_stubs(layout_)),
      wanted_(layout_.bus_count) {
  const Layout& layout = layout_;
  unanchored_.assign(layout.bus_count, 1);
  signed_islands_.resize(layout.bus_count);
  for (const ChannelIndex channel : layout.signed_channels)
    signed_islands_[layout.island[layout.meters[channel].bus]] = 1;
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
  if (!any_flagged) return;
  Flags present(layout_.rows->size());
  std::ranges::transform(std::span(evidence.problem.variances).first(present.size()), present.begin(),
                         [](double variance) { return variance != solver::absent; });
  Flags unflagged = present;
  selection.for_each_demoted([&](RowIndex row) { unflagged[row] = 0; });
  const Flags& open = evidence.problem.branch_open;
  // So does a bus of which, without them, only a tap changer's range would be known.
  const bool has_taps = !layout_.rows->inner_nodes().empty();
  std::array<solver::FlagsView, 3> known;
  team.run(has_taps ? 3 : 1, [&](int task) {
    known.at(task) = task == 0   ? observability_.analyse(unflagged, open)
                     : task == 1 ? sharp_unflagged_.analyse(unflagged, open)
                                 : sharp_.analyse(present, open);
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

// Dead is cut off from every generator, with no sign of life. A branch in doubt may still feed it.
void BusStates::mark_dead(const Evidence& evidence, const Selection& selection) {
  dead_.assign(layout_.bus_count, 0);
  bool switched = has_dead_buses_as_modelled_;
  selection.for_each_switched(
      [&](BranchIndex branch) { switched = switched || has_opened(selection, branch); });
  if (!switched) return;

  grid::DisjointSets islands(layout_.bus_count);
  for (BranchIndex branch = 0; branch < std::ssize(layout_.branches); ++branch) {
    if (selection.branch(branch) != BranchState::open)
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

// A forgery by several stations has no sharp edge, and the stations next to it may be in it too. The same
// goes for liars that are still in the solve, or that only signed data gave away.
void BusStates::mark_beside_liars(const Evidence& evidence, const Selection& selection) {
  constexpr StationIndex nobody = -1;
  constexpr StationIndex several = -2;
  std::vector<StationIndex> liars(layout_.bus_count, nobody);
  std::vector<std::pair<BusIndex, StationIndex>> ring;
  std::vector<std::pair<BusIndex, StationIndex>> next_ring;
  const auto reach = [&](BusIndex bus, StationIndex liar) {
    if (liars[bus] == liar || liars[bus] == several) return;
    liars[bus] = liars[bus] == nobody ? liar : several;
    next_ring.emplace_back(bus, liars[bus]);
  };
  selection.for_each_demoted([&](RowIndex channel) {
    if (!layout_.is_channel(channel) || !is_accused_unsigned(channel, selection)) return;
    const Meter& meter = layout_.meters[channel];
    const bool blurred = selection.in_use(channel) || selection.reason(channel) == Reason::contradicts_signed;
    reach(meter.bus, blurred ? several : meter.station);
  });
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (std::norm(evidence.full.voltages_pu[bus] - evidence.signed_only.voltages_pu[bus]) >
        alarm_score * evidence.signed_only.variances[bus])
      reach(bus, several);
  }
  for (int hop = 0; hop < beside_liars_hops; ++hop) {
    ring = std::exchange(next_ring, {});
    for (const auto& [bus, liar] : ring) {
      for (const BusIndex neighbour : layout_.neighbours_of[bus]) reach(neighbour, liar);
    }
  }
  std::ranges::transform(liars, beside_liars_.begin(), [](StationIndex liar) { return liar == several; });
}

// The solve's sigma takes every station in use to be honest, which beside a plot is a poor bet. There it must
// also cover whatever bend the nearest signed values and the case's flows leave room for. This goes by no
// history, so a solver that has just started claims no more than it knows.
void BusStates::allow_for_bends(std::span<const BusIndex> plotted, int lines, const Evidence& evidence,
                                const Selection& selection) {
  for (const auto& [bus, lines_away, is_ringed, value, expected] :
       fringe_.find(plotted, lines, {evidence.full, evidence.undisputed, case_steps_, selection})) {
    const View miss = expected.exists() ? miss_without_taps(value, expected) : View{{}, lie_variance};
    const double room_pu = size_of(miss.voltage_pu) + std::sqrt(std::min(miss.variance, 4 * lie_variance));
    least_sigmas_pu_.emplace_back(bus, room_pu / alarm_sigmas);
  }
}

// Neighbours that lie together reach further than the tests can follow: at their rim they tell the truth of
// their own buses, and only small lies of the next. Three accused stations in a row give them away. So may an
// impossible injection, or a signed station that all its neighbours contradict.
void BusStates::mark_near_crowds(const Evidence& evidence, const Selection& selection) {
  std::vector<BusIndex> plotted, unsettled;
  std::vector<BusIndex> crowded(evidence.absurd.begin(), evidence.absurd.end());
  StationIndex station = -1;
  Stations partners;
  selection.for_each_demoted([&](RowIndex channel) {
    if (!layout_.is_channel(channel)) return;
    const Meter& meter = layout_.meters[channel];
    if (selection.standing(channel) == Standing::disputed) crowded.push_back(meter.bus);
    if (!is_accused_unsigned(channel, selection)) return;
    if (selection.in_use(channel)) unsettled.push_back(meter.seen_bus);
    if (std::exchange(station, meter.station) != meter.station) partners = {};
    if (partners.several) return;
    for (const ChannelIndex viewer : layout_.viewers_of[meter.seen_bus]) {
      if (layout_.meters[viewer].station != station && is_accused_unsigned(viewer, selection))
        partners.add(layout_.meters[viewer].station);
    }
    if (partners.any()) unsettled.push_back(meter.bus);
    if (partners.several) plotted.push_back(meter.bus);
  });
  // A branch that is not as modelled gives the same readings as a liar at one of its ends.
  selection.for_each_switched([&](BranchIndex branch) {
    if (selection.branch(branch) == BranchState::in_doubt)
      unsettled.insert(unsettled.end(), {layout_.branches[branch].from, layout_.branches[branch].to});
  });
  if (contests_untied_) {
    allow_for_bends(plotted, crowd_fringe_lines, evidence, selection);
    allow_for_bends(unsettled, crowd_fringe_lines - 1, evidence, selection);
  }
  crowded.insert(crowded.end(), plotted.begin(), plotted.end());
  mark_around(layout_, crowded, near_crowd_hops, near_crowds_);
}

// What is left of such a bus's value is a liar's other readings, or zero injections that magnify any lie
// nearby.
void BusStates::find_seen_only_by_liars(const Selection& selection) {
  Flags accused(layout_.model->stations.size());
  std::vector<StationIndex> stations;
  selection.for_each_demoted([&](RowIndex channel) {
    if (layout_.is_channel(channel) && is_accused_unsigned(channel, selection) &&
        std::exchange(accused[layout_.meters[channel].station], 1) == 0)
      stations.push_back(layout_.meters[channel].station);
  });
  const auto is_sound = [&](ChannelIndex viewer) {
    return selection.in_use(viewer) && accused[layout_.meters[viewer].station] == 0;
  };
  for (const StationIndex station : stations) {
    const auto [first, last] = layout_.channels_of(station);
    for (ChannelIndex channel = first; channel < last; ++channel) {
      const BusIndex bus = layout_.meters[channel].seen_bus;
      if (std::ranges::none_of(layout_.viewers_of[bus], is_sound)) seen_only_by_liars_.push_back(bus);
    }
  }
}

// While several stations lie, a pocket that no test ties to a signed station may be all liars: gaps, or the
// exclusions themselves, have left nobody to contradict them. Its stations then vouch only for each other.
void BusStates::mark_adrift(const Evidence& evidence, const Selection& selection, Team& team) {
  adrift_.assign(layout_.bus_count, 0);
  beside_liars_.assign(layout_.bus_count, 0);
  seen_only_by_liars_.clear();
  least_sigmas_pu_.clear();
  if (selection.accused_stations() < 2) return;
  // With so many gaps, a bend can agree with its rim and meet no signed station that would object.
  const auto absent = [&](ChannelIndex channel) { return !selection.was_delivered(channel); };
  if (3 * std::ranges::count_if(layout_.signed_channels, absent) > std::ssize(layout_.signed_channels)) {
    std::ranges::fill(adrift_, 1);
    find_seen_only_by_liars(selection);
    return mark_beside_liars(evidence, selection);
  }

  Sieve<grid::DisjointSets::Pair> tested;
  team.run(4, [&](int task) {
    if (task == 0) mark_beside_liars(evidence, selection);
    if (task == 1) mark_near_crowds(evidence, selection);
    if (task == 2) find_seen_only_by_liars(selection);
    if (task == 3) list_tested_branches(layout_, evidence.full, selection, tested);
  });
  const auto links = tested.kept();
  for (auto& [from, to] : links) to = (beside_liars_[from] | beside_liars_[to]) == 0 ? to : from;
  grid::DisjointSets pockets(layout_.bus_count, links);
  Flags tied(layout_.bus_count);
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    tied[pockets.known_set_of(bus)] |= anchors(evidence.undisputed, bus) ? 1 : 0;
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    adrift_[bus] = signed_islands_[layout_.island[bus]] > tied[pockets.find(bus)] ? 1 : near_crowds_[bus];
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
  for (const BusIndex bus : buses) {
    double& quarrel = quarrels_pu[patches.find(bus)];
    if (determines(evidence.full, bus))
      quarrel =
          std::max(quarrel, std::abs(evidence.full.voltages_pu[bus] - evidence.signed_only.voltages_pu[bus]));
    // Behind a branch that may be open, with nothing else to show it, it may be dead or in another island.
    const auto is_switched = [&](const grid::BranchEnd& end) { return !selection.as_modelled(end.branch); };
    if (!determines(evidence.full, bus) && std::ranges::any_of(layout_.topology.ends_at(bus), is_switched))
      quarrel = std::max(quarrel, 2 * std::abs(states[bus].voltage_pu));
    for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
      const Meter& meter = layout_.meters[viewer];
      if (!selection.was_delivered(viewer) || !selection.was_delivered(meter.voltage)) continue;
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
  for (const BusIndex bus : buses) states[bus].bound_pu += quarrels_pu[patches.find(bus)];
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
                             : taps_.sigma_with_taps(bus, evidence.full.variances[bus])};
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
  if (stray_squared > square(stray_max_pu_) || beside_liars_[bus] != 0)
    state.sigma_pu = std::max(state.sigma_pu, std::sqrt(evidence.undisputed.variances[bus] + stray_squared));
  return state;
}

void BusStates::examine_unanchored(const solver::Problem& problem, const solver::Solution& full,
                                   const Selection& selection, Team& team) {
  std::ranges::transform(full.variances, unanchored_, wanted_.begin(),
                         [](double variance, std::uint8_t unanchored) {
                           return unanchored & static_cast<int>(variance <= square(observable_sigma_max_pu));
                         });
  witnesses_.examine(problem, full, selection, wanted_, team);
}

std::vector<BusState> BusStates::assess(const Evidence& evidence, bool test, Selection& selection,
                                        Team& team) {
  team.run(4, [&](int task) {
    if (task == 1) {
      witnesses_.summon(evidence.problem, selection, evidence.sole_paths, team);
      for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
        unanchored_[bus] = anchors(evidence.signed_only, bus) && is_proven(evidence.signed_only, bus) ? 0 : 1;
      examine_unanchored(evidence.problem, evidence.full, selection, team);
    }
    if (task == 0) mark_adrift(evidence, selection, team);
    if (task == 2) mark_flagged(evidence, selection, team);
    if (task == 2) mark_unsteady(evidence);
    if (task == 3) mark_dead(evidence, selection);
  });
  if (test && witnesses_.flag_contradicted(selection)) {
    team.run(2, [&](int task) {
      task == 0 ? mark_adrift(evidence, selection, team) : mark_flagged(evidence, selection, team);
    });
  }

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

  const bool checked = witnesses_.checked(bus) && adrift_[bus] == 0 && beside_liars_[bus] == 0 &&
                       empty_stubs_[bus] == 0 && unsteady_[bus] == 0;
  BusState state{.status = checked ? BusStatus::checked : BusStatus::unchecked,
                 .voltage_pu = evidence.full.voltages_pu[bus],
                 .sigma_pu = taps_.sigma_with_taps(bus, evidence.full.variances[bus])};
  if (state.sigma_pu > observable_sigma_max_pu) return {};
  // Signed readings that show the same bear that sensor out, as in an island that has lost its load.
  const bool is_borne_out = anchors(evidence.undisputed, bus) &&
                            std::norm(state.voltage_pu - evidence.undisputed.voltages_pu[bus]) <=
                                alarm_score * evidence.undisputed.variances[bus];
  if ((is_absurd && !is_borne_out) || rests_on_flagged_[bus] != 0) {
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
          contests_untied_
              ? !ties_.is_connected(bus) && !is_shown_connected(layout_, selection, problem, full, bus)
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

void BusStates::widen_doubtful_sigmas(std::span<BusState> states) const {
  const auto widen = [](BusState& state, double most_pu = observable_sigma_max_pu) {
    // With neither bound, both are NaN, and the largest sigma is left.
    const double sigma_pu = std::fmin(state.bound_pu, state.loose_bound_pu) / alarm_sigmas;
    state.sigma_pu = std::max(state.sigma_pu, std::fmin(sigma_pu, most_pu));
  };
  for (const auto& [bus, sigma_pu] : least_sigmas_pu_) {
    if (states[bus].status == BusStatus::unchecked)
      widen(states[bus], std::min(sigma_pu, observable_sigma_max_pu));
  }
  for (BusState& state : states) {
    if (state.status == BusStatus::contested) widen(state);
  }
  for (const BusIndex bus : seen_only_by_liars_) {
    if (states[bus].status == BusStatus::unchecked) widen(states[bus]);
  }
}

}  // namespace meridian::estimation
