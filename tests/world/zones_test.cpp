// Zones that are as far apart as a continent's.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

// W and the deadline are 20 ms longer than with lab links, as these stations' frames cross between zones too.
TEST(FarZones, FewTimestampsAreSkippedWhenOneIsLostAndReturns) {
  log::configure("world", log::Level::silent);
  Cluster cluster(1, {.frames_per_second = 60,
                      .wait = 40ms,
                      .deadline = 270ms,
                      .between_zones = 30ms,
                      .solve_time = 26ms,
                      .stations = 12,
                      .concentrators = 6});
  ASSERT_TRUE(cluster.await_ready(20s));
  cluster.world.run_for(2s);
  const int zone = (cluster.with(Role::gateway).front()->zone + 2) % 3;
  ASSERT_EQ(std::ranges::count(cluster.with(Role::estimator), zone, &SimulatedHost::zone), 2);
  std::vector<SimulatedHost*> lost = cluster.nodes();
  std::erase_if(lost, [&](const SimulatedHost* host) { return host->zone != zone; });

  const Slot lost_at = cluster.present();
  for (SimulatedHost* host : lost) host->freeze();
  cluster.world.run_for(3s);
  for (SimulatedHost* host : lost) {
    host->kill();
    host->start();
  }
  cluster.world.run_for(4s);

  int skips = 0;
  for (Slot slot = lost_at - 15; slot < cluster.present() - 30; ++slot)
    skips += cluster.watcher(0).first_records.at(slot).skip_reason ? 1 : 0;
  EXPECT_LE(skips, 15);
  EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
}

}  // namespace
}  // namespace meridian::world
