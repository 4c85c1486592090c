#include "estimation/status/unseen_trips.hpp"

#include <boost/container/small_vector.hpp>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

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

struct Trip {
  BranchIndex branch;
  double flow_squared;
};
using Trips = boost::container::small_vector<Trip, 8>;

// Those of the row's branches whose trip no current shows, and no test would.
Trips hidden_trips(const Layout& layout, const Solved& solved, const ShownTies& ties, RowIndex row) {
  constexpr double missed_score = 3 * alarm_score;  // Noise may hide an error of this score.
  const solver::Solution& solution = solved.solution;
  const double variance = std::max(solved.problem.variances[row], solver::zero_injection_variance_min);
  const auto terms = layout.rows->terms(row);
  Trips trips;
  // The row has each branch's current at hand, where the table of ends has it far off.
  for (std::size_t at = 1; at < terms.size(); at += 2) {
    const solver::Term &near = terms[at], &far = terms[at + 1];
    if (solved.problem.branch_open[near.branch] != 0 || ties.carries_flow(near.branch)) continue;
    const double flow_squared = std::norm(near.coefficient * solution.voltages_pu[near.node] +
                                          far.coefficient * solution.voltages_pu[far.node]);
    if (flow_squared * solution.redundancies[row] <= missed_score * variance)
      trips.push_back({near.branch, flow_squared});
  }
  return trips;
}

// The most by which one of those moves this bus, if that alone makes up for it.
double shift_by_trip(const Layout& layout, const Solved& solved, const Trips& trips, RowIndex row,
                     BusIndex bus) {
  double most_pu = 0;
  for (const auto [branch, flow_squared] : trips) {
    const double rest_squared = square(admittance_of(layout, solved, row, bus, branch));
    // Whether its only branch is closed is for is_fed_by_balances() to say.
    if (rest_squared > 0) most_pu = std::max(most_pu, std::sqrt(flow_squared / rest_squared));
  }
  return most_pu;
}

}  // namespace

bool UnseenTrips::is_unseen(BusIndex bus, const Selection& selection) const {
  // Only currents are in use at a bus that isn't read.
  const auto sees = [&](ChannelIndex viewer) {
    const BranchIndex branch = layout_.places[viewer];
    return selection.in_use(viewer) && ties_.carries_flow(branch) && layout_.rows->weak_row(branch) < 0 &&
           selection.in_use(layout_.own_voltages[viewer]);
  };
  return !ties_.is_read(bus) && std::ranges::none_of(layout_.viewers_of[bus], sees);
}

void UnseenTrips::expose(RowIndex row, const Solved& solved, const Selection& selection,
                         std::vector<Exposure>& found) const {
  constexpr double margin = 1.25;  // For the errors of the readings themselves.
  const BusIndex centre = layout_.rows->bus_of(row);
  const auto terms = layout_.rows->terms(row);
  solver::fetch_ahead(terms.data(), static_cast<int>(terms.size()));
  const auto is_shown = [&](const solver::Term& term) { return ties_.carries_flow(term.branch); };
  if (solved.solution.used[row] == 0 || std::ranges::all_of(terms.subspan(1), is_shown)) return;
  const Trips trips = hidden_trips(layout_, solved, ties_, row);
  const auto add = [&](BusIndex bus) {
    if (!is_unseen(bus, selection) || solved.solution.variances[bus] == solver::absent) return;
    if (const double admittance_pu = admittance_of(layout_, solved, row, bus); admittance_pu != 0)
      found.push_back({row, bus, admittance_pu, margin * shift_by_trip(layout_, solved, trips, row, bus)});
  };
  add(centre);
  std::ranges::for_each(layout_.neighbours_of[centre], add);
}

void UnseenTrips::raise(BusIndex bus, double size_pu, RowIndex row) {
  Shift& shift = shifts_[bus];
  if (!(size_pu > shift.size_pu)) return;
  if (shift.size_pu == 0) shifted_.push_back(bus);
  shift = {size_pu, row};
}

void UnseenTrips::find(const Solved& solved, const Selection& selection, Team& team) {
  constexpr int balances_in_a_row = 3;
  for (const BusIndex bus : shifted_) shifts_[bus] = {};
  shifted_.clear();
  // An idle branch may be open. A bus that it alone ties down is then known only through a tap changer.
  for (const BranchIndex idle : ties_.idle_branches()) {
    const auto [from, to] = layout_.rows->ends_of(idle);
    for (const BusIndex bus : {from, to}) {
      if (!is_unseen(bus, selection)) continue;
      for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
        if (ties_.carries_flow(end.branch)) raise(bus, layout_.branches[end.branch].tap_reach, -1);
      }
    }
  }
  gather(team, layout_.rows->size() - layout_.channel_count, 512, exposures_,
         [&](int at, std::vector<Exposure>& found) {
           expose(layout_.channel_count + at, solved, selection, found);
         });
  for (const Exposure& exposure : exposures_) raise(exposure.bus, exposure.shift_pu, exposure.row);
  // A bus that one zero injection has moved passes that on through the next.
  for (int round = 0; round < balances_in_a_row; ++round) {
    std::size_t first = 0;  // Of the row.
    for (std::size_t at = 0; at < exposures_.size(); ++at) {
      const Exposure& from = exposures_[at];
      if (exposures_[first].row != from.row) first = at;
      const Shift shift = shifts_[from.bus];
      if (shift.by < 0 || shift.by == from.row) continue;
      for (const Exposure& to : std::span(exposures_).subspan(first)) {
        if (to.row != from.row) break;
        if (to.bus != from.bus)
          raise(to.bus, shift.size_pu * from.admittance_pu / to.admittance_pu, from.row);
      }
    }
  }
}

}  // namespace meridian::estimation
