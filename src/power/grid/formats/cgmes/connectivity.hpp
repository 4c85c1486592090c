#pragma once

#include "grid/formats/cgmes/objects.hpp"
#include "grid/formats/node_breaker.hpp"

namespace meridian::grid::cgmes {

// Makes the substations and nodes, and tells where each terminal is. A node is a ConnectivityNode, or in a
// bus-branch export a TopologicalNode. No order or number here depends on the order of the files' contents.
class Connectivity {
 public:
  struct Connected {
    const Object* equipment = nullptr;
    ObjectList terminals;  // In their own order.
  };

  Connectivity(const Objects& all, NodeBreakerCase& found, CaseBuilder& builder);

  // All that has a terminal, substation by substation.
  [[nodiscard]] const std::vector<Connected>& equipment() const { return equipment_; }

  [[nodiscard]] NodeIndex node_at(const Object& terminal) const;
  // The same, but a disconnected terminal gets a node of its own behind an open switch.
  NodeIndex connect(const Object& terminal);
  // One of a TopologicalNode's nodes, a bus bar if it has one. None if nothing is connected to it.
  [[nodiscard]] std::optional<NodeIndex> node_of_bus(const Object* bus) const;
  // Whether no other terminal is at its node, apart from any to earth.
  [[nodiscard]] bool is_alone(const Object& terminal) const {
    return terminal_counts_[node_at(terminal)] == 1;
  }
  // Whether its node is on a border, or is one that no file describes.
  [[nodiscard]] bool is_at_edge(const Object& terminal) const;
  // Those of the files' nodes that are in any of these bays, voltage levels or substations.
  [[nodiscard]] std::vector<NodeIndex> nodes_in(const ObjectList& containers) const;
  // A node that the files lack, with the place and base voltage of another.
  NodeIndex add_node_beside(NodeIndex other, Label label);

  // Whether an SV file gave voltages. If so, a node that it lacks has 0.
  [[nodiscard]] bool is_solved() const { return is_solved_; }

  // Once all nodes are there.
  void number_nodes();

 private:
  struct Point;

  std::vector<Point> find_points(const ObjectList& terminals);
  void add_nodes(std::vector<Point> points);
  void spread_base_voltages();
  void read_solved_voltages();
  double kv_of(const Object* base_voltage);

  const Objects& all_;
  NodeBreakerCase& found_;
  CaseBuilder& builder_;
  std::vector<Connected> equipment_;
  std::unordered_map<const Object*, NodeIndex> by_terminal_, by_bus_;
  ObjectList sources_;                        // Of each node that the files have.
  std::vector<std::size_t> terminal_counts_;  // Likewise.
  Backlinks boundary_points_{all_, {"BoundaryPoint"}, "BoundaryPoint.ConnectivityNode"};
  std::unordered_map<const Object*, double> base_kv_;  // Of the base voltages that no file describes.
  std::optional<Backlinks> windings_;                  // By base voltage.
  bool is_solved_ = false;
};

inline bool is_connected(const Object& terminal) { return terminal.flag("ACDCTerminal.connected", true); }

}  // namespace meridian::grid::cgmes
