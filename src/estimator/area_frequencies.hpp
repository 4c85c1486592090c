#pragma once

#include "estimator/slot_readings.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// By increasing area. A station counts in the area of its first channel's bus, if any of its channels was
// used. An area with no such station is left out.
std::vector<wire::AreaFrequency> area_frequencies(const SlotInput& input, const estimation::State& state);

}  // namespace meridian::estimator
