#pragma once

// A coupler is an open switch between two of the model's buses. No meter reads one.

#include "grid/network.hpp"

namespace meridian::grid {

// Two voltages that differ by more show that a coupler between them is open. It allows for two meters within
// the standard, and their transformers.
constexpr float one_voltage_within_pu = 0.03F;

std::vector<std::pair<BusIndex, BusIndex>> couplers_of(const Network& network);

}  // namespace meridian::grid
