// Open bugs of the stores.

#include "support/known.hpp"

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

TEST_F(Summaries, DISABLED_TheStoresNoticeThatAWindowsLaterSegmentsWereRemoved) {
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
  PROMISE();
  EXPECT_FALSE(seems_sound);
}

TEST_F(Summaries, DISABLED_KeepAFrameThatOneConcentratorSpeaksAgainst) {
  const auto used = [&] { return trend(1).series.at(2).points.at(0).count; };
  await_summaries();
  const auto before = used();
  SampleFrame copy = rig.station(3).frame(past.from);
  copy.delay_ms = wire::code_of_early_stamp;
  ASSERT_EQ(rig.save(1, copy), Outcome::saved);
  await_summaries();
  rig.change_site([&](site::Site& site) {
    std::ranges::find(site.nodes, rig.concentrators[1]->self(), &site::NodeSpec::id)->banned = true;
  });
  await_summaries();
  PROMISE();
  EXPECT_EQ(used(), before);
}

TEST_F(Summaries, DISABLED_AStoreThatReachesOnlyOneOtherDeletesWhatIsOld) {
  const auto has_old_frames = [&](SimulatedHost* store) {
    return std::ranges::any_of(Rig::segments_of(store), [&](const std::string& name) {
      return store::SegmentId::parse(name).value_or(store::SegmentId{}).window == window_of(dip);
    });
  };
  await_summaries();
  for (SimulatedHost* other : std::span(rig.stores).last(3)) {
    rig.world.cut(*rig.stores[0], *other);
    rig.world.cut(*other, *rig.stores[0]);
  }
  rig.flow(60s, 60);
  ASSERT_TRUE(has_old_frames(rig.stores[1]));
  keep(15s, {}, 0s);
  rig.flow(120s, 60);
  ASSERT_FALSE(has_old_frames(rig.stores[1]));
  PROMISE();
  EXPECT_FALSE(has_old_frames(rig.stores[0]));
}

TEST(Admission, DISABLED_AnUnsignedStationsForgeriesTakeLittleMoreRoomThanItsGenuineFrames) {
  Rig rig;
  constexpr int slots = 600;
  for (Slot slot = rig.first_slot - slots; slot < rig.first_slot; ++slot) {
    SampleFrame forged = rig.station(3).frame(slot, 0.1);
    forged.frame.resize(8000);
    rig.offer(0, forged);
  }
  rig.world.run_for(3s);
  PROMISE();
  EXPECT_LT(rig.saved().size() * 8000, slots * rig.station(3).frame(0).frame.size() * 10);
}

}  // namespace
}  // namespace meridian::testing
