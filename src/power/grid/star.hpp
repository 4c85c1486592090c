#pragma once

// A three-winding transformer is three branches to a bus of its own, its star.

#include "grid/network.hpp"

namespace meridian::grid {

constexpr std::int32_t first_star_number = 1'000'001;   // A RAW file's own buses have at most six digits.
constexpr std::string_view star_name_prefix = "Star ";  // Its buses and circuit follow.

// A star's name with its buses in increasing order, as a file may list them in any. Empty for any other bus.
std::string unit_of(const Bus& bus);

}  // namespace meridian::grid
