#pragma once

#include "site/site.hpp"

namespace meridian::site {

// How old the timestamp of a cell's newest estimate can be while its estimates count as flowing. The next is
// one frame later and has until the deadline, and a few skips are no outage.
inline Duration silence_max(const Settings& settings) {
  return Duration{1s} / settings.rate.per_second + std::max<Duration>(settings.deadline, 1s);
}

}  // namespace meridian::site
