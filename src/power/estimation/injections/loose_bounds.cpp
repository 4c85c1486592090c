#include "estimation/injections/loose_bounds.hpp"

#include "estimation/analysis.hpp"

namespace meridian::estimation {

LooseBounds::LooseBounds(const Analysis& analysis, Team& team)
    : analysis_(analysis),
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

double LooseBounds::of(BusIndex bus, Complex value_pu) const {
  const BusIndex first_section = analysis_.base().layout.bus_count;
  const BusIndex unsplit = bus < first_section ? bus : analysis_.structure.sections[bus - first_section].bus;
  const double bound_pu = as_signed_.distance_max_pu(unsplit, value_pu);
  return branches_differ_ && as_estimated_.has_enclosed(bus)
             ? std::max(bound_pu, as_estimated_.distance_max_pu(bus, value_pu))
             : bound_pu;
}

}  // namespace meridian::estimation
