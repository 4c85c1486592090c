#pragma once

#include <map>

#include "analytics/tick.hpp"

namespace meridian::analytics {

// Whether flows that have changed by so much, by branch, could carry `power_pu` between these buses and
// others that want up to so much each. An unknown flow may have changed by any amount.
bool could_transfer(const Equipment& equipment, const Column& changes_pu, std::span<const BusIndex> buses,
                    std::map<BusIndex, float> wanted_pu, float power_pu);

}  // namespace meridian::analytics
