#include "node/cluster_clock.hpp"

#include <gtest/gtest.h>

#include "node/unslewed_clock.hpp"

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

TEST(ClusterClock, ALostCellsEstimatorsHaveNoVote) {
  ClusterClock clock;
  for (NodeId id = 6; id <= 10; ++id) clock.observe(id, 10s - 2ms, boot + 10s - 1ms, 10s);
  for (Duration steady = 10s; steady <= 400s; steady += 1s) hear(clock, steady, {});
  EXPECT_EQ(clock.now(boot + 400s + 30ms, 400s), boot + 400s);
}

TEST(ClusterClock, KeepsWhatItKnewWhileItHearsOnlyAMinority) {
  ClusterClock clock;
  hear(clock, 10s, {});
  for (const NodeId id : {1, 2}) clock.observe(id, 60s - 2ms, boot + 60s - 1ms, 60s);
  EXPECT_EQ(clock.now(boot + 60s + 1h, 60s), boot + 60s);
}

TEST(ClusterClock, GoesOnlyAsFarAsThreeOfFourDo) {
  for (const int sign : {1, -1}) {
    ClusterClock clock;
    NodeId id = 0;
    for (const Duration error : std::array<Duration, 4>{1h, 1h, 5ms, 0ms})
      clock.observe(++id, 10s, boot + 10s + sign * error, 10s);
    EXPECT_EQ(clock.now(boot + 10s, 10s), boot + 10s + sign * 5ms);
  }
}

// No faster than a crystal may, so it can't tell by itself.
TEST(ClusterClock, TheOtherTwoHoldBackOneOfTheLastThreeThatDriftsAhead) {
  ClusterClock clock(Role::estimator);
  for (Duration steady = 1s; steady < 1h; steady += 250ms) {
    const Instant machine = boot + steady + steady / 5000;
    for (const NodeId id : {2, 3}) clock.observe(id, steady - 2ms, boot + steady - 1ms, steady);
    clock.observe_own(1, steady, machine, steady);
    clock.note({.doubt = 50ms});
    ASSERT_LT(abs(clock.now(machine, steady) - (boot + steady)), 5ms) << to_seconds(steady);
  }
}

TEST(ClusterClock, ARelayDoubtsATimeThatItSharesWhileTheEstimatorsFindItOpposed) {
  ClusterClock store(Role::store);
  ClusterClock relay(Role::gateway);
  for (Duration steady = 10s; steady < 30s; steady += 250ms) {
    const Instant clock = boot + steady;
    for (NodeId id = 1; id <= 5; ++id) {
      store.observe(id, steady, clock, steady, ClusterClock::Standing::opposed, clock);
      relay.observe(5 + id, steady, store.to_tell(clock, steady), steady, store.standing(), clock);
    }
    ASSERT_TRUE(relay.is_in_doubt(steady)) << to_seconds(steady);
  }
}

TEST(UnslewedClock, KeepsTheCrystalsCorrectionThroughASlew) {
  UnslewedClock clock;
  Duration raw = 100s;
  Duration steady = 50s;
  const auto run_for_an_hour = [&](Duration steady_tick) {
    const Duration before = clock.now(raw);
    for (int tick = 0; tick < 3600 * 4; ++tick) clock.compare(raw += 250ms, steady += steady_tick);
    return clock.now(raw) - before;
  };
  run_for_an_hour(250ms + 10us);
  EXPECT_LT(abs(run_for_an_hour(270ms) - (1h + 144ms)), 1ms);
}

TEST(ClusterClock, FollowsAMajorityThatSteps) {
  ClusterClock clock;
  hear(clock, 10s, {});
  hear(clock, 11s, {5s, 5s, 5s});
  EXPECT_EQ(clock.now(boot + 11s, 11s), boot + 16s);
}

}  // namespace
}  // namespace meridian::node
