#pragma once

#include "world/cluster/cluster.hpp"

namespace meridian::world {

// Runs until every store claims three copies. Then counts, in the disks' segments and logs,
// the copies of each frame that had been acknowledged when it was called.
void expect_three_copies(Cluster& cluster);

}  // namespace meridian::world
