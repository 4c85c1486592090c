#pragma once

#include "estimation/injections/balance.hpp"
#include "estimation/status/bus_states.hpp"

namespace meridian::estimation {

// State::inner_voltages_pu, to go with the voltages of `buses`.
//
// The rows are linear because they leave out that a tap scales the current at its own end too. So the solve's
// flow can be off by as large a share as the tap has moved. This puts that right, now that the move is known.
//
// An end whose sigma is widened for liars withholds the flow.
std::vector<Complex> inner_voltages_of(const Layout& layout, const Solved& solved, const BusStates& grades,
                                       const Selection& selection, std::span<const BusState> buses,
                                       Team& team);

}  // namespace meridian::estimation
