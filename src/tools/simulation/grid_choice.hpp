#pragma once

#include <filesystem>

#include "simulation/world/grid_truth.hpp"

namespace meridian::simulation {

// The user's word on how the simulated grid differs from its model.
struct GridChoice {
  bool still = false;
  std::filesystem::path truth;  // A second case; empty for none.
  bool with_switching = false;  // Of that case.

  // Logs how the second case's switching differs. Throws Error if it can't be read or is of another grid.
  [[nodiscard]] GridOptions options_for(const grid::Model& model) const;
  // That make the same choice in another process.
  [[nodiscard]] std::vector<std::string> arguments() const;
};

}  // namespace meridian::simulation
