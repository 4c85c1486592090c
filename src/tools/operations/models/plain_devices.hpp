#pragma once

#include "base/error.hpp"
#include "grid/model.hpp"

namespace meridian::operations {

// Every frame of a plain device that is to be signed would be excluded. Throws Error.
inline void require_able_to_sign(const grid::Station& station) {
  if (!station.is_signed() || station.address.empty()) return;
  throw Error(
      "station {} is signed and has an address, but a plain device can't sign: empty its address and run "
      "`meridian agent` beside it, or set signed to no",
      station.id);
}

}  // namespace meridian::operations
