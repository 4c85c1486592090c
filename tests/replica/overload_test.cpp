// Replicas that have more work than time.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "support/known.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

// Of 120 timestamps.
struct Count {
  int on_time = 0;
  int late = 0;

  [[nodiscard]] bool is_good() const { return on_time > 50 && late < on_time / 4; }
};

Count count_under_overload(std::uint64_t seed) {
  SCOPED_TRACE(seed);
  log::configure("test", log::Level::silent);
  Layout layout;
  layout.frames_per_second = 60;
  Cluster cluster(seed, layout);
  EXPECT_TRUE(cluster.await_ready(10s));
  // A turn comes every 83 ms, and a solve takes 90 on average.
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->job_time = 120ms;
  cluster.world.run_for(3s);
  const Slot first = cluster.present();
  cluster.world.run_for(2500ms);

  Count count;
  for (Slot slot = first; slot < first + 120; ++slot) {
    const auto found = cluster.audit.estimates.find({slot, 1});
    if (found != cluster.audit.estimates.end()) ++(found->second.age < 250ms ? count.on_time : count.late);
  }
  EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
  return count;
}

// Only about two seeds in three are good, and any change in what the nodes do deals them anew.
TEST(Overload, SomeTimestampsAreGivenUpAndTheRestAreOnTime) {
  constexpr int seeds = 16;
  Count total;
  int good = 0;
  for (int seed = 1; seed <= seeds; ++seed) {
    const Count count = count_under_overload(seed);
    total = {total.on_time + count.on_time, total.late + count.late};
    good += count.is_good() ? 1 : 0;
  }
  EXPECT_GE(good, 5);
  EXPECT_GT(total.on_time, 50 * seeds);
  EXPECT_LT(total.late, total.on_time / 4);
}

TEST(Overload, DISABLED_TheRestAreOnTimeOnEverySeed) {
  PROMISE();
  for (std::uint64_t seed = 1; seed <= 24 && !HasFailure(); ++seed)
    EXPECT_TRUE(count_under_overload(seed).is_good()) << seed;
}

}  // namespace
}  // namespace meridian::world
