#pragma once

// What the network says of a few channels at once, whatever the grid's state: Σ coefficient·phasor = 0.
// None passes through a transformer or a shunt, so no tap or bank can be taken for an instrument's error.

#include <span>

#include "grid/model.hpp"

namespace meridian::calibration {

using grid::BranchIndex;
using grid::ChannelIndex;

// A bus's voltage: as a channel reads it, or as it follows from the readings at the other end of a line.
struct Sight {
  ChannelIndex voltage = -1;
  ChannelIndex current = -1;  // Into the line.
};

struct Relation {
  enum class Kind : std::uint8_t {
    same_voltage,  // Two sights of one bus.
    far_current,   // A sight along a line gives the current at its far end, which is the first channel.
    same_current,  // Two channels at one end of a branch.
    balance        // The currents of a zero injection.
  };

  Kind kind{};
  std::vector<ChannelIndex> channels;  // Each once.
  std::vector<Sight> sights{};
  std::vector<BranchIndex> lines{};  // Of the sights along lines, in their order.
};

// Among the usable channels. No relation follows from the others.
std::vector<Relation> find_relations(const grid::Model& model, const std::vector<bool>& usable);

// By the relation's channels, if its lines are as these, which are in the order of `relation.lines`.
std::vector<Complex> coefficients_of(const Relation& relation, const grid::Model& model,
                                     std::span<const grid::Branch> lines);
std::vector<grid::Branch> lines_of(const Relation& relation, const grid::Model& model);

// Whether these readings, by channel of the model, have all its channels and show its lines closed.
bool applies_to(const Relation& relation, const grid::Model& model, std::span<const Complex> values_pu);

}  // namespace meridian::calibration
