#pragma once

#include <cstdint>

namespace meridian::estimation {

// The estimator's method, named for the release that brought it in. Earlier ones are kept so that their
// estimates can be worked out again, and for a site whose upgrade isn't finished. These numbers are stored.
enum class Revision : std::uint8_t {
  v0_2 = 2,  // Its bounds don't hold through every trip or short circuit.
  v0_3 = 3,  // It takes taps and shunts to stand as the model has them.
  v0_4 = 4,
  v0_5 = 5,
  current = v0_5,
};

}  // namespace meridian::estimation
