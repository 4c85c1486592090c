#include "node/cluster_clock.hpp"

#include <gtest/gtest.h>

namespace meridian::node {
namespace {

constexpr Instant boot{1'800'000'000s};  // True time when the steady clock read zero.

void hear(ClusterClock& clock, Duration steady, std::array<Duration, 5> errors) {
  for (NodeId id = 1; id <= 5; ++id)
    clock.observe(id, steady - 2ms, boot + steady - 1ms + errors[id - 1], steady);
}

TEST(ClusterClock, IgnoresTwoWrongEstimators) {
  ClusterClock clock;
  hear(clock, 10s, {30min, 30min});
  EXPECT_EQ(clock.now(boot + 10s + 300us, 10s), boot + 10s + 300us);
}

TEST(ClusterClock, SeesThroughAStepOfItsOwnAtOnce) {
  ClusterClock clock;
  hear(clock, 10s, {-1h});
  EXPECT_EQ(clock.now(boot + 11s + 30min, 11s), boot + 11s);
  EXPECT_EQ(clock.now(boot + 11s - 50ms, 11s), boot + 11s);
}

TEST(ClusterClock, FollowsAMajorityThatSteps) {
  ClusterClock clock;
  hear(clock, 10s, {});
  hear(clock, 11s, {5s, 5s, 5s});
  EXPECT_EQ(clock.now(boot + 11s, 11s), boot + 16s);
}

}  // namespace
}  // namespace meridian::node
