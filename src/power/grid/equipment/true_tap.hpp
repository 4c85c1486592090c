#pragma once

// An estimate gives the ratio and shift that yield a transformer's flow with the model's impedance. Where the
// impedance changes with the step, those are not where the tap stands. This works out where it does.

#include "grid/equipment/equipment.hpp"

namespace meridian::grid {

using TapChangerSteps = std::vector<Steps<TapStep>>;  // Of one transformer's tap changers.

// In the order of Equipment::taps.
TapChangerSteps steps_on(const Equipment& equipment, BranchIndex branch);

struct TrueTap {
  std::vector<std::int32_t> steps;  // The nearest one of each tap changer.
  // These give the flow with those steps' impedance. They are estimates, and so may lie between two steps.
  double ratio = no_value;
  double shift_rad = no_value;
};

// `fitted` is the estimate's ratio, turned by its shift. `across` is the voltage at the to end over that at
// the from end. Nothing if either has no value, or there is no tap changer.
std::optional<TrueTap> find_true_tap(const TapChangerSteps& changers, Complex fitted, Complex across);

}  // namespace meridian::grid
