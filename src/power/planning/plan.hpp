#pragma once

#include <optional>

#include "planning/exposure.hpp"
#include "planning/fewest_stations.hpp"

namespace meridian::planning {

struct PlanOptions {
  bool station_per_bus = false;  // A new station measures one bus, not a whole substation.
  bool zero_injections = true;
  std::vector<BusIndex> strategic;
  std::optional<std::size_t>
      budget;                // Signed stations in all. Default: a tenth, or what the strategic buses need.
  bool sign_afresh = false;  // Disregard which stations are signed today.
  bool shrink_loose_bounds = false;  // Spend the budget on that, and not on the backbone.
  Duration time_limit = 60s;         // For each search.
};

// What signing the first so many stations of the plan's order achieves.
struct BudgetStep {
  std::size_t stations = 0;
  std::size_t anchored = 0;
  std::size_t backbone_anchored = 0;
  std::size_t strategic_anchored = 0;
  std::size_t backed = 0;  // Signed stations that share a bus with another.
  // Half of all buses, and nine in ten, can have a bound or a loose bound within these.
  double bound_median_pu = 0;
  double bound_90_pu = 0;
};

struct Plan {
  PlanOptions options;
  std::size_t existing_stations = 0;
  std::size_t observable_before = 0;
  Selection placement;         // Its stations are those of `model` that `is_new` marks.
  std::vector<BusIndex> dark;  // Live buses to which no placement gives a value.
  std::vector<StationIndex> strategic_signing;
  grid::ModelPtr model;  // The existing stations and the new, signed as planned.
  Flags is_new;
  std::vector<StationIndex> signing_order;  // Plain devices are last.
  std::size_t signable = 0;                 // The stations that are no plain devices.
  std::size_t budget = 0;
  double backbone_kv = 0;  // The backbone is the buses at or above this.
  std::size_t backbone_buses = 0;
  std::vector<BudgetStep> budgets;
  // By bus, at the budget.
  Flags anchored;
  std::vector<double> loose_bounds_pu;
  Exposure exposure;
};

// Adds the fewest stations that make the grid observable (`existing` may have none), chooses which to sign,
// and assesses the result. Throws Error if the budget is under the stations already signed or over all of
// them.
Plan make_plan(grid::Model existing, const PlanOptions& options);

}  // namespace meridian::planning
