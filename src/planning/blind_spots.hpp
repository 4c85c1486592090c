#pragma once

#include "planning/observer.hpp"

namespace meridian::planning {

// A blind spot is a set of buses that appear in fewer zero-injection equations than there are buses in it, so
// that knowing everything else can't determine them. This lists the smallest ones around each wanted bus.
std::vector<grid::BusSet> small_blind_spots(const std::vector<grid::BusSet>& equations, const Flags& wanted);

}  // namespace meridian::planning
