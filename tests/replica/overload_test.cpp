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

TEST(Overload, SomeTimestampsAreGivenUpAndTheRestAreOnTime) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) EXPECT_TRUE(count_under_overload(seed).is_good()) << seed;
}

// The least of any run, over 240 timestamps.
struct Squeezed {
  int whole = 240;
  int told = 240;  // Skips that named the overload.
  double most_shed = 1;
};

// All five share a part of the cores that they took in calm. Down to a quarter, it is enough that twins and
// head starts stop. At a fifth they miss some timestamps, and from about a sixth they give some up.
Squeezed squeeze_and_relieve(int parts) {
  Squeezed fewest;
  log::configure("test", log::Level::silent);
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed, {.frames_per_second = 60, .solve_time = 12ms, .always_chains = true});
    Processor processor(cluster.world);
    EXPECT_TRUE(cluster.await_ready(10s));
    for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->processor = &processor;
    cluster.world.run_for(1s);
    processor.set_cores(processor.used_s() / parts);
    const Slot squeezed = cluster.present();
    double most_shed = 0;
    for (int step = 0; step < 60; ++step) {
      cluster.world.run_for(100ms);
      most_shed = std::max(most_shed,
                           cluster.with(Role::estimator)[0]->metric_value("meridian_estimator_shed_ratio"));
    }
    int whole = 0, thin = 0, told = 0;
    for (Slot slot = squeezed + 100; slot < squeezed + 340; ++slot) {
      const auto& reason = cluster.watcher(0).first_records.at(slot).skip_reason;
      told += reason == "the estimators are overloaded";
      if (!reason) ++(cluster.audit.estimates.at({slot, 1}).absent.empty() ? whole : thin);
    }
    fewest = {std::min(fewest.whole, whole), std::min(fewest.told, told),
              std::min(fewest.most_shed, most_shed)};
    EXPECT_GE(10 * told, 9 * (240 - whole));
    EXPECT_EQ(thin, 0);

    processor.set_cores(64);
    cluster.world.run_for(2s);
    const Slot relieved = cluster.present();
    cluster.world.run_for(1s);
    cluster.expect_first_records_in_time(0, squeezed);
    cluster.expect_no_skips(0, relieved);
    EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
  }
  return fewest;
}

TEST(Overload, CostsWholeTimestampsAndEndsWithItsCause) {
  const Squeezed least = squeeze_and_relieve(5);
  EXPECT_GE(least.whole, 60);
  EXPECT_GT(least.told, 0);
}

TEST(Overload, IsNamedByTheSkipsThatItCauses) {
  const Squeezed least = squeeze_and_relieve(7);
  EXPECT_GE(least.told, 60);
  EXPECT_GT(least.most_shed, 0);
  EXPECT_GT(least.whole, 0);
}

TEST(Overload, DISABLED_StillLetsLateFramesMakeCorrections) {
  log::configure("test", log::Level::silent);
  for (const bool is_overloaded : {false, true}) {
    Cluster cluster(1, {.frames_per_second = 60, .solve_time = 12ms, .paths = 1});
    Processor processor(cluster.world);
    ASSERT_TRUE(cluster.await_ready(10s));
    for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->processor = &processor;
    cluster.world.run_for(1s);
    if (is_overloaded) processor.set_cores(processor.used_s() / 5);
    cluster.world.run_for(3s);
    const Slot from = cluster.present();
    cluster.with(Role::concentrator)[0]->lag = 500ms;
    cluster.world.run_for(1s);
    cluster.with(Role::concentrator)[0]->lag = 0ms;
    cluster.world.run_for(12s);
    int thin = 0, corrected = 0;
    for (Slot slot = from; slot < from + 60; ++slot) {
      const auto first = cluster.audit.estimates.find({slot, 1});
      if (first == cluster.audit.estimates.end() || first->second.absent.empty()) continue;
      ++thin;
      corrected += cluster.audit.estimates.contains({slot, 2});
    }
    ASSERT_GT(thin, 0);
    ASSERT_TRUE(is_overloaded || corrected == thin);
    PROMISE();
    EXPECT_EQ(corrected, thin);
  }
}

TEST(Overload, IsNotBroughtOnByOneLateConcentrator) {
  log::configure("test", log::Level::silent);
  Cluster cluster(1, {.frames_per_second = 60});
  ASSERT_TRUE(cluster.await_ready(10s));
  cluster.world.run_for(1s);
  const Slot from = cluster.present();
  cluster.with(Role::concentrator)[0]->lag = 300ms;
  cluster.world.run_for(4s);
  cluster.expect_no_skips(0, from);
  EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
  for (const SimulatedHost* replica : cluster.with(Role::estimator))
    EXPECT_EQ(replica->metric_value("meridian_estimator_pressure"), 0);
}

}  // namespace
}  // namespace meridian::world
