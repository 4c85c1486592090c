// Estimates follow SCADA's saved reports without going back, and say so when they may lack one.

#include <gtest/gtest.h>

#include <bit>
#include <regex>

#include "base/log.hpp"
#include "logbook/report_timeline.hpp"
#include "switching/points.hpp"
#include "wire/estimate_record.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

class FollowingScada : public ::testing::Test {
 protected:
  void SetUp() override {
    log::configure("test", log::Level::silent);
    ASSERT_TRUE(cluster.await_ready(10s));
    report(switching::Kind::branch, 0, 1);  // As the model has it. A site's first report takes longer.
    cluster.world.run_for(2s);
  }

  [[nodiscard]] SimulatedHost& replica(std::size_t index) const {
    return *cluster.with(Role::estimator).at(index);
  }
  [[nodiscard]] SimulatedHost& store(std::size_t index) const { return *cluster.with(Role::store).at(index); }

  // Saves it on the last three stores.
  void report(switching::Kind kind, std::int32_t index, float value) {
    const switching::Point point = point_at(cluster.site->model_at(0)->network, kind, index);
    logbook::Entry entry = logbook::entries_of({{point.id, cluster.world.now(), value}}).front();
    entry.updated = logbook::holding_time_for(cluster.world.now());
    for (const std::size_t holder : {2, 3, 4})
      cluster.ask(store(holder), encode(logbook::Put{1, entry, logbook::Volume::switching}));
  }

  // A letter for each first version of the next seconds: `n` if it has a switching state and otherwise `o`,
  // as a capital if it is unconfirmed.
  std::string watch(Duration span = 4s) {
    const Slot first = cluster.present() + 1;
    cluster.world.run_for(span);
    const Slot until = cluster.present() + 1;
    cluster.world.run_for(1s);
    cluster.world.mend_all();
    cluster.world.run_for(3s);
    std::string letters(until - first, '-');
    cluster.reader().read_estimates({first, until}, [&](Slot slot, std::uint32_t version, ByteView bytes) {
      const wire::EstimateRecord record = wire::decode_without_buses(bytes);
      const auto doubts = std::ranges::count(record.findings, estimation::Reason::model_unconfirmed,
                                             &wire::FindingRecord::reason);
      if (version == 1) letters[slot - first] = (record.switched.code.empty() ? "oO" : "nN")[doubts];
    });
    return letters;
  }

  Cluster cluster{1, {.substations = true}};
};

::testing::AssertionResult fits(const std::string& letters, const char* pattern) {
  return ::testing::AssertionResult(std::regex_match(letters, std::regex(pattern))) << letters;
}

TEST_F(FollowingScada, AReplicaThatIsCutOffFromTheStoresLeavesItsTurnsToTheOthers) {
  for (const SimulatedHost* one : cluster.with(Role::store)) cluster.world.cut(*one, replica(0));
  report(switching::Kind::branch, 2, 0);
  EXPECT_TRUE(fits(watch(), "o{5,7}n+"));
}

TEST_F(FollowingScada, EstimatesSayThatTheyMayLackAReportWhileNoReplicaGetsRoundToIt) {
  for (SimulatedHost* one : cluster.with(Role::estimator)) one->job_times["switching"] = 6s;
  EXPECT_TRUE(fits(watch(), "o+")) << "with no news, a slow worker holds nothing up";
  report(switching::Kind::branch, 2, 0);
  EXPECT_TRUE(fits(watch(20s), "o{5,7}O+[nN]+n"));
}

TEST_F(FollowingScada, NoEstimateIsInDoubtOrGoesBackThroughTwoLostMachines) {
  report(switching::Kind::branch, 1, 1);
  for (const std::size_t lost : {0, 1}) {
    store(lost).kill();
    replica(lost).kill();
  }
  cluster.world.run_for(2s);
  report(switching::Kind::branch, 2, 0);
  EXPECT_TRUE(fits(watch(), "o{5,7}n+"));
  store(2).kill();
  store(2).start();
  EXPECT_TRUE(fits(watch(), "[nN]*N")) << "a third store restarts, perhaps on an old disk";
}

void expect_no_state_to_return_as_replicas_freeze(std::optional<Duration> latency = {}) {
  log::configure("test", log::Level::silent);
  Cluster cluster{1, {.frames_per_second = 60, .stations = 8, .substations = true}};
  if (latency) cluster.world.network.within_zone = cluster.world.network.between_zones = *latency;
  ASSERT_TRUE(cluster.await_ready(10s));
  const Slot first = cluster.present();
  const grid::Network& network = cluster.site->model_at(0)->network;
  unsigned count = 0;  // In a Gray code no state comes twice.
  const auto report_for = [&](Duration span) {
    for (const Instant end = cluster.world.now() + span; cluster.world.now() < end;
         cluster.world.run_for(50ms)) {
      const int bit = std::countr_zero(++count);
      const auto is_open = static_cast<float>((count ^ count >> 1) >> bit & 1);
      const auto entries = logbook::entries_of(
          {{point_at(network, switching::Kind::branch, bit).id, cluster.world.now(), 1 - is_open}});
      for (const std::size_t holder : {2, 3, 4})
        cluster.ask(*cluster.with(Role::store).at(holder),
                    encode(logbook::Put{1, entries.front(), logbook::Volume::switching}));
    }
  };
  const auto replicas = cluster.with(Role::estimator);
  for (std::size_t round = 0; round < 10; ++round) {
    for (const std::size_t one : {round, round + 2}) replicas.at(one % 5)->freeze();
    report_for(400ms);
    for (const std::size_t one : {round, round + 2}) replicas.at(one % 5)->thaw();
    report_for(200ms);
    cluster.world.run_for(3s);
  }
  const Slot until = cluster.present();
  cluster.world.run_for(4s);
  std::vector<Bytes> states;
  cluster.reader().read_estimates({first, until}, [&](Slot slot, std::uint32_t version, ByteView bytes) {
    const Bytes code = wire::decode_without_buses(bytes).switched.code;
    if (version > 1 || (!states.empty() && states.back() == code)) return;
    EXPECT_EQ(std::ranges::count(states, code), 0) << "a state came back after " << slot - first << " slots";
    states.push_back(code);
  });
  EXPECT_GT(states.size(), 30U);
}

TEST(FollowingScadaAt60, ATimestampThatIsTakenOverHasNoLaterReportsThanTheNext) {
  expect_no_state_to_return_as_replicas_freeze();
}

TEST(FollowingScadaAt60, NoSwitchGoesBackWhileProposalsAreOnTheirWay) {
  expect_no_state_to_return_as_replicas_freeze(15ms);
}

TEST_F(FollowingScada, ReportsThatAllStoresLostHoldNoLaterOneBack) {
  report(switching::Kind::branch, 1, 0);
  report(switching::Kind::branch, 2, 0);
  for (SimulatedHost* one : cluster.with(Role::store)) one->kill();
  for (SimulatedHost* one : cluster.with(Role::store)) {
    one->disk().remove("switching");
    one->start();
  }
  for (SimulatedHost* one : cluster.with(Role::estimator)) {
    one->shut_down();
    one->start();
    cluster.world.run_for(6s);
  }
  report(switching::Kind::branch, 1, 1);
  cluster.world.run_for(2s);
  EXPECT_TRUE(fits(watch(), "n+"));  // The estimators have handed the other opening back.
  report(switching::Kind::branch, 2, 1);
  cluster.world.run_for(2s);
  EXPECT_TRUE(fits(watch(), "o+"));
}

TEST_F(FollowingScada, ReplicasThatBuildSolversAtDifferentSpeedsChangeOverTogether) {
  for (const std::size_t slow : {1, 2, 3, 4}) replica(slow).job_times["splits"] = 200ms;
  const auto& switches = cluster.site->model_at(0)->network.equipment->switches;
  report(switching::Kind::switch_, static_cast<std::int32_t>(switches.size()) - 1, 1);
  EXPECT_TRUE(fits(watch(), "o{5,7}n+"));
}

}  // namespace
}  // namespace meridian::world
