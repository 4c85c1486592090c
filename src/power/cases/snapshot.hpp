#pragma once

#include "estimation/state.hpp"
#include "grid/arrangement.hpp"

namespace meridian::cases {

// One state, together with the grid as it stood. Every list goes by the rows of `model`.
struct Snapshot {
  Instant time;
  grid::ModelPtr whole;  // As the site has it.
  // Not sealed. Its sections follow the buses of `whole`, only closed branches are in service, and its taps
  // and shunts are as last reported.
  grid::Model model;
  std::vector<estimation::BusState> buses;
  // By bus: itself, or the one that closed couplers join it to. That one has all of its equipment.
  std::vector<grid::BusIndex> joined_to;
  std::vector<bool> is_rearranged;  // By bus: it has gained or lost equipment by switching.
  // By branch: the real ratio and shift over those of `model`. NaN where the readings don't show them.
  std::vector<Complex> tap_moves;
  std::vector<bool> is_used;  // By channel.

  [[nodiscard]] bool has_value(grid::BusIndex bus) const { return !std::isnan(buses[bus].voltage_pu.real()); }
  // With its tap where the readings show it, or else as last reported.
  [[nodiscard]] grid::Branch branch_as_set(grid::BranchIndex branch) const;
  // Live buses without a value. One that is dead, or has no closed branch, needs none.
  [[nodiscard]] std::vector<grid::BusIndex> dark_buses() const;
};

// No bus has a value yet, every channel is used, and branches are as the model has them.
Snapshot blank_snapshot(const grid::ModelPtr& whole, Instant time, const grid::Structure& structure = {});

// Of a state that was estimated with no switching state, as from files.
Snapshot snapshot_of(const grid::ModelPtr& whole, Instant time, const estimation::State& state);

}  // namespace meridian::cases
