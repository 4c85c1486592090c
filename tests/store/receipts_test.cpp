// A read is whole only where receipts, or stores that can't have lost three disks, vouch for it.

#include "archive/receipts/messages.hpp"
#include "store/receipts/receipt_files.hpp"
#include "store/rig.hpp"
#include "support/files.hpp"

namespace meridian::testing {
namespace {

using archive::Completeness;

// With all five estimators.
class ReceiptRig : public Rig {
 public:
  explicit ReceiptRig(std::uint64_t seed = 1, site::Site initial = sample_site(station_count))
      : Rig(seed, std::move(initial)) {
    for (SimulatedHost* estimator : estimators) start(estimator);
    machines = stores;
    machines.insert(machines.end(), estimators.begin(), estimators.end());
  }

  static void start(SimulatedHost* host) { host->start(); }
  void start_all() {
    std::ranges::for_each(machines, start);
    ASSERT_TRUE(wait_for("caught_up"));
  }
  void save_for(Duration span, Slot every = 60) {
    flow(span, every);
    ASSERT_TRUE(wait_all_saved());
  }
  std::set<std::string> doubts(archive::SlotRange range, const std::vector<StationId>& of = {}) {
    return reader().read_frames(range, of, [](auto) {}).doubts;
  }
  // Returns the number of saved frames that are gone.
  std::size_t expect_no_loss_hidden() {
    const std::set<Identity> present = read_all().frames;
    archive::ArchiveReader archive = reader();
    std::size_t lost = 0;
    for (const Identity& frame : saved()) {
      if (present.contains(frame)) continue;
      ++lost;
      const auto& [id, slot, bytes] = frame;
      EXPECT_FALSE(archive.read_frames({slot, slot + 1}, std::vector{id}, [](auto) {}).complete())
          << "station " << id << ", slot " << slot - first_slot;
    }
    return lost;
  }

  std::vector<SimulatedHost*> machines;
};

bool has_doubt(const std::set<std::string>& doubts, std::string_view start) {
  return std::ranges::any_of(doubts, [&](const std::string& doubt) { return doubt.starts_with(start); });
}

// File by file, or of the whole disk. Calling the result puts it back.
std::function<void()> backup_of(SimulatedHost* host, bool is_snapshot) {
  if (is_snapshot) return host->disk().snapshot();
  return [host, image = host->disk().image()] { host->disk().restore(image); };
}

TEST(Receipts, NameTheFramesOfSegmentsThatAreGoneFromEveryStore) {
  ReceiptRig rig;
  const Slot slot = archive::first_slot_of(archive::window_of(rig.first_slot) - 20);
  for (const Slot later : {0, 2}) ASSERT_EQ(rig.save(0, rig.station(3).frame(slot + later)), Outcome::saved);
  rig.save_for(20s);
  for (SimulatedHost* store : rig.stores) {
    store->shut_down();
    for (const std::string& name : store->disk().list()) {
      const auto id = store::SegmentId::parse(name);
      if (id && id->window == archive::window_of(slot)) store->disk().remove(name);
    }
  }
  rig.start_all();
  // More backfill than was lost doesn't make up for it.
  for (const Slot later : {1, 3, 4})
    ASSERT_EQ(rig.save(0, rig.station(3).frame(slot + later)), Outcome::saved);
  rig.world.run_for(20s);
  const SlotRate rate = rig.site->settings.rate;
  const std::set expected{fmt::format("{}: 2 frames of station 3, from {} to {}", Completeness::missing,
                                      format_time(rate.time_of(slot)), format_time(rate.time_of(slot + 2)))};
  for (SimulatedHost* store : rig.stores) {
    Rig::destroy(store);
    rig.start_all();
    EXPECT_EQ(rig.read_all().completeness.doubts, expected);
  }
  EXPECT_TRUE(rig.doubts({slot, slot + 5}, {4}).empty());
  EXPECT_TRUE(rig.doubts({slot + 3, slot + 5}).empty());
}

TEST(Receipts, ShowWithoutAReadThatSegmentsWentWhileTheStoresWereDown) {
  ReceiptRig rig;
  rig.save_for(40s);
  const archive::Window window = archive::window_of(rig.first_slot) + 1;
  std::map<std::pair<SimulatedHost*, std::string>, Bytes> removed;
  for (SimulatedHost* store : rig.stores) {
    store->shut_down();
    for (const std::string& name : Rig::segments_of(store)) {
      if (store::SegmentId::parse(name).value_or(store::SegmentId{}).window != window) continue;
      removed[{store, name}] = store->disk().read_whole(name).value_or(Bytes{});
      store->disk().remove(name);
    }
  }
  const auto expect_lost = [&](int windows) {
    rig.start_all();
    rig.world.run_for(15s);
    for (const SimulatedHost* store : rig.stores) {  // Each is among the first three of some shard.
      EXPECT_EQ(Rig::status(store)["lost_windows"], windows);
      EXPECT_EQ(Rig::status(store)["three_copies"], windows == 0);
    }
  };
  expect_lost(1);

  // The last two see that they are back without a restart of their own.
  for (SimulatedHost* store : std::span(rig.stores).first(3)) store->shut_down();
  for (const auto& [place, content] : removed) {
    if (!place.first->running()) place.first->disk().replace_whole(place.second, content);
  }
  expect_lost(0);
  rig.expect_exactly_the_saved();
}

TEST(Receipts, TakeNoDiskForLostAfterAStopOrAPowerCutOfTheWholeSite) {
  for (const auto& [stop, is_orderly] : {std::pair{&SimulatedHost::shut_down, true},
                                         {&SimulatedHost::kill, false},
                                         {&SimulatedHost::cut_power, false}}) {
    ReceiptRig rig;
    for (const bool loses_two_machines : {false, true, false}) {
      rig.save_for(12s);
      for (SimulatedHost* host : rig.machines) (host->*stop)();
      for (std::size_t machine = 0; loses_two_machines && machine < 2; ++machine) {
        Rig::destroy(rig.stores[machine]);
        Rig::destroy(rig.estimators[machine]);
      }
      rig.world.run_for(30s);
      std::ranges::for_each(rig.machines, ReceiptRig::start);
      rig.world.run_for(1s);
      is_orderly ? rig.expect_exactly_the_saved() : rig.expect_exactly_the_saved_after_a_break();
    }
  }
}

TEST(Receipts, LeaveNoDoubtWhenAStoppedSiteIsCopiedToOtherDisks) {
  ReceiptRig rig;
  rig.save_for(12s);
  for (SimulatedHost* estimator : rig.estimators) estimator->shut_down();
  rig.save_for(20s);
  for (SimulatedHost* store : rig.stores) store->shut_down();
  for (SimulatedHost* host : rig.machines) backup_of(host, false)();
  rig.start_all();
  rig.expect_exactly_the_saved();
}

TEST(Receipts, VouchForNothingUntilThreeEstimatorsAreBack) {
  ReceiptRig rig;
  rig.save_for(12s);
  for (SimulatedHost* host : rig.machines) host->shut_down();
  std::ranges::for_each(std::span(rig.machines).first(7), ReceiptRig::start);
  ASSERT_TRUE(rig.wait_for("caught_up"));
  const Rig::Contents contents = rig.read_all();
  EXPECT_EQ(contents.frames, rig.saved());
  EXPECT_EQ(contents.completeness.doubts, std::set<std::string>{Completeness::unjudged});
  ReceiptRig::start(rig.estimators[2]);
  rig.world.run_for(2s);
  rig.expect_exactly_the_saved();
}

TEST(Receipts, HideNoLossWhenAllFiveDisksGoBack) {
  struct Case {
    bool is_snapshot;
    Duration age;
    bool of_stopped_stores = false;
    bool without_estimators = false;
  };
  for (const Case& one : {Case{false, 200ms}, Case{true, 6s}, Case{false, 200ms, true},
                          Case{true, 200ms, true}, Case{true, 200ms, false, true}}) {
    SCOPED_TRACE(fmt::format("{} {} {}", one.is_snapshot, one.of_stopped_stores, one.without_estimators));
    ReceiptRig rig;
    rig.save_for(20s);
    if (one.without_estimators) std::ranges::for_each(rig.estimators, &SimulatedHost::cut_power);
    rig.save_for(15s);
    if (one.of_stopped_stores) std::ranges::for_each(rig.stores, &SimulatedHost::shut_down);
    std::vector<std::function<void()>> backups;
    backups.reserve(rig.stores.size());
    for (SimulatedHost* store : rig.stores) backups.push_back(backup_of(store, one.is_snapshot));
    rig.start_all();
    rig.save_for(one.age, 6);
    std::ranges::for_each(rig.machines, &SimulatedHost::cut_power);
    for (const auto& put_back : backups) put_back();
    rig.start_all();
    EXPECT_GT(rig.expect_no_loss_hidden(), 0U);
    EXPECT_TRUE(rig.doubts({0, rig.first_slot + 600}).empty());
    rig.save_for(20s);
    EXPECT_TRUE(rig.doubts({rig.slot_now() - 600, rig.slot_now()}).empty());
  }
}

TEST(Receipts, HideNoLossOfBackfillThatFollowedSnapshotsWithinASecond) {
  for (const Duration phase : {0ms, 700ms, 1400ms}) {  // Of the marks.
    ReceiptRig rig;
    rig.save_for(20s);
    rig.world.run_for(phase);
    std::vector<std::function<void()>> snapshots;
    snapshots.reserve(rig.stores.size());
    for (SimulatedHost* store : rig.stores) snapshots.push_back(backup_of(store, true));
    ASSERT_EQ(rig.save(0, rig.station(3).frame(rig.first_slot - 5000)), Outcome::saved);
    rig.world.run_for(600ms);
    std::ranges::for_each(rig.stores, &SimulatedHost::cut_power);
    for (const auto& put_back : snapshots) put_back();
    rig.start_all();
    EXPECT_EQ(rig.expect_no_loss_hidden(), 1U);
  }
}

// Snapshots of the stores, then frames for so long, and a power cut. The snapshots are put back.
void lose_what_follows_snapshots(ReceiptRig& rig, Duration span) {
  rig.save_for(20s);
  std::vector<std::function<void()>> snapshots;
  snapshots.reserve(rig.stores.size());
  for (SimulatedHost* store : rig.stores) snapshots.push_back(backup_of(store, true));
  rig.save_for(span, 1);
  std::ranges::for_each(rig.machines, &SimulatedHost::cut_power);
  for (const auto& put_back : snapshots) put_back();
}

TEST(Receipts, HideNoLossOfFramesThatCloselyFollowedSnapshots) {
  ReceiptRig rig;
  lose_what_follows_snapshots(rig, 300ms);
  rig.start_all();
  rig.save_for(30s);
  EXPECT_GT(rig.expect_no_loss_hidden(), 0U);
}

// So no rule can doubt the one and not the other, unless acknowledgements wait for further disks.
TEST(Receipts, RecentSnapshotsThatLoseAFrameLeaveTheVeryDisksOfAPlainPowerCut) {
  const auto disks_after = [](bool loses_a_frame) {
    ReceiptRig rig;
    rig.save_for(20s);
    rig.world.run_for(500ms);
    std::vector<std::function<void()>> snapshots;
    for (SimulatedHost* store : rig.stores) {
      store->disk().sync_all();
      if (loses_a_frame) snapshots.push_back(backup_of(store, true));
    }
    if (loses_a_frame) rig.offer(0, rig.station(3).frame(rig.slot_now()));
    rig.world.run_for(100ms);
    EXPECT_EQ(rig.offered.back().outcome, Outcome::saved);
    for (SimulatedHost& host : rig.world.hosts()) host.cut_power();
    for (const auto& put_back : snapshots) put_back();
    std::vector<world::SimulatedDisk::Image> disks;
    for (SimulatedHost& host : rig.world.hosts()) disks.push_back(host.disk().image());
    rig.start_all();
    EXPECT_EQ(rig.saved().size() - rig.read_all().frames.size(), loses_a_frame ? 1U : 0U);
    return disks;
  };
  EXPECT_TRUE(disks_after(true) == disks_after(false));
}

TEST(Receipts, TakeNoDiskForLostWhenTheNetworkFailsLongBeforeThePower) {
  ReceiptRig rig;
  rig.save_for(12s);
  for (const SimulatedHost* store : rig.stores) {
    for (const SimulatedHost* other : rig.machines) rig.world.cut(*store, *other);
  }
  rig.world.run_for(60s);
  std::ranges::for_each(rig.machines, &SimulatedHost::cut_power);
  rig.world.mend_all();
  rig.start_all();
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Receipts, HideNoLossOfStoresThatOnlyTheirWritersReached) {
  ReceiptRig rig;
  for (const SimulatedHost* store : rig.stores) {
    for (const SimulatedHost* other : rig.machines) rig.world.cut(*store, *other);
  }
  rig.save_for(30s);
  std::vector<std::function<void()>> snapshots;
  snapshots.reserve(rig.stores.size());
  for (SimulatedHost* store : rig.stores) snapshots.push_back(backup_of(store, true));
  rig.save_for(5s);
  std::ranges::for_each(rig.machines, &SimulatedHost::cut_power);
  for (const auto& put_back : snapshots) put_back();
  rig.world.mend_all();
  rig.start_all();
  EXPECT_GT(rig.expect_no_loss_hidden(), 0U);
}

TEST(Receipts, HideNoLossThatOnlyTheLastEstimatorsToStartKnowOf) {
  for (const auto& [old_stores, restarts] : {std::pair{5, 0}, {5, 2}, {3, 0}, {3, 1}}) {
    SCOPED_TRACE(fmt::format("{} stores, {} restarts", old_stores, restarts));
    ReceiptRig rig;
    rig.save_for(30s);
    std::ranges::for_each(rig.machines, &SimulatedHost::shut_down);
    const auto early = std::span(rig.machines).first(8);
    std::vector<std::function<void()>> backups;
    for (SimulatedHost* host : early) backups.push_back(backup_of(host, false));
    std::ranges::for_each(std::span(rig.machines).last(5 + old_stores), ReceiptRig::start);
    rig.offer(0, rig.station(1).frame(rig.first_slot - 5000), archive::Urgency::backfill);
    rig.save_for(20s);
    std::ranges::for_each(rig.machines, &SimulatedHost::cut_power);
    for (const auto& put_back : backups) put_back();
    for (int start = 0; start <= restarts; ++start) {
      std::ranges::for_each(early, &SimulatedHost::cut_power);
      std::ranges::for_each(early, ReceiptRig::start);
      rig.save_for(30s);
    }
    rig.start_all();
    rig.save_for(20s);
    EXPECT_GT(rig.expect_no_loss_hidden(), 0U);
    EXPECT_TRUE(rig.doubts({rig.first_slot, rig.first_slot + 300}).empty());
    EXPECT_TRUE(rig.doubts({rig.slot_now() - 1800, rig.slot_now()}).empty());
  }
}

TEST(Receipts, DoubtOnlyStationsOfWhichADueFrameIsMissing) {
  ReceiptRig rig;
  std::ranges::for_each(rig.stores, Rig::destroy);
  rig.start_all();
  const Slot from = archive::first_slot_of(archive::window_of(rig.first_slot) - 20) - 4;
  const SampleStation at_half_rate(*rig.site, 4, {}, 30);
  for (Slot slot = from; slot < from + 8; ++slot) {
    rig.offer(0, rig.station(3).frame(slot), archive::Urgency::backfill);
    if (slot % 2 == 0) rig.offer(0, at_half_rate.frame(slot), archive::Urgency::backfill);
    if (slot != from + 6) rig.offer(0, rig.station(5).frame(slot), archive::Urgency::backfill);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  EXPECT_TRUE(rig.doubts({from, from + 8}, {3, 4}).empty());
  EXPECT_TRUE(rig.doubts({from, from + 6}, {3, 5}).empty());
  EXPECT_TRUE(has_doubt(rig.doubts({from, from + 8}, {3, 5}), Completeness::unknown_frames));
  EXPECT_TRUE(has_doubt(rig.doubts({from - 1, from + 8}, {3}), Completeness::unknown_frames));
  EXPECT_TRUE(has_doubt(rig.doubts({from, from + 6}), Completeness::unknown_frames));
}

TEST(Receipts, AreMadeOfAnOldArchiveAtItsUpgrade) {
  ReceiptRig rig;
  rig.shelve_past(100, 7);
  rig.save_for(15s);
  rig.stop_as_release_0_3();
  EXPECT_TRUE(store::list_receipts(rig.stores[0]->disk()).empty());
  rig.start_all();
  rig.expect_exactly_the_saved();
  ASSERT_TRUE(rig.wait_for("receipts_done"));
  std::ranges::for_each(std::span(rig.stores).first(4), Rig::destroy);
  rig.start_all();
  const std::set<std::string> doubts = rig.doubts({0, rig.first_slot - 1000});
  EXPECT_TRUE(doubts.size() == 1 && has_doubt(doubts, Completeness::missing));
}

TEST(Receipts, MakeNothingWholeThatWasLostBeforeTheUpgrade) {
  for (const std::size_t emptied : {2, 3}) {
    const ScratchFolder folder;
    site::Site site = sample_site(Rig::station_count);
    site.release = site::Release::v0_3;
    site.folder = folder.path();
    Rig rig(1, site);
    rig.shelve_past(3);
    rig.stop_as_release_0_3();
    for (const auto& marker : std::filesystem::directory_iterator(folder.path()))
      std::filesystem::remove(marker);
    std::ranges::for_each(std::span(rig.stores).first(emptied), Rig::destroy);
    std::ranges::for_each(rig.stores, &SimulatedHost::start);
    ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_for("receipts_done"));
    const std::set<std::string> doubts = rig.read_all().completeness.doubts;
    EXPECT_TRUE(emptied == 3 ? has_doubt(doubts, Completeness::unknown_frames) : doubts.empty()) << emptied;
  }
}

TEST(Receipts, AreRefusedToAProgramOfAnEarlierRelease) {
  Rig rig;
  SimulatedHost& user = rig.add_client({Role::viewer, 99});
  const node::Peer store = rig.stores[0]->peer();
  user.start();
  user.dial(store);
  rig.world.run_for(1s);
  const archive::ListBlocks listing{.id = 7, .range = {0, 1}, .frames = true};
  user.send(store, archive::AskReceipts{listing});
  user.send(store, listing);
  rig.world.run_for(1s);
  ASSERT_EQ(Rig::client(user).inbox[store].size(), 2U);
  for (const Bytes& reply : Rig::client(user).inbox[store])
    EXPECT_TRUE(decode<archive::Unable>(reply).reason.ends_with("upgrade this program"));
}

TEST(Receipts, GoWithRetentionUnlessTheyAreHeld) {
  ReceiptRig rig(1, sample_site(Rig::station_count, {.retention = 30s}));
  rig.change_site(
      [&](site::Site& site) { site.holds.push_back({"trip", rig.first_slot, rig.first_slot + 60}); });
  rig.save_for(200s);
  for (SimulatedHost* store : rig.stores) {
    const std::vector<archive::WindowSpan> spans = store::list_receipts(store->disk()).spans();
    ASSERT_EQ(spans.size(), 2U);
    EXPECT_EQ(spans[0].from, archive::window_of(rig.first_slot));
    EXPECT_LE(spans[1].until - spans[1].from, 5);
    EXPECT_EQ(Rig::status(store)["receipts_done"], true);
  }
}

TEST(Receipts, ThatAreDamagedAreTakenFromTheOthersAgain) {
  ReceiptRig rig;
  rig.save_for(20s);
  const archive::Window window = archive::window_of(rig.first_slot + 1);
  const std::string name = fmt::format("receipts/{:012}/{:012}", archive::page_start(window), window);
  const auto sound = store::read_receipt(rig.stores[0]->disk(), window);
  rig.stores[0]->disk().open(name)->truncate(20);
  rig.stores[1]->disk().unusable.insert(name);
  rig.expect_exactly_the_saved();
  rig.world.run_for(5s);
  EXPECT_EQ(store::read_receipt(rig.stores[0]->disk(), window), sound);
  rig.stores[1]->kill();
  rig.start_all();
}

TEST(Receipts, ThatAStoreMayNotReadAreReplacedOnlyByAnothers) {
  ReceiptRig rig;
  rig.save_for(20s);
  const archive::Window window = archive::window_of(rig.first_slot + 1);
  const std::string name = fmt::format("receipts/{:012}/{:012}", archive::page_start(window), window);
  const auto sound = store::read_receipt(rig.stores[0]->disk(), window);
  for (SimulatedHost* store : rig.stores) store->disk().forbidden.insert(name);
  EXPECT_FALSE(rig.read_all().completeness.complete());
  rig.save_for(20s);
  for (SimulatedHost* store : rig.stores) EXPECT_TRUE(store->disk().forbidden.contains(name));

  for (SimulatedHost* store : std::span(rig.stores).subspan(1)) store->disk().forbidden.clear();
  rig.expect_exactly_the_saved();
  rig.world.run_for(20s);
  ASSERT_FALSE(rig.stores[0]->disk().forbidden.contains(name));
  EXPECT_EQ(store::read_receipt(rig.stores[0]->disk(), window), sound);
  EXPECT_TRUE(rig.wait_for("receipts_done"));
}

// Any earlier state of any store's disk may come back. With `beyond_the_promise`, on any number at once.
void run_among_backups(std::uint64_t seed, bool beyond_the_promise) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  ReceiptRig rig(seed);
  world::Random& random = rig.world.random();
  std::map<SimulatedHost*, std::vector<std::function<void()>>> backups;
  for (SimulatedHost* store : rig.stores) backups[store] = {[store] { store->disk().restore({}); }};
  const auto back_up_some = [&](bool is_snapshot) {
    for (SimulatedHost* store : rig.stores) {
      if (random.chance(0.4)) backups[store].push_back(backup_of(store, is_snapshot));
    }
  };
  for (int round = 0; round < 6 && !::testing::Test::HasFailure(); ++round) {
    back_up_some(true);
    rig.save_for(random.between(6s, 20s), 120);
    rig.world.run_for(2s);
    back_up_some(false);
    const Slot late =
        rig.slot_now() - 1 - static_cast<Slot>(random.below(random.pick<std::uint64_t>({600, 20'000})));
    rig.offer(0, rig.station(1 + random.below(Rig::station_count)).frame(late), archive::Urgency::backfill);
    rig.save_for(random.between(20ms, random.pick<Duration>({100ms, 6s})));

    std::set<SimulatedHost*> hit;
    for (auto left = beyond_the_promise ? random.below(10) : 2; left > 0; --left)
      hit.insert(random.pick(rig.stores));
    const double share_stopped = random.pick<double>({0, 0.5, 1});
    for (SimulatedHost* host : rig.machines) {
      if (hit.contains(host) || random.chance(share_stopped))
        random.chance(0.3) ? host->shut_down() : host->cut_power();
      if (hit.contains(host)) random.pick(backups[host])();
    }
    for (int lost = 0; lost < 2; ++lost) Rig::destroy(random.pick(rig.estimators));
    rig.world.run_for(random.pick<Duration>({0s, 25s}));
    for (SimulatedHost* host : rig.machines) {
      rig.world.after(random.between(0ms, random.pick<Duration>({10ms, 3s})),
                      [host] { ReceiptRig::start(host); });
    }
    rig.world.run_for(random.between(0ms, 3s));
    if (std::ranges::all_of(rig.stores, &SimulatedHost::running)) {
      const Rig::Contents first = rig.read_all();
      EXPECT_TRUE(!first.completeness.complete() || first.frames == rig.saved()) << "round " << round;
    }
    rig.world.run_for(3s);
    ASSERT_TRUE(rig.wait_for("caught_up"));
    beyond_the_promise ? void(rig.expect_no_loss_hidden()) : rig.expect_exactly_the_saved_after_a_break();
  }
}

TEST(Receipts, HideNoLossAmongBackupsSnapshotsAndBackfill) {
  for (std::uint64_t seed = 1; seed <= seed_count(6) && !HasFailure(); ++seed) run_among_backups(seed, true);
}

TEST(Receipts, TakeNoThirdDiskForLostWhileTwoGoAtATime) {
  for (std::uint64_t seed = 1; seed <= seed_count(6) && !HasFailure(); ++seed) run_among_backups(seed, false);
}

}  // namespace
}  // namespace meridian::testing
