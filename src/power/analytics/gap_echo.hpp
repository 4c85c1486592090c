#pragma once

#include <span>
#include <vector>

namespace meridian::analytics {

// Bridging the gaps in a swing makes tones at other frequencies, above all if the gaps recur. This says
// whether a tone is such an echo: the samples that were really read lack it, once their larger tones are
// taken out. Its frequency is in cycles for each sample.
bool is_echo_of_gaps(std::span<const float> bridged, const std::vector<bool>& is_read, double frequency);

}  // namespace meridian::analytics
