// A span reads as deleted unless the stores prove it whole.

#include "archive/record_file.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

using archive::Window;

class Expired : public ::testing::Test {
 protected:
  explicit Expired(Slot every = 10) { rig.flow(20s, every); }

  // As a store does that hasn't heard of a hold in time.
  void delete_at(SimulatedHost* store) {
    store->kill();
    store::SegmentStore segment_store(store->disk(), rig.site->shard_map());
    segment_store.open();
    segment_store.expire(std::vector{span}, [](Window) { return true; });
  }
  void write_list_of_an_earlier_release(SimulatedHost* store) {
    store->kill();
    archive::write_record_file(store->disk(), "expired", 1, std::vector{span});
  }
  void start_and_settle() {
    for (SimulatedHost* store : rig.stores) {
      if (!store->running()) store->start();
    }
    ASSERT_TRUE(rig.wait_for("caught_up"));
    rig.world.run_for(10s);
  }
  void upgrade_with_lists_of_an_earlier_release() {
    for (SimulatedHost* store : rig.stores) write_list_of_an_earlier_release(store);
    start_and_settle();
    rig.world.run_for(10s);
  }
  bool says_deleted() { return rig.read_all().completeness.doubts.contains(archive::Completeness::deleted); }
  SimulatedHost* member(std::size_t place) {
    return *std::ranges::find(rig.stores, rig.site->shards[1].stores[place], &SimulatedHost::self);
  }

  Rig rig;
  const Window window = archive::window_of(rig.first_slot) + 1;
  const archive::WindowSpan span{window, window + 1};
};

TEST_F(Expired, AStoreThatDeletedWhatOthersKeptGetsItBack) {
  for (const int place : {0, 1}) {
    delete_at(member(place));
    start_and_settle();
  }
  rig.expect_exactly_the_saved();
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

TEST_F(Expired, DisksThatAreReplacedLearnWhatWasDeleted) {
  rig.change_site([](site::Site& site) { site.settings.retention = 30s; });
  rig.flow(50s, 30);
  const auto says_first_deleted = [&] {
    return rig.reader()
        .read_frames({rig.first_slot, rig.first_slot + 1}, {}, [](auto) {})
        .doubts.contains(archive::Completeness::deleted);
  };
  ASSERT_TRUE(says_first_deleted());
  for (SimulatedHost* store : rig.stores) {
    Rig::destroy(store);
    store->start();
    ASSERT_TRUE(rig.wait_for("caught_up"));
  }
  EXPECT_TRUE(says_first_deleted());
  EXPECT_TRUE(rig.reader().read_frames({rig.slot_now() - 600, rig.slot_now()}, {}, [](auto) {}).complete());
}

TEST_F(Expired, WhatThreeDeletedReadsAsDeletedEvenWhenTheirDisksAreReplaced) {
  for (const int place : {0, 1, 2}) delete_at(member(place));
  start_and_settle();
  for (const int place : {0, 1, 2, 3, 4}) {
    EXPECT_TRUE(says_deleted());
    Rig::destroy(member(place));
    start_and_settle();
  }
  EXPECT_TRUE(says_deleted());
}

class ExpiredWithEveryFrame : public Expired {
 protected:
  ExpiredWithEveryFrame() : Expired(1) {}
};

// Nothing shows that three stores never deleted it. But no more than all that was due can have been saved.
TEST_F(ExpiredWithEveryFrame, AnEarlierReleasesMarkIsPassedOverWhereNoDueFrameIsMissing) {
  for (const int place : {0, 1}) delete_at(member(place));
  for (SimulatedHost* store : rig.stores) {
    store->kill();
    store->disk().restore(store->disk().image());
  }
  upgrade_with_lists_of_an_earlier_release();
  ASSERT_EQ(rig.read_all().frames, rig.saved());
  const archive::SlotRange range{archive::first_slot_of(span.from), archive::first_slot_of(span.until)};
  EXPECT_TRUE(rig.reader().read_frames(range, {}, [](auto) {}).complete());
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

TEST_F(Expired, AnEarlierReleasesMarkStaysWhereADeletedWindowWasSoonWrittenToAgain) {
  for (SimulatedHost* store : rig.stores) {
    delete_at(store);
    const SampleFrame frame = rig.station(3).frame(archive::first_slot_of(window));
    const auto block = std::make_shared<archive::Block>(archive::BlockKey{window, 3});
    block->add_configuration({frame.tag, frame.configuration});
    block->insert(frame.item());
    store::SegmentStore(store->disk(), rig.site->shard_map()).add(window, {{3, block}});
  }
  upgrade_with_lists_of_an_earlier_release();
  EXPECT_TRUE(says_deleted());
}

// Repair gives three stores the same part of each block, which looks like a whole shard.
TEST_F(Expired, AnEarlierReleasesMarkStaysWhereOnlyAStandInsPartIsLeft) {
  member(0)->kill();
  rig.world.run_for(2s);
  for (StationId id = 1; id <= Rig::station_count; ++id) {
    for (const Slot place : {1, 2})
      ASSERT_EQ(rig.save(0, rig.station(id).frame(archive::first_slot_of(window) + place)), Outcome::saved);
  }
  rig.world.run_for(8s);
  for (const int place : {0, 1, 2}) delete_at(member(place));
  upgrade_with_lists_of_an_earlier_release();
  EXPECT_LT(rig.read_all().frames.size(), rig.saved().size());
  EXPECT_TRUE(says_deleted());
}

}  // namespace
}  // namespace meridian::testing
