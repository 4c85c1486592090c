#include <gtest/gtest.h>

#include "agreement/messages.hpp"
#include "base/log.hpp"
#include "support/known.hpp"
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

class FalseClocks : public ::testing::Test {
 protected:
  Cluster& start(const Layout& layout = {}) {
    log::configure("world", log::Level::silent);
    cluster_.emplace(1, layout);
    EXPECT_TRUE(cluster_->await_ready(10s));
    cluster_->world.run_for(2s);
    from_ = cluster_->present();
    return *cluster_;
  }

  void TearDown() override { EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{}); }

  SimulatedHost& estimator(std::size_t index) { return *cluster_->with(Role::estimator).at(index); }
  void step(std::size_t first, std::size_t count, Duration by) {
    for (std::size_t index = first; index < first + count; ++index) estimator(index).step_clock(by);
  }

  std::optional<Cluster> cluster_;
  Slot from_ = 0;
};

TEST_F(FalseClocks, OfMostEstimatorsCostNothingWhileTheStationsBearTheTimeOut) {
  for (const Duration by : std::initializer_list<Duration>{200ms, 5s, 1h, -10s}) {
    for (const std::size_t count : {3, 5}) {
      Cluster& cluster = start();
      step(0, count, by);
      cluster.world.run_for(6s);
      step(0, count, -by);
      cluster.world.run_for(2s);
      cluster.expect_no_skips(0, from_);
      ASSERT_EQ(cluster.audit.violations, std::vector<std::string>{}) << count << " " << by.count();
    }
  }
}

TEST_F(FalseClocks, ThatAreSlewedAreFollowedNoFurtherThanAStep) {
  for (const Duration each_tenth : {8ms, -8ms}) {
    Cluster& cluster = start();
    for (int tenth = 0; tenth < 60; ++tenth) {
      step(0, 3, each_tenth);
      cluster.world.run_for(100ms);
      ASSERT_LT(abs(estimator(0).now() - cluster.world.now()), 60ms) << tenth;
    }
    step(0, 3, -60 * each_tenth);
    cluster.world.run_for(1s);
    cluster.expect_no_skips(0, from_ + 10);
    ASSERT_EQ(cluster.audit.violations, std::vector<std::string>{}) << each_tenth.count();
  }
}

TEST_F(FalseClocks, AreNotBelievedAfterARollingRestartEither) {
  Cluster& cluster = start();
  step(0, 3, 1h);
  for (std::size_t index = 0; index < 5; ++index) {
    estimator(index).kill();
    estimator(index).start();
    cluster.world.run_for(7s);
  }
  cluster.expect_no_skips(0, from_);
}

TEST_F(FalseClocks, ThatMostEstimatorsStartWithGiveWayToTheTimeOfTheRunningNodes) {
  for (const Duration by : std::initializer_list<Duration>{300ms, 5s, 1h, -8s}) {
    for (const std::size_t count : {3, 5}) {
      Cluster& cluster = start();
      for (std::size_t index = 0; index < count; ++index) estimator(index).kill();
      step(0, count, by);
      for (std::size_t index = 0; index < count; ++index) estimator(index).start();
      cluster.world.run_for(7s);
      step(0, count, -by);
      cluster.world.run_for(1s);
      cluster.expect_first_records_in_time(0, from_);
      cluster.expect_no_skips(0, from_ + 60);
      ASSERT_LE(cluster.watcher(0).first_records.rbegin()->first, cluster.present());
      ASSERT_EQ(cluster.audit.violations, std::vector<std::string>{}) << count << " " << by.count();
    }
  }
}

// No node is left that knows the time, and no disk that knows a horizon.
TEST_F(FalseClocks, AfterAPowerCutMakeEstimatorsWaitUntilTheStationsAgree) {
  for (const Duration by : std::initializer_list<Duration>{1h, -8s}) {
    Cluster& cluster = start();
    cluster.world.run_for(8s);
    for (SimulatedHost* node : cluster.nodes()) node->cut_power();
    for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->disk().restore({});
    step(0, 5, by);
    for (SimulatedHost* node : cluster.nodes()) node->start();
    const std::size_t decided = cluster.audit.decided.size();
    cluster.world.run_for(8s);
    EXPECT_EQ(cluster.audit.decided.size(), decided);
    for (const SimulatedHost* gateway : cluster.with(Role::gateway))
      EXPECT_EQ(gateway->now(), cluster.world.now());
    step(0, 5, -by);
    cluster.world.run_for(5s);
    const Slot right = cluster.present();
    cluster.world.run_for(1s);
    cluster.expect_no_skips(0, right);
    ASSERT_EQ(cluster.audit.violations, std::vector<std::string>{}) << by.count();
  }
}

TEST_F(FalseClocks, ThatAreAFewSecondsAheadAfterAPowerCutSpoilNoLaterTimestamp) {
  Cluster& cluster = start();
  for (SimulatedHost* node : cluster.nodes()) node->cut_power();
  step(0, 5, 8s);
  for (SimulatedHost* node : cluster.nodes()) node->start();
  cluster.world.run_for(12s);
  step(0, 5, -8s);
  cluster.world.run_for(5s);
  const Slot right = cluster.present();
  cluster.world.run_for(2s);
  cluster.expect_no_skips(0, right);
}

TEST_F(FalseClocks, DISABLED_ThatAllNodesShareAfterAPowerCutSpoilNoLaterTimestamp) {
  Cluster& cluster = start();
  for (SimulatedHost* node : cluster.nodes()) node->cut_power();
  for (SimulatedHost* node : cluster.nodes()) node->step_clock(8s);
  for (SimulatedHost* node : cluster.nodes()) node->start();
  cluster.world.run_for(12s);
  for (SimulatedHost* node : cluster.nodes()) node->step_clock(-8s);
  cluster.world.run_for(5s);
  const Slot right = cluster.present();
  cluster.world.run_for(2s);
  cluster.expect_no_skips(0, right);
  PROMISE();
  EXPECT_EQ(std::exchange(cluster.audit.violations, {}), std::vector<std::string>{});
}

TEST_F(FalseClocks, ThatMostMachinesContradictDecideNothingWhileTheStationsAreSilent) {
  for (const std::size_t count : {3, 5}) {
    Cluster& cluster = start();
    for (SimulatedHost& machine : cluster.world.hosts()) machine.cut_power();
    step(0, count, 1h);
    cluster.with(Role::gateway)[1]->step_clock(1h);
    for (SimulatedHost* node : cluster.nodes()) node->start();
    const std::size_t decided = cluster.audit.decided.size();
    cluster.world.run_for(12s);
    EXPECT_EQ(cluster.audit.decided.size(), decided);
    EXPECT_GT(cluster.with(Role::gateway)[0]->metric_value("meridian_gateway_skips_total"), 30);
    EXPECT_EQ(cluster.with(Role::gateway)[1]->metric_value("meridian_gateway_skips_total"), 0);
    step(0, count, -1h);
    for (SimulatedHost* station : cluster.with(Role::station)) station->start();
    EXPECT_TRUE(cluster.await_ready(5s)) << count;
  }
}

TEST_F(FalseClocks, ThatAllMachinesShareDecideNothingUntilAStationSends) {
  Cluster& cluster = start();
  for (SimulatedHost& machine : cluster.world.hosts()) machine.cut_power();
  for (SimulatedHost* node : cluster.nodes()) {
    node->step_clock(1h);
    if (node->peer().role != Role::gateway) node->start();
  }
  const std::size_t decided = cluster.audit.decided.size();
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster.audit.decided.size(), decided);
  for (SimulatedHost* node : cluster.nodes()) node->step_clock(-1h);
  for (const Role role : {Role::station, Role::gateway}) {
    for (SimulatedHost* machine : cluster.with(role)) machine->start();
  }
  EXPECT_TRUE(cluster.await_ready(10s));
}

TEST_F(FalseClocks, OfMostMachinesThatAreAheadHoldUpNoStart) {
  Cluster& cluster = start();
  for (SimulatedHost* station : cluster.with(Role::station)) station->lag = 120ms;
  for (SimulatedHost* node : cluster.nodes()) {
    node->cut_power();
    if (node->peer().role != Role::estimator) node->step_clock(1s);
  }
  for (SimulatedHost* node : cluster.nodes()) node->start();
  EXPECT_TRUE(cluster.await_ready(10s));
}

TEST_F(FalseClocks, OfMostMachinesHoldUpNoStartThatTheStationsBearOut) {
  Cluster& cluster = start();
  for (SimulatedHost* node : cluster.nodes()) {
    node->cut_power();
    if (node->peer().role != Role::estimator) node->step_clock(-20s);
  }
  for (SimulatedHost* node : cluster.nodes()) node->start();
  EXPECT_TRUE(cluster.await_ready(10s));
}

TEST_F(FalseClocks, AfterAPowerCutShutOnlyTheGatewaysThatShareThem) {
  Cluster& cluster = start();
  for (SimulatedHost* node : cluster.nodes()) node->cut_power();
  step(0, 5, 60s);
  cluster.with(Role::gateway)[1]->step_clock(60s);
  for (SimulatedHost* node : cluster.nodes()) node->start();
  cluster.world.run_for(8s);
  EXPECT_GT(cluster.with(Role::gateway)[0]->metric_value("meridian_gateway_skips_total"), 30);
  EXPECT_EQ(cluster.with(Role::gateway)[1]->metric_value("meridian_gateway_skips_total"), 0);
}

TEST_F(FalseClocks, ThatNoStationHasBorneOutAreNotInherited) {
  Cluster& cluster = start();
  for (SimulatedHost& machine : cluster.world.hosts()) machine.cut_power();
  for (SimulatedHost* node : cluster.nodes()) {
    node->step_clock(15s);
    node->start();
  }
  cluster.world.run_for(6s);
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->kill();
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->start();
  cluster.world.run_for(6s);
  for (SimulatedHost* node : cluster.nodes()) node->step_clock(-15s);
  cluster.world.run_for(1s);
  for (const SimulatedHost* node : cluster.nodes()) EXPECT_EQ(node->now(), cluster.world.now());
}

TEST_F(FalseClocks, AStepThatSlowStationsMakeTooIsFollowed) {
  Cluster& cluster = start();
  for (SimulatedHost* station : cluster.with(Role::station)) station->lag = 400ms;
  cluster.world.run_for(3s);
  for (SimulatedHost* node : cluster.nodes()) node->step_clock(30s);
  for (SimulatedHost* station : cluster.with(Role::station)) station->step_clock(30s);
  cluster.world.run_for(3s);
  for (const SimulatedHost* node : cluster.nodes()) EXPECT_EQ(node->now(), cluster.world.now() + 30s);
}

TEST_F(FalseClocks, AreNotBelievedWhileTheStationsAreSilentOrLate) {
  Cluster& cluster = start();
  step(0, 3, 1h);
  for (SimulatedHost* station : cluster.with(Role::station)) station->lag = 400ms;
  cluster.world.run_for(4s);
  for (SimulatedHost* station : cluster.with(Role::station)) station->cut_power();
  cluster.world.run_for(4s);
  cluster.expect_first_records_in_time(0, from_);
  EXPECT_LE(cluster.watcher(0).first_records.rbegin()->first, cluster.present());
}

// Late frames speak only for a step as small as their delay, and take that back once they are in time again.
TEST_F(FalseClocks, AreNotLeftInChargeByAHiccupOfTheStations) {
  const std::vector<std::pair<Duration, Duration>> steps_and_delays{{-60s, 100ms}, {-300ms, 400ms}};
  for (const auto& [by, delay] : steps_and_delays) {
    for (const std::size_t count : {3, 5}) {
      Cluster& cluster = start({.frames_per_second = 30});
      step(0, count, by);
      cluster.world.run_for(2s);
      for (SimulatedHost* station : cluster.with(Role::station)) station->lag = delay;
      cluster.world.run_for(2s);
      for (SimulatedHost* station : cluster.with(Role::station)) station->lag = 5ms;
      cluster.world.run_for(3s);
      for (const SimulatedHost* node : cluster.nodes())
        ASSERT_LT(abs(node->now() - cluster.world.now()), 5ms) << count << " " << by.count();
    }
  }
}

TEST_F(FalseClocks, AreNotBelievedBecauseTheStationsAreWrongToo) {
  for (const Duration error : std::initializer_list<Duration>{40ms, 20s, -20s}) {
    Cluster& cluster = start();
    step(0, 3, 1h);
    for (SimulatedHost* station : cluster.with(Role::station)) station->step_clock(error);
    cluster.world.run_for(3s);
    for (const SimulatedHost* node : cluster.nodes())
      ASSERT_LT(abs(node->now() - cluster.world.now()), 5ms) << error.count();
  }
}

TEST_F(FalseClocks, ThatWereSlowAtTheStartAreFollowedWhenTheyArePutRight) {
  Cluster& cluster = start();
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->cut_power();
  step(0, 5, -1h);
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->start();
  for (SimulatedHost* gateway : cluster.with(Role::gateway)) gateway->freeze();
  cluster.world.run_for(8s);
  step(0, 5, 1h);
  cluster.world.run_for(1s);
  for (SimulatedHost* gateway : cluster.with(Role::gateway)) gateway->thaw();
  cluster.world.run_for(4s);
  const Slot right = cluster.present();
  cluster.world.run_for(2s);
  cluster.expect_no_skips(0, right);
}

// As when every machine was suspended, and its steady clock stood still.
TEST_F(FalseClocks, AStepThatTheStationsMakeTooIsFollowed) {
  Cluster& cluster = start();
  for (SimulatedHost* node : cluster.nodes()) node->step_clock(20s);
  for (SimulatedHost* station : cluster.with(Role::station)) station->step_clock(20s);
  cluster.world.run_for(2s);
  for (const SimulatedHost* node : cluster.nodes()) EXPECT_EQ(node->now(), cluster.world.now() + 20s);
}

TEST_F(FalseClocks, OfOneCellAtItsStartTakeNoFeedIntoTheFuture) {
  Cluster& cluster = start({.stations = 28, .cells = 2});
  for (std::size_t index = 5; index < 10; ++index) estimator(index).cut_power();
  step(5, 3, 1h);
  for (std::size_t index = 5; index < 10; ++index) estimator(index).start();
  cluster.world.run_for(8s);
  cluster.expect_first_records_in_time(0, from_);
  EXPECT_LE(cluster.watcher(0).first_records.rbegin()->first, cluster.present());
  const double delivered = cluster.with(Role::gateway)[0]->metric_value("meridian_gateway_estimates_total");
  cluster.world.run_for(2s);
  EXPECT_NEAR(cluster.with(Role::gateway)[0]->metric_value("meridian_gateway_estimates_total") - delivered,
              40, 1);
}

TEST_F(FalseClocks, OneThatIsSlowStopsNoEstimatesAmongTheLastThree) {
  Cluster& cluster = start();
  for (SimulatedHost* replica : cluster.with(Role::estimator)) replica->cut_power();
  step(2, 1, -60s);
  for (const int index : {0, 1, 2}) estimator(index).start();
  cluster.world.run_for(1s);
  for (const int index : {0, 1, 2}) {
    Cluster::tell_node(estimator(index),
                       encode(agreement::DeclareDead{{estimator(3).self(), estimator(4).self()}}));
  }
  cluster.world.run_for(6s);
  const Slot resumed = cluster.present();
  cluster.world.run_for(3s);
  cluster.expect_no_skips(0, resumed);
}

}  // namespace
}  // namespace meridian::world
