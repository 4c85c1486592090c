#pragma once

// Makes an event's choices: which stations, branches and buses it touches.

#include <span>

#include "simulation/world/plot.hpp"

namespace meridian::simulation {

// `network` and `voltages_pu` are the undisturbed grid. Throws Error if the event names something that the
// model lacks, or if the model has nothing that would suit it.
void cast(Plot& plot, const grid::Model& model, const grid::Network& network,
          std::span<const Complex> voltages_pu);

// Works out Plot::bend_pu on the grid as it stands when the event begins, and lets go of the stations that
// the bend would not move.
void design_bend(Plot& plot, const grid::Model& model, const grid::Network& network,
                 std::span<const Complex> voltages_pu);

constexpr bool needs_bend(What what) {
  return what == What::bend || what == What::blame || what == What::own_concentrator;
}

}  // namespace meridian::simulation
