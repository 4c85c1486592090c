#pragma once

#include "grid/network.hpp"

namespace meridian::simulation {

// Another snapshot of a model's grid, in the model's order of buses and branches.
struct SecondCase {
  grid::Network network;
  // How the snapshot's switching differs from the model's, whether or not `network` follows it.
  int switched_branches = 0;   // One that the snapshot doesn't list is open.
  int moved_branches = 0;      // With an end at another bus, as on the other bar of a substation.
  int newly_loaded_buses = 0;  // Zero injections of the model's that have a load or a running generator.
};

// Takes loads, generators, shunts, taps, phase shifts and impedances from `snapshot`, and `with_switching`
// its switching too. Buses are matched by number, and branches by their ends and impedance, in any order and
// from either end. Throws Error if the two aren't of one grid.
SecondCase match_case(const grid::Network& model, const grid::Network& snapshot, bool with_switching);

}  // namespace meridian::simulation
