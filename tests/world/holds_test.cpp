#include "world/cluster/holds.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/log.hpp"

namespace meridian::world {
namespace {

using archive::Window;
using changes::Result;

class Holds : public ::testing::Test {
 protected:
  void start(int store_count) {
    log::configure("world", log::Level::silent);
    cluster = std::make_unique<Cluster>(
        1, Layout{.frames_per_second = 60, .stations = 4, .stores = store_count, .retention = 15s});
    ASSERT_TRUE(cluster->await_ready(10s));
    stores = cluster->with(Role::store);
    window = archive::window_of(cluster->present()) + 1;
  }
  void run_until_expiry_and(Duration more) {
    cluster->world.run_for(time_of_expiry(*cluster, window) + more - cluster->world.now());
  }
  void expect_held_and_the_next_deleted() {
    cluster->world.run_for(35s);
    const WindowRead held = read_window(*cluster, window);
    EXPECT_TRUE(held.is_whole()) << held.missing << " are missing; " << ::testing::PrintToString(held.doubts);
    EXPECT_EQ(count_stores_with(*cluster, window + 1), 0);
    EXPECT_TRUE(read_window(*cluster, window + 1).says_deleted());
  }
  void cut_from_the_last_three_stores(const SimulatedHost& store) {
    for (const SimulatedHost* other : std::span(stores).last(3)) {
      cluster->world.cut(store, *other);
      cluster->world.cut(*other, store);
    }
  }

  std::unique_ptr<Cluster> cluster;
  std::vector<SimulatedHost*> stores;
  Window window = 0;
};

TEST_F(Holds, AreSavedByAStoreWhoseCutHasOnlyJustHealed) {
  start(5);
  for (const Duration length : {6s, 15s}) {
    const Fault cut = cut_off(*cluster, {stores[0]});
    cluster->world.run_for(length);
    cut.undo();
    EXPECT_EQ(cluster->commit(*stores[0], hold_on(window++)), Result::saved) << to_seconds(length);
    ASSERT_TRUE(cluster->await_ready(40s));
  }
}

TEST_F(Holds, StoresThatAreCutOffDeleteNothing) {
  start(6);
  run_until_expiry_and(-8s);
  const Fault cut = cut_off(*cluster, {stores[1], stores[2], stores[3]});
  cluster->world.run_for(2s);
  ASSERT_EQ(cluster->commit(*stores[0], hold_on(window)), Result::saved);
  run_until_expiry_and(5s);
  cut.undo();
  expect_held_and_the_next_deleted();
}

// The store still has leave when the window expires, so the hold is either too late or not yet called saved.
TEST_F(Holds, NoStoreDeletesOnceAHoldIsCalledSaved) {
  start(5);
  run_until_expiry_and(-400ms);
  cut_off(*cluster, {stores[1]});
  ASSERT_EQ(cluster->commit(*stores[0], hold_on(window)), Result::saved);
  const int holders = count_stores_with(*cluster, window);
  cluster->world.run_for(5s);
  EXPECT_EQ(holders, 4) << "the store that was cut off should have deleted its copy by then";
  EXPECT_EQ(count_stores_with(*cluster, window), holders);
  cluster->world.mend_all();
  expect_held_and_the_next_deleted();
}

TEST_F(Holds, StoresThatStartAloneWithoutTheHoldDeleteNothing) {
  start(6);
  ASSERT_EQ(cluster->commit(*stores[0], hold_on(window)), Result::saved);
  run_until_expiry_and(5s);
  const std::vector<SimulatedHost*> forgetful{stores[1], stores[2], stores[3]};
  for (SimulatedHost* host : cluster->nodes()) host->kill();
  for (SimulatedHost* store : forgetful) {
    lose_change_files(*store);
    store->start();
  }
  cluster->world.run_for(5s);
  for (SimulatedHost* host : cluster->nodes()) {
    if (!host->running()) host->start();
  }
  expect_held_and_the_next_deleted();
}

// Of the three machines that have the hold, two lose their disks and one is down.
TEST_F(Holds, NodesWithEmptyDisksDoNotOutvoteASavedHold) {
  start(5);
  const auto machines = [&](const std::vector<int>& indices) {
    std::vector<SimulatedHost*> hosts;
    for (const int index : indices) {
      for (const Role role : {Role::store, Role::estimator}) hosts.push_back(cluster->with(role)[index]);
    }
    return hosts;
  };
  run_until_expiry_and(-10s);
  for (SimulatedHost* host : machines({3, 4})) host->kill();
  ASSERT_EQ(cluster->commit(*stores[0], hold_on(window)), Result::saved);
  for (SimulatedHost* host : cluster->with(Role::gateway)) host->kill();
  for (SimulatedHost* host : machines({0, 1, 2})) host->kill();
  for (SimulatedHost* host : machines({0, 1})) host->disk().restore({});
  for (SimulatedHost* host : machines({0, 1, 3, 4})) host->start();
  cluster->world.run_for(45s);
  for (SimulatedHost* host : machines({2})) host->start();
  expect_held_and_the_next_deleted();
}

TEST_F(Holds, StoresThatHaveLostAHoldGiveNoLeaveToThoseThatNeverHadIt) {
  start(5);
  run_until_expiry_and(-12s);
  const Fault cut = cut_off(*cluster, {stores[3], stores[4]});
  cluster->world.run_for(2s);
  ASSERT_EQ(cluster->commit(*stores[0], hold_on(window)), Result::saved);
  run_until_expiry_and(2s);
  const std::vector<SimulatedHost*> others = cluster->nodes();
  for (SimulatedHost* host : others) {
    if (host != stores[3] && host != stores[4]) host->kill();
  }
  for (SimulatedHost* store : {stores[0], stores[1]}) {
    lose_change_files(*store);
    store->start();
  }
  cut.undo();
  cluster->world.run_for(10s);
  EXPECT_EQ(count_stores_with(*cluster, window + 1), 5) << "nothing may be deleted yet";
  for (SimulatedHost* host : others) {
    if (!host->running()) host->start();
  }
  expect_held_and_the_next_deleted();
}

TEST_F(Holds, DeletionGoesOnWithoutTwoStoresAndTwoEstimators) {
  start(5);
  for (const Role role : {Role::store, Role::estimator}) {
    for (const int index : {0, 1}) cluster->with(role)[index]->kill();
  }
  run_until_expiry_and(-1s);
  EXPECT_EQ(count_stores_with(*cluster, window), 3);
  run_until_expiry_and(3s);
  EXPECT_EQ(count_stores_with(*cluster, window), 0);
}

TEST_F(Holds, AStoreThatReachesOnlyOneOtherDeletesAllButWhatIsHeld) {
  start(5);
  run_until_expiry_and(-8s);
  cut_from_the_last_three_stores(*stores[0]);
  cluster->world.run_for(2s);
  ASSERT_EQ(cluster->commit(*stores[4], hold_on(window)), Result::saved);
  run_until_expiry_and(5s);
  EXPECT_EQ(count_stores_with(*cluster, window), 5);
  expect_held_and_the_next_deleted();
}

TEST_F(Holds, TwoStoresDoNotProlongALeaveBySharingIt) {
  start(5);
  run_until_expiry_and(-12s);
  cut_from_the_last_three_stores(*stores[0]);
  run_until_expiry_and(-3200ms);
  cut_off(*cluster, {stores[0], stores[1]});
  run_until_expiry_and(10s);
  EXPECT_EQ(count_stores_with(*cluster, window), 2);
}

TEST_F(Holds, AStoreWithAShorterRetentionTimeSharesNoLeave) {
  start(5);
  const auto longer = std::make_shared<site::Site>(*cluster->site);
  longer->settings.retention = 1h;
  for (SimulatedHost* store : std::span(stores).last(4)) {
    store->kill();
    cluster->other_bundles[store->self()] = longer;
    store->start();
  }
  run_until_expiry_and(10s);
  EXPECT_EQ(count_stores_with(*cluster, window), 5);
}

TEST_F(Holds, AShorterRetentionTimeActsOnlyOnceMostStoresHaveIt) {
  start(5);
  const auto longer = std::make_shared<site::Site>(*cluster->site);
  longer->settings.retention = 1h;
  const auto restart_with = [&](SimulatedHost* store, const site::SitePtr& bundle) {
    store->kill();
    cluster->other_bundles[store->self()] = bundle;
    store->start();
  };
  for (const int index : {0, 1, 2}) restart_with(stores[index], longer);
  run_until_expiry_and(5s);
  EXPECT_TRUE(read_window(*cluster, window).is_whole());
  EXPECT_EQ(count_stores_with(*cluster, window), 5);
  restart_with(stores[2], cluster->site);
  cluster->world.run_for(20s);
  EXPECT_EQ(count_stores_with(*cluster, window), 2);
}

class HoldSeeds : public ::testing::TestWithParam<int> {};

TEST_P(HoldSeeds, KeepWhatIsHeldAndDeleteTheRest) {
  log::configure("world", log::Level::silent);
  const Trial trial = run_hold_trial(GetParam());
  EXPECT_TRUE(trial.violations.empty())
      << fmt::format("world_seeds {} --holds --verbose\n{}\n{}", GetParam(), fmt::join(trial.story, "\n"),
                     fmt::join(trial.violations, "\n"));
  EXPECT_GT(trial.acknowledged, 10'000U);
}

#ifdef __SANITIZE_ADDRESS__
constexpr int hold_seeds = 1;
#else
constexpr int hold_seeds = 10;
#endif
INSTANTIATE_TEST_SUITE_P(World, HoldSeeds, ::testing::Range(1, hold_seeds + 1));

}  // namespace
}  // namespace meridian::world
