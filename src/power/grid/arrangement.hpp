#pragma once

// What a switching state makes of a model: which branches are open, and which buses there are.
//
// Closed switches join nodes into sections. A section with one branch end and nothing else only opens that
// branch, and one with no connected branch is nothing. Each of the others is a bus. A bus of the model keeps
// its row and number, and is the section that holds its anchor node. If that section has no connected branch,
// as when a bar is taken out for work, the bus is the first of its other sections that has one. Any further
// section goes by the number of its first node.

#include "grid/disjoint_sets.hpp"
#include "grid/equipment/equipment.hpp"
#include "grid/model.hpp"
#include "grid/switching.hpp"

namespace meridian::grid {

// All that takes other equations than the model's. Buses count on from the model's into `sections`.
struct Structure {
  struct Section {
    NodeIndex node = 0;  // Its first, in the whole model's equipment.
    std::int32_t number = 0;
    BusIndex bus = 0;  // The one that it has split from.

    MERIDIAN_FIELDS(node, number, bus)
  };
  enum class Item : std::uint8_t { from_end, to_end, voltage_channel, generator, load, shunt };
  struct Move {
    Item item{};
    std::int32_t index = 0;  // A branch or channel of this model. The others are the whole equipment's.
    BusIndex from = 0;
    BusIndex to = 0;

    MERIDIAN_FIELDS(item, index, from, to)
  };
  struct Pair {
    BusIndex first = 0;
    BusIndex second = 0;

    auto operator<=>(const Pair&) const = default;
    MERIDIAN_FIELDS(first, second)
  };
  struct Setting {
    Device device{};
    std::int32_t index = 0;
    double value = 0;

    MERIDIAN_FIELDS(device, index, value)
  };

  std::vector<Section> sections;  // By increasing node.
  std::vector<Move> moves;
  // The operator has joined these. All of the second has moved to the first, and both have its value.
  std::vector<Pair> merged;
  // Only SCADA says that these are joined, or apart. Each is solved by itself, and any current may pass
  // between them, which is right whether or not SCADA is.
  std::vector<Pair> said_joined, said_apart;
  // The operator's taps and shunts that lie outside the ranges that every solve allows for.
  std::vector<Setting> settings;

  [[nodiscard]] Digest key() const;  // Zeros if it is empty.

  MERIDIAN_FIELDS(sections, moves, merged, said_joined, said_apart, settings)
};

enum class Report : std::uint8_t { open, closed, unknown };

// Every list ascends.
struct Arrangement {
  Structure structure;
  Digest key{};  // The structure's. One estimator serves one key.

  // The operator's word: the branches that it has otherwise than the model, and the whole equipment's
  // switches that it holds closed.
  std::vector<BranchIndex> switched;
  std::vector<SwitchIndex> held_closed;
  std::vector<Structure::Setting> taps;  // Its ratios and shifts that are within their ranges.
  // SCADA's word, where it differs from that.
  std::vector<std::pair<BranchIndex, Report>> reported;
  std::vector<ChannelIndex> detached;  // Voltage channels at nodes that are in no bus.

  // The whole equipment's nodes that are not in their Node::bus, with the bus that they are in, or -1.
  std::vector<std::pair<NodeIndex, BusIndex>> moved_nodes;
};

using ArrangementPtr = std::shared_ptr<const Arrangement>;

// `model` may be a cell's, and the result has its indices. `state` always has the whole model's, and any
// that are out of range are passed over. In a model that `is_exact`, no tap or shunt has a range.
ArrangementPtr arrange(const Model& model, const SwitchingState& state, bool is_exact = false);

// The bus that this node of the whole equipment is in now. -1 if it is in none, or outside the cell.
BusIndex bus_of_node(const Model& model, const Arrangement& arrangement, NodeIndex node);

// Where a voltage channel of `model` is in the whole equipment.
NodeIndex node_of(const Model& model, ChannelIndex voltage);

// In order, the open switches around each end of these branches that they leave connected to nothing.
std::vector<SwitchIndex> switches_around_stubs(const Network& network, const SwitchingState& state,
                                               std::span<const BranchIndex> branches);

DisjointSets sections_at_import(const Equipment& equipment);

// Visits the node of each branch end, generator, load and shunt.
void for_each_terminal(auto& equipment, const auto& visit) {
  for (auto& ends : equipment.branches) {
    visit(ends.from);
    visit(ends.to);
  }
  for (auto& generator : equipment.generators) visit(generator.node);
  for (auto& load : equipment.loads) visit(load.node);
  for (auto& shunt : equipment.shunts) visit(shunt.node);
}

}  // namespace meridian::grid
