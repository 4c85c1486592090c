#pragma once

#include "grid/network.hpp"

namespace meridian::grid {

// Gives a network of buses and branches its nodes and switches. A bus with five or more branches gets two
// bars: a breaker and a half from 300 kV, and otherwise a double bus with a closed coupler. The rest get a
// single bar, with a breaker for each feeder. Throws Error if the network has equipment already.
void add_substations(Network& network);

}  // namespace meridian::grid
