#pragma once

#include "grid/switching.hpp"
#include "simulation/world/world.hpp"

namespace meridian::simulation {

constexpr Duration scada_delay = 1s;  // From a switch's move until the control centre passes it on.

// What the control centre has for this slot, rightly or wrongly. The world's model must have equipment.
Switches scada_word(const World& world, Slot slot);

// As much of that as has been passed on by this slot.
grid::SwitchingState reported_state(const World& world, Slot slot);

}  // namespace meridian::simulation
