#pragma once

#include "rig/ages.hpp"

namespace meridian::bench {

// What one scenario did to the running cluster, and to the baseline.
struct Outcome {
  std::string scenario;
  std::vector<simulation::What> events;
  SlotRate rate;
  Slot from = 0;  // While it went on.
  Slot until = 0;
  std::vector<Reception> receptions;    // Of those slots.
  std::int64_t skipped_afterwards = 0;  // While the stations recovered, and resent.
  std::map<Slot, Grade> grades;         // Of those, and of the quiet ones after them.
  std::optional<Grade> baseline;        // Of one slot in the middle.
  int baseline_solves = 0;

  [[nodiscard]] Slot middle() const { return from + (until - from) / 2; }
};

// A Markdown table, and then every target that was missed. False if there was one.
bool print_outcomes(const std::vector<Outcome>& outcomes, double unshown_share_max);

}  // namespace meridian::bench
