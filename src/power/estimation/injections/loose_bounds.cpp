#include "estimation/injections/loose_bounds.hpp"

namespace meridian::estimation {

LooseBounds::LooseBounds(const Layout& layout, const InjectionModel& model, Team& team)
    : layout_(layout), team_(team), as_signed_(layout, model, team), as_estimated_(layout, model, team) {}

// A branch in doubt stays as modelled here. The full solve has it open.
Flags LooseBounds::open_as_signed(const SignedSolve& signed_solve) const {
  Flags branch_open = layout_.rows->out_of_service();
  for (const auto& [branch, state] : signed_solve.switched_branches()) {
    if (state != BranchState::in_doubt) branch_open[branch] = state == BranchState::open ? 1 : 0;
  }
  return branch_open;
}

void LooseBounds::enclose_as_signed(const SignedSolve& signed_solve) {
  as_signed_.enclose(signed_solve.state(), open_as_signed(signed_solve));
  is_estimated_stale_ = true;
}

void LooseBounds::enclose_as_estimated(const SignedSolve& signed_solve, const Flags& branch_open) {
  branches_differ_ = branch_open != as_signed_.branch_open();
  if (branches_differ_ &&
      (std::exchange(is_estimated_stale_, false) || branch_open != as_estimated_.branch_open()))
    as_estimated_.enclose(signed_solve.state(), branch_open, as_signed_.branch_open());
}

void LooseBounds::fill(std::span<BusState> states) const {
  team_.run_ranges(layout_.bus_count, 2048, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) {
      BusState& state = states[bus];
      if (state.status == BusStatus::unobservable || !std::isnan(state.bound_pu)) continue;
      state.loose_bound_pu = as_signed_.distance_max_pu(bus, state.voltage_pu);
      if (branches_differ_ && as_estimated_.has_enclosed(bus))
        state.loose_bound_pu =
            std::max(state.loose_bound_pu, as_estimated_.distance_max_pu(bus, state.voltage_pu));
    }
  });
}

}  // namespace meridian::estimation
