#pragma once

#include <string>
#include <vector>

#include "grid/case_file.hpp"

namespace meridian::grid {

// For each bus, its group of those that ties of 0.0001 pu or less join. A power flow solves a group as one
// bus.
std::vector<std::int32_t> tied_groups(const Network& network);
// By bus: the mismatch of its whole group, in per unit.
std::vector<Complex> mismatches_of_tied_groups(const Network& network);

// In a few words, if the case is solved and yet some bus is far out of balance.
std::optional<std::string> note_on_mismatch(const Network& network);

struct Mismatch {
  BusIndex bus = 0;
  Complex power_mva;
};

// How far each bus is from balance at the case's own voltages, largest first. If the case was solved and is
// read rightly, only the rounding of its voltages is left. Buses joined by next to no impedance count as
// one, since their voltages don't show how much passes between them.
std::vector<Mismatch> ranked_mismatches(const Network& network);

// What the case holds, what was approximated, its mismatch, and whether its power flow converges.
std::string describe_case(const ImportedCase& imported);

}  // namespace meridian::grid
