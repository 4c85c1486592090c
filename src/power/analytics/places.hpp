#pragma once

#include "analytics/equipment.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::analytics {

// The smallest groups of buses whose net injection the estimates show. Where every flow is known, each bus
// is a place of its own. Otherwise the ends of a branch of unknown flow are in one place. So
// are those of a coupler, since it may close unreported.
class Places {
 public:
  Places(const Equipment& equipment, const auto& is_flow_known)
      : equipment_(equipment), sets_(equipment.bus_count()) {
    for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
      const grid::Branch& branch = equipment.network.branches[index];
      if (!is_flow_known(index)) sets_.join(branch.from, branch.to);
    }
    for (const auto& [one, other] : equipment.couplers) sets_.join(one, other);
    sets_.flatten();
  }

  // A place goes by its first bus.
  [[nodiscard]] BusIndex of(BusIndex bus) const { return sets_.known_set_of(bus); }

  // By place: the sum of `flow_into(end)` over the branches that leave it.
  [[nodiscard]] std::vector<float> net(const auto& flow_into) const {
    std::vector<float> sums(equipment_.bus_count());
    for (BusIndex bus = 0; bus < equipment_.bus_count(); ++bus) {
      for (const grid::BranchEnd& end : equipment_.topology.ends_at(bus)) {
        if (of(end.far_bus) != of(bus)) sums[of(bus)] += flow_into(end);
      }
    }
    return sums;
  }

  [[nodiscard]] std::vector<BusIndex> buses_of(BusIndex place) const {
    std::vector<BusIndex> buses;
    for (BusIndex bus = place; bus < equipment_.bus_count(); ++bus) {
      if (of(bus) == place) buses.push_back(bus);
    }
    return buses;
  }

  [[nodiscard]] std::vector<grid::BranchEnd> ends_leaving(std::span<const BusIndex> buses) const {
    std::vector<grid::BranchEnd> ends;
    for (const BusIndex bus : buses) {
      for (const grid::BranchEnd& end : equipment_.topology.ends_at(bus)) {
        if (of(end.far_bus) != of(bus)) ends.push_back(end);
      }
    }
    return ends;
  }

 private:
  const Equipment& equipment_;
  grid::DisjointSets sets_;
};

}  // namespace meridian::analytics
