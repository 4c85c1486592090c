#pragma once

#include "operations/setup/init.hpp"

namespace meridian::operations {

struct DemoOptions {
  InitOptions site;
  bool sized = false;   // The user chose the grid.
  bool shaped = false;  // The user gave an option that only a new site can follow.
  std::filesystem::path scenario;
  std::filesystem::path record;             // For the simulator.
  std::vector<std::string> grid_arguments;  // For the simulator, and for `disturb`.
  std::optional<double> seconds;
  std::optional<double> disk_mb;
};

// Gives the exit code: 0 if estimates flowed, or the user stopped it first.
int run_demo(DemoOptions options);

}  // namespace meridian::operations
