#pragma once

#include "site/roster.hpp"

namespace meridian::site {

// A whole site with no folder, for tests and the seeded simulation. Its keys follow from settings.seed, and
// station_secret() and estimators_secret() find them. A station that names no concentrators gets all of
// them, "concentrator-1" and on, starting from a different one each. The model need not be sealed.
Site make_in_memory(grid::Model model, const Settings& settings = {}, const NodeCounts& counts = {});

}  // namespace meridian::site
