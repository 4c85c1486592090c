#include "estimation/status/tap_floors.hpp"

#include <algorithm>
#include <utility>

#include "estimation/inner_nodes.hpp"

namespace meridian::estimation {

void TapFloors::find(const solver::Problem& problem, const solver::Solution& solution,
                     solver::FlagsView is_sharp) {
  std::ranges::fill(sigmas_pu_, 0);
  Flags is_done(is_sharp.begin(), is_sharp.begin() + layout_.bus_count);
  std::vector<BusIndex> patch;
  for (BusIndex first = 0; first < layout_.bus_count; ++first) {
    if (std::exchange(is_done[first], 1) != 0) continue;
    // The patch's level is a mean of what the taps round it say, weighted as the solve weighs them.
    double weight = 0;
    double weighted_sigmas = 0;
    patch.assign(1, first);
    for (std::size_t next = 0; next < patch.size(); ++next) {
      for (const grid::BranchEnd& end : layout_.topology.ends_at(patch[next])) {
        if (problem.branch_open[end.branch] != 0) continue;
        const RowIndex weak_row = layout_.rows->weak_row(end.branch);
        if (weak_row < 0) {
          if (std::exchange(is_done[end.far_bus], 1) == 0) patch.push_back(end.far_bus);
        } else if (solution.redundancies[weak_row] >= solver::redundancy_min) {
          weight += 1 / problem.variances[weak_row];
          weighted_sigmas +=
              sigma_for_reach(layout_.branches[end.branch].tap_reach) / problem.variances[weak_row];
        }
      }
    }
    for (const BusIndex bus : patch) sigmas_pu_[bus] = weight > 0 ? weighted_sigmas / weight : 0;
  }
}

}  // namespace meridian::estimation
