#pragma once

// Mistakes in a new model's channels that its tables alone don't show. Both throw Error.

#include "grid/model.hpp"

namespace meridian::operations {

// A name such as "CB1 + CB2" would match nothing in a frame. Rows that `present` has already are let be, so
// that one which an older release let in holds up no other change.
void require_no_sums(const grid::Model& model, const grid::Model& present = {});

// Stars are numbered in a case's order, so a row that names one by its number can pass to another
// transformer.
void require_same_stars(const grid::Model& model, const grid::Model& present);

}  // namespace meridian::operations
