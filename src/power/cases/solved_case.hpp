#pragma once

#include <filesystem>

#include "cases/snapshot.hpp"

namespace meridian::cases {

// A network whose stored voltages are the state's, and solve its power flow exactly: each bus injects what
// those voltages imply. It has only what every format can hold, so no equipment and no shunt on a branch.
struct SolvedCase {
  grid::Network network;
  std::vector<grid::Label> branch_labels, generator_labels;  // Empty where the model has none.
  Instant time;

  // These are isolated, and what flowed to them is load at their neighbours.
  std::vector<grid::BusIndex> dark_buses;
  std::vector<grid::BranchIndex> unshown_taps;  // In service, and as last reported.
  // The most that a bus with no load or generator has to inject, which shows how well the model fits.
  double stray_mva = 0;
  grid::BusIndex stray_bus = -1;
};

SolvedCase solve_case(const Snapshot& snapshot);

// Both throw Error unless the file's ending is .m, .raw or .zip.
void check_case_ending(const std::filesystem::path& file);
void write_solved_case(const std::filesystem::path& file, const SolvedCase& solved);

// A transformer's charging becomes shunts at its buses, as RAW and CGMES have none.
grid::Network without_transformer_charging(grid::Network network);

std::string format_raw(const SolvedCase& solved);    // PSS/E version 33.
std::string format_cgmes(const SolvedCase& solved);  // A zip of EQ, TP, SSH and SV, in CGMES 3.0.

}  // namespace meridian::cases
