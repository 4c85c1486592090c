#pragma once

#include "analytics/event.hpp"

namespace meridian::analytics {

// events.csv, in the order in which they began.
std::string event_table(std::vector<Event> events);

}  // namespace meridian::analytics
