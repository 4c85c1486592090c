#pragma once

#include <set>

#include "grid/model.hpp"
#include "grid/topology.hpp"

namespace meridian::operations {

// Gives the model the feeders that these branches of another network are, if it lacks them. Throws Error.
void add_feeders_of(grid::Model& model, const grid::Network& other,
                    const std::set<grid::BranchIndex>& branches);

// Finds one network's buses, nodes and branches in another. Both must outlive it. Its calls throw Error.
class Transplant {
 public:
  Transplant(const grid::Network& from, const grid::Network& to)
      : from_(from), to_(to), old_(from), new_(to) {}

  void move(grid::Channel& row) const;
  void move(grid::Breaker& row) const { move_end(row.branch, row.end); }

 private:
  [[nodiscard]] grid::BusIndex bus_for(grid::BusIndex old) const;
  [[nodiscard]] grid::NodeIndex node_for(grid::NodeIndex old) const;
  void move_end(grid::BranchIndex& index, grid::End& end) const;

  const grid::Network& from_;
  const grid::Network& to_;
  grid::Topology old_, new_;
};

}  // namespace meridian::operations
