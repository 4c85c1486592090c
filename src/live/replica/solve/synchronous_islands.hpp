#pragma once

#include "estimation/state.hpp"
#include "grid/disjoint_sets.hpp"
#include "grid/model.hpp"

namespace meridian::estimator {

// Tells which buses run in step with each other.
class SynchronousIslands {
 public:
  struct Measured {
    grid::BusIndex bus;
    float hz;
  };
  using Labels = std::vector<std::int32_t>;  // Each bus's island, numbered from 0.

  explicit SynchronousIslands(const grid::Model& model);  // The model must outlive it.

  // By the branches that an estimate takes to be closed. That costs nothing while none is switched.
  const Labels& by_switching(const estimation::State& state);

  // A split's last branches may open unseen. So here a branch whose current isn't read joins nothing if the
  // stations on its two sides measure different frequencies. `used` says which channels the estimate used.
  [[nodiscard]] Labels by_frequency(const estimation::State& state, const std::vector<bool>& used,
                                    std::span<const Measured> measured) const;

 private:
  [[nodiscard]] std::vector<bool> closed_branches(const estimation::State& state) const;

  const grid::Model& model_;
  std::vector<grid::DisjointSets::Pair> joined_outside_;  // Buses of a cell that the rest of the grid joins.
  std::vector<estimation::Finding> switched_;
  Labels labels_;  // Under `switched_`.
};

}  // namespace meridian::estimator
