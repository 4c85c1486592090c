#pragma once

#include "estimation/state.hpp"
#include "grid/arrangement.hpp"

namespace meridian::estimator {

// Here buses count on from the model's into the sections that have split from them.
inline const estimation::BusState& state_at(const estimation::State& state, std::size_t bus) {
  return bus < state.buses.size() ? state.buses[bus] : state.sections.at(bus - state.buses.size()).state;
}

// Tells which buses run in step with each other.
class SynchronousIslands {
 public:
  struct Measured {
    grid::BusIndex bus;
    float hz;
  };
  struct Partition {
    std::vector<std::int32_t> labels;  // Each bus's island, numbered from 0.
    // By bus, or empty: what the station measures that metered branches tie it to, if no second one bears
    // that out. Otherwise NaN. That station is wrong, or else on an island that nothing else shows.
    std::vector<float> lone_hz;
  };

  SynchronousIslands(const grid::Model& model,
                     const grid::Structure& structure);  // The model must outlive it.

  // By the branches that an estimate takes to be closed. That costs nothing while none is switched.
  const Partition& by_switching(const estimation::State& state);

  // A split's last branches may open unseen. So here a branch whose current isn't read joins nothing if the
  // stations on its two sides measure different frequencies. `used` says which channels the estimate used.
  [[nodiscard]] Partition by_frequency(const estimation::State& state, const std::vector<bool>& used,
                                       std::span<const Measured> measured) const;

 private:
  using Pairs = std::vector<grid::DisjointSets::Pair>;

  [[nodiscard]] std::vector<bool> closed_branches(const estimation::State& state) const;

  const grid::Model& model_;
  std::size_t bus_count_;
  Pairs ends_;           // By branch, where the switches have put them.
  Pairs merged_;         // Buses that the operator has made one.
  Pairs joined_unseen_;  // By switches that SCADA calls closed, or by the grid outside a cell.
  std::vector<estimation::Finding> switched_;
  Partition partition_;  // Under `switched_`.
};

}  // namespace meridian::estimator
