#pragma once

#include <map>
#include <span>

#include "estimation/readings.hpp"

// A *sole path* is the concentrator that alone vouches for an unsigned station's frame, or 0 if there is
// none.
//
// A station with two paths seldom has one, and is listed if it does. A station with one path nearly always
// has one, and shares it with the others that prefer the same concentrator. So it is listed only if its sole
// path, 0 included, is not that of the last of those that was listed, in the model's order.
namespace meridian::estimation {

// `sole_paths` and `stations` are by station.
std::vector<LoneCopies> list_lone_copies(const grid::Model& model, std::span<const NodeId> sole_paths,
                                         std::span<const StationReading> stations);

// The reverse, from `listed`, which is by id. It means nothing for a station whose frame wasn't usable.
std::vector<NodeId> sole_paths_from(const grid::Model& model, const std::map<StationId, NodeId>& listed);

}  // namespace meridian::estimation
