#pragma once

#include "grid/arrangement.hpp"

namespace meridian::grid {

// The model with that structure, for solvers only: it is not sealed, and has no equipment. All its rows keep
// their indices, and the sections follow its buses. A *tie* follows its branches for each of `said_joined`
// and then of `said_apart`. Ties are out of service.
Model restructured(const Model& model, const Structure& structure);

}  // namespace meridian::grid
