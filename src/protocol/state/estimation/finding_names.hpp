#pragma once

#include <string>

#include "estimation/state.hpp"
#include "grid/model.hpp"

namespace meridian::estimation {

struct FindingName {
  grid::StationIndex station = -1;  // -1 if it belongs to none.
  std::string channel;              // Empty for a whole station. ZI7 is a zero injection, 7-9/1 a branch.
};

// A concentrator comes out as "node 12": the model doesn't know its name. Throws Malformed for a finding that
// is not in this model.
FindingName name_of(const grid::Model& model, const Finding& finding);

// Protocol 2 sends one name for a bus: "ZI7" or "bus 7", whichever came up first. This gives the finding's
// own.
std::string name_at_bus(const Finding& finding, std::string_view number_or_name);

}  // namespace meridian::estimation
