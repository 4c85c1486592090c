#include "archive/messages.hpp"
#include "store/rig.hpp"
#include "store/write/open_blocks.hpp"

namespace meridian::testing {
namespace {

Duration slowest_since(const Rig& rig, std::size_t first_ticket) {
  Duration slowest{0};
  for (std::size_t ticket = first_ticket; ticket < rig.offered.size(); ++ticket)
    slowest = std::max(slowest, rig.offered[ticket].took);
  return slowest;
}

TEST(Saving, NumberedFramesAcrossSeveralSegmentsComeBackOnceFromExactlyThreeCopies) {
  Rig rig;
  rig.flow(27s);
  ASSERT_TRUE(rig.wait_all_saved());
  EXPECT_LT(slowest_since(rig, 0), 50ms);
  rig.expect_exactly_the_saved();
  rig.world.run_for(30s);
  rig.expect_exactly_the_saved();
  const auto copies = rig.sealed_copies();
  EXPECT_EQ(copies.size(), 27U * 60 * Rig::station_count);
  for (const auto& [frame, count] : copies) ASSERT_EQ(count, 3);
  for (SimulatedHost* store : rig.stores) {
    for (const std::string& name : store->disk().list())
      EXPECT_FALSE(name.ends_with(".log") || name.ends_with(".unfinished")) << name;
  }
}

TEST(Saving, BackfillOfSealedFramesAddsOnlyWhatWasMissing) {
  Rig rig;
  rig.flow(10s, 2);
  rig.world.run_for(20s);
  const auto new_frames = [&] {
    double total = 0;
    for (const SimulatedHost* store : rig.stores)
      total += store->metric_value("meridian_store_frames_total", R"(outcome="new")");
    return total;
  };
  const double before = new_frames();
  for (Slot slot = rig.first_slot + 600; slot > rig.first_slot; --slot) {
    for (const int path : {0, 1}) rig.offer(path, rig.station(3).frame(slot), archive::Urgency::backfill);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  EXPECT_EQ(new_frames() - before, 3 * 300);
  rig.expect_exactly_the_saved();
}

TEST(Saving, RepeatedBackfillLeavesFewSegments) {
  Rig rig;
  const Slot first = archive::first_slot_of(archive::window_of(rig.slot_now()) - 10);
  for (Slot slot = first; slot < first + 20; ++slot) {
    EXPECT_EQ(rig.save(0, rig.station(3).frame(slot)), Outcome::saved);
    rig.world.run_for(4s);
  }
  for (SimulatedHost* store : rig.stores) EXPECT_LE(Rig::segments_of(store).size(), 7U);
  rig.expect_exactly_the_saved();
}

TEST(Saving, BackfillDoesNotDelayLiveFrames) {
  Rig rig;
  for (Slot slot = rig.first_slot - 120 * 60; slot < rig.first_slot; ++slot) {
    for (const StationId id : {3, 4, 5})
      rig.offer(0, rig.station(id).frame(slot), archive::Urgency::backfill);
  }
  const std::size_t first_live = rig.offered.size();
  rig.flow(2s);
  ASSERT_TRUE(rig.wait_all_saved());
  EXPECT_LT(slowest_since(rig, first_live), 60ms);
  rig.expect_exactly_the_saved();
}

TEST(Saving, NothingIsAcknowledgedWithTwoMachines) {
  Rig rig;
  for (const int store : {0, 2, 4}) rig.stores[store]->kill();
  rig.flow(3s);
  EXPECT_TRUE(rig.saved().empty());
  EXPECT_FALSE(Rig::client(*rig.concentrators[0]).replicator.can_save());
  rig.stores[2]->start();
  EXPECT_TRUE(rig.wait_all_saved());
}

TEST(Saving, NeitherPathIsAcknowledgedBeforeTheThirdSyncEnds) {
  Rig rig;
  for (const int store : {0, 1}) rig.stores[store]->kill();
  rig.stores[2]->disk().sync_time = 2s;
  const SampleFrame frame = rig.station(3).frame(rig.slot_now());
  for (const int path : {0, 1}) {
    rig.offer(path, frame);
    rig.world.run_for(400ms);
  }
  EXPECT_TRUE(rig.saved().empty());
  EXPECT_TRUE(rig.wait_all_saved());
}

// Until concentrator 1 has learnt that it need only ask for station 3's frames.
void let_the_first_path_lead(Rig& rig) {
  for (int count = 0; count < 3; ++count) {
    rig.world.run_for(50ms);
    const SampleFrame frame = rig.station(3).frame(rig.slot_now());
    for (const int path : {0, 1}) ASSERT_EQ(rig.save(path, frame), Outcome::saved);
  }
  rig.world.run_for(50ms);
}

std::set<archive::Content> contents_written(Rig& rig, const std::function<void()>& during) {
  std::set<archive::Content> contents;
  rig.world.on_send = [&](const SimulatedHost& from, auto, ByteView message) {
    if (kind_of(message) != archive::Write::kind || &from != rig.concentrators[1]) return;
    for (const archive::Parcel& parcel : decode<archive::Write>(message).parcels)
      contents.insert(parcel.content);
  };
  during();
  rig.world.on_send = nullptr;
  return contents;
}

TEST(SecondPath, OnlyAsks) {
  Rig rig;
  let_the_first_path_lead(rig);
  EXPECT_EQ(contents_written(rig, [&] { let_the_first_path_lead(rig); }),
            std::set{archive::Content::frame_query});
  rig.expect_exactly_the_saved();
}

TEST(SecondPath, AForgeryOrNothingFromTheFirstIsNotTakenForItsFrame) {
  for (const bool forges : {false, true}) {
    Rig rig;
    let_the_first_path_lead(rig);
    const SampleFrame genuine = rig.station(3).frame(rig.slot_now());
    SampleFrame forged = genuine;
    forged.frame[20] ^= 1;
    if (forges) {
      ASSERT_EQ(rig.save(0, forged), Outcome::saved);
    }
    EXPECT_EQ(contents_written(rig, [&] { EXPECT_EQ(rig.save(1, genuine), Outcome::saved); }),
              (std::set{archive::Content::packed_frames, archive::Content::frame_query}));
    EXPECT_LT(rig.offered.back().took, 60ms);
    rig.world.run_for(15s);
    rig.expect_exactly_the_saved();
    EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
  }
}

TEST(SecondPath, AFrameThatTheFirstGaveToOnlyTwoStoresGetsItsThirdCopy) {
  Rig rig;
  let_the_first_path_lead(rig);
  const std::vector<NodeId>& shard = rig.site->shards[rig.site->shard_of(3)].stores;
  for (SimulatedHost* store : rig.stores) {
    if (store->self() != shard[0] && store->self() != shard[1]) rig.world.cut(*rig.concentrators[0], *store);
  }
  const SampleFrame frame = rig.station(3).frame(rig.slot_now());
  rig.offer(0, frame);
  rig.world.run_for(50ms);
  ASSERT_EQ(rig.save(1, frame), Outcome::saved);
  rig.concentrators[0]->kill();
  for (SimulatedHost* store : rig.stores) {
    if (store->self() == shard[0] || store->self() == shard[1]) Rig::destroy(store);
  }
  EXPECT_EQ(rig.read_all().frames, rig.saved());
}

TEST(SecondPath, IsNotAcknowledgedBeforeTheFirstPathsCopyIsSynced) {
  Rig rig;
  let_the_first_path_lead(rig);
  for (SimulatedHost* store : rig.stores) store->disk().sync_time = 1s;
  const SampleFrame frame = rig.station(3).frame(rig.slot_now());
  rig.offer(0, frame);
  rig.world.run_for(50ms);
  ASSERT_EQ(rig.save(1, frame), Outcome::saved);
  EXPECT_GT(rig.offered.back().took, 400ms);
}

TEST(Saving, TwoStoresOnOneMachineCountAsOne) {
  site::Site site = sample_site(Rig::station_count);
  const auto stores = site.nodes_with(Role::store);
  for (site::NodeSpec& node : site.nodes) {
    if (node.id == stores[1]) node.machine = site.find_node(stores[0])->machine;
  }
  Rig rig(1, site);
  for (const int store : {3, 4}) rig.stores[store]->kill();
  rig.flow(2s);
  EXPECT_TRUE(rig.saved().empty());
  rig.stores[4]->start();
  EXPECT_TRUE(rig.wait_all_saved());
}

TEST(Saving, AStoreThatIsSlowFrozenOrHalfCutOffIsPassedOver) {
  const std::vector<std::function<void(Rig&)>> faults{
      [](Rig& rig) { rig.stores[1]->disk().sync_time = 1s; },
      [](Rig& rig) { rig.stores[1]->freeze(); },
      [](Rig& rig) { rig.world.cut(*rig.stores[1], *rig.concentrators[0]); },
      [](Rig& rig) { rig.stores[1]->cut_power(); },
      [](Rig& rig) { rig.stores[1]->disk().sync_failure_chance = 1; },
      [](Rig& rig) { rig.stores[1]->disk().full = true; }};
  for (std::size_t fault = 0; fault < faults.size(); ++fault) {
    Rig rig;
    rig.flow(1s);
    faults[fault](rig);
    rig.flow(4s);
    ASSERT_TRUE(rig.wait_all_saved()) << fault;
    EXPECT_LT(slowest_since(rig, 0), 100ms) << fault;
    rig.expect_exactly_the_saved();
  }
}

TEST(Saving, TwoSilentStoresArePassedOverThoughAThirdIsSlow) {
  Rig rig;
  rig.flow(1s);
  Rig::client(*rig.concentrators[0]).replicator.pace_backfill(50);
  rig.stores[1]->disk().sync_time = 80ms;
  for (const int store : {0, 2}) rig.stores[store]->disk().sync_time = 10s;
  rig.flow(4s);
  ASSERT_TRUE(rig.wait_all_saved(60s));
  EXPECT_LT(slowest_since(rig, 0), 1s);
}

TEST(Saving, BackfillInMemoryNeverStopsLiveFrames) {
  const SlotRate rate;
  const Slot slot = archive::first_slot_of(1000);
  const Instant now = rate.time_of(slot);
  const Bytes body(1000);
  store::OpenBlocks open(rate, 100'000);
  const auto add = [&](Slot at, archive::Stream stream) {
    open.insert(now, stream, {at, 0, body}, nullptr, 1);
  };
  for (archive::Stream stream = 0; open.has_room_for_late(); ++stream) add(slot - 5000, stream);
  EXPECT_LT(open.bytes(), 102'000U);
  archive::Stream live = 0;
  for (; open.has_room_for_live(); ++live) add(slot + live % 5 * archive::window_slots, live);
  EXPECT_GT(live, 95U);
  EXPECT_EQ(open.next_due(now, true), archive::window_of(slot - 5000));
}

// Their configurations were in the part of the log that failed.
TEST(Saving, WindowsOfAnySizeFitUntilSealingFallsBehind) {
  const SlotRate rate;
  for (const std::size_t frame_bytes : {100, 500, 8000}) {
    const Bytes body(frame_bytes);
    store::OpenBlocks open(rate, 10'000);
    Slot slot = archive::first_slot_of(1000);
    const auto fill = [&](Slot count) {
      for (; count > 0; --count, ++slot) open.insert(rate.time_of(slot), 1, {slot, 0, body}, nullptr, 1);
    };
    fill(2 * archive::window_slots);
    EXPECT_TRUE(open.has_room_for_live());
    EXPECT_TRUE(open.has_room_for_late());
    fill(archive::window_slots + 1);
    EXPECT_FALSE(open.has_room_for_live());
  }
}

TEST(Saving, FramesTakenAfterAFailedWriteAndBeforeTheSealingSurviveAPowerCut) {
  Rig rig;
  for (const int store : {3, 4}) rig.stores[store]->kill();
  rig.world.run_for(
      rig.site->settings.rate.time_of(archive::first_slot_of(archive::window_of(rig.slot_now()) + 1)) -
      rig.world.now());
  // Sealing fails at this one's window, and never comes to the next.
  ASSERT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now() - 2)), Outcome::saved);
  for (SimulatedHost* store : rig.stores) store->disk().remove("reserve");
  for (SimulatedHost* store : rig.stores) store->disk().full = true;
  rig.offer(0, rig.station(3).frame(rig.slot_now() + 1));
  rig.world.run_for(300ms);
  for (SimulatedHost* store : rig.stores) store->disk().full = false;
  rig.world.run_for(450ms);
  const archive::Ticket later = rig.offer(1, rig.station(3).frame(rig.slot_now()));
  rig.world.run_for(100ms);
  ASSERT_EQ(rig.offered[later].outcome, Outcome::saved);
  EXPECT_FALSE(rig.offered[1].outcome);
  for (SimulatedHost* store : rig.stores) store->cut_power();
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  ASSERT_TRUE(rig.wait_all_saved());
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Saving, ACopyOfAFrameWhoseSyncFailedIsNotTakenForSaved) {
  Rig rig;
  for (SimulatedHost* store : rig.stores) store->disk().sync_failure_chance = 1;
  rig.flow(1s);
  rig.world.run_for(3s);
  EXPECT_TRUE(rig.saved().empty());
  for (SimulatedHost* store : rig.stores) store->disk().sync_failure_chance = 0;
  ASSERT_TRUE(rig.wait_all_saved());
  for (SimulatedHost* store : rig.stores) store->cut_power();
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Saving, TheCapStopsAcknowledgementsAndDeletesNothing) {
  constexpr std::uint64_t cap = 150'000;
  Rig rig(1, sample_site(Rig::station_count, {.disk_cap_bytes = cap}));
  rig.flow(100s, 2);
  rig.world.run_for(20s);
  EXPECT_GT(rig.saved().size(), 1000U);
  EXPECT_FALSE(rig.offered.back().outcome);
  for (const SimulatedHost* store : rig.stores) EXPECT_LT(Rig::status(store)["disk_bytes"], cap * 3 / 2);
  EXPECT_TRUE(std::ranges::includes(rig.read_all().frames, rig.saved()));
  rig.change_site([](site::Site& site) { site.settings.disk_cap_bytes = 0; });
  EXPECT_TRUE(rig.wait_all_saved(30s));
}

TEST(Saving, HistoryIsNotWholeWhileNoEstimatorHasBeenHeard) {
  Rig rig;
  const auto read = [&] {
    return rig.reader().read_estimates({rig.first_slot, rig.first_slot + 1}, [](auto...) {});
  };
  EXPECT_FALSE(read().complete());
  rig.start_estimators();
  rig.world.run_for(100ms);
  EXPECT_TRUE(read().complete());
}

TEST(Saving, EveryVersionOfAnEstimateIsKeptAndSentOnlyWhereItIsLacking) {
  Rig rig;
  rig.start_estimators();
  std::size_t bytes_written = 0;
  rig.world.on_send = [&](auto&, auto, ByteView message) {
    bytes_written += kind_of(message) == archive::Write::kind ? message.size() : 0;
  };
  const auto content = [](Slot slot, std::uint32_t version) {
    return Bytes(10'000, static_cast<std::uint8_t>(slot + 100 * version));
  };
  const auto offer = [&](int replica, Slot slot, std::uint32_t version, archive::Offer how) {
    SimulatedHost& host = *rig.estimators[replica];
    rig.offered.push_back({{}, rig.world.now()});
    EXPECT_TRUE(Rig::client(host).replicator.add_estimate(
        host.now(), slot, version, std::make_shared<const Bytes>(content(slot, version)), 0, how,
        rig.offered.size() - 1));
  };
  const Slot first = rig.slot_now();
  for (Slot slot = first; slot < first + 10; ++slot) {
    offer(1, slot, 2, archive::Offer::ask_first);
    offer(0, slot, 1, archive::Offer::send);
    offer(1, slot, 1, archive::Offer::ask_first);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  EXPECT_LT(bytes_written, 20 * 3 * 10'500U);
  for (const char* stage : {"open", "sealed"}) {
    std::vector<std::pair<Slot, std::uint32_t>> found;
    const auto result = rig.reader().read_estimates(
        {first + 1, first + 3}, [&](Slot slot, std::uint32_t version, ByteView bytes) {
          found.emplace_back(slot - first, version);
          EXPECT_TRUE(std::ranges::equal(bytes, content(slot, version)));
        });
    EXPECT_TRUE(result.complete());
    EXPECT_EQ(found, (decltype(found){{1, 1}, {1, 2}, {2, 1}, {2, 2}})) << stage;
    rig.world.run_for(15s);
  }
}

}  // namespace
}  // namespace meridian::testing
