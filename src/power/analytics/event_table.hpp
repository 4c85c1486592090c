#pragma once

#include "analytics/blind_spots.hpp"

namespace meridian::analytics {

// events.csv, in the order in which they began.
std::string event_table(std::vector<Event> events);
std::string blind_spot_table(std::span<const BlindSpot> spots);  // blind_spots.csv

}  // namespace meridian::analytics
