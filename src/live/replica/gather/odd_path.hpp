#pragma once

#include <algorithm>

#include "estimation/readings.hpp"

namespace meridian::estimator {

// The concentrator that has a part in every disagreement between copies, and with at least two others; or 0.
// If only one lies, it is that one. This decides whom a slot waits for, and never a value.
inline NodeId odd_path(const estimation::Readings& readings) {
  if (readings.rivals.empty()) return 0;
  const auto first_via = [&](const estimation::RivalCopy& rival) {
    return readings.stations[rival.station].via;
  };
  for (const NodeId suspect : {readings.rivals.front().via, first_via(readings.rivals.front())}) {
    NodeId partner = 0;
    bool has_several = false;
    const auto takes_part = [&](const estimation::RivalCopy& rival) {
      const NodeId other = rival.via == suspect ? first_via(rival) : rival.via;
      if (other != suspect && partner == 0) partner = other;
      has_several |= other != suspect && other != partner;
      return rival.via == suspect || first_via(rival) == suspect;
    };
    if (std::ranges::all_of(readings.rivals, takes_part) && has_several) return suspect;
  }
  return 0;
}

}  // namespace meridian::estimator
