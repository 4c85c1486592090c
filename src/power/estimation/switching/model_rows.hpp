#pragma once

#include "estimation/analysis.hpp"

namespace meridian::estimation {

// A state of the analysis's restructured model, as one of the model itself. What was found of a section or a
// tie is said of the bus that it belongs to.
State in_model_rows(const Analysis& analysis, State state);

}  // namespace meridian::estimation
