#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Whether this timestamp's readings would be different if the bus were cut off: its voltage is read, or a
// current flows to it that no open branch could draw. That current is read too, or is what readings leave
// over at zero injections. None is worked out from two voltages, as that takes its branch to be closed.
bool is_shown_connected(const Layout& layout, const Selection& selection, const solver::Problem& problem,
                        const solver::Solution& solution, BusIndex bus);

}  // namespace meridian::estimation
