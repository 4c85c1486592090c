#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// What readings show of a bus's connection to the grid.
enum class Tie : std::uint8_t {
  none,      // Its value is only what the model would give it, and would stay the same if it were cut off.
  doubtful,  // A current flows towards it by one way, but a short circuit there could be taking that.
  sound      // Its voltage is read, or a current flows to it.
};

// A reading of its voltage is in use.
bool is_read(const Layout& layout, const Selection& selection, BusIndex bus);

// `spurs` are spur_widths().
Tie tie_of(const Layout& layout, std::span<const std::int32_t> spurs, const Selection& selection,
           const solver::Problem& problem, const solver::Solution& solution, BusIndex bus);

}  // namespace meridian::estimation
