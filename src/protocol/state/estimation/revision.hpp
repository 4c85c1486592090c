#pragma once

#include <cstdint>

namespace meridian::estimation {

// The method that made an estimate, named for the release that brought it in. These numbers are stored.
// Only the current one can be run.
enum class Revision : std::uint8_t {
  v0_2 = 2,  // Its bounds don't hold through every trip or short circuit.
  v0_3 = 3,  // It takes taps and shunts to stand as the model has them.
  v0_4 = 4,
  v0_5 = 5,
  v0_6 = 6,
  current = v0_6,
};

}  // namespace meridian::estimation
