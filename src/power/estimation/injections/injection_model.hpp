#pragma once

#include "estimation/layout.hpp"
#include "grid/injection_ranges.hpp"

namespace meridian::estimation {

// A voltage's direction, or 0 if it has none.
inline Complex direction_of(Complex voltage_pu) {
  const double size = std::sqrt(std::norm(voltage_pu));
  return size > 0 ? voltage_pu * (1 / size) : Complex{};
}

// What the model says of each bus's injection. Immutable.
//
// An injection here is V·conj(I) / |V|: power at 1 pu, or the current as seen from the bus's own voltage.
struct InjectionModel {
  explicit InjectionModel(const Layout& layout);

  struct Bus {
    // As tested. A generator's reactive power is whatever holds its voltage, and in a fault many times its
    // rating, so only the operator's limits on that are in it.
    grid::InjectionRange range;
    Complex usual_pu;            // The case's.
    bool has_generator = false;  // In service or not.
    // Its limits are the operator's, or a load's that the case bears out. A generator may pass its rating for
    // a while, as in an island.
    bool is_firm = true;
    bool is_balanced = true;  // The case's own solution gives it about the injection that the case lists.
  };
  Stream<Bus> buses;

  // By bus: the smallest circle round all its limits. The radius is infinite if a side is open.
  Stream<Complex> centres_pu;
  Stream<double> centre_sizes_pu;
  Stream<double> radii_pu;

  // The admittance matrix, in an order of elimination that keeps it sparse.
  struct Node {
    BusIndex bus;
    std::int32_t last_leg;  // One past it. Its first is where the node before ends.
    Complex shunt_pu;
  };
  struct Leg {
    BusIndex far_bus;
    BranchIndex branch;
    Complex own, mutual;
    Complex far_mutual;        // What this bus's voltage adds to the far one's current.
    NodeIndex node, far_node;  // As in EndModel.
  };
  Stream<Node> nodes;
  Stream<Leg> legs;
  std::vector<std::int32_t> ranks;  // By bus: its place among the nodes.

  // Its rows again, as they are needed at every timestamp: with the branches as modelled, and without the
  // zero injections. The first `firm_rows` are those of buses with firm limits.
  struct Row {
    BusIndex bus;
    std::int32_t first_term, last_term;
    grid::InjectionRange range;
  };
  Stream<Row> rows;
  int firm_rows = 0;
  Stream<solver::Term> terms;
  std::vector<BusIndex> signed_firm_buses;  // Those that a signed channel touches.

  // From voltages by node. NaN if one that it needs is.
  [[nodiscard]] Complex injection_at(std::size_t row, std::span<const Complex> voltages_pu) const {
    Complex current;
    for (std::int32_t term = rows[row].first_term; term < rows[row].last_term; ++term)
      current += terms[term].coefficient * voltages_pu[terms[term].node];
    return direction_of(voltages_pu[rows[row].bus]) * std::conj(current);
  }
};

}  // namespace meridian::estimation
