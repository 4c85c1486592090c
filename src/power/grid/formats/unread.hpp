#pragma once

// What every reader does with equipment that it can't read, or whose powers would cancel.

#include <span>

#include "grid/network.hpp"

namespace meridian::grid {

// The file has something at this bus whose current the model has neither an equation nor a range for.
void allow_any_current(Bus& bus);

struct PlacedLoad {
  std::int32_t place = 0;  // Loads with one place may come to share a bus.
  Complex power_pu;
};

// By load: it gives more than it takes, and shares its place. A bus's range follows from the sum of its
// loads, in which this one would hide the others, so it must become a generator.
std::vector<bool> find_netted_sources(std::span<const PlacedLoad> loads);

// It holds no voltage, and like a load it may double.
Generator generator_of_unknown_size(BusIndex bus, Complex power_pu, bool in_service = true);

}  // namespace meridian::grid
