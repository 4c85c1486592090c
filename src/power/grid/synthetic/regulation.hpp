#pragma once

#include "grid/network.hpp"

namespace meridian::grid {

// States which taps, phase shifts and shunts of a generated grid can move, and how far. Each stays where the
// operating point has it, so the grid's admittances and its solution don't change.
void add_regulation(Network& network);

}  // namespace meridian::grid
