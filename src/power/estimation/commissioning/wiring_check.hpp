#pragma once

#include "estimation/commissioning/wiring_faults.hpp"
#include "estimation/readings.hpp"

namespace meridian::estimation {

// Finds channels that are wired or tabled wrongly, by how they misfit the model. A fault is reported if most
// of the timestamps show it. A channel that nothing else checks passes, unless it is a current that is far
// from the case's.
std::vector<WiringFault> check_wiring(const grid::ModelPtr& model, std::span<const Readings> timestamps,
                                      double model_error);

// Chooses those timestamps, one by one: the fullest few, since a channel is judged by its neighbours, and
// others for the channels that these lack.
void keep_telling_timestamps(std::vector<Readings>& kept, Readings next);

}  // namespace meridian::estimation
