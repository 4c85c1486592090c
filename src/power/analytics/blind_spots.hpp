#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// Buses that have values, but too seldom for some kinds of event to be found there.
struct BlindSpot {
  std::vector<Kind> kinds;       // A `limit` stands for those on the frequency and its rate of change.
  std::vector<BusNumber> buses;  // Ascending.
  MERIDIAN_FIELDS(kinds, buses)

  bool operator==(const BlindSpot&) const = default;
};

// By the last two seconds. No two have the same kinds.
std::vector<BlindSpot> find_blind_spots(const History& history);

// Adds to `spots` whatever it lacks of `more`.
void widen(std::vector<BlindSpot>& spots, std::span<const BlindSpot> more);

std::string describe(const BlindSpot& spot);

}  // namespace meridian::analytics
