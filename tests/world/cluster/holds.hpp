#pragma once

// Retention and holds, on a site that deletes after a few windows.

#include "world/cluster/faults.hpp"
#include "world/cluster/trial.hpp"

namespace meridian::world {

site::SetHold hold_on(archive::Window window);
// When retention first lets a store delete it.
Instant time_of_expiry(const Cluster& cluster, archive::Window window);
int count_stores_with(const Cluster& cluster, archive::Window window);  // By their files.

struct WindowRead {
  std::size_t acknowledged = 0;
  std::size_t missing = 0;  // Of those.
  std::set<std::string> doubts;

  [[nodiscard]] bool is_whole() const { return acknowledged > 0 && missing == 0 && doubts.empty(); }
  [[nodiscard]] bool says_deleted() const { return doubts.contains(archive::Completeness::deleted); }
};
WindowRead read_window(Cluster& cluster, archive::Window window);

Fault cut_off(Cluster& cluster, const std::vector<SimulatedHost*>& stores);  // From all but each other.
void lose_change_files(SimulatedHost& stopped_host);

// Holds are made shortly before and after their windows expire, while up to three stores are in trouble. Each
// that was called saved in time must hold. No other window may stay, or read as whole once it has gone.
Trial run_hold_trial(std::uint64_t seed);

}  // namespace meridian::world
