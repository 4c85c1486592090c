// What is lost for good stays known, and what only seemed lost comes back.

#include <random>

#include "archive/record_file.hpp"
#include "legacy/origin_file.hpp"
#include "store/receipts/coverage_file.hpp"
#include "store/rig.hpp"
#include "support/known.hpp"

namespace meridian::testing {
namespace {

constexpr StationId victim = 5;  // Its shard's first three are the first three stores.

// Twice undoes it.
void flip_bit_in_block(SimulatedHost* store, const std::string& segment) {
  const auto file = store->disk().open(segment);
  const store::IndexEntry entry =
      store::read_index(*file, store::SegmentId::parse(segment).value()).value().find(victim).value();
  std::array<std::uint8_t, 1> byte{};
  file->read_at(entry.offset + entry.size / 2, byte);
  byte[0] ^= 1;
  file->write_at(entry.offset + entry.size / 2, byte);
  file->sync();
}

void expect_loss_known(Rig& rig) {
  const Rig::Contents contents = rig.read_all();
  EXPECT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_TRUE(contents.completeness.doubts.contains(archive::Completeness::past_repair));
  EXPECT_FALSE(contents.completeness.doubts.contains(archive::Completeness::damaged));
  for (const SimulatedHost* store : rig.stores) {
    EXPECT_EQ(Rig::status(store)["lost_windows"], 1);
    EXPECT_EQ(Rig::status(store)["three_copies"], false);
  }
}

void renew_each_store(Rig& rig, bool with_a_new_disk) {
  for (SimulatedHost* store : rig.stores) {
    with_a_new_disk ? Rig::destroy(store) : store->cut_power();
    store->start();
    ASSERT_TRUE(rig.wait_for("caught_up"));
    rig.world.run_for(5s);
  }
}

std::string lose_two_disks_and_damage_the_third(Rig& rig) {
  rig.shelve_past(2);
  std::string segment = Rig::segments_of(rig.stores[2]).front();
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  flip_bit_in_block(rig.stores[2], segment);
  for (const int store : {0, 1}) rig.stores[store]->start();
  EXPECT_TRUE(rig.wait_for("caught_up"));
  return segment;
}

TEST(Losses, OutlastRestartsAndEveryDisk) {
  Rig rig;
  lose_two_disks_and_damage_the_third(rig);
  EXPECT_FALSE(rig.read_all().completeness.complete());
  rig.world.run_for(40s);
  expect_loss_known(rig);
  EXPECT_TRUE(rig.wait_for("repair_done"));
  for (const bool with_a_new_disk : {false, true}) {
    renew_each_store(rig, with_a_new_disk);
    expect_loss_known(rig);
  }
  const Slot after = std::get<Slot>(rig.offered.front().identity);
  EXPECT_TRUE(rig.reader().read_frames({after, rig.slot_now()}, {}, [](auto) {}).complete());
}

TEST(Losses, EndIfTheLastCopyCanBeReadAfterAll) {
  Rig rig;
  const std::string segment = lose_two_disks_and_damage_the_third(rig);
  rig.world.run_for(40s);
  ASSERT_EQ(Rig::segments_of(rig.stores[2]).front(), segment);
  flip_bit_in_block(rig.stores[2], segment);
  rig.world.run_for(40s);
  EXPECT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
  rig.expect_exactly_the_saved();
}

// In the last copy, a bad checksum in the index, or the end of the file gone.
void damage_the_last_index(Rig& rig, bool is_cut_short, bool has_catalogue) {
  rig.shelve_past(2);
  rig.world.run_for(35s);
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  rig.stores[2]->kill();
  const auto file = rig.stores[2]->disk().open(Rig::segments_of(rig.stores[2]).front());
  is_cut_short ? file->truncate(file->size() - 100) : file->write_at(file->size() - 46, Bytes{0, 0});
  for (const std::string& name : rig.stores[2]->disk().list()) {
    if (!has_catalogue && name.ends_with(".catalogue")) rig.stores[2]->disk().remove(name);
  }
  for (const int store : {0, 1, 2}) rig.stores[store]->start();
  rig.world.run_for(60s);
}

TEST(Losses, AreNotMadeOfSoundBlocksWhoseIndexIsDamaged) {
  for (const bool is_cut_short : {false, true}) {
    Rig rig;
    damage_the_last_index(rig, is_cut_short, is_cut_short);
    EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U) << is_cut_short;
    rig.expect_exactly_the_saved_after_a_break();
  }
}

TEST(Losses, OfBlocksThatNothingProvesAreKnown) {
  Rig rig;
  damage_the_last_index(rig, true, false);
  expect_loss_known(rig);
}

// Of a store that is down.
void blank_first_segment_and_catalogue(SimulatedHost* store) {
  const auto file = store->disk().open(Rig::segments_of(store).front());
  file->write_at(0, Bytes(file->size()));
  for (const std::string& name : store->disk().list()) {
    if (name.ends_with(".catalogue")) store->disk().remove(name);
  }
}

TEST(Losses, OfALastCopyWithNothingReadableAreKnown) {
  Rig rig;
  rig.shelve_past(2);
  rig.world.run_for(35s);
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  rig.stores[2]->kill();
  blank_first_segment_and_catalogue(rig.stores[2]);
  for (const int store : {0, 1, 2}) rig.stores[store]->start();
  rig.world.run_for(60s);
  expect_loss_known(rig);
}

// A read makes a store meet its damage, perhaps before it has heard of the two new disks.
TEST(Losses, AreKnownHoweverStartsAndReadsInterleave) {
  // In the first two, a new disk is away as the other judges. In the next two, the damaged store has just
  // restarted.
  std::set<std::uint64_t> seeds{23, 259, 661, 1746};
  for (std::uint64_t seed = 1; seed <= seed_count(2); ++seed) seeds.insert(seed);
  for (const std::uint64_t seed : seeds) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    std::mt19937_64 random(seed);
    ASSERT_EQ(rig.save(0, rig.station(victim).frame(rig.slot_now())), Outcome::saved);
    // At first it has no receipt.
    ASSERT_TRUE(rig.wait_until([&] { return !Rig::segments_of(rig.stores[2]).empty(); }, 20s));
    rig.world.run_for(random() % 3 == 0 ? 35s : 0s);
    for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
    rig.stores[2]->kill();
    for (const std::string& name : rig.stores[2]->disk().list()) {
      if (name.ends_with(".log")) rig.stores[2]->disk().remove(name);
    }
    random() % 2 == 0 ? blank_first_segment_and_catalogue(rig.stores[2])
                      : flip_bit_in_block(rig.stores[2], Rig::segments_of(rig.stores[2]).front());
    const auto expect_doubt = [&] {
      const Rig::Contents contents = rig.read_all();
      EXPECT_TRUE(contents.frames.empty());
      EXPECT_FALSE(contents.completeness.complete());
    };
    std::array order{0, 1, 2};
    std::ranges::shuffle(order, random);
    for (const int store : {order[0], order[1], order[2], static_cast<int>(random() % 5), 2}) {
      rig.stores[store]->kill();
      rig.stores[store]->start();
      rig.world.run_for(1ms * (random() % (1 << random() % 14)));
      if (random() % 2 == 0) expect_doubt();
    }
    rig.world.run_for(60s);
    expect_doubt();
  }
}

// Its store can't reach the fifth, and so gives no verdict, until the new disks have caught up.
void damage_a_last_copy_behind_a_cut(bool restarts) {
  Rig rig;
  rig.shelve_past(2);
  rig.world.run_for(35s);
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  rig.stores[2]->kill();
  blank_first_segment_and_catalogue(rig.stores[2]);
  rig.world.cut(*rig.stores[2], *rig.stores[4]);
  for (const int store : {0, 1, 2}) rig.stores[store]->start();
  const auto has_caught_up = [&](int store) { return Rig::status(rig.stores[store])["caught_up"] == true; };
  ASSERT_TRUE(rig.world.run_until([&] { return has_caught_up(0) && has_caught_up(1); }, 60s));
  if (restarts) {
    rig.stores[2]->kill();
    rig.stores[2]->start();
  }
  rig.world.mend_all();
  rig.world.run_for(60s);
  const Rig::Contents contents = rig.read_all();
  ASSERT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
}

TEST(Losses, OfALastCopyAreKnownThoughItsVerdictIsLate) { damage_a_last_copy_behind_a_cut(false); }

TEST(Losses, OfALastCopyAreKnownThoughItsStoreRestartsBeforeItsVerdict) {
  damage_a_last_copy_behind_a_cut(true);
}

// Only the victim sends, so the other shards have nothing anywhere.
void save_a_frame_of_the_victim(Rig& rig, Slot slot) {
  rig.offer(0, rig.station(victim).frame(slot), archive::Urgency::backfill);
  EXPECT_TRUE(rig.wait_all_saved());
  rig.world.run_for(40s);
}

TEST(Losses, AreNotMadeOfASegmentWithNothingReadableBesideOneNewDisk) {
  Rig rig;
  save_a_frame_of_the_victim(rig, rig.first_slot - 10'000);
  for (SimulatedHost* store : rig.stores) store->cut_power();
  Rig::destroy(rig.stores[0]);
  blank_first_segment_and_catalogue(rig.stores[2]);
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
  rig.expect_exactly_the_saved_after_a_break();
}

void damage_a_block_with_an_unsaved_frame(bool has_a_saved_one) {
  Rig rig;
  const Slot slot = archive::first_slot_of(archive::window_of(rig.first_slot) - 20);
  if (has_a_saved_one) save_a_frame_of_the_victim(rig, slot);
  for (SimulatedHost* store : rig.stores) store->kill();
  const SampleFrame unsaved = rig.station(victim).frame(slot + 1);
  const auto block = std::make_shared<archive::Block>(archive::BlockKey{archive::window_of(slot), victim});
  block->add_configuration({unsaved.record().config, unsaved.configuration});
  block->insert(unsaved.item());
  world::SimulatedDisk disk(rig.world, rig.world.random());
  disk.restore(rig.stores[2]->disk().image());
  store::SegmentStore segment_store(disk, rig.site->shard_map());
  segment_store.open();
  segment_store.add(archive::window_of(slot), {{victim, block}});
  rig.stores[2]->disk().restore(disk.image());
  flip_bit_in_block(rig.stores[2], Rig::segments_of(rig.stores[2]).back());
  for (SimulatedHost* store : rig.stores) store->start();
  rig.world.run_for(60s);
  EXPECT_TRUE(rig.wait_for("three_copies"));
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Losses, AreNotMadeOfADamagedBlockWithAFrameThatWasNeverSaved) {
  damage_a_block_with_an_unsaved_frame(true);
}

TEST(Losses, AreNotMadeOfADamagedBlockOfWhichNothingWasSaved) { damage_a_block_with_an_unsaved_frame(false); }

// With two new disks beside it, only the receipt shows that the later form of the block includes the damaged
// one.
TEST(Losses, AreNotMadeOfAStandInsDamagedPartBesideTwoNewDisks) {
  Rig rig;
  const Slot slot = archive::first_slot_of(archive::window_of(rig.first_slot) - 20);
  save_a_frame_of_the_victim(rig, slot);
  const std::string name = Rig::segments_of(rig.stores[2]).front();
  const Bytes part = rig.stores[2]->disk().read_whole(name).value();
  save_a_frame_of_the_victim(rig, slot + 1);
  rig.stores[3]->kill();
  rig.stores[3]->disk().replace_whole(name, part);
  flip_bit_in_block(rig.stores[3], name);
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  for (SimulatedHost* store : rig.stores) store->start();
  rig.world.run_for(60s);
  EXPECT_TRUE(rig.wait_for("three_copies"));
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Losses, OfALastCopyWithNoIndexAreNotHiddenByAStandInsPart) {
  Rig rig;
  const Slot slot = archive::first_slot_of(archive::window_of(rig.first_slot) - 20);
  save_a_frame_of_the_victim(rig, slot);
  auto part = rig.stores[2]->disk().image();
  std::erase_if(part, [](const auto& file) { return !file.first.ends_with(".segment"); });
  save_a_frame_of_the_victim(rig, slot + 1);
  for (SimulatedHost* store : rig.stores) store->kill();
  part.merge(rig.stores[3]->disk().image());
  rig.stores[3]->disk().restore(part);
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  for (const std::string& name : Rig::segments_of(rig.stores[2]))
    rig.stores[2]->disk().open(name)->truncate(0);
  for (SimulatedHost* store : rig.stores) store->start();
  rig.world.run_for(60s);
  expect_loss_known(rig);
}

TEST(Losses, OfADamagedBlockAreNotHiddenByADamagedIndex) {
  for (const bool is_cut_short : {false, true}) {
    Rig rig;
    const std::string segment = lose_two_disks_and_damage_the_third(rig);
    rig.stores[2]->cut_power();
    const auto file = rig.stores[2]->disk().open(segment);
    is_cut_short ? file->truncate(file->size() - 100) : file->write_at(file->size() - 46, Bytes{0, 0});
    file->sync();
    rig.stores[2]->start();
    rig.world.run_for(60s);
    const Rig::Contents contents = rig.read_all();
    EXPECT_FALSE(contents.completeness.complete()) << is_cut_short;
    EXPECT_TRUE(std::ranges::includes(rig.saved(), contents.frames)) << is_cut_short;
  }
}

TEST(Losses, AreNotHiddenByBackfill) {
  Rig rig;
  rig.shelve_past(1);
  for (const int store : {0, 1, 2})
    flip_bit_in_block(rig.stores[store], Rig::segments_of(rig.stores[store]).front());
  for (const Slot later : {1, 2, 3})
    rig.offer(0, rig.station(victim).frame(std::get<Slot>(rig.offered.front().identity) + later),
              archive::Urgency::backfill);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.world.run_for(20s);
  for (const bool with_a_new_disk : {false, true}) {
    renew_each_store(rig, with_a_new_disk);
    expect_loss_known(rig);
  }
}

TEST(Losses, AreNotHiddenByBackfillThatOnlyNewDisksHave) {
  Rig rig;
  rig.shelve_past(1);
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  rig.stores[2]->kill();
  flip_bit_in_block(rig.stores[2], Rig::segments_of(rig.stores[2]).front());
  for (const int store : {0, 1}) rig.stores[store]->start();
  for (const Slot later : {1, 2, 3})
    rig.offer(0, rig.station(victim).frame(std::get<Slot>(rig.offered.front().identity) + later),
              archive::Urgency::backfill);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.world.run_for(20s);
  rig.stores[2]->start();
  rig.world.run_for(90s);
  const Rig::Contents contents = rig.read_all();
  ASSERT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
}

void start_with_empty_disks(Rig& rig, std::size_t count) {
  for (SimulatedHost* store : std::span(rig.stores).first(count)) Rig::destroy(store);
  for (SimulatedHost* store : std::span(rig.stores).first(count)) store->start();
}

TEST(Losses, OfThreeDisksAtOnceAreKnownFromTheFirstReadAndOutlastEveryDisk) {
  for (const std::size_t count : {3, 4}) {
    Rig rig;
    rig.shelve_past(2);
    start_with_empty_disks(rig, count);
    for (int read = 0; read < 20; ++read, rig.world.run_for(20ms))
      EXPECT_FALSE(rig.read_all().completeness.complete());
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
    renew_each_store(rig, true);
    const Rig::Contents contents = rig.read_all();
    EXPECT_LT(contents.frames.size(), rig.saved().size());
    EXPECT_FALSE(contents.completeness.complete());
    for (const SimulatedHost* store : rig.stores) EXPECT_EQ(Rig::status(store)["three_copies"], false);
    // Until a station has borne the clocks out, this second may lie before the loss.
    const archive::SlotRange last_second{rig.slot_now() - 60, rig.slot_now()};
    EXPECT_FALSE(rig.reader().read_frames(last_second, {}, [](auto) {}).complete());
    rig.flow(1s, 60);
    rig.world.run_for(1s);
    EXPECT_TRUE(rig.reader().read_frames(last_second, {}, [](auto) {}).complete());
  }
}

TEST(Losses, OfThreeDisksEndAsFarAsOneThatComesBackReaches) {
  Rig rig;
  rig.shelve_past(3);
  const auto image = rig.stores[2]->disk().image();
  start_with_empty_disks(rig, 3);
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.stores[2]->cut_power();
  rig.stores[2]->disk().restore(image);
  rig.stores[2]->start();
  rig.world.run_for(20s);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
  const Slot newest = std::get<Slot>(rig.offered.front().identity);
  EXPECT_TRUE(rig.reader().read_frames({0, newest}, {}, [](auto) {}).complete());
  EXPECT_FALSE(rig.reader().read_frames({newest, rig.slot_now()}, {}, [](auto) {}).complete());
}

// Returns a slot from before the backups. The frames after them go with the stores' disks.
Slot put_back_from_backups(Rig& rig, std::size_t count) {
  rig.flow(30s, 30);
  const std::span stores = std::span(rig.stores).first(count);
  std::vector<world::SimulatedDisk::Image> backups;
  backups.reserve(count);
  for (SimulatedHost* store : stores) backups.push_back(store->disk().image());
  rig.flow(10s, 30);
  EXPECT_TRUE(rig.wait_all_saved());
  for (SimulatedHost* store : stores) store->cut_power();
  for (std::size_t at = 0; at < count; ++at) stores[at]->disk().restore(backups[at]);
  for (SimulatedHost* store : stores) store->start();
  return rig.first_slot + 60;
}

void expect_only_the_time_after_the_backups_in_doubt(Rig& rig, Slot before) {
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(10s);
  const Rig::Contents contents = rig.read_all();
  EXPECT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
  for (const SimulatedHost* store : rig.stores) EXPECT_EQ(Rig::status(store)["three_copies"], false);
  EXPECT_TRUE(rig.reader().read_frames({0, before}, {}, [](auto) {}).complete());
}

TEST(Losses, OfDisksThatArePutBackFromBackupsAreKnownFromTheFirstRead) {
  for (const std::size_t count : {3, 4}) {
    Rig rig;
    const Slot before = put_back_from_backups(rig, count);
    for (int read = 0; read < 20; ++read, rig.world.run_for(20ms))
      EXPECT_FALSE(rig.read_all().completeness.complete());
    expect_only_the_time_after_the_backups_in_doubt(rig, before);
  }
}

TEST(Losses, SinceABackupAreNeitherHiddenNorWidenedByARestart) {
  for (const bool records_it_first : {false, true}) {
    Rig rig;
    const Slot before = put_back_from_backups(rig, 3);
    const Slot restored = rig.slot_now();
    const std::vector<int> away = records_it_first ? std::vector{3} : std::vector{1, 2};
    for (const int store : away) rig.stores[store]->kill();
    rig.flow(30s, 30);
    for (const int store : {0, 1, 2}) rig.stores[store]->kill();
    for (SimulatedHost* store : rig.stores) store->start();
    if (!records_it_first) {
      for (const int store : away) Rig::destroy(rig.stores[store]);
      for (const int store : away) rig.stores[store]->start();
    }
    expect_only_the_time_after_the_backups_in_doubt(rig, before);
    EXPECT_FALSE(rig.reader().read_frames({restored - 300, restored}, {}, [](auto) {}).complete());
  }
}

TEST(Losses, SinceBackupsOfStoresThatHadNotCaughtUpAreKnown) {
  Rig rig;
  rig.flow(5s, 30);
  for (SimulatedHost* store : rig.stores) store->kill();
  for (SimulatedHost* store : std::span(rig.stores).first(4)) store->start();
  put_back_from_backups(rig, 3);
  rig.stores[4]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  const Rig::Contents contents = rig.read_all();
  ASSERT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
}

// Meanwhile they take more steps than had been heard of, and restart.
TEST(Losses, SinceBackupsAreKnownHoweverLongTheyRunWithoutCatchingUp) {
  for (const bool is_witness_away : {false, true}) {
    Rig rig;
    rig.flow(5s, 30);
    for (SimulatedHost* store : rig.stores) store->kill();
    for (SimulatedHost* store : std::span(rig.stores).first(4)) store->start();
    put_back_from_backups(rig, 3);
    if (is_witness_away) rig.stores[3]->kill();
    rig.world.run_for(60s);
    for (SimulatedHost* store : rig.stores) store->kill();
    for (SimulatedHost* store : rig.stores) store->start();
    ASSERT_TRUE(rig.wait_for("caught_up"));
    const Rig::Contents contents = rig.read_all();
    ASSERT_LT(contents.frames.size(), rig.saved().size());
    EXPECT_FALSE(contents.completeness.complete()) << is_witness_away;
  }
}

TEST(Losses, AreNotSeenInPowerCutsOfStoresThatHaveNotCaughtUp) {
  for (std::uint64_t seed = 1; seed <= seed_count(4); ++seed) {
    Rig rig(seed);
    world::Random& random = rig.world.random();
    rig.estimators[0]->start();
    for (SimulatedHost* store : rig.stores) store->kill();
    for (int round = 0; round < 20; ++round) {
      for (SimulatedHost* store : std::span(rig.stores).first(4)) {
        if (store->running() && random.chance(0.3)) continue;
        store->cut_power();
        store->start();
      }
      rig.world.run_for(random.chance(0.5) ? random.between(1ms, 200ms) : random.between(1s, 5s));
    }
    rig.stores[4]->start();
    EXPECT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies")) << seed;
  }
}

// Of the frames that `shelve_past` made.
archive::Completeness read_the_past(Rig& rig) {
  return rig.reader().read_frames({0, std::get<Slot>(rig.offered.front().identity)}, {}, [](auto) {});
}

TEST(Losses, OfWhatRepairBroughtAfterABackupAreKnown) {
  for (const bool is_after_the_repair : {false, true}) {
    Rig rig;
    rig.shelve_past(3);
    rig.flow(20s, 60);
    auto backup = rig.stores[3]->disk().image();
    Rig::destroy(rig.stores[0]);
    rig.world.run_for(40s);
    rig.stores[0]->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
    rig.flow(20s, 60);
    if (is_after_the_repair) backup = rig.stores[3]->disk().image();
    for (const int store : {1, 2, 3}) Rig::destroy(rig.stores[store]);
    rig.stores[3]->disk().restore(backup);
    for (const int store : {1, 2, 3}) rig.stores[store]->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
    rig.world.run_for(10s);
    const SampleFrame oldest =
        rig.station(victim).frame(std::get<Slot>(rig.offered.at(2 * Rig::station_count).identity));
    EXPECT_EQ(rig.read_all().frames.contains({victim, oldest.slot, oldest.frame}), is_after_the_repair);
    EXPECT_EQ(read_the_past(rig).complete(), is_after_the_repair);
  }
}

TEST(Losses, OfWhatRepairBroughtAfterABackupAreKnownInEveryShard) {
  for (std::size_t shard = 0; shard < 5; ++shard) {
    Rig rig;
    const auto member = [&](std::size_t place) { return rig.stores[(shard + place) % rig.stores.size()]; };
    rig.shelve_past(3);
    rig.flow(20s, 60);
    const auto backup = member(3)->disk().image();
    Rig::destroy(member(0));
    rig.world.run_for(40s);
    member(0)->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
    for (const int place : {1, 2, 3}) Rig::destroy(member(place));
    member(3)->disk().restore(backup);
    for (const int place : {1, 2, 3}) member(place)->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
    rig.world.run_for(10s);
    ASSERT_LT(rig.read_all().frames.size(), rig.saved().size());
    EXPECT_FALSE(read_the_past(rig).complete()) << shard;
  }
}

TEST(Losses, OfWhatRepairBroughtToALaterDiskOfARestoredStoreAreKnown) {
  Rig rig;
  rig.shelve_past(3);
  rig.flow(20s, 60);
  const auto backup = rig.stores[3]->disk().image();
  for (const int store : {3, 0}) {
    Rig::destroy(rig.stores[store]);
    rig.world.run_for(store == 0 ? 40s : 0s);
    rig.stores[store]->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
  }
  for (const int store : {1, 2, 3}) Rig::destroy(rig.stores[store]);
  rig.stores[3]->disk().restore(backup);
  for (const int store : {1, 2, 3}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(10s);
  EXPECT_FALSE(read_the_past(rig).complete());
}

TEST(Losses, AreNotHiddenByABackupFromBeforeAnEarlierLoss) {
  Rig rig;
  rig.shelve_past(3);
  rig.flow(20s, 60);
  const auto backup = rig.stores[3]->disk().image();
  // In the first loss two disks come back, so that the past is whole again.
  const std::array former{rig.stores[2]->disk().image(), rig.stores[4]->disk().image()};
  rig.flow(10s, 60);
  for (const int store : {2, 3, 4}) Rig::destroy(rig.stores[store]);
  rig.stores[2]->disk().restore(former[0]);
  rig.stores[4]->disk().restore(former[1]);
  for (const int store : {2, 3, 4}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.flow(10s, 60);
  Rig::destroy(rig.stores[0]);
  rig.world.run_for(40s);
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  for (const int store : {1, 2, 3}) Rig::destroy(rig.stores[store]);
  rig.stores[3]->disk().restore(backup);
  for (const int store : {1, 2, 3}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(10s);
  const SampleFrame oldest =
      rig.station(victim).frame(std::get<Slot>(rig.offered.at(2 * Rig::station_count).identity));
  ASSERT_FALSE(rig.read_all().frames.contains({victim, oldest.slot, oldest.frame}));
  EXPECT_FALSE(read_the_past(rig).complete());
}

// The disk that replaces the fourth store's in one loss is given backfill, and goes in a second loss.
void lose_three_disks_twice(Duration between) {
  Rig rig;
  rig.flow(30s, 60);
  const auto backup = rig.stores[3]->disk().image();
  const std::array former{rig.stores[2]->disk().image(), rig.stores[4]->disk().image()};
  const Slot next_window = archive::first_slot_of(archive::window_of(rig.slot_now()) + 2);
  rig.world.run_for(rig.site->settings.rate.time_of(next_window) - 1s - rig.world.now());
  for (const int store : {2, 3, 4}) Rig::destroy(rig.stores[store]);
  rig.stores[2]->disk().restore(former[0]);
  rig.stores[4]->disk().restore(former[1]);
  for (const int store : {2, 3, 4}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  const SampleFrame late = rig.station(1).frame(rig.first_slot - 10'000);
  rig.offer(0, late, archive::Urgency::backfill);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.world.run_for(between);
  for (const int store : {1, 2, 3}) Rig::destroy(rig.stores[store]);
  rig.stores[3]->disk().restore(backup);
  for (const int store : {1, 2, 3}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(20s);
  ASSERT_FALSE(rig.read_all().frames.contains({late.station, late.slot, late.frame}));
  EXPECT_FALSE(rig.reader().read_frames({late.slot, late.slot + 1}, {}, [](auto) {}).complete());
}

TEST(Losses, OfBackfillBetweenTwoLossesAreKnown) { lose_three_disks_twice(10s); }

TEST(Losses, OfBackfillBetweenTwoLossesInOneWindowAreKnown) { lose_three_disks_twice(500ms); }

TEST(Losses, AreNotHiddenByABackupOfADiskThatGaveWayToItsFormerOne) {
  Rig rig;
  rig.shelve_past(3);
  rig.flow(20s, 60);
  auto aside = rig.stores[3]->disk().image();
  const auto put_in = [&](const world::SimulatedDisk::Image& image) {
    rig.stores[3]->cut_power();
    rig.stores[3]->disk().restore(image);
    rig.stores[3]->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
    rig.flow(20s, 60);
  };
  put_in({});
  put_in(std::exchange(aside, rig.stores[3]->disk().image()));
  Rig::destroy(rig.stores[0]);
  rig.world.run_for(40s);
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
  for (const int store : {1, 2, 3}) Rig::destroy(rig.stores[store]);
  rig.stores[3]->disk().restore(aside);
  for (const int store : {1, 2, 3}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(10s);
  const SampleFrame oldest =
      rig.station(victim).frame(std::get<Slot>(rig.offered.at(2 * Rig::station_count).identity));
  ASSERT_FALSE(rig.read_all().frames.contains({victim, oldest.slot, oldest.frame}));
  EXPECT_FALSE(read_the_past(rig).complete());
}

// The first store's absence gives copies to the next three, each in another shard.
TEST(Losses, DoNotReachBeforeTheBackupsForAStoreThatWasOnlySwitchedOff) {
  for (const std::size_t first : {1, 2}) {
    Rig rig;
    rig.shelve_past(3);
    rig.flow(20s, 60);
    const std::span stores = std::span(rig.stores).subspan(first, 3);
    std::map<SimulatedHost*, world::SimulatedDisk::Image> backups;
    for (SimulatedHost* store : stores) backups[store] = store->disk().image();
    rig.stores[0]->kill();
    rig.world.run_for(40s);
    rig.stores[0]->start();
    rig.world.run_for(40s);
    for (SimulatedHost* store : stores) store->cut_power();
    for (SimulatedHost* store : stores) store->disk().restore(backups[store]);
    for (SimulatedHost* store : stores) store->start();
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
    rig.world.run_for(10s);
    EXPECT_TRUE(read_the_past(rig).complete()) << first;
  }
}

TEST(Losses, DoNotReachBeforeALoneBackupForAStoreThatWasOnlySwitchedOff) {
  Rig rig;
  rig.shelve_past(3);
  rig.flow(20s, 60);
  ASSERT_TRUE(rig.wait_all_saved());
  const auto backup = rig.stores[3]->disk().image();
  rig.stores[0]->kill();
  rig.world.run_for(40s);
  rig.stores[0]->start();
  rig.world.run_for(40s);
  for (const int store : {2, 3, 4}) Rig::destroy(rig.stores[store]);
  rig.stores[3]->disk().restore(backup);
  for (const int store : {2, 3, 4}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(10s);
  ASSERT_EQ(rig.read_all().frames, rig.saved());
  EXPECT_TRUE(read_the_past(rig).complete());
}

// Any disk that a store ever had may come back, on any number of stores at once.
TEST(Losses, AreNeverHiddenAmongBackupsOutagesAndNewDisks) {
  for (std::uint64_t seed = 1; seed <= seed_count(3); ++seed) {
    Rig rig(seed);
    world::Random& random = rig.world.random();
    rig.estimators[0]->start();
    rig.shelve_past(3);
    std::map<SimulatedHost*, std::vector<world::SimulatedDisk::Image>> backups;
    for (int round = 0; round < 6; ++round) {
      rig.flow(random.between(3s, 20s), 120);
      ASSERT_TRUE(rig.wait_all_saved());
      for (SimulatedHost* store : rig.stores) {
        if (round == 0 || random.chance(0.4)) backups[store].push_back(store->disk().image());
      }
      const double share = random.chance(0.6) ? 0.25 : 0.7;
      std::vector<SimulatedHost*> hit = rig.stores;
      std::erase_if(hit, [&](SimulatedHost*) { return !random.chance(share); });
      for (SimulatedHost* store : hit) {
        store->cut_power();
        if (random.chance(0.2)) continue;
        store->disk().restore(random.chance(0.25) ? world::SimulatedDisk::Image{}
                                                  : random.pick(backups[store]));
      }
      if (hit.size() < 3) rig.world.run_for(25s);
      for (SimulatedHost* store : hit) store->start();
      ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done")) << seed;
      rig.world.run_for(15s);
      const std::set<Rig::Identity> present = rig.read_all().frames;
      std::set<Slot> lacking;
      for (const Rig::Identity& frame : rig.saved()) {
        if (!present.contains(frame)) lacking.insert(std::get<Slot>(frame));
      }
      for (const Slot slot : lacking) {
        ASSERT_FALSE(rig.reader().read_frames({slot, slot + 1}, {}, [](auto) {}).complete())
            << "seed " << seed << ", round " << round << ", slot " << slot - rig.first_slot;
      }
    }
  }
}

TEST(Losses, OfBackfillAfterBackupsAreKnown) {
  for (const std::size_t count : {3, 5}) {
    Rig rig;
    rig.estimators[0]->start();
    rig.flow(30s, 30);
    const std::span stores = std::span(rig.stores).first(count);
    std::map<SimulatedHost*, world::SimulatedDisk::Image> backups;
    for (SimulatedHost* store : stores) backups[store] = store->disk().image();
    const Slot late = rig.first_slot - 10'000;
    rig.offer(0, rig.station(victim).frame(late), archive::Urgency::backfill);
    rig.flow(5s, 30);
    ASSERT_TRUE(rig.wait_all_saved());
    for (SimulatedHost* store : stores) store->cut_power();
    for (SimulatedHost* store : stores) store->disk().restore(backups[store]);
    for (SimulatedHost* store : stores) store->start();
    expect_only_the_time_after_the_backups_in_doubt(rig, late - archive::window_slots);
    EXPECT_FALSE(rig.reader().read_frames({late, late + 1}, {}, [](auto) {}).complete()) << count;
  }
}

// As with tar or rsync: the folder is listed first, and `coverage` is read last.
world::SimulatedDisk::Image finish_slow_copy(const world::SimulatedDisk::Image& listed,
                                             SimulatedHost* store) {
  auto copy = store->disk().image();
  std::erase_if(copy, [&](const auto& file) { return !listed.contains(file.first); });
  return copy;
}

TEST(Losses, OfBackfillDuringSlowBackupsAreKnownEvenAfterARestart) {
  for (const bool restarts : {false, true}) {
    Rig rig;
    rig.flow(30s, 30);
    const std::span stores = std::span(rig.stores).first(3);
    std::map<SimulatedHost*, world::SimulatedDisk::Image> backups;
    for (SimulatedHost* store : stores) backups[store] = store->disk().image();
    const Slot late = rig.first_slot - 10'000;
    rig.offer(0, rig.station(victim).frame(late), archive::Urgency::backfill);
    rig.flow(40s, 30);
    for (SimulatedHost* store : stores) backups[store] = finish_slow_copy(backups[store], store);
    rig.flow(10s, 30);
    for (SimulatedHost* store : rig.stores) store->cut_power();
    for (SimulatedHost* store : stores) store->disk().restore(backups[store]);
    if (restarts) {
      for (SimulatedHost* store : stores) store->start();
      rig.flow(30s, 30);
      for (SimulatedHost* store : stores) store->kill();
    }
    for (SimulatedHost* store : rig.stores) store->start();
    expect_only_the_time_after_the_backups_in_doubt(rig, late - archive::window_slots);
    EXPECT_FALSE(rig.reader().read_frames({late, late + 1}, {}, [](auto) {}).complete()) << restarts;
  }
}

// The fourth store stands in for the first, which fetches its own copies once the second has lost its disk.
// When they are surplus, the fourth rewrites those windows' segments without them.
void rewrite_segments_during_a_backup(bool reads_coverage_first) {
  Rig rig;
  rig.stores[0]->kill();
  rig.flow(20s, 60);
  rig.stores[0]->start();
  rig.flow(60s, 60);
  SimulatedHost* backed_up = rig.stores[3];
  const auto listed = backed_up->disk().image();
  rig.stores[1]->kill();
  rig.flow(30s, 60);
  rig.stores[1]->start();
  rig.flow(60s, 60);
  auto backup = finish_slow_copy(listed, backed_up);
  if (reads_coverage_first) backup["coverage"] = listed.at("coverage");
  rig.flow(10s, 60);
  for (const int store : {2, 3, 4}) Rig::destroy(rig.stores[store]);
  backed_up->disk().restore(backup);
  for (const int store : {2, 3, 4}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(10s);
  const std::set<Rig::Identity> present = rig.read_all().frames;
  const Slot slot = rig.first_slot + 601;
  ASSERT_TRUE(std::ranges::any_of(rig.saved(), [&](const Rig::Identity& frame) {
    return std::get<Slot>(frame) == slot && !present.contains(frame);
  }));
  EXPECT_FALSE(rig.reader().read_frames({slot, slot + 1}, {}, [](auto) {}).complete());
}

TEST(Losses, OfSegmentsThatWereRewrittenDuringASlowBackupAreKnown) {
  rewrite_segments_during_a_backup(false);
}

TEST(Losses, OfSegmentsThatVanishedAfterABackupHadReadCoverageAreKnown) {
  rewrite_segments_during_a_backup(true);
}

// Release 0.3 shortened a loss as far as a backup vouched for it.
TEST(Losses, ThatAnEarlierReleaseRecordedKeepTheirSpanThroughTheUpgradeAndEveryDisk) {
  Rig rig;
  rig.shelve_past(4);
  const archive::Window last = archive::window_of(std::get<Slot>(rig.offered.front().identity));
  const std::vector three{rig.stores[0]->self(), rig.stores[1]->self(), rig.stores[2]->self()};
  const legacy::Voucher backup{three[0], last - 1, std::vector(rig.site->shards.size(), archive::window_end)};
  rig.stop_as_release_0_3();
  for (SimulatedHost* host : rig.stores) {
    archive::write_record_file(host->disk(), "origin", 6,
                               legacy::OriginFile{.wipes = {{last, 77, three, {backup}}}});
    host->start();
  }
  const auto expect_only_that_window_in_doubt = [&] {
    ASSERT_TRUE(rig.wait_for("caught_up"));
    for (const archive::Window window : {last - 2, last - 1, last}) {
      const archive::SlotRange range{archive::first_slot_of(window), archive::first_slot_of(window + 1)};
      EXPECT_EQ(rig.reader().read_frames(range, {}, [](auto) {}).complete(), window != last - 1);
    }
    for (const SimulatedHost* host : rig.stores)
      EXPECT_TRUE(Rig::status(host).contains("lost_with_disks_until"));
  };
  expect_only_that_window_in_doubt();
  ASSERT_TRUE(rig.wait_for("receipts_done"));
  expect_only_that_window_in_doubt();
  renew_each_store(rig, true);
  expect_only_that_window_in_doubt();
  EXPECT_FALSE(rig.stores[0]->disk().open("origin"));
}

TEST(Losses, OfThreeDisksOutlastTheRecordOnOneThatReplacedThem) {
  Rig rig;
  rig.shelve_past(3);
  start_with_empty_disks(rig, 3);
  rig.flow(30s, 30);
  rig.stores[0]->kill();
  rig.stores[0]->disk().remove("coverage");
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("repair_done"));
  rig.world.run_for(10s);
  EXPECT_FALSE(read_the_past(rig).complete());
}

TEST(Losses, OfAllFiveDisksToBackupsAreKnownToAnEstimator) {
  Rig rig;
  rig.estimators[0]->start();
  expect_only_the_time_after_the_backups_in_doubt(rig, put_back_from_backups(rig, 5));
}

TEST(Losses, OfAllFiveDisksAreKnownToAnEstimatorThatStartsLater) {
  Rig rig;
  rig.estimators[0]->start();
  rig.flow(5s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.estimators[0]->cut_power();
  start_with_empty_disks(rig, 5);
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.world.run_for(20s);
  rig.estimators[0]->start();
  rig.world.run_for(2s);
  EXPECT_FALSE(rig.read_all().completeness.complete());
  for (const SimulatedHost* store : rig.stores) EXPECT_EQ(Rig::status(store)["three_copies"], false);
}

TEST(Losses, OfAllFiveDisksAreKnownWhileTheEstimatorsAreAway) {
  Rig rig;
  rig.estimators[0]->start();
  rig.flow(5s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.estimators[0]->cut_power();
  start_with_empty_disks(rig, 5);
  rig.world.run_for(20s);
  const Rig::Contents contents = rig.read_all();
  ASSERT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
}

// The estimators keep their disks, but last wrote down the stores' counts before the backups.
TEST(Losses, SinceRecentBackupsAreKnownAfterAPowerCutEverywhere) {
  Rig rig;
  for (SimulatedHost* estimator : rig.estimators) estimator->start();
  rig.flow(40s, 30);
  std::map<SimulatedHost*, world::SimulatedDisk::Image> backups;
  for (SimulatedHost* store : rig.stores) backups[store] = store->disk().image();
  rig.flow(15s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  for (SimulatedHost* estimator : rig.estimators) estimator->cut_power();
  for (SimulatedHost* store : rig.stores) store->cut_power();
  for (SimulatedHost* store : rig.stores) store->disk().restore(backups[store]);
  for (SimulatedHost* store : rig.stores) store->start();
  for (SimulatedHost* estimator : rig.estimators) estimator->start();
  rig.world.run_for(20s);
  const Rig::Contents contents = rig.read_all();
  ASSERT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
}

// The stores count on beyond what it had heard, and restart together or one by one.
TEST(Losses, OfAllFiveDisksAreKnownToAnEstimatorThatStartsAfterTheirRestart) {
  for (const bool are_empty : {false, true}) {
    for (const bool is_rolling : {false, true}) {
      Rig rig;
      rig.estimators[0]->start();
      rig.flow(30s, 30);
      std::map<SimulatedHost*, world::SimulatedDisk::Image> backups;
      for (SimulatedHost* store : rig.stores) {
        if (!are_empty) backups[store] = store->disk().image();
      }
      rig.flow(40s, 30);
      const Slot lost = rig.slot_now() - 1200;
      rig.estimators[0]->cut_power();
      for (SimulatedHost* store : rig.stores) store->cut_power();
      for (SimulatedHost* store : rig.stores) store->disk().restore(backups[store]);
      for (SimulatedHost* store : rig.stores) store->start();
      rig.flow(is_rolling ? 90s : 20s, 30);
      for (SimulatedHost* store : rig.stores) {
        store->kill();
        store->start();
        ASSERT_TRUE(!is_rolling || rig.wait_for("caught_up"));
      }
      rig.estimators[0]->start();
      rig.world.run_for(20s);
      const auto is_whole = [&](Slot slot) {
        return rig.reader().read_frames({slot, slot + 60}, {}, [](auto) {}).complete();
      };
      EXPECT_FALSE(is_whole(lost)) << are_empty << is_rolling;
      EXPECT_EQ(is_whole(rig.first_slot), !are_empty) << are_empty << is_rolling;
    }
  }
}

TEST(Losses, AreNotSeenInDisksThatWereReplacedInTurnWhileTheEstimatorsWereAway) {
  Rig rig;
  rig.estimators[0]->start();
  rig.flow(40s, 30);
  rig.estimators[0]->cut_power();
  renew_each_store(rig, true);
  renew_each_store(rig, false);
  rig.estimators[0]->start();
  rig.world.run_for(10s);
  rig.expect_exactly_the_saved();
}

TEST(Losses, OfThreeDisksStandWhileAHoldKeepsTheirSpan) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 20s}));
  rig.change_site(
      [&](site::Site& site) { site.holds.push_back({"trip", rig.first_slot, rig.first_slot + 60}); });
  rig.flow(30s, 30);
  start_with_empty_disks(rig, 3);
  rig.flow(90s, 30);
  EXPECT_EQ(Rig::status(rig.stores[4])["three_copies"], false);
  rig.change_site([](site::Site& site) { site.holds.clear(); });
  rig.flow(10s, 30);
  EXPECT_TRUE(rig.wait_for("three_copies"));
}

TEST(Losses, OfFourDisksDoNotEndWithOneThatComesBack) {
  Rig rig;
  rig.shelve_past(3);
  const auto image = rig.stores[0]->disk().image();
  for (SimulatedHost* store : std::span(rig.stores).first(4)) Rig::destroy(store);
  for (SimulatedHost* store : std::span(rig.stores).first(4)) {
    store->start();
    rig.world.run_for(1s);
  }
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.stores[0]->cut_power();
  rig.stores[0]->disk().restore(image);
  rig.stores[0]->start();
  rig.world.run_for(20s);
  ASSERT_GT(rig.count_with_fewer_than_three_copies(), 0U);
  EXPECT_FALSE(rig.reader()
                   .read_frames({0, std::get<Slot>(rig.offered.front().identity)}, {}, [](auto) {})
                   .complete());
}

void put_back_two_at_a_time(std::uint64_t seed, bool estimator_comes_and_goes = false) {
  Rig rig(seed);
  world::Random& random = rig.world.random();
  rig.estimators[0]->start();
  std::map<SimulatedHost*, world::SimulatedDisk::Image> backups;
  for (int round = 0; round < 8; ++round) {
    SimulatedHost& estimator = *rig.estimators[0];
    if (estimator_comes_and_goes && random.chance(0.4))
      estimator.running() ? estimator.cut_power() : estimator.start();
    for (SimulatedHost* store : rig.stores) {
      if (random.chance(0.3)) backups[store] = store->disk().image();
    }
    rig.flow(random.between(300ms, 6s), 60);
    const std::set<SimulatedHost*> old{random.pick(rig.stores), random.pick(rig.stores)};
    for (SimulatedHost* store : rig.stores) {
      if (!old.contains(store) && random.chance(0.3)) continue;
      store->cut_power();
      if (old.contains(store)) store->disk().restore(backups[store]);
      store->start();
    }
    ASSERT_TRUE(rig.wait_for("caught_up"));
  }
  ASSERT_TRUE(rig.wait_all_saved() && rig.wait_for("three_copies")) << seed;
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Losses, AreNotSeenInOldDisksTwoAtATimeAmongPowerCuts) {
  for (std::uint64_t seed = 1; seed <= seed_count(8); ++seed) put_back_two_at_a_time(seed);
}

TEST(Losses, AreNotSeenInOldDisksByAnEstimatorThatComesAndGoes) {
  for (std::uint64_t seed = 1; seed <= seed_count(4); ++seed) put_back_two_at_a_time(seed, true);
}

// Only an estimator has heard more of the third store than its backup has, and it is away while that catches
// up.
TEST(Losses, AreNotSeenAfterAPowerCutJustAsAnEstimatorTellsOfAnOldDisk) {
  Rig rig;
  SimulatedHost* third = rig.stores[2];
  rig.estimators[0]->start();
  rig.flow(20s, 60);
  const auto backup = third->disk().image();
  for (const SimulatedHost* store : rig.stores) rig.world.cut(*third, *store);
  rig.world.run_for(20s);
  rig.estimators[0]->cut_power();
  third->cut_power();
  third->disk().restore(backup);
  rig.world.mend_all();
  third->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  third->cut_power();
  for (const int store : {0, 1}) Rig::destroy(rig.stores[store]);
  rig.estimators[0]->start();
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  ASSERT_EQ(rig.read_all().frames, rig.saved());
  EXPECT_TRUE(rig.wait_for("three_copies"));
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Losses, AreNotSeenInDisksReplacedInASitesFirstSeconds) { put_back_two_at_a_time(40); }

TEST(Losses, ANewDiskSaysThatItHasCaughtUpOnlyOnceThatWouldOutlastAPowerCut) {
  Rig rig;
  for (SimulatedHost* store : rig.stores) Rig::destroy(store);
  for (SimulatedHost* store : rig.stores) store->start();
  SimulatedHost* store = rig.stores[0];
  ASSERT_TRUE(rig.world.run_until([&] { return Rig::status(store)["caught_up"] == true; }, 10s));
  store->cut_power();
  for (const store::ShardStatement& shard :
       store::load_coverage(store->disk(), *rig.site, store->self(), true).statement.shards)
    EXPECT_TRUE(shard.was_sure);
}

TEST(Losses, AreNotSeenInDisksThatAreReplacedTwoAtATime) {
  Rig rig;
  rig.shelve_past(2);
  for (std::size_t first = 0; first < rig.stores.size(); ++first) {
    for (const std::size_t store : {first, (first + 2) % rig.stores.size()}) {
      Rig::destroy(rig.stores[store]);
      rig.stores[store]->start();
    }
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("three_copies"));
  }
  rig.expect_exactly_the_saved();
}

// A slow disk has the frames some seconds before it has the others' receipts.
TEST(Losses, AreNotSeenIfAThirdDiskGoesAsSoonAsSlowOnesClaimThreeCopies) {
  Rig rig;
  rig.shelve_past(20);
  for (SimulatedHost* store : std::span(rig.stores).last(2)) {
    Rig::destroy(store);
    store->disk().sync_time = 300ms;
    store->start();
  }
  ASSERT_TRUE(rig.wait_for("three_copies"));
  Rig::destroy(rig.stores[0]);
  rig.stores[0]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.expect_exactly_the_saved();
}

TEST(Layout, AStoreWithFramesRefusesAnotherRate) {
  Rig rig;
  rig.shelve_past(1);
  const site::SitePtr right = rig.site;
  const auto wrong = std::make_shared<site::Site>(*right);
  wrong->settings.rate.per_second /= 2;
  for (const site::SitePtr& site : {site::SitePtr(wrong), right}) {
    rig.site = site;
    for (SimulatedHost* store : rig.stores) store->kill();
    for (SimulatedHost* store : rig.stores) store->start();
    EXPECT_EQ(rig.wait_for("accepting", 5s), site == right);
    archive::ArchiveReader reader = rig.reader();
    EXPECT_EQ(but_for_breaks(reader, rig.read_all().completeness.doubts).empty(), site == right);
  }
  rig.expect_exactly_the_saved_after_a_break();
}

}  // namespace
}  // namespace meridian::testing
