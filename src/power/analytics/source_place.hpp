#pragma once

#include "analytics/places.hpp"
#include "analytics/tone_fit.hpp"

namespace meridian::analytics {

struct SourcePlace {
  BusIndex bus = 0;
  bool has_rivals = false;       // Other buses would explain the readings about as well.
  std::vector<BusIndex> rivals;  // Those that have a generator or load, the likeliest first.
};

// Which generator or load of a place drives its swing. `swing_pu` is that of its whole injection.
SourcePlace place_source(const Equipment& equipment, const GridTones& tones, const Places& places,
                         BusIndex place, double swing_pu);

}  // namespace meridian::analytics
