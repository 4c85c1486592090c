#include "logbook/messages.hpp"
#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

using FaultyFiles = std::set<std::string> world::SimulatedDisk::*;
constexpr std::array<FaultyFiles, 2> read_faults{&world::SimulatedDisk::unreadable,
                                                 &world::SimulatedDisk::forbidden};

void strike(std::span<SimulatedHost*> stores, FaultyFiles fault, std::string_view ending) {
  for (SimulatedHost* store : stores) {
    for (const auto& [name, content] : store->disk().image()) {
      if (name.ends_with(ending)) (store->disk().*fault).insert(name);
    }
    ASSERT_FALSE((store->disk().*fault).empty());
  }
}

void stop_and_start_stores(Rig& rig) {
  for (SimulatedHost* store : rig.stores) store->shut_down();
  for (SimulatedHost* store : rig.stores) store->start();
}

class UnreadableLogbook : public ::testing::Test {
 protected:
  void SetUp() override {
    user.start();
    gateway.start();
    gateway.dial(rig.stores[0]->peer());
    rig.world.run_for(1s);
    gateway.send(rig.stores[0]->peer(), logbook::Put{1, logbook::Entry{.topic = logbook::Topic::event}});
    rig.world.run_for(2s);
  }

  // How many say that they have caught up. Each of those must have the event.
  int count_vouching() {
    int count = 0;
    for (const SimulatedHost* store : rig.stores) {
      user.dial(store->peer());
      rig.world.run_for(1s);
      std::deque<Bytes>& inbox = Rig::client(user).inbox[store->peer()];
      inbox.clear();
      user.send(store->peer(), logbook::Ask{});
      rig.world.run_for(1s);
      if (inbox.empty() || !decode<logbook::Page>(inbox.back()).is_caught_up) continue;
      EXPECT_EQ(decode<logbook::Page>(inbox.back()).entries.size(), 1U);
      ++count;
    }
    return count;
  }

  Rig rig;
  SimulatedHost& user = rig.add_client({Role::operator_, 1000});
  SimulatedHost& gateway = rig.add_client({Role::gateway, rig.site->nodes_with(Role::gateway).front()});
};

TEST_F(UnreadableLogbook, OnEveryStoreIsNeitherReplacedNorTakenForEmpty) {
  for (const FaultyFiles fault : read_faults) {
    strike(rig.stores, fault, "logbook");
    stop_and_start_stores(rig);
    rig.world.run_for(15s);
    EXPECT_EQ(count_vouching(), 0);
    for (SimulatedHost* store : rig.stores) (store->disk().*fault).clear();
    rig.world.run_for(15s);
    EXPECT_EQ(count_vouching(), 5);
  }
}

TEST_F(UnreadableLogbook, OnTwoStoresIsCopiedFromTheOthers) {
  for (const FaultyFiles fault : read_faults) {
    strike(std::span(rig.stores).first(2), fault, "logbook");
    stop_and_start_stores(rig);
    ASSERT_TRUE(rig.wait_for("three_copies"));
    EXPECT_EQ(count_vouching(), 5);
    EXPECT_TRUE((rig.stores[0]->disk().*fault).empty());
  }
}

TEST_F(Summaries, ThatCannotBeReadAreNotReplacedByEmptyOnesFromANewDisk) {
  const std::string before = answers();
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  for (SimulatedHost* store : rig.stores) store->shut_down();
  for (const char* ending : {".index", ".head", ".tables"})
    strike(std::span(rig.stores).first(4), &world::SimulatedDisk::forbidden, ending);
  rig.stores[4]->disk().restore({});
  for (SimulatedHost* store : rig.stores) store->start();
  rig.world.run_for(5s);
  renew_accounts(rig);
  rig.world.run_for(60s);
  for (SimulatedHost* store : rig.stores) store->disk().forbidden.clear();
  await_summaries();
  EXPECT_EQ(answers(), before);
}

TEST_F(Summaries, ThatNoStoreCanReadForAWhileAreKept) {
  const std::string before = answers();
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  for (const FaultyFiles fault : read_faults) {
    for (const bool at_start : {false, true}) {
      strike(rig.stores, fault, at_start ? ".index" : ".tables");
      if (at_start) stop_and_start_stores(rig);
      rig.flow(20s, 60);
      for (SimulatedHost* store : rig.stores) (store->disk().*fault).clear();
      rig.world.run_for(20s);
      ASSERT_EQ(answers(), before) << at_start;
    }
  }
}

TEST_F(Summaries, ThatTwoStoresCanNeverReadAgainAreCopiedFromTheOthers) {
  const std::string before = answers();
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  strike(std::span(rig.stores).first(1), &world::SimulatedDisk::unreadable, ".tables");
  strike(std::span(rig.stores).subspan(1, 1), &world::SimulatedDisk::forbidden, ".index");
  stop_and_start_stores(rig);
  rig.world.run_for(90s);
  EXPECT_EQ(rig.stores[0]->disk().unreadable, std::set<std::string>{});
  EXPECT_EQ(rig.stores[1]->disk().forbidden, std::set<std::string>{});
  replace({2, 3});
  replace({4});
  EXPECT_EQ(answers(), before);
}

TEST(UnreadableLogs, OnEveryStoreAreAwaited) {
  for (const FaultyFiles fault : read_faults) {
    Rig rig;
    rig.flow(1s, 6);
    ASSERT_TRUE(rig.wait_all_saved());
    for (SimulatedHost* store : rig.stores) store->kill();
    strike(rig.stores, fault, ".log");
    for (SimulatedHost* store : rig.stores) store->start();
    rig.world.run_for(30s);
    EXPECT_NE(Rig::status(rig.stores[0]).value("problem", "").find(".log"), std::string::npos);
    for (SimulatedHost* store : rig.stores) (store->disk().*fault).clear();
    ASSERT_TRUE(rig.wait_for("three_copies"));
    rig.expect_exactly_the_saved_after_a_break();
  }
}

TEST(UnreadableLogs, BesideTwoLostDisksMakeReadsDoubtful) {
  Rig rig;
  rig.flow(20s, 6);
  for (SimulatedHost* store : rig.stores) store->kill();
  strike(std::span(rig.stores).first(1), &world::SimulatedDisk::forbidden, ".log");
  for (const int store : {1, 2}) rig.stores[store]->disk().restore({});
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_FALSE(rig.read_all().completeness.complete());
}

TEST(UnreadableRecords, OnEveryStoreAreAwaited) {
  for (const std::string name : {"expired", "coverage"}) {
    Rig rig(1, sample_site(Rig::station_count, {.retention = 20s}));
    rig.flow(50s, 30);
    for (SimulatedHost* store : rig.stores) store->shut_down();
    strike(rig.stores, &world::SimulatedDisk::unreadable, name);
    for (SimulatedHost* store : rig.stores) store->start();
    rig.world.run_for(40s);
    EXPECT_EQ(Rig::status(rig.stores[0])["problem"], name + ": a simulated read failed");
    for (SimulatedHost* store : rig.stores) store->disk().unreadable.clear();
    ASSERT_TRUE(rig.wait_for("caught_up"));
    EXPECT_EQ(rig.read_all().completeness.doubts, std::set<std::string>{archive::Completeness::deleted});
  }
}

TEST(UnreadableTrails, AreReadAgainAndNotReplacedMeanwhile) {
  for (const FaultyFiles fault : read_faults) {
    Rig rig;
    rig.flow(5s, 30);
    SimulatedHost& estimator = *rig.estimators.back();
    estimator.kill();
    const Bytes before = estimator.disk().image().at("trails");
    (estimator.disk().*fault).insert("trails");
    estimator.start();
    rig.world.run_for(10s);
    EXPECT_EQ(estimator.disk().image().at("trails"), before);
    (estimator.disk().*fault).clear();
    rig.world.run_for(10s);
    EXPECT_NE(estimator.disk().image().at("trails"), before);
  }
}

TEST(ForbiddenRecords, KeepAStoreWaitingAndAreNotWrittenAnew) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 20s}));
  rig.flow(50s, 30);
  strike(rig.stores, &world::SimulatedDisk::forbidden, "expired");
  stop_and_start_stores(rig);
  rig.world.run_for(40s);
  EXPECT_EQ(Rig::status(rig.stores[0])["problem"], "expired: a simulated owner is wrong");
  for (SimulatedHost* store : rig.stores) store->disk().forbidden.clear();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_EQ(rig.reader().read_frames({rig.first_slot, rig.first_slot + 60}, {}, [](auto) {}).doubts,
            std::set<std::string>{archive::Completeness::deleted});
}

}  // namespace
}  // namespace meridian::testing
