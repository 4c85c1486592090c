#include "estimation/status/quarrels.hpp"

#include <algorithm>
#include <ranges>

#include "estimation/full/error_sizes.hpp"
#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/signed/signed_state.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {
namespace {

constexpr int reach_hops = 3;
constexpr double quarrel_excess_min_pu = 0.5 * fault_current_min_pu;
constexpr double grave_shift_pu = alarm_sigmas * observable_sigma_max_pu;

// Each with a voltage of its own, so that its word doesn't hang on the estimate.
bool is_seen_by_two_stations(const Layout& layout, const Selection& selection, const ShownTies& ties,
                             BusIndex bus) {
  StationIndex first = -1;
  return std::ranges::any_of(layout.viewers_of[bus], [&](ChannelIndex viewer) {
    if (!selection.in_use(viewer) || layout.owners[viewer] == first) return false;
    const BranchIndex branch = layout.branch_of(viewer);
    if (!selection.in_use(layout.own_voltages[viewer]) ||
        (branch >= 0 && (!ties.carries_flow(branch) || layout.rows->weak_row(branch) >= 0)))
      return false;
    if (first < 0) first = layout.owners[viewer];
    return layout.owners[viewer] != first;
  });
}

// How far a reading that was left out puts the bus that it sees from the estimate. NaN if it has no value.
double miss_of(const Layout& layout, std::span<const Complex> voltages_pu, const Meter& meter,
               Complex reading_pu, std::optional<Complex> own_voltage_pu) {
  if (!meter.is_current()) return size_of(reading_pu - voltages_pu[meter.bus]);
  const EndModel& end = layout.end_model(meter);
  // Leaving a station out may have taken its own bus's value too, which mustn't silence its side.
  const bool is_dark = end.node == meter.bus && std::isnan(voltages_pu[end.node].real());
  const Complex near_pu = is_dark && own_voltage_pu ? *own_voltage_pu : voltages_pu[end.node];
  return size_of(end.per_current * reading_pu + end.per_voltage * near_pu - voltages_pu[end.far_node]);
}

// Adds a quarrel for the buses of each of these readings.
void find_misses(const Layout& layout, const Solved& solved, const Selection& selection,
                 std::span<const Complex> delivered_pu, std::span<const ChannelIndex> rejected,
                 std::vector<Quarrel>& found) {
  // An honest reading may itself be off by the standard's 1%.
  constexpr double own_error_pu = 0.01;
  prefetch_entries(rejected, layout.meters, delivered_pu);
  for (const ChannelIndex row : rejected) {
    if (layout.meters[row].is_current())
      solver::prefetch(&layout.end_model(layout.meters[row]).per_current, 0, 5);
  }
  for (const ChannelIndex row : rejected) {
    const Meter& meter = layout.meters[row];
    if (meter.is_current() && !selection.closed(meter.branch)) continue;
    const bool has_voltage = meter.voltage >= 0 && selection.was_delivered(meter.voltage);
    double miss_pu = miss_of(layout, solved.solution.voltages_pu, meter, delivered_pu[row],
                             has_voltage ? std::optional(delivered_pu[meter.voltage]) : std::nullopt);
    miss_pu = std::sqrt(square(miss_pu) + square(own_error_pu));
    const auto [first, last] = layout.channels_of(meter.station);
    const bool is_grave =
        miss_pu >= grave_shift_pu && std::ranges::any_of(std::views::iota(first, last),
                                                         [&](RowIndex own) { return selection.in_use(own); });
    for (const BusIndex bus : {meter.bus, meter.seen_bus}) found.push_back({bus, miss_pu, true, is_grave});
  }
}

// How far off the bus is if what it seems to draw beyond its limits goes into a short circuit on a line
// there.
double shift_by_excess(const Layout& layout, const InjectionModel& injections, const Solved& solved,
                       const Selection& selection, double model_error, BusIndex bus, Complex injection_pu) {
  const InjectionModel::Bus& limits = injections.buses[bus];
  if (!limits.is_balanced) return 0;
  double impedance_squared = 0;
  for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
    if (!selection.closed(end.branch)) continue;
    const EndModel& here = layout.end_model(end.branch, end.end);
    if (!layout.branches[end.branch].transformer)
      impedance_squared = std::max(impedance_squared, std::norm(here.per_current));
  }
  const double excess_pu = size_of(injection_pu - limits.range.nearest_to(injection_pu));
  if (!(excess_pu > quarrel_excess_min_pu)) return 0;
  const Balance balance = balance_at(layout, solved, selection, model_error, bus);
  return balance.is_whole && excess_pu > balance.sum.allowance_pu.real()
             ? excess_pu * std::sqrt(impedance_squared)
             : 0;
}

// The solve holds an idle branch's ends together. If it is really open, they are wrong by a gap that may
// well be too small for an alarm. Calls reach(bus, shift_pu) for each sign of such a gap.
void find_gaps_across(const Layout& layout, const Solved& solved, const ShownTies& ties,
                      std::span<const BranchIndex> idle, const auto& reach) {
  constexpr double telling_score = 6;
  constexpr double telling_gap_pu = 0.005;
  constexpr double noise_factor = 1.5;  // Noise may hide a third of a gap.
  const auto ask_voltages_at = [&](BusIndex bus) {
    if (!ties.is_read(bus)) return;
    for (const ChannelIndex viewer : layout.viewers_of[bus]) {
      if (layout.branch_of(viewer) >= 0) break;
      const double miss_pu = size_of(solved.solution.residuals_pu[viewer]);
      if (miss_pu > telling_gap_pu && residual_score(solved.problem, solved.solution, viewer) > telling_score)
        reach(bus, noise_factor * miss_pu);
    }
  };
  for (const BranchIndex branch : idle) {
    prefetch_entries(layout.currents_on[branch], layout.meters, solved.problem.variances,
                     solved.solution.residuals_pu, solved.solution.redundancies);
    solver::prefetch(&layout.end_model(branch, grid::End::from), 0, 2);
  }
  for (const BranchIndex branch : idle) {
    const FlowMisfit misfit = flow_misfit(layout, solved.problem, solved.solution, branch);
    for (const BusIndex bus : {layout.branches[branch].from, layout.branches[branch].to}) {
      if (misfit.gap_pu > telling_gap_pu && misfit.score > telling_score)
        reach(bus, noise_factor * misfit.gap_pu);
      // A zero injection at one end bears the meters out, and then only voltages show the gap.
      ask_voltages_at(bus);
      std::ranges::for_each(layout.neighbours_of[bus], ask_voltages_at);
    }
  }
}

}  // namespace

Quarrels::Quarrels(const Layout& layout, const InjectionModel& injections,
                   const BusInjections& solved_injections, const ShownTies& ties, double model_error)
    : layout_(layout),
      injections_(injections),
      solved_injections_(solved_injections),
      ties_(ties),
      model_error_(model_error),
      unseen_trips_(layout, ties),
      shifts_pu_(layout.bus_count) {}

std::vector<Quarrel> Quarrels::find_seeds(const Solved& solved, const Selection& selection,
                                          std::span<const Complex> delivered_pu, Team& team) const {
  std::vector<ChannelIndex> rejected;
  selection.for_each_demoted([&](RowIndex row) {
    if (layout_.is_channel(row) && !selection.in_use(row) && selection.was_delivered(row))
      rejected.push_back(row);
  });
  static_assert(BusInjections::listed_excess_pu < quarrel_excess_min_pu);
  constexpr int pieces = 4;
  std::vector<Quarrel> seeds;
  gather(team, pieces, 1, seeds, [&](std::size_t piece, std::vector<Quarrel>& found) {
    const auto own = [&](std::span<const std::int32_t> all) {
      return all.first(all.size() * (piece + 1) / pieces).subspan(all.size() * piece / pieces);
    };
    const auto note = [&](BusIndex bus, double shift_pu) { found.push_back({bus, shift_pu}); };
    find_misses(layout_, solved, selection, delivered_pu, own(rejected), found);
    for (const BusIndex bus : own(solved_injections_.in_excess()))
      note(bus, shift_by_excess(layout_, injections_, solved, selection, model_error_, bus,
                                solved_injections_[bus].injection_pu));
    find_gaps_across(layout_, solved, ties_, own(ties_.idle_branches()), note);
  });
  return seeds;
}

void Quarrels::spread(std::span<const Quarrel> seeds, const solver::Solution& solution,
                      const Selection& selection) {
  std::ranges::fill(shifts_pu_, 0);
  over_a_reading_.assign(layout_.bus_count, 0);
  grave_.assign(layout_.bus_count, 0);
  std::vector<Quarrel> ring;
  const auto reach = [&](const Quarrel& quarrel) {
    const BusIndex bus = quarrel.bus;
    over_a_reading_[bus] |= quarrel.is_over_a_reading ? 1 : 0;
    const bool is_news = quarrel.shift_pu > shifts_pu_[bus] || (quarrel.is_grave && grave_[bus] == 0);
    if (!is_news || shifts_pu_[bus] == well_seen || solution.variances[bus] == solver::absent) return;
    if (shifts_pu_[bus] == 0 && is_seen_by_two_stations(layout_, selection, ties_, bus)) {
      shifts_pu_[bus] = well_seen;
      return;
    }
    shifts_pu_[bus] = std::max(shifts_pu_[bus], quarrel.shift_pu);
    if (quarrel.is_grave) grave_[bus] = 1;
    ring.push_back(quarrel);
  };
  for (const Quarrel& seed : seeds) {
    solver::prefetch(&solution.variances[seed.bus]);
    prefetch_entries(layout_.viewers_of[seed.bus], layout_.owners, layout_.places, layout_.own_voltages);
  }
  std::ranges::for_each(seeds, reach);
  for (int hop = 0; hop < reach_hops; ++hop) {
    for (const Quarrel& from : std::exchange(ring, {})) {
      for (const BusIndex neighbour : layout_.neighbours_of[from.bus])
        reach({neighbour, from.shift_pu, over_a_reading_[from.bus] != 0, from.is_grave});
    }
  }
}

void Quarrels::find(const Solved& solved, const Selection& selection, std::span<const Complex> delivered_pu,
                    Team& team) {
  if (model_error_ == 0) return;
  side_by_side(
      team, [&] { spread(find_seeds(solved, selection, delivered_pu, team), solved.solution, selection); },
      [&] { unseen_trips_.find(solved, selection, team); });
  unseen_trips_.for_each_shift(
      [&](BusIndex bus, double shift_pu) { shifts_pu_[bus] = std::max(shifts_pu_[bus], shift_pu); });
}

void Quarrels::widen(BusIndex bus, BusState& state) const {
  if (!reaches(bus)) return;
  const double shift_pu = std::min(shifts_pu_[bus], furthest_from(state.voltage_pu));
  if (state.status != BusStatus::contested) {
    if (!(shift_pu / alarm_sigmas > state.sigma_pu)) return;
    state.status = grave_[bus] != 0 ? BusStatus::contested : BusStatus::unchecked;
    state.sigma_pu = shift_pu / alarm_sigmas;
  }
  state.loose_bound_pu += shift_pu;
}

bool Quarrels::explains_without_blame(BusIndex bus, double sigma_pu) const {
  return reaches(bus) && over_a_reading_[bus] == 0 && sigma_pu <= shifts_pu_[bus] / alarm_sigmas;
}

}  // namespace meridian::estimation
