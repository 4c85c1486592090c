#include "estimation/injections/loose_bounds.hpp"

#include "estimation/analysis.hpp"

namespace meridian::estimation {

LooseBounds::LooseBounds(const Analysis& analysis, Team& team)
    : analysis_(analysis),
      team_(team),
      as_signed_(analysis.base().layout, analysis.base().injections, team),
      as_estimated_(analysis.layout, analysis.injections, team) {
  std::vector<BusIndex> centres;
  for (const auto& move : analysis.structure.moves) centres.insert(centres.end(), {move.from, move.to});
  for (const auto& [first, second] : analysis.structure.said_joined)
    centres.insert(centres.end(), {first, second});
  Flags near;
  mark_around(analysis.layout, centres, 1, near);
  solver::for_each_flag(near, 1, [&](BusIndex bus) { rearranged_.push_back(bus); });
}

// A branch in doubt stays as modelled here. The full solve has it open.
void LooseBounds::enclose_as_signed(const SignedSolve& signed_solve, const Positions& positions) {
  Flags branch_open = positions.branches.open;
  branch_open.resize(analysis_.base().layout.branches.size());
  for (const auto& [branch, state] : signed_solve.switched_branches()) {
    if (state != BranchState::in_doubt) branch_open[branch] = state == BranchState::open ? 1 : 0;
  }
  as_signed_.enclose(signed_solve.state(), branch_open);
  is_estimated_stale_ = true;
}

void LooseBounds::enclose_as_estimated(const SignedSolve& signed_solve, const Positions& positions,
                                       Flags branch_open) {
  for (const auto& [branch, report] : positions.reports) {
    branch_open[branch] = 1 - positions.branches.open[branch];
  }
  branches_differ_ = !rearranged_.empty() || branch_open != as_signed_.branch_open();
  if (branches_differ_ &&
      (std::exchange(is_estimated_stale_, false) || branch_open != as_estimated_.branch_open()))
    as_estimated_.enclose(signed_solve.state(), branch_open, as_signed_.branch_open(), rearranged_);
}

void LooseBounds::fill(std::span<BusState> states) const {
  const BusIndex first_section = analysis_.base().layout.bus_count;
  team_.run_ranges(analysis_.layout.bus_count, 2048, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) {
      BusState& state = states[bus];
      if (state.status == BusStatus::unobservable || !std::isnan(state.bound_pu)) continue;
      const BusIndex unsplit =
          bus < first_section ? bus : analysis_.structure.sections[bus - first_section].bus;
      state.loose_bound_pu = as_signed_.distance_max_pu(unsplit, state.voltage_pu);
      if (branches_differ_ && as_estimated_.has_enclosed(bus))
        state.loose_bound_pu =
            std::max(state.loose_bound_pu, as_estimated_.distance_max_pu(bus, state.voltage_pu));
    }
  });
}

}  // namespace meridian::estimation
