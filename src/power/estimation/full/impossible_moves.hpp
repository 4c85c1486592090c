#pragma once

#include "estimation/layout.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Brings out what inner nodes have hidden from the residual test.
//
// An inner node is free to turn, though a ratio can't. So a wrong clock behind a tap changer leaves no
// residual, only a move that no tap could make. Once that tap is held at the nearest setting that it can
// have, the rows at fault fail as they would at a fixed one. A solve like that serves only for the test.
class ImpossibleMoves {
 public:
  explicit ImpossibleMoves(const Layout& layout);

  // The tap changers to hold: all those of a substation in which one has made such a move.
  [[nodiscard]] std::vector<BranchIndex> find(const solver::Solution& solution, double turn_min_pu = 0) const;
  void hold(std::span<const BranchIndex> branches, const solver::Solution& solution,
            solver::Problem& problem) const;
  // It marks the rows of those that were held.
  void release_all(solver::Problem& problem, Flags& changed) const;

 private:
  // As a share of the `from` bus's voltage, times the size of that. NaN if it has no value.
  [[nodiscard]] Complex move_of(BranchIndex branch, const solver::Solution& solution) const;
  // The turn that such a move may bring with it under load, by changing the transformer's impedance.
  [[nodiscard]] double turn_max_pu(BranchIndex branch, const solver::Solution& solution) const;

  const Layout& layout_;
  Lists substations_;  // For each that has any, the tap changers that are no phase shifters.
  std::int32_t substation_count_ = 0;
};

}  // namespace meridian::estimation
