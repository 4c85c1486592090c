#include "archive/upkeep_messages.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

const std::string copied = "meridian_store_repair_bytes_total";
const std::string dropped = "meridian_store_surplus_bytes_total";

std::map<int, std::size_t> frames_by_copies(Rig& rig) {
  std::map<int, std::size_t> counts;
  std::map<Rig::Identity, int> copies = rig.sealed_copies();
  for (const Rig::Identity& frame : rig.saved()) ++counts[copies[frame]];
  return counts;
}

void expect_exactly_three_copies(Rig& rig) {
  EXPECT_EQ(frames_by_copies(rig), (std::map<int, std::size_t>{{3, rig.saved().size()}}));
}

void stay_away_until_repaired(Rig& rig, std::initializer_list<int> stores) {
  for (const int store : stores) rig.stores[store]->kill();
  rig.world.run_for(20s);
  ASSERT_TRUE(rig.wait_for("three_copies"));
  for (const int store : stores) rig.stores[store]->start();
}

TEST(Surplus, GoesWhenOneOrTwoAbsentStoresAreBack) {
  for (const auto& absent : {std::initializer_list<int>{0}, {0, 1}}) {
    Rig rig;
    rig.shelve_past(30, 100);
    const double before = rig.total_of("meridian_store_disk_bytes");
    stay_away_until_repaired(rig, absent);
    rig.world.run_for(20s);
    EXPECT_GT(rig.total_of(dropped), 0);
    expect_exactly_three_copies(rig);
    EXPECT_LE(rig.total_of("meridian_store_disk_bytes"), 1.2 * before);
    const double copied_once = rig.total_of(copied);
    rig.world.run_for(30s);
    EXPECT_EQ(rig.total_of(copied), copied_once);
    rig.expect_exactly_the_saved();
  }
}

TEST(Surplus, StaysWhileOneOfTheThreeIsDamagedUnnoticed) {
  Rig rig;
  rig.shelve_past(5);
  stay_away_until_repaired(rig, {0});
  for (const std::string& name : Rig::segments_of(rig.stores[0])) {
    rig.stores[0]->disk().open(name)->write_at(30, Bytes(4, 0xEE));
  }
  for (int second = 0; second < 40; ++second) {
    rig.world.run_for(1s);
    ASSERT_EQ(rig.count_with_fewer_than_three_copies(), 0U) << second;
  }
}

// The store that comes back empty finds three other holders, one of which was about to drop its copy.
TEST(Surplus, StaysWhenAWitnessLosesItsDiskBeforeTheDrop) {
  for (Duration wait = 1s; wait < 13s; wait += 1500ms) {
    Rig rig;
    rig.shelve_past(3);
    stay_away_until_repaired(rig, {0});
    rig.world.run_for(wait);
    Rig::destroy(rig.stores[0]);
    rig.stores[0]->start();
    ASSERT_TRUE(rig.wait_for("caught_up"));
    for (int second = 0; second < 15; ++second) {
      ASSERT_EQ(rig.count_with_fewer_than_three_copies(), 0U) << to_seconds(wait);
      rig.world.run_for(1s);
    }
  }
}

// No link breaks here, and the witness writes its damage off because three others hold the block.
TEST(Surplus, StaysWhenAWitnessIsDamagedBeforeTheDrop) {
  Rig rig;
  rig.shelve_past(3);
  stay_away_until_repaired(rig, {0});
  rig.world.run_for(5s);
  for (const std::string& name : Rig::segments_of(rig.stores[1]))
    rig.stores[1]->disk().open(name)->truncate(0);
  rig.expect_exactly_the_saved();
  for (int second = 0; second < 30; ++second) {
    rig.world.run_for(1s);
    if (Rig::status(rig.stores[1])["damaged_blocks"] != 0) continue;
    ASSERT_EQ(rig.count_with_fewer_than_three_copies(), 0U) << second;
  }
}

TEST(Surplus, AReadThatListedItBeforeTheDropIsWhole) {
  Rig rig;
  rig.shelve_past(3);
  stay_away_until_repaired(rig, {0});
  rig.world.run_for(3s);
  SimulatedHost& viewer = rig.add_client({Role::viewer, 1});
  viewer.start();
  const node::Peer store = rig.stores[3]->peer();
  viewer.dial(store);
  rig.world.run_for(500ms);
  viewer.send(store, archive::ReaderGreeting{});
  const auto ask = [&](const auto& request) {
    rig.world.run_for(500ms);
    viewer.send(store, ByteView(encode(request)));
    rig.world.run_for(500ms);
    return Rig::client(viewer).inbox[store].back();
  };
  const archive::ListBlocks list{1, {0, rig.slot_now()}, true, false, false, {5}};
  const archive::FetchBlocks fetch{2, false, {{decode<archive::Listing>(ask(list)).windows.at(0).window, 5}}};
  EXPECT_FALSE(decode<archive::Blocks>(ask(fetch)).blocks.at(0).bytes.empty());
  rig.world.run_for(15s);
  EXPECT_TRUE(decode<archive::Blocks>(ask(fetch)).blocks.at(0).damaged);
  ask(list);
  EXPECT_FALSE(decode<archive::Blocks>(ask(fetch)).blocks.at(0).damaged);
}

TEST(Repair, StopsWhenTheAbsentStoreIsBack) {
  Rig rig;
  rig.shelve_past(300);
  for (SimulatedHost* store : rig.stores) store->disk().sync_time = 100ms;
  rig.stores[0]->kill();
  ASSERT_TRUE(rig.wait_until([&] { return rig.total_of(copied) > 0; }, 30s));
  rig.stores[0]->start();
  rig.world.run_for(60s);
  // It had three shards.
  EXPECT_LT(rig.total_of(copied), Rig::status(rig.stores[0])["disk_bytes"].get<double>() / 5);
  expect_exactly_three_copies(rig);
}

TEST(Repair, ARestartCopiesNothingThoughOneLinkReturnsLate) {
  Rig rig;
  rig.shelve_past(20);
  rig.stores[0]->kill();
  rig.world.cut(*rig.stores[0], *rig.stores[2]);
  rig.stores[0]->start();
  rig.world.run_for(1s);
  rig.world.mend_all();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_EQ(rig.total_of(copied), 0);
}

TEST(Repair, LeavesRoomForLiveFrames) {
  Rig rig;
  rig.shelve_past(400);
  std::uint64_t fullest = 0;
  for (const SimulatedHost* store : rig.stores)
    fullest = std::max(fullest, Rig::status(store)["disk_bytes"].get<std::uint64_t>());
  rig.change_site([&](site::Site& site) { site.settings.disk_cap_bytes = fullest * 115 / 100; });
  rig.stores[0]->kill();
  rig.world.run_for(40s);
  EXPECT_GT(rig.total_of(copied), 0);
  EXPECT_EQ(Rig::status(rig.stores[3])["repair_lacks_room"], true);
  EXPECT_EQ(Rig::status(rig.stores[3])["three_copies"], false);
  rig.flow(3s, 10);
  EXPECT_TRUE(rig.wait_all_saved(1s));
  rig.change_site([](site::Site& site) { site.settings.disk_cap_bytes = 0; });
  rig.world.run_for(15s);
  EXPECT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

// Four stores that are 75% full have room for a fifth's copies.
TEST(Repair, RestoresThreeCopiesWhileTheyFit) {
  Rig rig;
  rig.shelve_past(400);
  std::uint64_t fullest = 0;
  for (const SimulatedHost* store : rig.stores)
    fullest = std::max(fullest, Rig::status(store)["disk_bytes"].get<std::uint64_t>());
  rig.change_site([&](site::Site& site) { site.settings.disk_cap_bytes = fullest * 100 / 75; });
  rig.stores[0]->kill();
  rig.world.run_for(120s);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

// Stores move copies to make room for those that are missing, while they restart and stand still.
TEST(Surplus, ThatMakesRoomNeverCostsAFrameACopy) {
  for (std::uint64_t seed = 1; seed <= seed_count(3) && !HasFailure(); ++seed) {
    Rig rig(seed);
    world::Random& random = rig.world.random();
    rig.shelve_past(60);
    const auto cap_bytes = rig.total_of("meridian_store_disk_bytes") / 4 * (1.1 + 0.02 * random.below(8));
    rig.change_site([&](site::Site& site) { site.settings.disk_cap_bytes = std::llround(cap_bytes); });
    std::vector<SimulatedHost*> left = rig.stores;
    left.erase(left.begin() + static_cast<std::ptrdiff_t>(seed % 5));
    rig.stores[seed % 5]->kill();
    std::map<Rig::Identity, int> before = rig.sealed_copies();
    for (int step = 0; step < 40; ++step) {
      SimulatedHost* store = random.pick(left);
      if (random.chance(0.1) && rig.wait_for("caught_up", 0s)) {
        store->kill();
        store->start();
      }
      if (random.chance(0.3)) store->freeze();
      rig.world.run_for(random.between(1ms, 800ms));
      store->thaw();
      rig.world.run_for(2s);
      std::map<Rig::Identity, int> copies = rig.sealed_copies();
      for (const auto& [frame, count] : before)
        ASSERT_GE(copies[frame], std::min(count, 3)) << "seed " << seed;
      before = std::move(copies);
    }
  }
}

// Outages make surplus, and further faults come while it goes. A store is faulty until it has caught up.
void run_outages(std::uint64_t seed) {
  Rig rig(seed);
  world::Random& random = rig.world.random();
  rig.world.network.stall_chance = 0.002;
  std::map<SimulatedHost*, world::SimulatedDisk::Image> old_disks;
  rig.shelve_past(6, 200);
  for (int round = 0; round < 6; ++round) {
    const std::set<SimulatedHost*> chosen{random.pick(rig.stores), random.pick(rig.stores)};
    for (SimulatedHost* store : rig.stores) {
      if (random.chance(0.3)) old_disks[store] = store->disk().image();
      store->disk().sync_time = random.chance(0.3) ? 300ms : 2ms;
    }
    for (SimulatedHost* store : chosen) {
      store->cut_power();
      if (round % 2 == 1) store->disk().restore(old_disks[store]);
    }
    if (random.chance(0.3)) random.pick(rig.stores)->freeze();
    rig.flow(random.between(100ms, round % 2 == 0 ? 30s : 2s), 30);
    for (SimulatedHost* store : rig.stores) store->thaw();
    for (SimulatedHost* store : chosen) store->start();
    ASSERT_TRUE(rig.wait_for("caught_up"));
    for (auto looks = random.below(16); looks > 0; --looks) {
      rig.world.run_for(1s);
      // The past was on three machines, and so it is whenever all have caught up.
      std::map<Rig::Identity, int> copies = rig.sealed_copies();
      for (std::size_t ticket = 0; ticket < std::size_t{6} * Rig::station_count; ++ticket)
        ASSERT_GE(copies[rig.offered[ticket].identity], 3) << "round " << round;
    }
    const auto saved = rig.saved();
    const Rig::Contents contents = rig.read_all();
    ASSERT_TRUE(contents.completeness.complete() && std::ranges::includes(contents.frames, saved));
  }
  ASSERT_TRUE(rig.wait_all_saved());
  rig.world.run_for(45s);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
  std::map<Rig::Identity, int> copies = rig.sealed_copies();
  for (std::size_t ticket = 0; ticket < std::size_t{6} * Rig::station_count; ++ticket)
    EXPECT_EQ(copies[rig.offered[ticket].identity], 3);
  EXPECT_EQ(rig.malformed, std::vector<std::string>{});
}

TEST(Surplus, RandomOutagesAndOldDisksNeverLeaveFewerThanThreeCopiesNorMoreForGood) {
  for (std::uint64_t seed = 1; seed <= seed_count(6) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_outages(seed);
  }
}

}  // namespace
}  // namespace meridian::testing
