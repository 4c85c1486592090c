#pragma once

// What switches really do to the simulated grid. It shares no code with grid/arrangement.hpp, so that each
// can be held against the other.

#include "grid/equipment/equipment.hpp"
#include "grid/model.hpp"
#include "simulation/world/dice.hpp"

namespace meridian::simulation {

using Switches = std::vector<grid::SwitchIndex>;  // Those that stand otherwise than at import, ascending.

// All are empty if no switch has moved.
struct Wiring {
  std::vector<grid::BusIndex> bus_of_node;  // -1 for a node that no branch reaches.
  std::vector<grid::BusIndex> bus_of_row;  // By the model's bus: itself, unless it has joined an earlier one.
  std::vector<grid::BusIndex> parents;     // Of each new bus.

  [[nodiscard]] grid::BusIndex bus_of(const grid::Channel& voltage) const {
    return bus_of_node.empty() ? voltage.bus : bus_of_node[voltage.node < 0 ? voltage.bus : voltage.node];
  }
  // From one value for each of the model's buses, to one for each bus.
  template <class Value>
  [[nodiscard]] std::vector<Value> spread(std::vector<Value> values) const {
    for (const grid::BusIndex parent : parents) values.push_back(values[parent]);
    return values;
  }
};

// Makes a bus of every section that has a branch end. New ones follow the model's, with the number of their
// first node. The network loses its equipment.
Wiring rewire(grid::Network& network, const Switches& toggled);

// Those that are at a node of this bus, for each bus.
std::vector<Switches> switches_by_bus(const grid::Network& network);

// The open ones whose nodes are joined by others anyway.
Switches spare_switches(const grid::Equipment& equipment);

// Closed switches that would part a bus's anchor from another of its bars, with two branches left on each.
// Empty if this draw finds none. `switches` are the bus's.
Switches draw_split(const grid::Network& network, grid::BusIndex bus, const Switches& switches, Dice dice);

}  // namespace meridian::simulation
