#pragma once

// SCADA's word in the full solve. It only ever takes equations away, which is right whether or not SCADA is.

#include "estimation/injections/balance.hpp"
#include "estimation/injections/injection_model.hpp"
#include "estimation/switching/positions.hpp"

namespace meridian::estimation {

// After the breaker bits. A branch opens if it also reads as open, and stays as its current shows it if one
// flows. Otherwise it is in doubt. Called again after the tests, it follows the currents that they have
// named.
void hear_reports(const Layout& layout, const Positions& positions, std::span<const Complex> values_pu,
                  Selection& selection);

// Leaves out the voltage channels that are said to be in no bus, unless readings show them in theirs.
void leave_out_detached(const Positions& positions, std::span<const Complex> values_pu, Selection& selection);

// The reports that the solve contradicts: a current flows, the ends differ, or the buses at the ends can't
// balance without the branch.
std::vector<BranchIndex> overruled_reports(const Layout& layout, const InjectionModel& injections,
                                           const Positions& positions, const Solved& solved,
                                           const Selection& selection, std::span<const Complex> values_pu,
                                           double model_error);

// Calls the others open that are said to be. Their zero injections stay out, so this changes no solve.
void accept_reports(const Positions& positions, std::span<const BranchIndex> overruled, Selection& selection);

}  // namespace meridian::estimation
