#pragma once

#include "grid/model.hpp"

namespace meridian::operations {

// The stations of each plain stream that has several. They should list the same concentrators: a device that
// takes one client would be fought over otherwise.
std::vector<std::vector<grid::Station*>> shared_streams(grid::Model& model);

}  // namespace meridian::operations
