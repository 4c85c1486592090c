#pragma once

#include "wire/frame_record.hpp"

namespace meridian::wire {

// Concentrators have no links to each other. So one that has lost the estimators learns through the stores
// whether another, which has not, is dialling its devices in vain. Only from release 0.5.
//
// To a store, it names the stations for which the sender waits, and holds for a few intervals. The store
// answers an empty one with those for which the others wait, in increasing order.
struct StandInWaits {
  static constexpr std::uint8_t kind = 0x2D;
  static constexpr Duration interval = 400ms;
  std::vector<StationId> stations;
  MERIDIAN_FIELDS(stations)
};

}  // namespace meridian::wire
