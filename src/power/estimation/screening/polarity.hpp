#pragma once

#include "estimation/selection.hpp"
#include "estimation/signed/signed_state.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// How far the bus at the other end moves if a current is reversed.
double reversal_shift_pu(const Layout& layout, ChannelIndex current, Complex value_pu);

// A current that no other row can check gives its far bus a value, even if it is wired backwards. Only the
// case says which way it should flow, so one that flows just the other way is suspect. This finds those.
std::vector<ChannelIndex> find_unchecked_reversals(const Layout& layout, const solver::Problem& problem,
                                                   const solver::Solution& solution, Team& team);
// Flags those of them that would move a bus by more than its bound, or else its sigma, has room for.
void flag_harmful_reversals(const Layout& layout, std::span<const ChannelIndex> reversed,
                            const solver::Problem& problem, const solver::Solution& solution,
                            const SignedState& signed_state, Selection& selection);

// Power that really differs from the case's has to come from somewhere. True if another current that this
// station reads at this bus differs by half as much.
bool is_borne_out_beside(const Layout& layout, const solver::Problem& problem, ChannelIndex current);

}  // namespace meridian::estimation
