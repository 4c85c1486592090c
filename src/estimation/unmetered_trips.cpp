#include "estimation/unmetered_trips.hpp"

#include <algorithm>
#include <utility>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr double memory_s = 0.3;
constexpr Duration stale_after = 2s;
// How nearly the loads must have stayed, as shares of the flow that the model gives the branch.
constexpr double trip_share = 0.25;
constexpr double lasting_share = 0.5;

}  // namespace

UnmeteredTrips::UnmeteredTrips(const Layout& layout) : layout_(&layout) {
  for (BranchIndex branch = 0; branch < std::ssize(layout.branches); ++branch) {
    if (layout.currents_on[branch].empty()) memories_.push_back({branch});
  }
}

std::optional<UnmeteredTrips::Powers> UnmeteredTrips::powers_at(BranchIndex branch,
                                                                const solver::Solution& solution,
                                                                const Selection& selection) const {
  const BranchModel& model = layout_->branches[branch];
  const double variance = solution.variances[model.from] + solution.variances[model.to];
  if (!selection.closed(branch) || variance > square(anchored_sigma_max_pu)) return std::nullopt;
  Powers powers{.variance = model.series_squared * variance};
  for (const int side : {0, 1}) {
    const BusIndex bus = side == 0 ? model.from : model.to;
    const Complex voltage = solution.voltages_pu[bus];
    for (const grid::BranchEnd& end : layout_->topology.ends_at(bus)) {
      if (selection.branch(end.branch) == BranchState::open) continue;
      if (!selection.closed(end.branch) || solution.variances[end.far_bus] == solver::absent)
        return std::nullopt;
      const EndModel& at = layout_->end_model(end.branch, end.end);
      const Complex power =
          voltage * std::conj(at.own * voltage + at.mutual * solution.voltages_pu[end.far_bus]);
      (end.branch == branch ? powers.into_branch : powers.into_others).at(side) += power;
    }
  }
  return powers;
}

void UnmeteredTrips::update(Memory& memory, Instant time, Powers now) {
  Powers& lately = memory.lately;
  const auto loads_stayed = [&](double share) {
    return std::ranges::all_of(std::array{0, 1}, [&](int side) {
      return std::norm(now.into_others.at(side) - lately.into_others.at(side) - lately.into_branch.at(side)) <
             square(share) * std::norm(now.into_branch.at(side));
    });
  };
  const bool remembered = memory.seen + stale_after > time;
  const bool stepped =
      std::norm(now.into_branch[0] - lately.into_branch[0]) > alarm_score * (now.variance + lately.variance);
  const bool tripped =
      remembered && (memory.tripped ? loads_stayed(lasting_share) : stepped && loads_stayed(trip_share));
  const bool afresh = !remembered || tripped != memory.tripped;
  const double share = afresh ? 1 : std::min(to_seconds(time - memory.seen) / memory_s, 1.0);

  if (tripped) now.into_branch = {};
  for (const int side : {0, 1}) {
    lately.into_branch.at(side) += share * (now.into_branch.at(side) - lately.into_branch.at(side));
    lately.into_others.at(side) += share * (now.into_others.at(side) - lately.into_others.at(side));
  }
  lately.variance = square(1 - share) * lately.variance + square(share) * now.variance;
  memory.seen = time;
  if (std::exchange(memory.tripped, tripped) != tripped) memory.since = time;
}

void UnmeteredTrips::follow(Instant time, const solver::Solution& solution, const Selection& selection,
                            Team& team) {
  gather(team, static_cast<int>(memories_.size()), 256, suspects_, [&](int index, auto& found) {
    Memory& memory = memories_[index];
    const std::optional<Powers> now = powers_at(memory.branch, solution, selection);
    if (!now) return;
    update(memory, time, *now);
    if (memory.tripped) found.emplace_back(memory.branch, memory.since);
  });
}

std::vector<BranchIndex> UnmeteredTrips::suspects_at(Instant time) const {
  std::vector<BranchIndex> branches;
  for (const auto& [branch, since] : suspects_) {
    if (since <= time) branches.push_back(branch);
  }
  return branches;
}

}  // namespace meridian::estimation
