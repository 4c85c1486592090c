#include "store/retention/retention_clock.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

TEST(Retention, DeletesOldWindowsButNotHeldOnesAndReadsSaySo) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 20s}));
  const archive::SlotRange held{rig.first_slot + 900, rig.first_slot + 960};
  rig.change_site([&](site::Site& site) { site.holds = {{"trip", held.from, held.until}}; });
  rig.flow(70s, 10);
  const auto count = [&](archive::SlotRange range, bool complete) {
    std::size_t frames = 0;
    const auto result = rig.reader().read_frames(
        range, std::vector<StationId>{3}, [&](std::span<const archive::Block> blocks) {
          for (const archive::Block& block : blocks)
            frames += block.lower_bound(range.until) - block.lower_bound(range.from);
        });
    EXPECT_EQ(result.complete(), complete);
    return frames;
  };
  EXPECT_EQ(count({rig.first_slot, rig.first_slot + 60}, false), 0U);
  EXPECT_EQ(count(held, true), 6U);
  EXPECT_EQ(count({rig.slot_now() - 19 * 60, rig.slot_now() - 60}, true), 18U * 6);
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.first_slot)), Outcome::too_old);
}

TEST(Retention, AClockThatJumpsAheadDeletesNothing) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 1h}));
  rig.flow(10s, 10);
  for (SimulatedHost* store : rig.stores) store->step_clock(48h);
  rig.world.run_for(30s);
  rig.expect_exactly_the_saved();
}

void step_clocks(Rig& rig, Duration step) {
  for (SimulatedHost& host : rig.world.hosts()) host.step_clock(step);
}

void restart_stores(Rig& rig) {
  for (SimulatedHost* store : rig.stores) store->cut_power();
  for (SimulatedHost* store : rig.stores) store->start();
}

// Stations whose clocks are this far off. The frames need not be saved.
void send_stamped(Rig& rig, Duration span, Duration stations_ahead) {
  rig.world.run_for(
      600ms);  // A frame that arrives among far later ones is backfill, and as old as its stamp.
  for (Duration sent{0}; sent < span; sent += 250ms) {
    rig.world.run_for(250ms);
    const Slot slot = rig.site->settings.rate.at_or_before(rig.world.now() + stations_ahead);
    for (StationId id = 1; id <= Rig::station_count; ++id) rig.offer(0, rig.station(id).frame(slot));
  }
}

void expect_the_young_frames(Rig& rig) {
  const auto offered = rig.offered;  // More are saved during the read.
  std::set<std::pair<StationId, Slot>> found;
  rig.reader().read_frames({0, archive::first_slot_of(archive::window_end)}, {},
                           [&](std::span<const archive::Block> blocks) {
                             for (const archive::Block& block : blocks) {
                               for (std::size_t index = 0; index < block.size(); ++index)
                                 found.emplace(block.key().stream, block.slot_at(index));
                             }
                           });
  for (const Rig::Offered& frame : offered) {
    if (frame.outcome != Outcome::saved || rig.world.now() - frame.at >= rig.site->settings.retention)
      continue;
    ASSERT_TRUE(found.contains({std::get<0>(frame.identity), std::get<1>(frame.identity)}))
        << "sent " << to_seconds(rig.world.now() - frame.at) << " s ago";
  }
}

TEST(Retention, EstimatesStampedByAClockThatJumpedDeleteNothingEvenAfterARestart) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 1h}));
  rig.estimators[0]->start();
  rig.flow(20s, 10);
  step_clocks(rig, 2h);
  SimulatedHost& estimator = *rig.estimators[0];
  for (int count = 0; count < 100; ++count) {
    rig.offered.push_back({{}, rig.world.now() - 2h});
    std::ignore = Rig::client(estimator).replicator.add_estimate(
        estimator.now(), rig.site->settings.rate.nearest(estimator.now()) + count, 1,
        std::make_shared<const Bytes>(100), 0, archive::Offer::send, rig.offered.size() - 1);
    rig.world.run_for(400ms);
  }
  EXPECT_TRUE(rig.wait_all_saved());
  restart_stores(rig);
  rig.flow(10s, 10);
  expect_the_young_frames(rig);
  step_clocks(rig, -2h);
  rig.flow(40s, 10);
  EXPECT_TRUE(rig.wait_all_saved());
  EXPECT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
  expect_the_young_frames(rig);
  rig.world.run_for(20s);
  for (const SimulatedHost* store : rig.stores) EXPECT_EQ(Rig::status(store)["memory_bytes"], 0);
}

TEST(Retention, AStepOfYearsHasNoFrameDropped) {
  Rig rig;
  rig.flow(3s, 10);
  step_clocks(rig, 24h * 1000);
  rig.flow(3s, 10);
  step_clocks(rig, -24h * 1000);
  for (const Rig::Offered& frame : rig.offered) EXPECT_NE(frame.outcome, Outcome::too_old);
}

// Every node's clock, with or without the stations', either way, for moments or for longer than the retention
// time, and with power cuts and new disks in between.
TEST(Retention, NoStepsDeleteAYoungFrameAndDeletionGoesOnAfterThem) {
  for (std::uint64_t seed = 1; seed <= seed_count(6) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Rig rig(seed, sample_site(Rig::station_count, {.retention = 40s}));
    world::Random& random = rig.world.random();
    Duration ahead{0};
    for (int round = 0; round < 6; ++round) {
      send_stamped(rig, random.between(1s, random.chance(0.3) ? 60s : 15s), random.chance(0.5) ? ahead : 0s);
      expect_the_young_frames(rig);
      const Duration next = random.pick(std::vector<Duration>{0s, 30s, 2h, 48h, -30s, -2h});
      step_clocks(rig, next - std::exchange(ahead, next));
      if (random.chance(0.4)) restart_stores(rig);
      if (random.chance(0.3) && rig.wait_for("caught_up")) {
        SimulatedHost* store = random.pick(rig.stores);
        Rig::destroy(store);
        store->start();
      }
    }
    step_clocks(rig, -ahead);
    const Slot first = rig.slot_now();
    send_stamped(rig, 110s, 0s);
    expect_the_young_frames(rig);
    rig.reader().read_frames({0, first}, {}, [](auto) { ADD_FAILURE() << "old frames are kept"; });
  }
}

// One station's stamps are behind, by less than the retention time.
void flow_with_a_slow_station(Rig& rig, Duration span, Duration behind, std::uint16_t delay_ms) {
  for (Duration sent{0}; sent < span; sent += 250ms) {
    rig.flow(250ms, 10);
    SampleFrame frame = rig.station(1).frame(rig.site->settings.rate.at_or_before(rig.world.now() - behind));
    frame.delay_ms = delay_ms;
    rig.offer(0, frame);
  }
}

TEST(Retention, KeepsTheYoungFramesOfAStationWhoseClockIsBehindThroughRestarts) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 60s}));
  rig.flow(70s, 10);
  flow_with_a_slow_station(rig, 10s, 45s, wire::delay_of_wrong_clock);
  EXPECT_TRUE(rig.wait_all_saved());
  rig.flow(2s, 10);
  restart_stores(rig);
  for (int round = 0; round < 6; ++round) {
    rig.flow(10s, 10);
    expect_the_young_frames(rig);
  }
  rig.flow(10s, 10);
  rig.reader().read_frames({0, rig.slot_now() - 75 * 60}, {},
                           [](auto) { ADD_FAILURE() << "old frames are kept"; });
}

TEST(Retention, ASlowStationsYoungFramesAreCopiedWhenAHolderGoes) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 120s}));
  rig.flow(130s, 10);
  ASSERT_TRUE(rig.wait_all_saved());
  const std::set<Rig::Identity> older = rig.saved();
  flow_with_a_slow_station(rig, 5s, 110s, wire::delay_of_wrong_clock);
  ASSERT_TRUE(rig.wait_all_saved());
  std::set<Rig::Identity> young = rig.saved();
  std::erase_if(young, [&](const Rig::Identity& frame) { return older.contains(frame); });
  const auto short_of_copies = [&] {
    auto copies = rig.sealed_copies();
    return std::ranges::count_if(young, [&](const Rig::Identity& frame) { return copies[frame] < 3; });
  };
  rig.flow(25s, 10);
  ASSERT_EQ(short_of_copies(), 0);
  for (const int store : {0, 3}) Rig::destroy(rig.stores[store]);
  rig.flow(40s, 10);
  EXPECT_EQ(short_of_copies(), 0);
}

TEST(Retention, StoresThatTookNoneOfASlowStationsFramesStandInForThoseThatDid) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 120s}));
  rig.flow(130s, 30);
  const std::size_t first = rig.offered.size();
  SampleFrame frame = rig.station(1).frame(rig.slot_now() - 110 * 60 + 1);
  frame.delay_ms = wire::delay_of_wrong_clock;
  ASSERT_EQ(rig.save(0, frame), Outcome::saved);
  rig.flow(25s, 30);
  EXPECT_TRUE(rig.reader().read_frames({frame.slot, frame.slot + 1}, {}, [](auto) {}).complete());
  const NodeId holder = rig.site->shards[rig.site->shard_of(1)].stores.front();
  Rig::destroy(*std::ranges::find(rig.stores, holder, &SimulatedHost::self));
  rig.flow(30s, 30);
  EXPECT_GE(rig.sealed_copies()[rig.offered[first].identity], 3);
}

TEST(Retention, KeepsLiveFramesThatComeAmongFarLaterOnes) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 60s}));
  rig.flow(70s, 10);
  for (StationId id = 1; id <= Rig::station_count; ++id)
    rig.offer(0, rig.station(id).frame(rig.slot_now() - 45 * 60 + 3));
  rig.flow(40s, 10);
  EXPECT_TRUE(rig.wait_all_saved());
  expect_the_young_frames(rig);
}

TEST(Retention, ASlowStationAtMostDoublesItAndBackfillDoesNotLengthenIt) {
  for (const auto& [delay_ms, kept_s] :
       {std::pair<std::uint16_t, int>{wire::delay_of_wrong_clock, 40}, {15'000, 20}}) {
    Rig rig(1, sample_site(Rig::station_count, {.retention = 20s}));
    for (const Duration behind : {15s, 30s, 45s}) flow_with_a_slow_station(rig, 60s, behind, delay_ms);
    flow_with_a_slow_station(rig, 60s, 19s, delay_ms);
    const archive::Window first_kept = archive::window_of(rig.slot_now() - (kept_s + 3) * 60);
    rig.reader().read_frames({0, archive::first_slot_of(first_kept)}, {},
                             [](auto) { ADD_FAILURE() << "old frames are kept"; });
  }
}

TEST(Retention, ADeletedSpanStaysIncompleteWhenEveryDiskIsReplaced) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 20s}));
  rig.flow(50s, 10);
  for (SimulatedHost* store : rig.stores) {
    Rig::destroy(store);
    store->start();
    rig.flow(1s, 10);
    ASSERT_TRUE(rig.wait_for("caught_up"));
  }
  restart_stores(rig);
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_FALSE(
      rig.reader().read_frames({rig.first_slot + 60, rig.first_slot + 120}, {}, [](auto) {}).complete());
}

TEST(RetentionClock, ADriftingClockNeitherGrowsItsRecordNorHoldsItBack) {
  const SlotRate rate;
  store::RetentionClock clock(rate);
  Instant now = world::World::beginning;
  for (int tick = 0; tick < 400'000; ++tick) {
    now += tick % 100 == 0 ? 1350ms : 100ms;  // A stall, of which little counts.
    clock.on_item(1, rate.nearest(now));
    clock.on_tick(now);
  }
  EXPECT_LE(clock.state().offsets.size(), 256U);
  const Duration lag = now - clock.trusted(100s).value_or(Instant{});
  EXPECT_GT(lag, 10s);
  EXPECT_LT(lag, 60s);
}

class Deleting : public ::testing::Test {
 protected:
  Deleting() {
    rig.shelve_past(1);
    disk.restore(rig.stores[2]->disk().image());
    segment_store.open();
    window = segment_store.oldest();
    blocks = segment_store.list(window).blocks.size();
  }
  [[nodiscard]] bool has_segment() {
    return std::ranges::any_of(disk.list(),
                               [](const std::string& name) { return name.ends_with(".segment"); });
  }
  void expire(const std::function<bool(archive::Window)>& may_delete) {
    segment_store.expire(std::array{archive::WindowSpan{0, archive::window_end}}, may_delete);
  }

  Rig rig;
  world::SimulatedDisk disk{rig.world, rig.world.random()};
  store::SegmentStore segment_store{disk, rig.site->shard_map()};
  archive::Window window = 0;
  std::size_t blocks = 0;
};

// It stands still after its last look at the files in place, and its leave runs out meanwhile.
TEST_F(Deleting, IsTakenBackIfTheLeaveEndsBeforeTheFilesAreGone) {
  expire([&](archive::Window) { return has_segment(); });
  EXPECT_EQ(segment_store.list(window).blocks.size(), blocks);
  EXPECT_GT(segment_store.scrub(window), 0U);
  EXPECT_EQ(segment_store.damage_count(), 0U);
  EXPECT_TRUE(segment_store.expired().windows().empty());
  expire([](archive::Window) { return true; });
  EXPECT_EQ(segment_store.bytes(), 0U);
  for (const std::string& name : disk.list()) EXPECT_EQ(name.find("segment"), std::string::npos) << name;
}

TEST_F(Deleting, IsTakenBackIfTheStoreIsKilledBeforeItHasLookedAgain) {
  world::SimulatedDisk::Image at_last_look;
  expire([&](archive::Window) {
    at_last_look = disk.image();
    return true;
  });
  disk.restore(at_last_look);
  ASSERT_FALSE(has_segment());
  segment_store.open();
  EXPECT_EQ(segment_store.list(window).blocks.size(), blocks);
}

}  // namespace
}  // namespace meridian::testing
