#pragma once

// A current is always that of a branch. So a load, generator or shunt whose current is measured moves to a
// bus of its own, behind a branch without impedance: its feeder. See journal/feeders-and-sums.md.

#include <span>

#include "grid/equipment/directory.hpp"

namespace meridian::grid {

// In a network without equipment the index is a bus's, and stands for all its load or all its generators.
using Feeder = EquipmentRef;

// Appends a bus and a branch for each feeder, in order. No two may be the same. The branch has the label of
// the equipment. Each node that anchors no bus moves back by as many places, for the new buses' anchors.
void add_feeders(Network& network, std::span<const Feeder> feeders);

bool is_feeder(const Branch& branch);

}  // namespace meridian::grid
