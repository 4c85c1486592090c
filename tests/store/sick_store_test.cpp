// One store with a bad disk or file holds up no other, and itself as little as can be.

#include "store/rig.hpp"

namespace meridian::testing {
namespace {

// The first store has frames in memory that it can't seal.
void sicken_first_store(Rig& rig, bool hangs) {
  rig.shelve_past(3);
  rig.flow(1s, 5);
  if (hangs) rig.stores[0]->disk().sync_time = 1h;
  rig.stores[0]->disk().remove("reserve");
  rig.stores[0]->disk().full = !hangs;
  rig.flow(1s, 5);
  ASSERT_TRUE(rig.wait_all_saved());
}

TEST(SickStore, KeepsNoOtherFromCatchingUp) {
  for (const bool hangs : {false, true}) {
    Rig rig;
    sicken_first_store(rig, hangs);
    Rig::destroy(rig.stores[1]);
    rig.stores[1]->start();
    EXPECT_TRUE(rig.wait_for("caught_up", 20s)) << hangs;
    for (const int store : {0, 2}) Rig::destroy(rig.stores[store]);
    rig.expect_exactly_the_saved();
  }
}

TEST(SickStore, WhoseDiskHangsLeavesItsPlaceToTheNext) {
  Rig rig;
  sicken_first_store(rig, true);
  rig.world.run_for(15s);
  EXPECT_EQ(Rig::status(rig.stores[0])["accepting"], false);
  Rig::destroy(rig.stores[1]);
  rig.world.run_for(40s);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

// The first store stops taking writes within a window, so that it and its stand-in each have a part.
TEST(SickStore, ThatHasReachedItsCapCatchesUpAfterARestart) {
  site::Site site = sample_site(Rig::station_count);
  site.shards.resize(1);
  Rig rig(1, site);
  rig.flow(45s, 5);
  rig.stores[0]->kill();
  rig.flow(2s, 5);
  ASSERT_TRUE(rig.wait_all_saved());
  const auto cap_bytes = Rig::status(rig.stores[1])["sealed_bytes"].get<std::uint64_t>();
  rig.change_site([&](site::Site& changed) { changed.settings.disk_cap_bytes = cap_bytes; });
  rig.stores[0]->start();
  // Later the stand-in, which has room here, would take its place and merge them.
  EXPECT_TRUE(rig.wait_for("caught_up", 5s));
  EXPECT_EQ(Rig::status(rig.stores[0])["accepting"], false);
}

TEST(SickStore, WhoseDiskOtherFilesHaveFilledCatchesUpAfterARestart) {
  Rig rig;
  rig.flow(20s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.stores[0]->kill();
  rig.stores[0]->disk().full = true;
  rig.stores[0]->start();
  EXPECT_TRUE(rig.wait_for("caught_up"));
}

TEST(SickStore, ANewDiskCatchesUpFromFullOnes) {
  Rig rig;
  rig.flow(20s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  for (SimulatedHost* store : rig.stores) store->disk().full = true;
  Rig::destroy(rig.stores[0]);
  rig.stores[0]->disk().full = false;
  rig.stores[0]->start();
  EXPECT_TRUE(rig.wait_until([&] { return Rig::status(rig.stores[0])["caught_up"] == true; }, 60s));
}

TEST(SickStore, DeletesOldWindowsThoughItsListOfThemIsUnusable) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 20s}));
  rig.flow(50s, 30);
  const std::string oldest = std::ranges::min(Rig::segments_of(rig.stores[0]));
  ASSERT_EQ(std::ranges::count(Rig::segments_of(rig.stores[1]), oldest), 1);
  rig.stores[0]->disk().unusable.insert("expired");
  rig.flow(90s, 30);
  ASSERT_EQ(std::ranges::count(Rig::segments_of(rig.stores[1]), oldest), 0);
  EXPECT_LE(Rig::segments_of(rig.stores[0]).size(), Rig::segments_of(rig.stores[1]).size() + 1);
  rig.stores[0]->cut_power();
  store::ExpiredWindows expired;
  EXPECT_TRUE(expired.load(rig.stores[0]->disk()));
  EXPECT_TRUE(expired.windows().contains(store::SegmentId::parse(oldest).value().window));
}

TEST(SickStore, WithoutRoomForItsCopiesLeavesThemToTheNext) {
  site::Site site = sample_site(Rig::station_count);
  site.shards.resize(1);
  Rig rig(1, site);
  rig.shelve_past(200);
  const auto small = std::make_shared<site::Site>(*rig.site);
  small->settings.disk_cap_bytes = Rig::status(rig.stores[0])["sealed_bytes"].get<std::uint64_t>() / 2;
  SimulatedHost& fourth = *rig.stores[3];
  fourth.post([&](Instant now) { fourth.node().on_site(now, small); });
  Rig::destroy(rig.stores[0]);
  rig.world.run_for(20s);
  EXPECT_TRUE(rig.wait_for("three_copies", 120s));
  rig.world.run_for(30s);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

TEST(SickStore, StartsAndIsMendedWhicheverFileIsUnusable) {
  for (const char* ending : {".segment", ".log", ".catalogue", "clock", "layout", "coverage"}) {
    SCOPED_TRACE(ending);
    Rig rig;
    rig.shelve_past(3);
    rig.flow(35s, 30);
    SimulatedHost& sick = *rig.stores[2];
    sick.kill();
    for (const std::string& name : sick.disk().list()) {
      if (name.ends_with(ending)) sick.disk().unusable.insert(name);
    }
    ASSERT_FALSE(sick.disk().unusable.empty());
    sick.start();
    rig.world.run_for(45s);
    Rig::destroy(rig.stores[0]);
    rig.stores[0]->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("accepting") && rig.wait_for("three_copies"));
    for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
    rig.expect_exactly_the_saved();
  }
}

}  // namespace
}  // namespace meridian::testing
