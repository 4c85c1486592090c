#pragma once

#include <CLI/App.hpp>

#include "simulation/grid_choice.hpp"

namespace meridian::cli {

// For every command and benchmark that works the simulated grid out.
inline void add_grid_options(CLI::App& app, simulation::GridChoice& grid) {
  app.add_flag("--still", grid.still, "Taps, shunts, loads and dispatch stay as the case has them");
  auto* truth =
      app.add_option("--truth", grid.truth, "A second case of the same grid, which the stations read")
          ->type_name("CASE");
  app.add_flag("--with-switching", grid.with_switching, "Take that case's switching too, and not the model's")
      ->needs(truth);
}

}  // namespace meridian::cli
