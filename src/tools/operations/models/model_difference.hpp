#pragma once

#include "grid/model.hpp"

namespace meridian::operations {

// One line for each bus, branch, station, channel or breaker that is added (+), removed (-) or changed (~).
// Things are matched by name, so the order of rows doesn't count; nor do loads and stored voltages, which
// no estimate uses.
std::vector<std::string> model_difference(const grid::Model& before, const grid::Model& after);

}  // namespace meridian::operations
