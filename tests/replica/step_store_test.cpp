#include <gtest/gtest.h>

#include "base/log.hpp"
#include "estimation/memory/learnt_steps.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

struct StepsFile {
  std::uint8_t format = 0;
  estimation::LearntSteps steps;
  MERIDIAN_FIELDS(format, steps)
};

estimation::LearntSteps steps_on(SimulatedHost& replica) {
  return decode<StepsFile>(replica.disk().read_whole("steps").value()).steps;
}

TEST(StepStore, ARestartedReplicaGoesOnFromItsStepsAndDoesWithoutDamagedOnes) {
  log::configure("test", log::Level::silent);
  Cluster cluster(1, Layout{.frames_per_second = 60, .stations = 7});
  ASSERT_TRUE(cluster.await_ready(10s));
  cluster.world.run_for(1s);
  SimulatedHost& kept = *cluster.with(Role::estimator).at(1);
  SimulatedHost& damaged = *cluster.with(Role::estimator).at(2);
  StepsFile file{2, steps_on(kept)};
  file.steps.branches.front().watched_s = file.steps.buses.front().watched_s = 30;
  SimulatedHost& upgraded = *cluster.with(Role::estimator).at(3);
  upgraded.kill();
  Bytes first_format;
  Writer{first_format}(std::uint8_t{1}, file.steps.time, file.steps.branches);
  upgraded.disk().replace_whole("steps", first_format);
  upgraded.start();
  ASSERT_TRUE(cluster.await_ready(20s));
  kept.kill();
  damaged.kill();
  kept.disk().replace_whole("steps", encode(file));
  damaged.disk().replace_whole("steps", Bytes{1, 2, 3});
  kept.start();
  damaged.start();
  ASSERT_TRUE(cluster.await_ready(20s));
  cluster.world.run_for(1s);

  EXPECT_GT(steps_on(kept).time, file.steps.time);
  EXPECT_GT(steps_on(kept).branches.front().watched_s, 30);
  EXPECT_GT(steps_on(kept).buses.front().watched_s, 30);
  EXPECT_GT(steps_on(upgraded).time, file.steps.time);
  EXPECT_GT(steps_on(upgraded).branches.front().watched_s, 30);
  EXPECT_LT(steps_on(damaged).branches.front().watched_s, 2);
  EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
}

}  // namespace
}  // namespace meridian::world
