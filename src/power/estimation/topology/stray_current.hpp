#pragma once

#include "estimation/layout.hpp"

namespace meridian::estimation {

// One branch, or those in parallel whose currents are known only as a sum, as seen from one end.
using Way = std::span<const grid::BranchEnd>;

// What seems to enter a way at a bus.
struct Passage {
  BusIndex bus = 0;
  Complex voltage_pu, current_pu;
  double current_error_pu = 0;
  double lowest_voltage_pu = 0;  // Wherever a short circuit could take from this current.
  bool is_read = false;          // At this very end, and not left over at a zero injection.
};

// The least size of the voltage along a line, from those at its ends.
inline double lowest_between(Complex one_pu, Complex other_pu) {
  const double lower_squared = std::min(std::norm(one_pu), std::norm(other_pu));
  return std::sqrt(std::max(0.0, lower_squared - std::norm(one_pu - other_pu) / 4));
}

// Times the way's impedance, this is the most that one short circuit can put the far voltage off by. It is
// infinite if the far end may be open. `feeds` are fault_feeds().
double stray_current_pu(const Layout& layout, std::span<const double> feeds, Way way, const Passage& passage);

}  // namespace meridian::estimation
