#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Whether readings leave a current over at zero injections that flows to the bus, and that no open branch
// could draw. They would then be different if it were cut off. No current is worked out from two voltages, as
// that takes its branch to be closed.
bool is_fed_by_balances(const Layout& layout, const solver::Problem& problem,
                        const solver::Solution& solution, BusIndex bus);

}  // namespace meridian::estimation
