#pragma once

#include "estimation/readings.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

// Another station sees the same bus, and no test has anything against either view.
bool is_borne_out(const Layout& layout, const Selection& selection, ChannelIndex channel);
// That holds for one of its channels.
bool agrees_with_a_neighbour(const Layout& layout, const Selection& selection, StationIndex station);

}  // namespace meridian::estimation
