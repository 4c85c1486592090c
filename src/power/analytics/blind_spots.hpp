#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// Buses whose values come too seldom for some kinds of event to be found there, or that were dark for a
// while.
struct BlindSpot {
  std::vector<Kind> kinds;       // A `limit` stands for those on the frequency and its rate of change.
  std::vector<BusNumber> buses;  // Ascending.
  MERIDIAN_FIELDS(kinds, buses)

  // Only darkness hides a trip, and it hides every kind.
  [[nodiscard]] bool is_dark() const { return std::ranges::count(kinds, Kind::line_trip) > 0; }
  bool operator==(const BlindSpot&) const = default;
};

BlindSpot dark_spot(std::vector<BusNumber> buses);

// By the last two seconds. No two have the same kinds.
std::vector<BlindSpot> find_blind_spots(const History& history);

// Adds to `spots` whatever it lacks of `more`.
void widen(std::vector<BlindSpot>& spots, std::span<const BlindSpot> more);

std::string describe(const BlindSpot& spot, const grid::Network& network);

}  // namespace meridian::analytics
