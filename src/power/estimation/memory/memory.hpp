#pragma once

#include "estimation/memory/dispute_memory.hpp"
#include "estimation/memory/frozen_memory.hpp"
#include "estimation/memory/nearby_frames.hpp"
#include "estimation/topology/branch_memory.hpp"

namespace meridian::estimation {

// All that a solver must know of other timestamps to be right. Replicas share it by learning from each
// other's estimates, and it outlasts a model. What else a solver keeps to itself only lets it name more.
class Memory {
 public:
  // No timestamp further off than `reach` shows a signed current steady. It must be over a second.
  explicit Memory(Duration reach) : frames_(reach) {}

  // The estimates may be anyone's, of any version and model, and in any order.
  // `switched` is of the estimate's arrangement.
  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings,
             BranchMemory::Switched switched = {});
  // Keeps the signed readings, for the timestamps beside this one.
  void learn(const grid::Model& model, const Readings& readings) { frames_.learn(model, readings); }
  [[nodiscard]] Remembered recall(const grid::Model& model, const Readings& readings);

  // Only these parts are stored, as a second of readings shows the rest again.
  [[nodiscard]] BranchMemory& branches() { return branches_; }
  [[nodiscard]] DisputeMemory& disputes() { return disputes_; }

 private:
  BranchMemory branches_;
  FrozenMemory frozen_;
  DisputeMemory disputes_;
  NearbyFrames frames_;
};

}  // namespace meridian::estimation
