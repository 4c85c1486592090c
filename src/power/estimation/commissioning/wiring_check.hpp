#pragma once

#include "estimation/commissioning/wiring_faults.hpp"
#include "estimation/readings.hpp"

namespace meridian::estimation {

struct WiringReport {
  std::vector<WiringFault> faults;
  // In none of those, but nothing showed them right: no others check them, or they had no value to speak of.
  std::vector<grid::ChannelIndex> unjudged;
};

// Finds channels that are wired or tabled wrongly, by how they misfit the model. A fault is reported if most
// of the timestamps show it. So is a current that nothing checks, if it is far from the case's.
WiringReport check_wiring(const grid::ModelPtr& model, std::span<const Readings> timestamps,
                          double model_error);

// Chooses those timestamps, one by one: the fullest few, since a channel is judged by its neighbours, and
// others for the channels that these lack.
void keep_telling_timestamps(std::vector<Readings>& kept, Readings next);

}  // namespace meridian::estimation
