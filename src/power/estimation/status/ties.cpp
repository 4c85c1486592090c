#include "estimation/status/ties.hpp"

#include <algorithm>
#include <optional>

#include "estimation/limits.hpp"
#include "estimation/topology/branch_states.hpp"
#include "estimation/topology/hidden_faults.hpp"

namespace meridian::estimation {
namespace {

constexpr double flow_error = 0.1;  // Five sigmas of an estimated flow, as a share of it.

// The zero injection at a neighbour would fail without this flow, or meters leave it no other way to go.
bool balance_shows(const Layout& layout, const Selection& selection, const solver::Problem& problem,
                   const solver::Solution& solution, BusIndex bus, BusIndex neighbour, double flow_squared) {
  const RowIndex row = layout.rows->zero_injection_row(neighbour);
  if (row < 0 || solution.used[row] == 0) return false;
  const double score = flow_squared / std::max(problem.variances[row], solver::zero_injection_variance_min);
  if (score * solution.redundancies[row] > alarm_score) return true;
  return score > alarm_score &&
         std::ranges::all_of(layout.topology.ends_at(neighbour), [&](const grid::BranchEnd& end) {
           return end.far_bus == bus ||
                  flow_on(layout, selection, problem.values_pu, end.branch) != Flow::unmeasured;
         });
}

}  // namespace

bool is_read(const Layout& layout, const Selection& selection, BusIndex bus) {
  for (const ChannelIndex viewer : layout.viewers_of[bus]) {
    if (layout.meters[viewer].is_current()) break;
    if (selection.in_use(viewer)) return true;
  }
  return false;
}

Tie tie_of(const Layout& layout, std::span<const std::int32_t> spurs, const Selection& selection,
           const solver::Problem& problem, const solver::Solution& solution, BusIndex bus) {
  if (is_read(layout, selection, bus)) return Tie::sound;
  // Ways that may feed a short circuit. The unmetered branches from one neighbour are one way.
  std::optional<std::pair<BusIndex, BranchIndex>> doubtful;
  for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
    if (problem.branch_open[end.branch] != 0) continue;
    const EndModel& far = layout.end_model(end.branch, grid::opposite(end.end));
    const Complex far_pu = solution.voltages_pu[end.far_bus];
    const Complex current = far.own * far_pu + far.mutual * solution.voltages_pu[bus];
    const double flow_squared = std::min(std::norm(current), std::norm(current - far.when_far_open * far_pu));
    const Flow flow = flow_on(layout, selection, problem.values_pu, end.branch);
    if (flow == Flow::unmeasured
            ? !balance_shows(layout, selection, problem, solution, bus, end.far_bus, flow_squared)
            : flow != Flow::flowing)
      continue;
    const grid::BranchEnd way{end.branch, grid::opposite(end.end), bus};
    const HiddenFault fault =
        hidden_fault_on(layout, spurs, {&way, 1},
                        {.voltage_pu = far_pu,
                         .current_pu = current,
                         .current_error_pu = flow_error * size_of(current),
                         .lowest_voltage_pu = lowest_between(far_pu, solution.voltages_pu[bus]),
                         .is_read = flow != Flow::unmeasured});
    const std::pair name{end.far_bus, flow == Flow::unmeasured ? -1 : end.branch};
    if (fault == HiddenFault::ruled_out || (doubtful && *doubtful != name)) return Tie::sound;
    doubtful = name;
  }
  return doubtful ? Tie::doubtful : Tie::none;
}

}  // namespace meridian::estimation
