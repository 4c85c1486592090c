#include "archive/messages.hpp"
#include "store/rig.hpp"
#include "store/write/open_blocks.hpp"
#include "support/known.hpp"
#include "wire/pressure.hpp"

namespace meridian::testing {
namespace {

// Flips a bit in each of a store's segments, this far through the file.
void damage_segments(SimulatedHost* store, double share) {
  for (const std::string& name : store->disk().list()) {
    if (!name.ends_with(".segment")) continue;
    const auto file = store->disk().open(name);
    const auto offset = static_cast<std::uint64_t>(share * static_cast<double>(file->size() - 1));
    std::array<std::uint8_t, 1> byte{};
    file->read_at(offset, byte);
    byte[0] ^= 4;
    file->write_at(offset, byte);
    file->sync();
  }
}

void flow_and_seal(Rig& rig) {
  rig.flow(20s, 5);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.world.run_for(20s);
}

TEST(Repair, ThreeCopiesReturnAfterTwoStoresAreDestroyedAndTwoMoreLossesLoseNothing) {
  Rig rig;
  flow_and_seal(rig);
  ASSERT_TRUE(rig.wait_for("three_copies"));
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  rig.flow(3s, 5);
  EXPECT_EQ(Rig::status(rig.stores[2])["three_copies"], false);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.expect_exactly_the_saved();
  ASSERT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);

  for (const int store : {2, 3}) Rig::destroy(rig.stores[store]);
  const Rig::Contents left = rig.read_all();
  EXPECT_TRUE(left.frames == rig.saved());
  EXPECT_FALSE(left.completeness.complete());
}

// The stand-ins are among no shard's first three, so nobody waits for them to come back.
TEST(Repair, ThreeCopiesAreNotClaimedWhileLostStandInsHeldTheLatestFrames) {
  site::Site site = sample_site(Rig::station_count);
  site.shards.resize(1);
  Rig rig(1, site);
  for (const int store : {0, 1}) rig.stores[store]->disk().full = true;
  rig.flow(2s);
  ASSERT_TRUE(rig.wait_all_saved());
  for (const int store : {0, 1}) rig.stores[store]->disk().full = false;
  for (const int store : {3, 4}) Rig::destroy(rig.stores[store]);
  rig.world.run_for(2s);
  ASSERT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

TEST(Repair, WindowsThatHaveBeenCopiedAreNotRemembered) {
  Rig rig;
  flow_and_seal(rig);
  Rig::destroy(rig.stores[0]);
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.world.run_for(5s);
  EXPECT_GT(rig.stores[0]->metric_value("meridian_store_repair_bytes_total"), 0);
  EXPECT_EQ(Rig::status(rig.stores[0])["lasting_differences"], 0);
}

TEST(Repair, ALongOneKeepsNoLiveWindowInMemory) {
  Rig rig;
  rig.flow(400s, 60);
  Rig::destroy(rig.stores[0]);
  rig.stores[0]->disk().sync_time = 500ms;
  rig.stores[0]->start();
  const auto memory_after = [&](Duration span) {
    rig.flow(span, 5);
    return Rig::status(rig.stores[0])["memory_bytes"].get<double>();
  };
  std::vector<double> memory{memory_after(5s)}, growth;
  for (int second = 5; second < 35; ++second) {
    growth.push_back(memory_after(1s) - memory.back());
    memory.push_back(memory.back() + growth.back());
  }
  std::ranges::sort(growth);
  const double in_a_second = growth[growth.size() / 2];
  EXPECT_LT(std::ranges::max(memory), 15 * in_a_second);
  EXPECT_EQ(Rig::status(rig.stores[0])["caught_up"], false);
}

TEST(Repair, AShortAbsenceMakesNoCopies) {
  Rig rig;
  flow_and_seal(rig);
  rig.stores[0]->kill();
  rig.world.run_for(5s);
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  ASSERT_TRUE(rig.wait_for("three_copies"));
  for (const SimulatedHost* store : rig.stores)
    EXPECT_EQ(store->metric_value("meridian_store_repair_bytes_total"), 0);
}

TEST(Repair, AStallThatLosesNothingMakesNoCopies) {
  Rig rig;
  rig.flow(2s);
  rig.stores[0]->freeze();
  rig.flow(300ms);
  rig.stores[0]->thaw();
  flow_and_seal(rig);
  EXPECT_TRUE(rig.wait_for("three_copies", 0s));
  for (const SimulatedHost* store : rig.stores)
    EXPECT_EQ(store->metric_value("meridian_store_repair_bytes_total"), 0);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

TEST(Repair, AStandInsFramesAreComparedOnlyOnce) {
  Rig rig;
  rig.flow(2s);
  rig.stores[0]->freeze();
  rig.flow(2s);
  rig.stores[0]->thaw();
  flow_and_seal(rig);
  const double copied = rig.stores[1]->metric_value("meridian_store_repair_bytes_total");
  EXPECT_GT(copied, 0);
  rig.world.run_for(20s);
  EXPECT_EQ(rig.stores[1]->metric_value("meridian_store_repair_bytes_total"), copied);
  EXPECT_TRUE(rig.wait_for("three_copies", 0s));
}

// In every window both stand-ins get a part of each block, and so no three stores can vouch for the whole.
void flow_with_stalls(Rig& rig, Duration span) {
  for (const Instant end = rig.world.now() + span; rig.world.now() < end;) {
    for (const int store : {1, 2}) rig.stores[store]->freeze();
    rig.flow(200ms, 5);
    for (const int store : {1, 2}) rig.stores[store]->thaw();
    rig.flow(3s, 5);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  rig.world.run_for(40s);
}

site::Site one_shard() {
  site::Site site = sample_site(Rig::station_count);
  site.shards.resize(1);
  return site;
}

TEST(CatchUp, DoesNotCompareStandInsFramesAgain) {
  Rig rig(1, one_shard());
  flow_with_stalls(rig, 60s);
  EXPECT_GE(Rig::status(rig.stores[0])["lasting_differences"], 6);
  EXPECT_GT(rig.stores[0]->metric_value("meridian_store_repair_bytes_total"), 0);
  rig.stores[0]->cut_power();
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_EQ(rig.stores[0]->metric_value("meridian_store_repair_bytes_total"), 0);
}

TEST(CatchUp, AtTheCapComparesAnyNumberOfWindows) {
  Rig rig(1, one_shard());
  flow_with_stalls(rig, 120s);
  const auto cap_bytes = Rig::status(rig.stores[0])["sealed_bytes"].get<std::uint64_t>();
  rig.change_site([&](site::Site& site) { site.settings.disk_cap_bytes = cap_bytes; });
  rig.stores[0]->kill();
  rig.stores[0]->disk().remove("compared");
  rig.stores[0]->start();
  EXPECT_TRUE(rig.wait_for("caught_up", 10s));
  EXPECT_GT(rig.stores[0]->metric_value("meridian_store_repair_bytes_total"), 0);
}

TEST(CatchUp, DISABLED_DoesNotCompareStandInsFramesAgainWhenAllRestart) {
  Rig rig(1, one_shard());
  flow_with_stalls(rig, 60s);
  for (SimulatedHost* store : rig.stores) store->kill();
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  PROMISE();
  EXPECT_EQ(rig.total_of("meridian_store_repair_bytes_total"), 0);
}

bool catches_up_after_a_power_cut(Duration job_time, std::uint64_t seed = 1) {
  Rig rig(seed);
  flow_and_seal(rig);
  for (SimulatedHost* store : rig.stores) {
    store->cut_power();
    store->job_time = job_time;
    store->start();
  }
  return rig.wait_for("caught_up", 600s);
}

TEST(CatchUp, EndsThoughEveryStoreIsSlowToAnswer) { EXPECT_TRUE(catches_up_after_a_power_cut(3s)); }

TEST(CatchUp, EndsThoughEveryStoreIsStarved) {
  for (std::uint64_t seed = 1; seed <= seed_count(3); ++seed)
    EXPECT_TRUE(catches_up_after_a_power_cut(6s, seed)) << seed;
}

TEST(CatchUp, GoesOnAtItsFloorWhileTimestampsAreShed) {
  const auto time_taken = [](wire::Pressure pressure) {
    Rig rig(1, one_shard());
    SimulatedHost& estimator = *rig.estimators.back();
    for (int count = 0; count < 4; ++count) {
      Bytes noise(2 << 20);
      std::ranges::generate(noise, [&] { return rig.world.random().below(256); });
      const Bytes item = encode(archive::Item{rig.slot_now(), 1, noise});
      for (const SimulatedHost* store : std::span(rig.stores).first(3))
        estimator.send(store->peer(),
                       archive::Write{{{.id = 1, .content = archive::Content::estimate, .items = item}}});
      rig.world.run_for(10s);
    }
    Rig::destroy(rig.stores[0]);
    for (const SimulatedHost* other : rig.stores) rig.world.cut(*rig.stores[0], *other);
    rig.world.after(3s, [&] { rig.world.mend_all(); });
    rig.stores[0]->start();
    const Instant start = rig.world.now();
    EXPECT_TRUE(rig.wait_until(
        [&] {
          for (SimulatedHost* host : std::span(rig.estimators).last(2))
            host->send(rig.stores[0]->peer(), wire::PressureReport{pressure});
          return Rig::status(rig.stores[0])["caught_up"] == true;
        },
        30s));
    return rig.world.now() - start;
  };
  EXPECT_GT(time_taken(wire::Pressure::shedding), time_taken(wire::Pressure::calm) + 3s);
}

// Its disk may be old, and the two may have saved frames with its newer one.
TEST(CatchUp, OfAThirdStoreWaitsUntilTheTwoThatAreGoneAreReplaced) {
  Rig rig;
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  flow_and_seal(rig);
  ASSERT_TRUE(rig.wait_for("three_copies"));
  rig.stores[2]->kill();
  rig.stores[2]->start();
  EXPECT_FALSE(rig.wait_for("caught_up"));
  rig.flow(2s, 30);
  EXPECT_TRUE(rig.wait_all_saved());
  const Rig::Contents contents = rig.read_all();
  EXPECT_EQ(contents.frames, rig.saved());
  EXPECT_FALSE(contents.completeness.complete());
  for (const int store : {0, 1}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Damage, ToThreeStoresLeavesNoDoubtIfNoFrameIsLost) {
  for (int sound = 0; sound < 5; ++sound) {
    Rig rig(1, one_shard());
    flow_with_stalls(rig, 3s);
    for (const int step : {1, 2, 3}) {
      for (const double share : {0.1, 0.5}) damage_segments(rig.stores[(sound + step) % 5], share);
    }
    rig.world.run_for(120s);
    const Rig::Contents contents = rig.read_all();
    EXPECT_TRUE(contents.frames != rig.saved() || contents.completeness.complete()) << sound;
  }
}

// With five shards every store has parts of blocks that no other has.
TEST(Damage, ToEveryStoreLeavesNoDoubtIfItIsInDifferentBlocks) {
  for (std::uint64_t seed = 1; seed <= seed_count(6); ++seed) {
    Rig rig(seed);
    flow_with_stalls(rig, 3s);
    std::vector<StationId> stations{1, 2, 3, 4, 5};
    std::ranges::rotate(stations, stations.begin() + static_cast<int>(seed % 5));
    for (std::size_t at = 0; at < rig.stores.size(); ++at) {
      for (const std::string& name : Rig::segments_of(rig.stores[at])) {
        const auto file = rig.stores[at]->disk().open(name);
        const auto entry =
            store::read_index(*file, store::SegmentId::parse(name).value()).value().find(stations[at]);
        if (entry) file->write_at(entry->offset + entry->size / 2, Bytes(4, 0xEE));
      }
    }
    rig.world.run_for(60s);
    EXPECT_TRUE(rig.wait_for("three_copies")) << seed;
    EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
    rig.expect_exactly_the_saved();
  }
}

// What the three would also see if the two were only away, and had saved frames with the third's newer disk.
TEST(CatchUp, AThirdStoreThatRestartsWhileTwoAreGoneProvesNothing) {
  Rig rig(1, one_shard());
  for (const int gone : {0, 1}) {
    for (const int other : {2, 3, 4}) rig.world.cut(*rig.stores[gone], *rig.stores[other]);
  }
  flow_and_seal(rig);
  rig.stores[2]->kill();
  const auto backup = rig.stores[2]->disk().image();
  for (const int other : {3, 4}) rig.world.cut(*rig.stores[2], *rig.stores[other]);
  rig.stores[2]->start();
  rig.flow(3s, 5);
  ASSERT_TRUE(rig.wait_all_saved());
  for (const int store : {0, 1, 2}) rig.stores[store]->kill();
  rig.stores[2]->disk().restore(backup);
  rig.world.mend_all();
  rig.stores[2]->start();
  rig.world.run_for(60s);
  const Rig::Contents contents = rig.read_all();
  EXPECT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
  for (const int store : {0, 1}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(CatchUp, KeptComparisonsDoNotVouchForSegmentsThatAreGone) {
  Rig rig(1, one_shard());
  flow_with_stalls(rig, 20s);
  rig.stores[0]->kill();
  ASSERT_TRUE(rig.stores[0]->disk().open("compared"));
  for (const std::string& name : Rig::segments_of(rig.stores[0])) rig.stores[0]->disk().remove(name);
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

TEST(CatchUp, DamagedComparisonsAreMadeAgain) {
  Rig rig(1, one_shard());
  flow_with_stalls(rig, 20s);
  SimulatedHost& store = *rig.stores[0];
  const Bytes sound = store.disk().read_whole("compared").value_or(Bytes{});
  ASSERT_GT(sound.size(), 20U);
  Bytes flipped = sound;
  flipped.back() ^= 1;
  for (const Bytes& damaged :
       {flipped, Bytes(sound.begin(), sound.end() - 9), Bytes(sound.size()), Bytes{}}) {
    store.kill();
    store.disk().replace_whole("compared", damaged);
    store.start();
    ASSERT_TRUE(rig.wait_for("caught_up", 5s));
    EXPECT_GT(store.metric_value("meridian_store_repair_bytes_total"), 0);
  }
  rig.expect_exactly_the_saved();
}

void cut_all_power(Rig& rig, Duration job_time) {
  for (SimulatedHost* store : rig.stores) store->cut_power();
  for (SimulatedHost* store : rig.stores) {
    store->job_time = job_time;
    store->start();
  }
}

// Backfill reaches every window meanwhile, so none looks as it did in the abandoned pass.
TEST(CatchUp, AfterATotalPowerCutKeepsItsProgressWhenAPeerGoesAway) {
  Rig rig(1, one_shard());
  flow_with_stalls(rig, 120s);
  cut_all_power(rig, 100ms);
  std::map<std::tuple<archive::Window, archive::Stream, archive::Fingerprint>, int> fetches;
  rig.world.on_send = [&](auto&, node::Peer to, ByteView message) {
    if (to != rig.stores[0]->peer() || kind_of(message) != archive::Blocks::kind) return;
    for (const archive::EncodedBlock& block : decode<archive::Blocks>(message).blocks)
      ++fetches[{block.key.window, block.key.stream, block.fingerprint}];
  };
  const auto windows_where = [&](int times) {
    std::set<archive::Window> windows;
    for (const auto& [version, count] : fetches) {
      if (count >= times) windows.insert(std::get<0>(version));
    }
    return windows.size();
  };
  ASSERT_TRUE(rig.wait_until([&] { return windows_where(1) >= 10; }, 60s));
  ASSERT_EQ(Rig::status(rig.stores[0])["caught_up"], false);
  rig.stores[1]->cut_power();
  const std::set<Rig::Identity> saved = rig.saved();
  for (Slot slot = rig.first_slot; slot < rig.first_slot + 7000; slot += archive::window_slots) {
    SampleFrame frame = rig.station(1).frame(slot);
    if (saved.contains({1, slot, frame.frame})) frame = rig.station(1).frame(slot + 1);
    rig.offer(0, frame, archive::Urgency::backfill);
  }
  ASSERT_TRUE(rig.wait_all_saved(60s));
  rig.stores[1]->start();
  ASSERT_TRUE(rig.wait_until([&] { return Rig::status(rig.stores[0])["caught_up"] == true; }, 60s));
  EXPECT_LE(windows_where(2), 1U);  // The one that was under way.
  rig.world.on_send = nullptr;
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(CatchUp, IsNotPutOffByARepairPassWhileItMayNotAskForSealing) {
  Rig rig(1, one_shard());
  flow_with_stalls(rig, 120s);
  cut_all_power(rig, 100ms);
  bool has_asked = false;
  int uncounted_listings = 0;
  rig.world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
    if (&from != rig.stores[0] || to != rig.stores[1]->peer()) return;
    if (kind_of(message) == archive::Survey::kind) has_asked |= decode<archive::Survey>(message).seal_first;
    uncounted_listings += kind_of(message) == archive::ListBlocks::kind && !has_asked;
  };
  // Each abandoned pass doubles the wait.
  for (int cut = 0; cut < 7; ++cut) {
    ASSERT_TRUE(rig.wait_until([&] { return has_asked; }, 60s));
    rig.stores[1]->cut_power();
    rig.stores[1]->start();
    has_asked = false;
  }
  ASSERT_TRUE(rig.wait_until([&] { return Rig::status(rig.stores[0])["caught_up"] == true; }, 60s));
  EXPECT_EQ(uncounted_listings, 0);
  rig.world.on_send = nullptr;
}

TEST(CatchUp, WaitsForNothingThatCameAfterItsRequestToSeal) {
  const site::Site site = one_shard();
  const Instant now = site.settings.rate.time_of(1000);
  store::OpenBlocks open(site.settings.rate);
  const Bytes body{1};
  const auto insert = [&](Slot slot) { open.insert(now, 1, {.slot = slot, .body = body}, nullptr, 1); };
  insert(1000);
  const auto first = open.hurry();
  open.begin_sealing(1);
  insert(1001);
  const auto second = open.hurry();
  EXPECT_FALSE(open.is_sealed(first));
  open.end_sealing(now, 1, true);
  EXPECT_TRUE(open.is_sealed(first));
  EXPECT_FALSE(open.is_sealed(second));
}

TEST(CatchUp, TwoPeersAreNotEnoughAndReadsSaySo) {
  Rig rig;
  const auto old_disk = rig.stores[0]->disk().image();
  rig.flow(3s);
  ASSERT_TRUE(rig.wait_all_saved());
  for (const int store : {0, 1, 2}) rig.stores[store]->cut_power();
  rig.stores[0]->disk().restore(old_disk);
  rig.stores[0]->start();
  rig.world.run_for(30s);
  EXPECT_EQ(Rig::status(rig.stores[0])["caught_up"], false);
  const Rig::Contents partial = rig.read_all();
  EXPECT_LT(partial.frames.size(), rig.saved().size());
  EXPECT_FALSE(partial.completeness.complete());
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now())), Outcome::saved) << "it takes writes meanwhile";

  for (const int store : {1, 2}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  for (const int store : {1, 2}) Rig::destroy(rig.stores[store]);
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(CatchUp, CoversFramesThatPeersHaveNotSealedYet) {
  Rig rig;
  rig.flow(1s);
  ASSERT_TRUE(rig.wait_all_saved());
  for (SimulatedHost* store : rig.stores) {
    Rig::destroy(store);
    store->start();
    ASSERT_TRUE(rig.wait_for("caught_up", 3s));
  }
  rig.expect_exactly_the_saved();
}

TEST(CatchUp, AWriterThatMissedALostDiskDoesNotCountThatStore) {
  Rig rig;
  const SampleFrame frame = rig.station(5).frame(rig.slot_now());
  ASSERT_EQ(rig.site->shards[rig.site->shard_of(frame.station)].stores[0], rig.stores[0]->self());
  SimulatedHost& writer = *rig.concentrators[0];
  // Only the first store gets the frame, and answers. The writer then stays unaware of all that follows.
  for (std::size_t other = 1; other < 5; ++other) rig.world.cut(writer, *rig.stores[other]);
  const archive::Ticket ticket = rig.offer(0, frame);
  rig.world.run_for(60ms);
  rig.world.cut(*rig.stores[0], writer);
  Rig::destroy(rig.stores[0]);
  rig.stores[0]->start();
  ASSERT_TRUE(rig.world.run_until([&] { return Rig::status(rig.stores[0])["caught_up"] == true; }, 700ms));
  for (const std::size_t other : {1, 2}) rig.world.mend(writer, *rig.stores[other]);
  rig.world.run_for(1500ms);
  EXPECT_EQ(rig.offered[ticket].outcome, std::nullopt);
  rig.world.mend_all();
  ASSERT_TRUE(rig.wait_all_saved());
  for (const std::size_t other : {1, 2}) Rig::destroy(rig.stores[other]);
  rig.expect_exactly_the_saved();
}

TEST(CatchUp, AStoreThatCannotFinishSeldomMakesTheOthersSeal) {
  Rig rig;
  rig.flow(2s);
  Rig::destroy(rig.stores[0]);
  // No store has room for a third copy.
  rig.stores[0]->disk().full = true;
  rig.change_site([](site::Site& site) { site.settings.disk_cap_bytes = 1; });
  rig.stores[0]->start();
  int requests = 0;
  rig.world.on_send = [&](auto&, node::Peer to, ByteView message) {
    requests += to == rig.stores[1]->peer() && kind_of(message) == archive::Survey::kind &&
                decode<archive::Survey>(message).seal_first;
  };
  rig.world.run_for(120s);
  EXPECT_EQ(Rig::status(rig.stores[0])["caught_up"], false);
  EXPECT_LE(requests, 11);
  rig.stores[0]->disk().full = false;
  rig.change_site([](site::Site& site) { site.settings.disk_cap_bytes = 0; });
  EXPECT_TRUE(rig.wait_for("caught_up", 35s));
}

TEST(CatchUp, TwoPowerCutsInARowLoseNothing) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Rig rig(seed);
    rig.flow(rig.world.random().between(1s, 12s), 3);
    for (int cut = 0; cut < 2; ++cut) {
      for (SimulatedHost* store : rig.stores) store->cut_power();
      for (SimulatedHost* store : rig.stores) store->start();
      rig.world.run_for(rig.world.random().between(1ms, 30ms));
    }
    ASSERT_TRUE(rig.wait_for("caught_up", 5s));
    ASSERT_TRUE(rig.wait_all_saved());
    rig.expect_exactly_the_saved_after_a_break();
  }
}

TEST(Repair, StoresThatJoinTheShardsTakeOverFromThoseThatLeave) {
  site::Site initial = sample_site(Rig::station_count, {}, 8);
  const std::vector<NodeId> ids = initial.nodes_with(Role::store);
  for (site::Shard& shard : initial.shards) shard.stores.assign(ids.begin(), ids.begin() + 5);
  Rig rig(1, initial);
  flow_and_seal(rig);
  for (int place = 0; place < 3; ++place) {
    rig.change_site([&](site::Site& site) {
      for (site::Shard& shard : site.shards) shard.stores[place] = ids[5 + place];
    });
    rig.flow(1s, 5);
    ASSERT_TRUE(rig.wait_for("caught_up"));
    Rig::destroy(rig.stores[place]);
  }
  rig.world.run_for(20s);
  ASSERT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
  rig.expect_exactly_the_saved();
}

TEST(Damage, IsNeverServedAndIsRepaired) {
  for (const double share : {0.0, 0.4, 0.97, 1.0}) {
    Rig rig;
    flow_and_seal(rig);
    for (const int store : {0, 1}) damage_segments(rig.stores[store], share);
    rig.expect_exactly_the_saved();
    rig.world.run_for(40s);
    EXPECT_TRUE(rig.wait_for("three_copies")) << share;
    EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U) << share;
  }
}

TEST(Damage, ScrubbingFindsWhatNobodyReads) {
  Rig rig;
  flow_and_seal(rig);
  damage_segments(rig.stores[2], 0.3);
  EXPECT_GT(rig.count_with_fewer_than_three_copies(), 0U);
  rig.world.run_for(40s);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
  EXPECT_EQ(Rig::status(rig.stores[2])["damaged_blocks"], 0);
}

TEST(Damage, ToEveryCopyKeepsReadsIncomplete) {
  Rig rig;
  const SampleFrame frame = rig.station(3).frame(rig.slot_now());
  ASSERT_EQ(rig.save(0, frame), Outcome::saved);
  rig.world.run_for(20s);
  for (SimulatedHost* store : rig.stores) damage_segments(store, 0.1);
  for (int round = 0; round < 3; ++round) {
    const Rig::Contents contents = rig.read_all();
    EXPECT_TRUE(contents.frames.empty());
    EXPECT_FALSE(contents.completeness.complete());
    rig.world.run_for(60s);
  }
  EXPECT_FALSE(rig.wait_for("three_copies", 0s));
}

// Every shard keeps a good copy, but three stores' damage leaves no majority to vouch for the window.
TEST(Damage, ToOneWindowOnThreeStoresIsRepaired) {
  for (const bool only_the_footer : {true, false}) {
    Rig rig;
    rig.flow(1s);
    if (only_the_footer) rig.stores[2]->freeze();  // Stand-ins get parts of blocks, which nobody else has.
    rig.flow(300ms);
    rig.stores[2]->thaw();
    flow_and_seal(rig);
    for (const int store : {0, 1, 3}) {
      const auto file = rig.stores[store]->disk().open(Rig::segments_of(rig.stores[store]).front());
      file->truncate(only_the_footer ? file->size() - 1 : 0);
      file->sync();
    }
    rig.world.run_for(40s);
    EXPECT_TRUE(rig.wait_for("three_copies")) << only_the_footer;
    EXPECT_EQ(rig.total_of("meridian_store_damaged_blocks"), 0) << only_the_footer;
    EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
    rig.expect_exactly_the_saved();
  }
}

TEST(Damage, ToEveryCopyKeepsNoStoreFromCatchingUp) {
  Rig rig;
  ASSERT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now())), Outcome::saved);
  rig.world.run_for(20s);
  for (SimulatedHost* store : rig.stores) damage_segments(store, 0.1);
  const Slot later = rig.slot_now();
  flow_and_seal(rig);
  for (SimulatedHost* store : rig.stores) {
    store->kill();
    store->start();
    ASSERT_TRUE(rig.wait_for("caught_up", 5s));
    rig.world.run_for(25s);
    EXPECT_FALSE(rig.read_all().completeness.complete());
    EXPECT_TRUE(rig.wait_for("repair_done", 5s));
  }
  rig.stores[0]->kill();
  EXPECT_TRUE(rig.reader().read_frames({later, rig.slot_now()}, {}, [](auto) {}).complete());
}

// At most two stores are faulty at once: one stays faulty until it has caught up and mended its damage.
void run_random_faults(std::uint64_t seed) {
  Rig rig(seed);
  world::Random& random = rig.world.random();
  rig.world.network.stall_chance = 0.002;
  std::map<SimulatedHost*, world::SimulatedDisk::Image> old_disks;
  for (int round = 0; round < 4; ++round) {
    const std::set<SimulatedHost*> chosen{random.pick(rig.stores), random.pick(rig.stores)};
    for (SimulatedHost* store : rig.stores) {
      if (random.chance(0.3)) old_disks[store] = store->disk().image();
      if (!chosen.contains(store)) continue;
      rig.flow(random.between(100ms, 3s), 6);
      switch (random.below(7)) {
        case 0:
          store->kill();
          break;
        case 1:
          store->cut_power();
          break;
        case 2:
          store->cut_power();
          store->disk().restore(old_disks[store]);
          break;
        case 3:
          store->cut_power();
          store->disk().flip_bit();
          break;
        case 4:
          store->freeze();
          break;
        case 5:
          store->disk().sync_failure_chance = 0.3;
          break;
        default:
          store->disk().full = true;
      }
    }
    rig.flow(random.between(100ms, random.chance(0.2) ? 20s : 3s), 6);
    rig.offer(0, rig.station(4).frame(rig.first_slot - static_cast<Slot>(random.below(2000))),
              archive::Urgency::backfill);
    if (random.chance(0.5)) rig.world.break_a_link(*random.pick(rig.stores));
    for (SimulatedHost* store : rig.stores) {
      store->thaw();
      store->disk().sync_failure_chance = 0;
      store->disk().full = false;
      if (!store->running()) store->start();
    }
    rig.world.run_for(random.between(0s, 500ms));
    const auto saved = rig.saved();
    const Rig::Contents contents = rig.read_all();
    ASSERT_TRUE(!contents.completeness.complete() || std::ranges::includes(contents.frames, saved));
    ASSERT_TRUE(rig.wait_for("caught_up"));
    rig.world.run_for(25s);  // A round of scrubbing.
    ASSERT_TRUE(rig.wait_for("three_copies"));
  }
  ASSERT_TRUE(rig.wait_all_saved());
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
  rig.expect_exactly_the_saved();
  EXPECT_EQ(rig.malformed, std::vector<std::string>{});
}

TEST(Repair, RandomFaultsLoseNothingAndNoReadWronglyClaimsToBeComplete) {
  for (std::uint64_t seed = 1; seed <= seed_count(12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_random_faults(seed);
  }
}

TEST(CatchUp, CountsNoCopyThatAPowerCutWouldTakeBack) {
  Rig rig;
  rig.shelve_past(10);
  SimulatedHost& store = *rig.stores[0];
  store.kill();
  const auto backup = store.disk().image();
  store.disk().restore({});
  for (const auto& [name, content] : backup) store.disk().create(name)->write_at(0, content);
  store.start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
  store.cut_power();
  store.start();
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

}  // namespace
}  // namespace meridian::testing
