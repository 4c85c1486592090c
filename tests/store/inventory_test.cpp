// The stores notice by themselves that a part of a window has gone from all of them.

#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

// Stops the stores, removes a window's segments but for the spared ones, and starts them again.
void remove_segments_unseen(Rig& rig, archive::Window window,
                            const std::set<std::pair<SimulatedHost*, std::string>>& spared) {
  for (SimulatedHost* store : rig.stores) store->shut_down();
  for (SimulatedHost* store : rig.stores) {
    for (const std::string& name : Rig::segments_of(store)) {
      if (store::SegmentId::parse(name).value_or(store::SegmentId{}).window == window &&
          !spared.contains({store, name}))
        store->disk().remove(name);
    }
  }
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  renew_accounts(rig);
}

bool is_read_as_whole(Rig& rig, archive::SlotRange range) {
  return rig.reader().read_frames(range, std::vector<StationId>{3}, [](auto) {}).complete();
}

TEST_F(Summaries, TheStoresNoticeThatAWindowsLaterSegmentsWereRemoved) {
  await_summaries();
  std::set<std::pair<SimulatedHost*, std::string>> earlier;
  for (SimulatedHost* store : rig.stores) {
    for (const std::string& name : Rig::segments_of(store)) earlier.emplace(store, name);
  }
  ASSERT_EQ(rig.save(0, rig.station(3).frame(dip + 1)), Outcome::saved);
  await_summaries();
  rig.world.run_for(60s);
  ASSERT_TRUE(rig.wait_for("receipts_done"));
  remove_segments_unseen(rig, window_of(dip), earlier);
  rig.world.run_for(60s);
  const bool seems_sound = rig.wait_for("three_copies");
  ASSERT_FALSE(is_read_as_whole(rig, past));
  EXPECT_FALSE(seems_sound);
}

// A second frame for a slot leaves no slot empty when it goes, and three copies of the first don't replace
// it.
TEST_F(Summaries, CountNoRemovedFrameOfALaterSegmentUntilItIsSentAgain) {
  await_summaries();
  std::set<std::pair<SimulatedHost*, std::string>> earlier;
  for (SimulatedHost* store : rig.stores) {
    for (const std::string& name : Rig::segments_of(store)) earlier.emplace(store, name);
  }
  const SampleFrame resent = rig.station(3).frame(dip, 0.25);
  ASSERT_EQ(rig.save(1, resent), Outcome::saved);
  await_summaries();
  rig.world.run_for(60s);
  remove_segments_unseen(rig, window_of(dip), earlier);
  for (int second = 1; second <= 20; ++second) {
    rig.world.run_for(1s);
    archive::ArchiveReader reader = rig.reader();
    EXPECT_FALSE(archive::report_stations(reader, {past, {3}}).completeness.complete()) << second << " s";
  }
  const auto tells_of_it = [](const SimulatedHost* store) { return Rig::status(store)["lost_windows"] == 1; };
  EXPECT_EQ(std::ranges::count_if(rig.stores, tells_of_it), 3);

  ASSERT_EQ(rig.save(1, resent), Outcome::saved);
  rig.world.run_for(30s);
  EXPECT_TRUE(rig.wait_for("three_copies"));
  EXPECT_TRUE(is_read_as_whole(rig, past));
}

TEST(Inventory, FindsNoLossWhereStandInsHoldWhatAStoreMissed) {
  Rig rig;
  rig.start_estimators();
  for (SimulatedHost* away : rig.stores) {
    rig.flow(4s, 30);
    away->kill();
    rig.flow(30s, 30);
    away->start();
    for (int second = 0; second < 20; ++second) {
      rig.flow(1s, 30);
      for (const SimulatedHost* store : rig.stores) ASSERT_EQ(Rig::status(store)["lost_windows"], 0);
    }
  }
}

}  // namespace
}  // namespace meridian::testing
