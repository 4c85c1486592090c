#pragma once

// Checks of what a user asks a stream to hold. They throw Error.

#include "estimation/state.hpp"
#include "site/site.hpp"

namespace meridian::output {

estimation::BusStatus status_named(const std::string& name);
void require_base_voltages(const site::Site& site, const grid::Model& model,
                           const std::vector<std::int32_t>& numbers);

}  // namespace meridian::output
