#include "logbook/messages.hpp"
#include "logbook/reports.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

TEST(BookKeeper, TellsThatItHasCaughtUpToAReaderThatWasNotWaitingThen) {
  Rig rig;
  for (SimulatedHost* store : rig.stores) store->kill();
  const node::Peer keeper = rig.stores[0]->peer();
  SimulatedHost& reader = *rig.estimators.back();
  logbook::Page page;
  const auto ask_later = [&] {
    rig.world.run_for(5s);
    ASSERT_TRUE(reader.send(keeper, encode(logbook::Ask{{}, page.end, logbook::Volume::switching})));
    rig.world.run_for(1s);
    for (const Bytes& message : Rig::client(reader).inbox[keeper]) {
      if (kind_of(message) == logbook::Page::kind) page = decode<logbook::Page>(message);
    }
  };
  rig.stores[0]->start();
  ask_later();
  ASSERT_NE(page.end.life, 0U);
  EXPECT_FALSE(page.is_caught_up);
  for (SimulatedHost* store : std::span(rig.stores).subspan(1)) store->start();
  ask_later();
  EXPECT_TRUE(page.is_caught_up);
}

logbook::Page reports_at(Rig& rig, const SimulatedHost& store) {
  SimulatedHost& reader = *rig.estimators.back();
  std::deque<Bytes>& inbox = Rig::client(reader).inbox[store.peer()];
  inbox.clear();
  reader.send(store.peer(), encode(logbook::Ask{.volume = logbook::Volume::switching}));
  rig.world.run_for(1s);
  std::erase_if(inbox, [](const Bytes& message) { return kind_of(message) != logbook::Page::kind; });
  return decode<logbook::Page>(inbox.at(0));
}

TEST(BookKeeper, PutsBackAReportThatAWriterDatedAhead) {
  Rig rig;
  SimulatedHost& writer = rig.add_client({Role::operator_, 1000});
  writer.start();
  writer.dial(rig.stores[0]->peer());
  rig.world.run_for(1s);
  const logbook::Entry entry = logbook::entries_of({{7, rig.world.now() + 24h, 1}}).front();
  writer.send(rig.stores[0]->peer(), encode(logbook::Put{1, entry, logbook::Volume::switching}));
  rig.world.run_for(1s);
  EXPECT_LT(reports_in(reports_at(rig, *rig.stores[0]).entries.at(0)).at(0).time, rig.world.now());
}

// Two of the four may have old disks, and the fifth the only other copy of a report.
TEST(BookKeeper, FourRestartedStoresVouchForNoReportsUntilTheyHaveReadTheFifths) {
  Rig rig;
  SimulatedHost& fifth = *rig.stores.back();
  fifth.starved_worker = "logbook";
  for (SimulatedHost* store : rig.stores) store->kill();
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  fifth.kill();
  rig.world.run_for(5s);
  EXPECT_FALSE(reports_at(rig, *rig.stores[0]).is_caught_up);
  fifth.starved_worker = "";
  fifth.start();
  rig.world.run_for(5s);
  EXPECT_TRUE(reports_at(rig, *rig.stores[0]).is_caught_up);
}

TEST(BookKeeper, ANewDiskVouchesForThreeCopiesOnlyOnceItHasTheLogbook) {
  Rig rig;
  ASSERT_TRUE(rig.wait_for("three_copies"));
  SimulatedHost& store = *rig.stores[0];
  Rig::destroy(&store);
  store.starved_worker = "logbook";
  store.start();
  rig.world.run_for(40s);
  EXPECT_EQ(Rig::status(&store)["caught_up"], true);
  EXPECT_EQ(Rig::status(&store)["three_copies"], false);
  EXPECT_EQ(Rig::status(&store)["repair_done"], false);
  store.kill();
  store.starved_worker = "";
  store.start();
  EXPECT_TRUE(rig.wait_for("three_copies"));
}

}  // namespace
}  // namespace meridian::testing
