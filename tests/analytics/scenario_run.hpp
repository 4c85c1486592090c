#pragma once

#include "analytics/detectors.hpp"
#include "estimation/cell_estimators.hpp"
#include "estimation/trial.hpp"
#include "simulation/world/scada.hpp"

namespace meridian::analytics {

// What a site would publish for one timestamp of a simulated grid.
struct Published {
  // Only a model of one cell may be switched.
  Published(estimation::CellEstimators& estimators, const simulation::World& world, Slot slot,
            const grid::SwitchingState& switching) {
    estimators.follow(switching);
    estimation::Readings readings = take_snapshot(world, slot).readings;
    readings.arrangement = nullptr;
    states = estimators.estimate_each(readings);
    if (switching.empty()) return;
    MERIDIAN_CHECK(states.size() == 1);
    const grid::ArrangementPtr arrangement = grid::arrange(world.model(), switching);
    switched = wire::describe_switched(world.model(), switching, *arrangement, states[0]);
    wire::restate_for_model(world.model(), *arrangement, states[0]);
  }

  std::vector<estimation::State> states;  // From cell 1 on.
  wire::Switched switched;
};

}  // namespace meridian::analytics
