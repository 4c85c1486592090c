#include "estimation/status/unseen_trips.hpp"

#include <map>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// A bus that no station sees, in one zero injection.
struct Exposure {
  RowIndex row;
  BusIndex bus;
  double admittance_pu;  // Its coefficient's size.
};

struct Shift {
  double size_pu = 0;
  RowIndex by = -1;
};

// Of the bus in the row, without one branch.
double admittance_of(const Layout& layout, const Solved& solved, RowIndex row, BusIndex bus,
                     std::optional<BranchIndex> without = {}) {
  Complex sum_pu;
  for (const solver::Term& term : layout.rows->terms(row)) {
    if (term.bus == bus && term.branch >= 0 && term.branch != without &&
        term.applies(solved.problem.branch_open))
      sum_pu += term.coefficient;
  }
  return size_of(sum_pu);
}

// The most by which the trip of one of the row's branches moves this bus, if that alone makes up for it.
double shift_by_trip(const Layout& layout, const Solved& solved, const ShownTies& ties, RowIndex row,
                     BusIndex bus) {
  constexpr double missed_score = 3 * alarm_score;  // Noise may hide an error of this score.
  const solver::Solution& solution = solved.solution;
  const double variance = std::max(solved.problem.variances[row], solver::zero_injection_variance_min);
  double most_pu = 0;
  for (const grid::BranchEnd& end : layout.topology.ends_at(layout.rows->bus_of(row))) {
    if (solved.problem.branch_open[end.branch] != 0 || ties.carries_flow(end.branch)) continue;
    const double flow_squared =
        std::norm(layout.end_model(end.branch, end.end).current_at(solution.voltages_pu));
    const double rest_squared = square(admittance_of(layout, solved, row, bus, end.branch));
    // Whether its only branch is closed is for is_fed_by_balances() to say.
    if (rest_squared > 0 && flow_squared * solution.redundancies[row] <= missed_score * variance)
      most_pu = std::max(most_pu, std::sqrt(flow_squared / rest_squared));
  }
  return most_pu;
}

}  // namespace

std::vector<Quarrel> shifts_by_unseen_trips(const Layout& layout, const Solved& solved, const ShownTies& ties,
                                            const Selection& selection) {
  constexpr int balances_in_a_row = 3;
  constexpr double margin = 1.25;  // For the errors of the readings themselves.
  const auto sees = [&](ChannelIndex viewer) {
    const Meter& meter = layout.meters[viewer];
    return selection.in_use(viewer) && selection.in_use(meter.voltage) &&
           (!meter.is_current() ||
            (ties.carries_flow(meter.branch) && layout.rows->weak_row(meter.branch) < 0));
  };
  std::vector<Exposure> exposures;
  std::map<BusIndex, Shift> shifts;
  const auto raise = [&](BusIndex bus, double size_pu, RowIndex row) {
    if (Shift& shift = shifts[bus]; size_pu > shift.size_pu) shift = {size_pu, row};
  };
  // An idle branch may be open. A bus that it alone ties down is then known only through a tap changer.
  for (const BranchIndex idle : ties.idle_branches()) {
    for (const BusIndex bus : {layout.branches[idle].from, layout.branches[idle].to}) {
      if (ties.is_read(bus) || std::ranges::any_of(layout.viewers_of[bus], sees)) continue;
      for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
        if (ties.carries_flow(end.branch)) raise(bus, layout.branches[end.branch].tap_reach, -1);
      }
    }
  }
  for (RowIndex row = layout.channel_count; row < layout.rows->size(); ++row) {
    const auto is_shown = [&](const grid::BranchEnd& end) { return ties.carries_flow(end.branch); };
    if (solved.solution.used[row] == 0 ||
        std::ranges::all_of(layout.topology.ends_at(layout.rows->bus_of(row)), is_shown))
      continue;
    const auto expose = [&](BusIndex bus) {
      if (ties.is_read(bus) || solved.solution.variances[bus] == solver::absent ||
          std::ranges::any_of(layout.viewers_of[bus], sees))
        return;
      const double admittance_pu = admittance_of(layout, solved, row, bus);
      if (admittance_pu == 0) return;
      exposures.push_back({row, bus, admittance_pu});
      raise(bus, margin * shift_by_trip(layout, solved, ties, row, bus), row);
    };
    expose(layout.rows->bus_of(row));
    std::ranges::for_each(layout.neighbours_of[layout.rows->bus_of(row)], expose);
  }
  // A bus that one zero injection has moved passes that on through the next.
  for (int round = 0; round < balances_in_a_row; ++round) {
    for (const Exposure& from : exposures) {
      const Shift shift = shifts[from.bus];
      if (shift.by < 0 || shift.by == from.row) continue;
      for (const Exposure& to : std::ranges::equal_range(exposures, from.row, {}, &Exposure::row))
        if (to.bus != from.bus)
          raise(to.bus, shift.size_pu * from.admittance_pu / to.admittance_pu, from.row);
    }
  }
  std::vector<Quarrel> found;
  found.reserve(shifts.size());
  for (const auto& [bus, shift] : shifts) found.push_back({bus, shift.size_pu});
  return found;
}

}  // namespace meridian::estimation
