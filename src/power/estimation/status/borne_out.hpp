#pragma once

#include "estimation/readings.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

// Another station sees the same bus, and no test has anything against either view. Its view doesn't count if
// it rests on one of the `unmoved`, which are in increasing order.
bool is_borne_out(const Layout& layout, const Selection& selection, ChannelIndex channel,
                  std::span<const UnmovedChannel> unmoved = {});
// That holds for one of its channels.
bool agrees_with_a_neighbour(const Layout& layout, const Selection& selection, StationIndex station,
                             std::span<const UnmovedChannel> unmoved = {});

// Readings that have been frozen for long enough to matter would have turned away from a neighbour's, unless
// those froze with them. These are the ones that no chain of agreeing stations ties to any other reading.
std::vector<UnmovedChannel> not_borne_out(const Layout& layout, const Selection& selection,
                                          std::span<const UnmovedChannel> unmoved);

}  // namespace meridian::estimation
