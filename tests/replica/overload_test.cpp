// Replicas that have more work than time.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "support/known.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

void expect_some_given_up_and_the_rest_on_time(std::uint64_t seed) {
  SCOPED_TRACE(seed);
  log::configure("test", log::Level::silent);
  Layout layout;
  layout.frames_per_second = 60;
  Cluster cluster(seed, layout);
  ASSERT_TRUE(cluster.await_ready(10s));
  // A turn comes every 83 ms, and a solve takes 90 on average.
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->job_time = 120ms;
  cluster.world.run_for(3s);
  const Slot first = cluster.present();
  cluster.world.run_for(2500ms);

  int on_time = 0, late = 0;
  for (Slot slot = first; slot < first + 120; ++slot) {
    const auto found = cluster.audit.estimates.find({slot, 1});
    if (found != cluster.audit.estimates.end()) ++(found->second.age < 250ms ? on_time : late);
  }
  EXPECT_GT(on_time, 50);
  EXPECT_LT(late, on_time / 4);
  EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
}

TEST(Overload, SomeTimestampsAreGivenUpAndTheRestAreOnTime) { expect_some_given_up_and_the_rest_on_time(1); }

TEST(Overload, DISABLED_TheRestAreOnTimeOnEverySeed) {
  PROMISE();
  for (std::uint64_t seed = 1; seed <= 24 && !HasFailure(); ++seed)
    expect_some_given_up_and_the_rest_on_time(seed);
}

}  // namespace
}  // namespace meridian::world
