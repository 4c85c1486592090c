#pragma once

#include "world/cluster/cluster.hpp"

namespace meridian::world {

struct Trial {
  std::vector<std::string> story;  // The layout, and each fault.
  std::vector<std::string> violations;
  Duration simulated{};
  std::size_t estimates = 0;
  std::size_t acknowledged = 0;
  Digest history{};  // Of everything delivered and acknowledged: equal whenever a seed is replayed.
};

// One seed's whole life of a cluster: a layout, faults, healing, and the checks. Every third seed is a drill,
// and the rest are storms.
Trial run_trial(std::uint64_t seed, int cells = 1, int groups = 0);

using Story = std::function<void(const std::string& line)>;

// Faults that must go unnoticed, one after another: any one machine troubled in any way, any two destroyed,
// or every estimator restarted in turn.
void run_drill(Cluster& cluster, const Story& tell);

// Many faults at once, which may cost time but no promise. It harms no more disks than the promises allow.
// Then all is healed, and estimates and acknowledgements must resume.
void run_storm(Cluster& cluster, const Story& tell);

}  // namespace meridian::world
