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
    for (const SimulatedHost* store : rig.stores) user.dial(store->peer());
    rig.world.run_for(1s);
    user.send(rig.stores[0]->peer(), logbook::Put{1, logbook::Entry{.topic = logbook::Topic::limits}});
    rig.world.run_for(2s);
  }

  // How many say that they have caught up. Each of those must have the limits.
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
  strike(std::span(rig.stores).first(2), &world::SimulatedDisk::unreadable, "logbook");
  stop_and_start_stores(rig);
  ASSERT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(count_vouching(), 5);
  EXPECT_TRUE(rig.stores[0]->disk().unreadable.empty());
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
