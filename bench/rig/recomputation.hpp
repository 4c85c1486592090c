#pragma once

// Works an estimate out again as an outsider could, from the readings and its findings.

#include "rig/grade.hpp"

namespace meridian::bench {

class Recomputer {
 public:
  using IdOf = std::function<NodeId(std::string_view concentrator)>;

  Recomputer(const grid::Model& model, IdOf id_of);
  explicit Recomputer(const grid::Model& model);  // For estimates of snapshots. The model must outlive it.

  // Fills in the counts of `grade` that need it. Too slow for every timestamp. From any thread. Throws Error
  // for an answer of another model.
  void check(const simulation::World& world, Slot slot, const Answer& answer, Grade& grade) const;

 private:
  IdOf id_of_;
  std::vector<grid::ModelPtr> cells_;
};

}  // namespace meridian::bench
