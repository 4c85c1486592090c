#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/log.hpp"
#include "world/cluster/trial.hpp"

namespace meridian::world {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr int seeds = 1;
#else
constexpr int seeds = 4;
#endif

TEST(SiteOfCells, KeepsEveryPromise) {
  log::configure("world", log::Level::silent);
  for (int seed = 1; seed <= seeds; ++seed) {
    const Trial trial = run_trial(seed, 2);
    EXPECT_TRUE(trial.violations.empty())
        << fmt::format("world_seeds {} --cells 2 --verbose\n{}", seed, fmt::join(trial.violations, "\n"));
    EXPECT_GT(trial.estimates, 10U);
  }
}

TEST(SiteOfCells, LosesOneCellByItselfAndStillTakesChanges) {
  log::configure("world", log::Level::silent);
  Cluster cluster(1, {.stations = 42, .cells = 3});
  const Watcher& first = cluster.watch_only({3});
  const Watcher& second = cluster.watch_only({20});
  ASSERT_TRUE(cluster.await_ready(10s));
  cluster.world.run_for(2s);
  const Slot from = cluster.present() + 1;
  for (const NodeId id : cluster.site->estimators_of(2)) cluster.with(Role::estimator)[id - 1]->cut_power();
  cluster.world.run_for(2s);
  cluster.change_site(*cluster.with(Role::store).front(),
                      site::SetTap{cluster.present() + 1, {1, 2}, 1 + 1e-7});
  cluster.world.run_for(2s);
  for (Slot slot = from; slot < cluster.present() - 3; ++slot) {
    EXPECT_EQ(first.first_records.at(slot).skip_reason, std::nullopt) << cluster.audit.name_of(slot);
    EXPECT_NE(second.first_records.at(slot).skip_reason, std::nullopt);
  }

  for (const NodeId id : cluster.site->estimators_of(2)) cluster.with(Role::estimator)[id - 1]->start();
  ASSERT_TRUE(cluster.await_ready(20s));
  const Slot calm = cluster.present() + 5;
  cluster.world.run_for(3s);
  cluster.expect_no_skips(0, calm);
  EXPECT_NE(cluster.audit.estimates.at({calm, 1}).model, cluster.site->models.front().model->hash);
  cluster.expect_archive_whole(calm);
  EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
}

// A small stand-in for a large grid: its solves take as long, and it keeps up while all is well.
TEST(SiteOfCells, SkipsFewTimestampsWhileTwoSitesAreCutApart) {
  log::configure("world", log::Level::silent);
  Cluster cluster(
      2, {.frames_per_second = 60, .between_zones = 8ms, .solve_time = 44ms, .stations = 15, .cells = 3});
  const Watcher& first_cell = cluster.watch_only({3});
  ASSERT_TRUE(cluster.await_ready(10s));
  cluster.world.run_for(3s);
  const Slot cut_at = cluster.present();
  const int home = cluster.with(Role::gateway).front()->zone;
  for (const SimulatedHost* one : cluster.nodes()) {
    for (const SimulatedHost* other : cluster.nodes()) {
      if (one->zone != other->zone && one->zone != home && other->zone != home)
        cluster.world.cut(*one, *other);
    }
  }
  cluster.world.run_for(10s);
  const auto skips = [&](Slot from, Slot until) {
    int count = 0;
    for (Slot slot = from; slot < until; ++slot)
      count += first_cell.first_records.at(slot).skip_reason ? 1 : 0;
    return count;
  };
  ASSERT_LE(skips(cut_at - 135, cut_at - 15), 1);
  ASSERT_EQ(cluster.audit.violations, std::vector<std::string>{});
  EXPECT_LE(skips(cut_at - 15, cluster.present() - 30), 15);
}

}  // namespace
}  // namespace meridian::world
