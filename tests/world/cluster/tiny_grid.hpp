#pragma once

#include "base/time.hpp"
#include "grid/model.hpp"

namespace meridian::world {

// A ring with a station at every bus, measuring its voltage and both currents. Station 1 signs with Ed25519
// and station 2 with a MAC.
grid::Model make_ring(int buses);

// Every slot's angles differ from its neighbours', so an estimate shows whose frames it was built from.
Complex true_voltage(grid::BusIndex bus, Slot slot);
Complex true_reading(const grid::Model& model, const grid::Channel& channel, Slot slot);

}  // namespace meridian::world
