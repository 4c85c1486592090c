#pragma once

// A three-winding transformer is three branches to a bus of its own, its star.

#include "grid/network.hpp"

namespace meridian::grid {

constexpr std::int32_t first_star_number = 1'000'001;   // A RAW file's own buses have at most six digits.
constexpr std::string_view star_name_prefix = "Star ";  // Its buses and circuit follow.

inline bool is_star(const Bus& bus) {
  return bus.number >= first_star_number && bus.name.starts_with(star_name_prefix);
}

}  // namespace meridian::grid
