#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Readings show the bus's voltage, or that current flows to it. Any other value is only what the model would
// give it, and stays the same if the bus is cut off. One line is not enough if it may feed a short circuit.
bool is_tied_to_readings(const Layout& layout, std::span<const double> feeds, const Selection& selection,
                         const solver::Problem& problem, const solver::Solution& solution, BusIndex bus);

}  // namespace meridian::estimation
