#include <gtest/gtest.h>

#include "base/log.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

TEST(FalseClock, AConcentratorWithNoEstimatorsToCorrectItRefusesNoFrameForGood) {
  log::configure("world", log::Level::silent);
  Cluster cluster(1, {.paths = 1});
  ASSERT_TRUE(cluster.await_ready(10s));
  for (SimulatedHost* node : cluster.nodes()) node->cut_power();
  for (SimulatedHost* concentrator : cluster.with(Role::concentrator)) {
    concentrator->step_clock(-96h);
    concentrator->start();
  }
  cluster.world.run_for(5s);
  for (SimulatedHost* node : cluster.nodes()) node->start();
  const Slot restored = cluster.present();
  cluster.world.run_for(15s);

  int unacknowledged = 0;
  for (const auto& [frame, bytes] : cluster.audit.sent) {
    unacknowledged += frame.second <= restored && !cluster.audit.acknowledged.contains(frame);
  }
  EXPECT_EQ(unacknowledged, 0);
}

}  // namespace
}  // namespace meridian::world
