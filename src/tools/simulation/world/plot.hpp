#pragma once

#include <string>
#include <vector>

#include "grid/model.hpp"
#include "simulation/scenario.hpp"
#include "simulation/world/switchyards.hpp"

namespace meridian::simulation {

// An event with its times turned into slots and all its choices made.
struct Plot {
  Event event;
  Dice dice;
  Slot from = 0;
  Slot until = 0;  // Not included.

  std::vector<grid::StationIndex> stations;  // Whose frames or links it touches.
  std::vector<grid::StationIndex> victims;   // Whom a `blame` is aimed at.
  std::vector<grid::BranchIndex> branches;   // Opened, or with a moved tap.
  std::vector<grid::BusIndex> buses;         // Faulted, islanded, split, or losing their generators.
  // Those that SCADA shows moved, if the event is reported. Only a split's are moved in the network.
  std::vector<grid::SwitchIndex> switches;
  std::string concentrator;  // Of the chosen region.
  // By channel, for the few events that add to readings: the full bend, before the grid's own rotation.
  std::vector<Complex> bend_pu;

  [[nodiscard]] bool active(Slot slot) const { return slot >= from && slot < until; }
};

}  // namespace meridian::simulation
