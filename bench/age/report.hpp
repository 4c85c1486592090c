#pragma once

#include "age/usage.hpp"
#include "rig/ages.hpp"
#include "simulation/stations/crew.hpp"

namespace meridian::bench {

// Everything that one run measured.
struct Run {
  Slot from = 0;
  SlotRate rate;
  std::vector<Reception> receptions;
  std::map<Slot, Grade> grades;
  bool data_was_sound = true;  // Nothing forged, no bad sensor, and the grid as its model has it.
  double unshown_share_max = 0;
  std::int64_t out_of_order = 0;
  std::int64_t samples_compared = 0;
  std::int64_t samples_differing = 0;
  Usage usage_before, usage_after;
  // Only where the stations and nodes ran here.
  std::optional<simulation::FleetFigures> fleet;
  std::optional<Ledger::Audit> audit;
  std::vector<std::string> crashes;
};

// The headline comes last. Returns the broken promises, and whatever else voids the run.
std::vector<std::string> print_report(const Run& run);

// A CSV row for each timestamp.
void write_timestamps(const Run& run, const std::filesystem::path& file);

}  // namespace meridian::bench
