#pragma once

#include <cstdint>

#include "grid/network.hpp"

namespace meridian::grid {

constexpr int generated_buses_min = 100;
constexpr int generated_buses_max = 250'000;

// A synthetic transmission grid with exactly this many buses, the same for the same seed. Its stored
// voltages are its AC power flow's solution. Above 30,000 buses it is three unsynchronised grids, and
// above 150,000 one for every 50,000.
// Throws Error for a size outside the limits.
Network generate_network(int buses, std::uint64_t seed);

// Told by the names of its first and last bus.
bool is_generated(const Network& network);

}  // namespace meridian::grid
