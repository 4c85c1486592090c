#pragma once

#include "estimation/selection.hpp"

namespace meridian::estimation {

// The unsigned stations to exclude for reading a live voltage and no current at all, once several such are
// contradicted from the other ends of their lines. Each zero would otherwise be taken for a trip, and so many
// trips for a grid that is falling apart. One or two are left to the other tests.
std::vector<StationIndex> find_mute_stations(const Layout& layout, std::span<const Complex> values_pu,
                                             std::span<const ChannelIndex> small_currents,
                                             const Selection& selection);

}  // namespace meridian::estimation
