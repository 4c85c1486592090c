#pragma once

#include "estimation/state_estimator.hpp"
#include "grid/cell_model.hpp"

namespace meridian::estimation {

// Readings of the whole model, as a cell's model has them.
Readings readings_in(const grid::Model& model, const Readings& whole);

// The whole grid's state, from its cells'.
struct JoinedState {
  // Each bus from the cell that owns it. A finding stands once if every cell that has its subject makes it,
  // and otherwise once for each cell that does.
  State state;
  std::vector<CellId> cells;  // For each finding: which cell made it, or 0 if they agree. Empty for one cell.
};

// Every cell's estimator, in one process. On a model of one cell it is that cell's.
class CellEstimators {
 public:
  CellEstimators(grid::ModelPtr whole, const EstimatorOptions& options);

  // For the calls that follow. It builds the estimators anew of the cells in which a bus splits.
  void follow(const grid::SwitchingState& switching);

  // Each cell's state as it would publish it, from cell 1 on.
  std::vector<State> estimate_each(const Readings& readings);
  [[nodiscard]] JoinedState join(std::vector<State> states) const;
  JoinedState estimate(const Readings& readings) { return join(estimate_each(readings)); }

  // As in StateEstimator, for all cells together.
  [[nodiscard]] std::vector<BranchMemory::Name> switched_branches() const;
  void adopt_switched_branches(std::span<const BranchMemory::Name> names);

 private:
  grid::ModelPtr whole_;
  std::vector<grid::ModelPtr> models_;
  std::vector<std::unique_ptr<StateEstimator>> estimators_;
  Team team_;
  bool is_exact_;
  Digest followed_{};
  std::vector<grid::ArrangementPtr> arrangements_;  // By cell, once there has been a state.
};

}  // namespace meridian::estimation
