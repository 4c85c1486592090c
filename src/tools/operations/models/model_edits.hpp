#pragma once

// Edits of a model's stations, in memory. The results are not sealed. Every function throws Error.

#include <set>

#include "grid/model.hpp"

namespace meridian::operations {

// Those of `model` that `other` lacks.
std::set<StationId> stations_only_in(const grid::Model& model, const grid::Model& other);

void drop_stations(grid::Model& model, const std::set<StationId>& ids);

// With their channels and breakers. `source` may have another network, as rows go by bus numbers and
// circuits. A station that the model has already keeps its own rows.
void copy_stations(grid::Model& model, const grid::Model& source, const std::set<StationId>& ids);

// Throws if a station of `added` has its number in `model` too, but is another device or measures other
// things.
void require_same_stations(const grid::Model& model, const grid::Model& added);

// Does to `model` what made `after` of `before`: to its stations, their addresses and concentrators, and its
// cut.
void repeat_edit(grid::Model& model, const grid::Model& before, const grid::Model& after);

}  // namespace meridian::operations
