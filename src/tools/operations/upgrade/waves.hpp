#pragma once

#include <set>

#include "grid/model.hpp"

namespace meridian::operations {

// Those that each concentrator reads at present, by its name.
using PlainReaders = std::map<std::string, std::set<StationId>>;

// The stations that only one of them reads.
std::set<StationId> read_once(const PlainReaders& readers);

// An order in which to restart them all. No wave has two readers of one station, so a station with two is
// never unread. Sole readers come as early as they can.
std::vector<std::vector<std::string>> restart_waves(const PlainReaders& readers);

}  // namespace meridian::operations
