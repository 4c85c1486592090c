// An estimate that may lack a change of the model says so, and no other does.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "site/history/history.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

class ModelConfirmation : public ::testing::Test {
 protected:
  void SetUp() override {
    log::configure("test", log::Level::silent);
    ASSERT_TRUE(cluster.await_ready(10s));
    cluster.world.run_for(1s);
  }
  void TearDown() override { EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{}); }

  SimulatedHost& store(std::size_t index) { return *cluster.with(Role::store).at(index); }
  Slot slot_in(Duration span) { return cluster.site->slot_at(cluster.world.now() + span); }

  struct Counts {
    int all = 0, unconfirmed = 0, older = 0, older_and_silent = 0;
  };
  Counts count_from(Slot first) {
    Counts counts;
    for (const auto& [key, estimate] : cluster.audit.estimates) {
      if (key.slot < first) continue;
      const bool is_older = estimate.model == cluster.site->model_at(0)->hash;
      ++counts.all;
      counts.unconfirmed += estimate.is_model_unconfirmed;
      counts.older += is_older;
      counts.older_and_silent += is_older && !estimate.is_model_unconfirmed;
    }
    return counts;
  }

  Cluster cluster{1, {}};
};

TEST_F(ModelConfirmation, EstimatorsThatAreCutOffFromAChangeSaySo) {
  for (const SimulatedHost* replica : cluster.with(Role::estimator)) {
    for (const Role role : {Role::store, Role::gateway}) {
      for (const SimulatedHost* other : cluster.with(role)) cluster.world.cut(*other, *replica);
    }
  }
  const Slot first = slot_in(site::notice_least);
  cluster.change_site(store(0), site::SetTap{first, {1, 2}, 1.0001});
  cluster.world.run_for(4s);
  cluster.world.mend_all();
  cluster.world.run_for(4s);
  EXPECT_GT(count_from(first).older, 0);
  EXPECT_EQ(count_from(first).older_and_silent, 0);
  const Counts last = count_from(slot_in(-1s));
  EXPECT_TRUE(last.all > 0 && last.older == 0 && last.unconfirmed == 0);
}

TEST_F(ModelConfirmation, SoDoThoseWhoseNewModelIsNotReadyInTime) {
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->job_time = 60ms;
  const Slot first = slot_in(20ms);
  cluster.change_site(store(0), site::SetTap{first, {1, 2}, 1.0001});
  cluster.world.run_for(3s);
  EXPECT_GT(count_from(first).older, 0);
  EXPECT_EQ(count_from(first).older_and_silent, 0);
}

TEST_F(ModelConfirmation, OneThatSleptThroughAChangeLeavesItsTurnsUntilItHasTheModel) {
  SimulatedHost& sleeper = *cluster.with(Role::estimator).at(0);
  for (const Role role : {Role::store, Role::gateway}) {
    for (const SimulatedHost* other : cluster.with(role)) cluster.world.cut(*other, sleeper);
  }
  sleeper.freeze();
  const Slot first = slot_in(site::notice_least);
  cluster.change_site(store(0), site::SetTap{first, {1, 2}, 1.0001});
  cluster.world.run_for(site::notice_least + 200ms);
  sleeper.thaw();
  cluster.world.run_for(2s);
  cluster.world.mend_all();
  cluster.world.run_for(6s);
  EXPECT_GT(count_from(first).all, 0);
  EXPECT_EQ(count_from(first).older + count_from(first).unconfirmed, 0);
}

TEST_F(ModelConfirmation, NoEstimateSaysSoThroughChangesRestartsAndTwoLostMachines) {
  const auto change_and_wait = [&](double tap) {
    EXPECT_EQ(cluster.commit(store(4), site::SetTap{slot_in(site::notice_least), {1, 2}, tap}),
              changes::Result::saved);
    cluster.world.run_for(4s);
  };
  change_and_wait(1.0001);
  for (const std::size_t lost : {0, 1}) {
    store(lost).kill();
    cluster.with(Role::estimator).at(lost)->kill();
    change_and_wait(1.0002 + 0.0001 * static_cast<double>(lost));
    EXPECT_EQ(count_from(0).unconfirmed, 0);
    store(2).kill();
    store(2).start();
    cluster.world.run_for(3s);
  }
  // The third store's disk may be old, and the two that are gone may have the site's first report of SCADA's.
  const Counts last = count_from(slot_in(-1s));
  EXPECT_TRUE(last.all > 0 && last.unconfirmed == last.all);
  store(0).start();
  cluster.world.run_for(1s);
  store(1).start();
  cluster.world.run_for(3s);
  EXPECT_EQ(count_from(slot_in(-1s)).unconfirmed, 0);
}

}  // namespace
}  // namespace meridian::world
