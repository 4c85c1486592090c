#include "estimation/screening/neighbour_test.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "estimation/limits.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {

NeighbourTest::NeighbourTest(const Layout& layout, Team& team)
    : layout_(layout),
      team_(team),
      sides_(layout, team),
      verdicts_(layout, sides_, conflicts_),
      disturbed_(layout.bus_count) {}

void NeighbourTest::sort_conflicts(std::span<const ViewPair> conflicts, const solver::Problem& problem,
                                   const Selection& selection) {
  // A view across an open line repeats the near bus's voltage. That is the line's fault, not a station's.
  const auto looks_open = [&](ChannelIndex channel) {
    if (std::norm(problem.values_pu[channel]) > layout_.idle_limits[channel]) return false;
    const BranchIndex branch = layout_.meters[channel].branch;
    return branch >= 0 && flow_on(layout_, selection, problem.values_pu, branch) == Flow::like_open;
  };
  std::vector<std::array<bool, 2>> open(conflicts.size());
  team_.run_ranges(static_cast<int>(conflicts.size()), 256, [&](int begin, int end) {
    for (int at = begin; at < end; ++at)
      open[at] = {looks_open(conflicts[at].first), looks_open(conflicts[at].second)};
  });
  conflicts_.clear();
  open_conflicts_.clear();
  for (std::size_t at = 0; at < conflicts.size(); ++at) {
    const ViewPair& pair = conflicts[at];
    if (open[at][0]) open_conflicts_.push_back(pair);
    if (open[at][1]) open_conflicts_.push_back({pair.second, pair.first});
    if (!open[at][0] && !open[at][1]) conflicts_.push_back(pair);
  }
  for (const ViewPair& pair : open_conflicts_) {
    if (!sides_.is_confirmed(pair.first, false)) sides_.set_aside(pair.first);
  }
}

// A trip, a fault or a swing changes the steps too. It shows between signed stations, which no forger can
// move, or as a branch that has just opened.
void NeighbourTest::mark_disturbed(std::span<const Sides::Jump> jumps, const UsualSteps& usual,
                                   const Selection& selection) {
  std::vector<BusIndex> centres;
  const auto add = [&](BranchIndex branch) {
    centres.insert(centres.end(), {layout_.branches[branch].from, layout_.branches[branch].to});
  };
  for (const Sides::Jump& jump : jumps) {
    if (jump.is_signed) add(jump.branch);
  }
  selection.for_each_switched([&](BranchIndex branch) {
    if (usual.lately_carried_flow(branch) || selection.closed(branch)) add(branch);
  });
  solver::for_each_difference(usual.open(), selection.words().open, add);
  for (const ViewPair& pair : open_conflicts_) {
    const BranchIndex branch = layout_.meters[pair.first].branch;
    if (!sides_.is_confirmed(pair.first, false) && usual.lately_carried_flow(branch)) add(branch);
  }
  // Several at once are a fault, a swing or an island, and reach further.
  constexpr std::size_t several_branches = 5;
  mark_around(layout_, centres, centres.size() / 2 >= several_branches ? 7 : 3, disturbed_);
}

bool NeighbourTest::is_misplaced(ChannelIndex channel) const {
  const Meter& meter = layout_.meters[channel];
  return divided_ && !meter.is_signed && sides_.view(channel).exists() && !sides_.is_trusted(meter.voltage) &&
         !verdicts_.of(meter.voltage).disturbed && sides_.fit_of_view(meter.voltage) < 0;
}

bool NeighbourTest::is_likely_fault(RowIndex row) const {
  const bool disturbed = disturbed_[layout_.rows->bus_of(row)] != 0;
  if (!layout_.is_channel(row)) return disturbed;
  return is_misplaced(row) || (!disturbed && is_odd_current(row));
}

bool NeighbourTest::is_odd_current(ChannelIndex channel) const {
  constexpr float odd_fit = -0.5F;
  return layout_.meters[channel].is_current() && sides_.view(channel).exists() &&
         sides_.fit_of_step(channel) < odd_fit;
}

// For a voltage that is alone on its side: is this one bad sensor, or is the whole station off?
bool NeighbourTest::only_voltage_is_wrong(ChannelIndex voltage, const solver::Problem& problem,
                                          const Selection& selection) const {
  constexpr double agreement_score = 6;
  constexpr double telling_power = 1e3;  // A turn of some ten degrees would be an alarm.
  bool rest_confirmed = false;
  const auto [first, last] = layout_.channels_of(station_of(voltage));
  for (ChannelIndex channel = first; channel < last; ++channel) {
    if (channel == voltage || !sides_.view(channel).exists()) continue;
    const Meter& meter = layout_.meters[channel];
    const Side& side = verdicts_.of(channel);
    // A wrong voltage shifts all of its currents' views alike, and no others.
    if (side.lost && &side != &verdicts_.of(voltage) &&
        (meter.voltage != voltage || sides_.is_sharp(channel)))
      return false;
    if (!meter.is_current()) {
      rest_confirmed |= sides_.is_confirmed(channel, true);
    } else if (meter.opposite >= 0 && station_of(meter.opposite) != meter.station) {
      const EndsComparison ends = compare_ends(layout_, selection, problem.values_pu, channel);
      if (ends.score > alarm_score) return false;
      // Only if the currents would have shown a turn as small as the least that views can.
      rest_confirmed |= ends.score < agreement_score && ends.power > telling_power * alarm_score;
    }
  }
  return rest_confirmed || !verdicts_.of(voltage).only_rotated;
}

// Among signed stations every loser counts as lone, as none is in a plot.
void NeighbourTest::take_out_lone_stations(const solver::Problem& problem, Reason reason, bool among_all,
                                           Selection& selection) const {
  // Decided before any is carried out, as the comparison of currents reads the selection.
  std::vector<ChannelIndex> lone_voltages;
  std::vector<StationIndex> stations;
  for (const ChannelIndex view : verdicts_.outsiders()) {
    const Side& side = verdicts_.of(view);
    if (!side.lost || layout_.meters[view].is_current() || (among_all && layout_.meters[view].is_signed))
      continue;
    if (side.is_behind_a_tap()) {
      selection.demote(view, Standing::flagged, Reason::model_mismatch);
    } else if (among_all && side.tellers > 1) {
      continue;
    } else if (side.voltages == 1 && side.tellers == 1 && only_voltage_is_wrong(view, problem, selection)) {
      lone_voltages.push_back(view);
    } else {
      stations.push_back(station_of(view));
    }
  }
  for (const StationIndex station : stations) selection.demote_station(station, Standing::excluded, reason);
  for (const ChannelIndex voltage : lone_voltages) selection.demote(voltage, Standing::excluded, reason);
}

// By station: it lies in step with others.
Flags NeighbourTest::find_plotters() const {
  Flags plotters(layout_.model->stations.size());
  for (const ChannelIndex view : verdicts_.outsiders()) {
    const Meter& meter = layout_.meters[view];
    const Side& side = verdicts_.of(view);
    if (!side.lost || side.tellers == 1 || side.is_behind_a_tap() || meter.is_signed ||
        plotters[meter.station] != 0)
      continue;
    plotters[meter.station] = static_cast<int>(
        meter.is_current() ? !verdicts_.of(meter.voltage).lost && sides_.fit_of_view(view) < doubtful_fit
                           : side.stations == 1 || !verdicts_.is_bystander(view));
  }
  // A false current on a short line hardly moves its view, but a zero injection can carry it onto a long one.
  std::vector<StationIndex> more;
  gather(team_, layout_.bus_count, 256, more, [&](BusIndex bus, std::vector<StationIndex>& found) {
    if (verdicts_.near_plots()[bus] == 0) return;
    for (const ChannelIndex view : layout_.viewers_of[bus]) {
      const Meter& meter = layout_.meters[view];
      if (meter.is_current() && !meter.is_signed && plotters[meter.station] == 0 &&
          sides_.view(view).exists() && !verdicts_.of(meter.voltage).lost &&
          sides_.fit_of_step(view) < false_fit)
        found.push_back(meter.station);
    }
  });
  for (const StationIndex station : more) plotters[station] = 1;
  return plotters;
}

// At the rim of a bend they have to tell the truth about the buses outside, so the channels that fit there
// are only flagged.
void NeighbourTest::take_out_plotters(const Flags& plotters, Selection& selection) const {
  solver::for_each_set(std::as_bytes(std::span(plotters)), [&](StationIndex station) {
    const auto [first, last] = layout_.channels_of(station);
    for (ChannelIndex channel = first; channel < last; ++channel) {
      const Meter& meter = layout_.meters[channel];
      const bool fits = sides_.view(channel).exists() && sides_.is_trusted(channel) &&
                        sides_.is_trusted(meter.voltage) &&
                        (!meter.is_current() || sides_.fit_of_step(channel) > 0);
      selection.demote(channel, fits ? Standing::flagged : Standing::excluded,
                       Reason::contradicts_neighbours);
    }
  });
}

void NeighbourTest::flag_sides(Selection& selection) const {
  for (const ChannelIndex view : verdicts_.outsiders()) {
    const Meter& meter = layout_.meters[view];
    const Side& side = verdicts_.of(view);
    if (side.lost || meter.is_signed) continue;
    if (side.flagged && !meter.is_current())
      selection.demote_station(meter.station, Standing::flagged, Reason::contradicts_neighbours);
    if (side.jumped && !verdicts_.is_bystander(view))
      selection.demote_station(meter.station, Standing::flagged, Reason::sudden_change);
  }
}

bool NeighbourTest::is_acquitted(StationIndex station, const Selection& selection) const {
  const auto [first, last] = layout_.channels_of(station);
  for (ChannelIndex channel = first; channel < last; ++channel) {
    if (!sides_.view(channel).exists()) continue;
    if ((selection.is_accused(channel) && selection.reason(channel) != Reason::quarantined) ||
        !sides_.is_trusted(channel) ||
        (layout_.meters[channel].is_current() && sides_.fit_of_step(channel) < doubtful_fit))
      return false;
  }
  return true;
}

HeldBends NeighbourTest::judge_held_bends(const Culprits& quarantined) const {
  int held = 0;
  int apart = 0;
  for (std::size_t at = 0; at < quarantined.rows.size(); ++at) {
    const RowIndex row = quarantined.rows[at];
    if (quarantined.grounds[at] != Reason::impossible_injection || !sides_.view(row).exists()) continue;
    ++held;
    apart += sides_.is_trusted(row) ? 0 : 1;
  }
  if (quarantined.bends != HeldBends::apart) return 3 * apart > held ? HeldBends::apart : HeldBends::unseen;
  return 20 * apart < held ? HeldBends::ended : held > 0 ? HeldBends::apart : HeldBends::unseen;
}

// If honest stations had to serve out their term, a forger could keep them out by lying now and then.
void NeighbourTest::take_out_quarantined(const Culprits& quarantined, Selection& selection) {
  held_bends_ = judge_held_bends(quarantined);
  for (std::size_t at = 0; at < quarantined.rows.size(); ++at) {
    const RowIndex row = quarantined.rows[at];
    const Reason ground = quarantined.grounds[at];
    if (!selection.in_use(row) || (ground == Reason::impossible_injection && held_bends_ == HeldBends::ended))
      continue;
    if (ground == Reason::contradicts_neighbours && layout_.is_channel(row) && is_trusted(row) &&
        is_acquitted(station_of(row), selection)) {
      acquitted_.push_back(row);
    } else {
      selection.demote(row, Standing::excluded, Reason::quarantined);
    }
  }
}

// By station.
std::vector<Stations> NeighbourTest::list_opponents() const {
  std::vector<Stations> opponents(layout_.model->stations.size());
  for (const auto [first, second] : conflicts_) {
    if (layout_.meters[first].is_signed && layout_.meters[second].is_signed) continue;
    opponents[station_of(first)].add(station_of(second));
    opponents[station_of(second)].add(station_of(first));
  }
  return opponents;
}

// Signed data that nothing backs, and currents that were the only witness.
void NeighbourTest::name_accusers(std::span<const Stations> opponents, Selection& selection) const {
  const auto supported = [&](StationIndex station) {
    const auto [first, last] = layout_.channels_of(station);
    for (ChannelIndex channel = first; channel < last; ++channel) {
      if (sides_.is_confirmed(channel, true)) return true;
    }
    return false;
  };
  verdicts_.for_each_conflict([&](ChannelIndex own, ChannelIndex other) {
    if (!selection.in_use(own)) return;
    const Meter& meter = layout_.meters[own];
    const Side& rival = verdicts_.of(other);
    if (rival.only_taps || layout_.meters[other].is_signed) return;
    if (rival.lost && (rival.accusers.several || opponents[station_of(other)].several)) return;
    if (meter.is_signed && !rival.lost && is_near_plot(meter.seen_bus))
      selection.demote_station(station_of(other), Standing::excluded, Reason::contradicts_signed);
    // Once its opponent is out, a signed reading does no harm in the full solve.
    const auto [standing, reason] = selection.in_use(other) && selection.in_use(layout_.meters[other].voltage)
                                        ? std::pair{Standing::disputed, Reason::contradicts_neighbours}
                                        : std::pair{Standing::flagged, Reason::sole_witness};
    if (meter.is_signed && !supported(meter.station)) {
      selection.demote_station(meter.station, standing, reason);
    } else if ((!rival.lost && suspected_[other] == 0) || sides_.is_confirmed(own, true)) {
      return;
    } else if (meter.is_signed && !meter.is_current()) {
      selection.demote(own, standing, reason);
    } else if (meter.is_signed ||
               (meter.is_current() && rival.voltages > 0 && sides_.fit_of_step(own) < -doubtful_fit)) {
      selection.demote(own, Standing::flagged, Reason::sole_witness);
    }
  });
}

void NeighbourTest::blame_taps(Selection& selection) const {
  verdicts_.for_each_conflict([&](ChannelIndex own, ChannelIndex other) {
    if (!verdicts_.of(own).only_taps || !selection.in_use(own) || !selection.in_use(other)) return;
    for (const ChannelIndex channel : {own, other}) {
      const BranchIndex branch = layout_.meters[channel].branch;
      if (branch >= 0 && layout_.branches[branch].transformer && !sides_.is_confirmed(channel, false))
        selection.set_branch(branch, BranchState::in_doubt);
    }
  });
}

// Conflicts between views that are both still trusted. One bad sensor spoils one view; a branch that is not
// as modelled spoils the views across it from both ends, and no others.
void NeighbourTest::blame_branches(const solver::Problem& problem, Selection& selection) const {
  const auto in_use = [&](ChannelIndex channel) {
    return selection.in_use(channel) && selection.in_use(layout_.meters[channel].voltage);
  };
  for (const auto [across, other] : open_conflicts_) {
    if (!in_use(across) || !in_use(other) || sides_.is_confirmed(across, false)) continue;
    selection.set_branch(layout_.meters[across].branch, BranchState::open);
    if (layout_.is_usually_loaded(layout_.meters[across].branch)) continue;
    // The branch may instead be closed and idle, and a voltage that nobody confirms be wrong.
    for (const ChannelIndex view : {across, other}) {
      if (verdicts_.of(layout_.meters[view].voltage).voltages == 1)
        selection.demote(layout_.meters[view].voltage, Standing::flagged, Reason::branch_in_doubt);
    }
  }

  std::map<BusIndex, std::set<BusIndex>> spoiled;  // The far buses of each bus's spoiled views.
  std::set<ChannelIndex> suspects;
  for (const auto [first, second] : conflicts_) {
    if (!in_use(first) || !in_use(second)) continue;
    for (const ChannelIndex channel : {first, second}) {
      const Meter& meter = layout_.meters[channel];
      if (!meter.is_current() || sides_.is_confirmed(channel, false)) continue;
      suspects.insert(channel);
      spoiled[meter.bus].insert(meter.seen_bus);
    }
  }
  for (const ChannelIndex channel : suspects) {
    const Meter& meter = layout_.meters[channel];
    if (suspects.contains(meter.opposite) && spoiled[meter.bus].size() == 1 &&
        spoiled[meter.seen_bus].size() == 1 && problem.branch_open[meter.branch] == 0) {
      selection.set_branch(meter.branch, BranchState::in_doubt);
    }
  }
}

// What is left of a lost side with no voltage in it, once the branches have had their share of the blame.
void NeighbourTest::blame_currents(Selection& selection) const {
  for (const ChannelIndex view : verdicts_.outsiders()) {
    const Meter& meter = layout_.meters[view];
    const Side& side = verdicts_.of(view);
    if (side.lost && side.voltages == 0 && !meter.is_signed && selection.closed(meter.branch) &&
        (side.accusers.several || !side.accusers.any()) && sides_.fit_of_view(view) < doubtful_fit)
      selection.demote(view, Standing::excluded, Reason::contradicts_neighbours);
  }
}

void NeighbourTest::among_signed(const solver::Problem& problem, Selection& selection) {
  const std::vector<ViewPair>& conflicts = sides_.compare(problem);
  sort_conflicts(conflicts, problem, selection);
  if (conflicts.empty()) return;
  sides_.divide_by_agreement();
  verdicts_.examine_conflicts();
  verdicts_.vote();
  take_out_lone_stations(problem, Reason::outvoted_by_signed, false, selection);
  blame_taps(selection);
  blame_branches(problem, selection);
}

void NeighbourTest::among_all(const solver::Problem& problem, const UsualSteps& usual,
                              const Culprits& quarantined, Selection& selection) {
  const std::vector<ViewPair>& conflicts = sides_.compare(problem);
  team_.run(2, [&](int task) {
    if (task == 0) return sort_conflicts(conflicts, problem, selection);
    suspected_.assign(layout_.rows->size(), 0);
    for (const RowIndex row : quarantined.rows) suspected_[row] = 1;
    sides_.handicap(quarantined.rows, suspected_);
  });
  const bool has_suspects = !conflicts.empty() || !quarantined.rows.empty();
  const auto& jumps = sides_.link(usual, selection, has_suspects);
  mark_disturbed(jumps, usual, selection);
  // One jump alone is a plant or a sensor, and cuts off too little to be flagged.
  divided_ = has_suspects || jumps.size() > 1;
  acquitted_.clear();
  held_bends_ = HeldBends::unseen;
  if (!divided_) return;

  std::vector<Stations> opponents;
  side_by_side(
      team_, [&] { sides_.divide_by_fit(conflicts_, selection); }, [&] { verdicts_.examine_conflicts(); },
      [&] { opponents = list_opponents(); });
  verdicts_.judge(jumps, suspected_, disturbed_);
  Flags plotters;
  side_by_side(
      team_, [&] { take_out_lone_stations(problem, Reason::contradicts_neighbours, true, selection); },
      [&] { plotters = find_plotters(); });
  take_out_plotters(plotters, selection);
  flag_sides(selection);
  take_out_quarantined(quarantined, selection);
  blame_taps(selection);
  name_accusers(opponents, selection);
  blame_branches(problem, selection);
  blame_currents(selection);
}

}  // namespace meridian::estimation
