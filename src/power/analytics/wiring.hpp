#pragma once

#include "analytics/history.hpp"
#include "grid/disjoint_sets.hpp"
#include "grid/equipment/couplers.hpp"

namespace meridian::analytics {

using grid::one_voltage_within_pu;

// How the newest tick has the grid wired. Its nodes are the model's buses, and then the tick's sections.
class Wiring {
 public:
  using Node = std::int32_t;
  enum class Tie : std::uint8_t { together, apart, unknown };

  explicit Wiring(const History& history);

  [[nodiscard]] Node node_count() const { return bus_count_ + static_cast<Node>(sections_.size()); }
  [[nodiscard]] BusIndex bus_of(Node node) const {
    return node < bus_count_ ? node : sections_[node - bus_count_].first;
  }
  [[nodiscard]] std::array<Node, 2> ends_of(BranchIndex branch) const;
  // The two at one moment. Either is NaN if it is dark.
  [[nodiscard]] std::array<std::complex<float>, 2> voltages_pu(Node one, Node other) const;
  // No meter reads a coupler, and anyone may have forged SCADA's word on it. So this goes by the voltages.
  [[nodiscard]] Tie tie_between(Node one, Node other) const;

  // By node: its part of the grid, as joined by the branches that count, and by the model's open couplers
  // whose ties do.
  [[nodiscard]] std::vector<std::int32_t> parts(const auto& branch_counts, const auto& tie_counts) const {
    const Equipment& equipment = history_.equipment();
    grid::DisjointSets sets(node_count());
    for (BranchIndex branch = 0; branch < equipment.branch_count(); ++branch) {
      if (const auto [from, to] = ends_of(branch); branch_counts(branch)) sets.join(from, to);
    }
    for (const auto& [one, other] : equipment.couplers) {
      if (tie_counts(tie_between(one, other))) sets.join(one, other);
    }
    return sets.labels();
  }

 private:
  const History& history_;
  BusIndex bus_count_;
  std::vector<std::pair<BusIndex, std::complex<float>>> sections_;  // Each one's bus and voltage.
  std::map<BranchIndex, std::array<Node, 2>> moved_;
};

}  // namespace meridian::analytics
