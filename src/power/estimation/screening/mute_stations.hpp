#pragma once

#include "estimation/selection.hpp"

namespace meridian::estimation {

// Excludes the unsigned stations that read a live voltage and no current at all, once several such are
// contradicted from the other ends of their lines. Each zero would otherwise be taken for a trip, and so many
// trips for a grid that is falling apart. One or two are left to the other tests.
void exclude_mute_stations(const Layout& layout, std::span<const Complex> values_pu,
                           std::span<const ChannelIndex> small_currents, Selection& selection);

}  // namespace meridian::estimation
