#pragma once

// What a reader of nodes and switches finds, before there are any buses.

#include "grid/equipment/equipment.hpp"
#include "grid/formats/case_builder.hpp"

namespace meridian::grid {

struct NodeBreakerCase {
  struct NodeRow {
    Node node;  // Its `bus` is left open.
    // What a bus that it anchors starts from, without loads and shunts. Where a file numbers its buses, nodes
    // with one such number give at least one bus, and the first of them takes it. Otherwise the number is 0.
    Bus bus;
  };
  struct SwitchRow {
    Switch device;
    bool retained = false;  // It becomes a branch, so the buses at its ends stay apart.
  };
  struct BranchRow {
    Label label;
    Branch branch;  // Its ends are nodes.
  };
  struct GeneratorRow {
    Label label;
    Generator generator;           // Its `bus` is a node.
    BusType type = BusType::load;  // The least that its bus is while it runs.
  };

  std::vector<Label> substations;
  std::vector<NodeRow> nodes;  // Buses come out by the file's numbers, and then in their anchors' order.
  std::vector<SwitchRow> switches;
  std::vector<BranchRow> branches;  // They keep their order. None has one node at both ends.
  std::vector<GeneratorRow> generators;
  std::vector<Load> loads;
  std::vector<Shunt> shunts;
  std::vector<Tap> taps;
  std::vector<NodeIndex> free_nodes;  // Any current may flow at these.
  // Equipment is at these for want of a better word, and may be at any bus of their yards.
  std::vector<NodeIndex> guessed_nodes;
  // A branch that is open at one end still draws its charging current. If false, it is out of service.
  bool open_ends_are_buses = true;
};

// Finds the buses that the switches give. `builder` has the base power and frequency, and no buses yet.
ImportedCase build_buses(NodeBreakerCase found, CaseBuilder& builder, std::string format);

// A conductor of this impedance and total shunt admittance. Its ends' base voltages may differ.
Branch conductor_between(double from_kv, double to_kv, double base_mva, Complex ohms, Complex siemens);

}  // namespace meridian::grid
