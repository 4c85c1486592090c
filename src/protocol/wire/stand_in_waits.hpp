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

// The sender reads these stations from devices that serve only their newest client, so another's call would
// end its connection. A store passes it on, with the sender in the place of the concentrator that it is for.
struct NewestOnly {
  static constexpr std::uint8_t kind = 0x7A;
  static constexpr Duration interval = 1s;
  NodeId concentrator = 0;
  std::vector<StationId> stations;  // In increasing order.
  MERIDIAN_FIELDS(concentrator, stations)
};

}  // namespace meridian::wire
