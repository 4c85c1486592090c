#pragma once

// A grid as an EMS has it: nodes, the switches between them, and what is connected at each node. It adds to a
// Network, whose buses, taps and shunts are what the positions at import give. It never changes: where
// switches, taps and shunts stand now is kept apart from it.

#include <unordered_set>

#include "grid/network.hpp"

namespace meridian::grid {

using SwitchIndex = std::int32_t;  // Position in Equipment::switches.

struct Label {
  std::string id;    // The mRID, which a new export keeps. No two of one kind share it.
  std::string name;  // Needn't be unique.

  MERIDIAN_FIELDS(id, name)
};

// Of the branch from one winding of a three-winding transformer to its star. Windings count from 1.
Label winding_label(const Label& unit, std::size_t winding);

// Ends the id of the generator that stands for what is generated behind a load's terminal.
constexpr std::string_view generation_id_suffix = "-generation";

// Closed switches join nodes into a section, which takes the number and name of its first node. So nodes are
// listed by precedence: the buses' anchors, then other bus bars, then the rest, whatever the export's order.
// Node i is the anchor of bus i, and has its number.
struct Node {
  Label label;
  std::int32_t number = 0;  // Unique, and the same in a new export.
  // The bus that it is part of at import. A stub that open switches cut off is no bus, and has the nearest.
  BusIndex bus = 0;
  std::int32_t substation = 0;  // In Equipment::substations. Bus::substation may group several of those.
  bool is_bus_bar = false;
  std::string bus_bar_id;  // CIM gives a bus bar an mRID apart from its node's.

  // Some exports make new mRIDs for nodes each time, and keep those of equipment.
  [[nodiscard]] const std::string& lasting_id() const { return bus_bar_id.empty() ? label.id : bus_bar_id; }

  MERIDIAN_FIELDS(label, number, bus, substation, is_bus_bar, bus_bar_id)
};

// These numbers are stored: append only. `terminal` stands for an end that the export calls disconnected.
enum class SwitchKind : std::uint8_t { breaker, disconnector, load_break, other, terminal };

// Both nodes' buses have one base voltage and one Bus::substation.
struct Switch {
  Label label;
  NodeIndex from = 0;
  NodeIndex to = 0;
  SwitchKind kind = SwitchKind::breaker;
  bool closed = true;  // At import.

  MERIDIAN_FIELDS(label, from, to, kind, closed)
};

// In what follows, `available` equipment is in service whenever switches connect it. It is false only where
// the export takes equipment out of service that its switches leave connected.
struct BranchNodes {
  Label label;
  NodeIndex from = 0;
  NodeIndex to = 0;
  bool available = true;

  [[nodiscard]] NodeIndex at(End end) const { return end == End::from ? from : to; }

  MERIDIAN_FIELDS(label, from, to, available)
};

struct GeneratorNode {
  Label label;
  NodeIndex node = 0;
  bool available = true;

  MERIDIAN_FIELDS(label, node, available)
};

// Anything but a generator whose current the model has no equation for.
struct Load {
  Label label;
  NodeIndex node = 0;
  Complex power_pu;  // Its part of Bus::load_pu.

  MERIDIAN_FIELDS(label, node, power_pu)
};

// What each position that SCADA can report stands for.
template <class Value>
struct Steps {
  std::int32_t lowest = 0;
  std::int32_t position = 0;  // At import.
  std::vector<Value> values;  // From `lowest` up.

  [[nodiscard]] bool has(std::int64_t step) const {
    return step >= lowest && step - lowest < std::ssize(values);
  }
  [[nodiscard]] const Value& at(std::int32_t step) const { return values[step - lowest]; }

  MERIDIAN_FIELDS(lowest, position, values)
};

struct Shunt {
  Label label;
  NodeIndex node = 0;
  Steps<Complex> sections;  // Its part of Bus::shunt_pu while it is connected, by the sections that are on.

  MERIDIAN_FIELDS(label, node, sections)
};

// A branch's settings at one step, while any other tap changer on it stays as at import.
struct TapStep {
  double tap = 1;
  double shift_rad = 0;
  Complex impedance_pu;

  MERIDIAN_FIELDS(tap, shift_rad, impedance_pu)
};

struct Tap {
  Label label;
  BranchIndex branch = 0;
  Steps<TapStep> steps;

  MERIDIAN_FIELDS(label, branch, steps)
};

struct Equipment {
  std::vector<Label> substations;
  std::vector<Node> nodes;
  std::vector<Switch> switches;
  std::vector<BranchNodes> branches;      // One for each of Network::branches.
  std::vector<GeneratorNode> generators;  // One for each of Network::generators.
  std::vector<Load> loads;
  std::vector<Shunt> shunts;
  std::vector<Tap> taps;  // A branch may have several, as for its ratio and its phase.

  MERIDIAN_FIELDS(substations, nodes, switches, branches, generators, loads, shunts, taps)
};

// Gives nine digits from an mRID, so that a number outlasts any change to the rest of the model. Of 100,000
// nodes about five meet a number that is taken, and get the next.
class NodeNumbers {
 public:
  void reserve(std::int32_t number) { taken_.insert(number); }
  std::int32_t take(std::string_view id);

 private:
  std::unordered_set<std::int32_t> taken_;
};

Range susceptances_of(const Shunt& shunt);  // In per unit, at any position, connected or not.

// Each adds what one more device can do to the ranges that are stated so far.
void widen_ranges(Branch& branch, const Tap& tap);
void widen_range(Bus& bus, const Shunt& shunt);

// Moves a branch from this tap changer's position at import to `step`, which it must have. The moves of
// several tap changers on one branch combine.
void move_tap(Branch& branch, const Tap& tap, std::int32_t step);

// For check_network. Throws Error unless the equipment fits the network.
void check_equipment(const Equipment& equipment, const Network& network);

}  // namespace meridian::grid
