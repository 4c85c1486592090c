#include "store/retention/event_spans.hpp"
#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

TEST(WaitingFrames, AreCopiedToEveryNewDisk) {
  Rig rig;  // It makes no summaries.
  rig.flow(20s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  const std::set<Rig::Identity> waiting = rig.saved();
  rig.change_site([](site::Site& site) {
    site.settings.retention = 15s;
    site.settings.summary_retention = 0s;
  });
  rig.flow(50s, 30);
  for (SimulatedHost* store : std::span(rig.stores).first(3)) {
    Rig::destroy(store);
    store->start();
    // So retention looks at the new disk before a catch-up can fill it.
    for (SimulatedHost* other : std::span(rig.stores).last(2)) other->shut_down();
    rig.flow(45s, 30);
    for (SimulatedHost* other : std::span(rig.stores).last(2)) other->start();
    rig.flow(30s, 30);
    std::map<Rig::Identity, int> copies = rig.sealed_copies();
    EXPECT_EQ(std::ranges::count_if(waiting, [&](const auto& frame) { return copies[frame] < 3; }), 0);
  }
}

TEST(FullFolder, DeletesNoSegmentThatItCannotFirstSetAside) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 30s}));
  rig.flow(25s, 30);
  SimulatedHost* store = rig.stores[0];
  const std::string oldest = std::ranges::min(Rig::segments_of(store));
  store->disk().has_room_for_names = false;
  rig.flow(50s, 30);
  ASSERT_FALSE(rig.stores[1]->disk().open(oldest));
  EXPECT_TRUE(store->disk().open(oldest));
  store->disk().has_room_for_names = true;
  rig.flow(50s, 30);
  EXPECT_FALSE(store->disk().open(oldest));
}

TEST(FullFolder, GivesUpItsReserveToSealWhatItsLogHeld) {
  Rig rig;
  rig.flow(20s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  SimulatedHost* store = rig.stores[0];
  store->kill();
  store->disk().full = true;
  store->start();
  rig.world.run_for(10s);
  store->disk().full = store->disk().open("reserve") != nullptr;
  EXPECT_TRUE(rig.wait_for("caught_up"));
  rig.world.run_for(2s);
  EXPECT_TRUE(store->disk().open("reserve"));
}

TEST_F(Summaries, OneKindGoesFromFullDisksOnceTheyHaveGivenUpTheirReserve) {
  await_summaries();
  for (SimulatedHost* store : rig.stores) store->disk().full = true;
  rig.world.run_for(5s);
  for (SimulatedHost* store : rig.stores) EXPECT_TRUE(store->disk().open("reserve")) << "nothing is due";
  keep(0s, 15s, 0s);
  rig.world.run_for(40s);
  for (SimulatedHost* store : rig.stores) store->disk().full = store->disk().open("reserve") != nullptr;
  rig.flow(20s, 60);
  EXPECT_EQ(frames_and_estimates(), std::pair(count, -1));
  for (SimulatedHost* store : rig.stores) EXPECT_TRUE(store->disk().open("reserve"));
}

TEST(EventSpans, ThreeEventsADayKeepTheirFramesAtEveryRate) {
  const Instant day{std::chrono::days{20'000}};
  logbook::Book book;
  for (int hour = 1; hour <= 4; ++hour)
    book.merge({logbook::Topic::event, std::to_string(hour), day + hour * 1h});
  for (const int per_second : {1, 2, 3, 5, 10, 60, 120}) {
    const SlotRate rate{per_second};
    const archive::WindowSet kept = store::protected_by_events(book, rate);
    for (int hour = 1; hour <= 4; ++hour) {
      for (const Duration after : {-30s, 0s, 59s})
        EXPECT_EQ(kept.contains(window_of(rate.nearest(day + hour * 1h + after))), hour < 4) << per_second;
    }
  }
}

}  // namespace
}  // namespace meridian::testing
