// Any sequence of full disks recovers once retention is shortened, and until then drops nothing that it has
// acknowledged.

#include "archive/quorum.hpp"
#include "store/receipts/audit.hpp"
#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

// Another program takes all the room that there is just now.
void let_others_fill(SimulatedHost* store) {
  world::SimulatedDisk& disk = store->disk();
  disk.capacity_bytes = *disk.capacity_bytes - disk.free_bytes();
}

// Each store gets about a megabyte a window.
void send_large_frames(Rig& rig, Duration span) {
  for (const Instant end = rig.world.now() + span; rig.world.now() < end; rig.world.run_for(100ms)) {
    for (StationId id = 3; id < Rig::station_count; ++id) {
      SampleFrame frame = rig.station(id).frame(rig.slot_now());
      while (frame.frame.size() < 6000) Writer(frame.frame)(rig.world.random().below(UINT64_MAX));
      rig.offer(0, frame);
    }
  }
}

void expect_all_that_was_saved(Rig& rig) {
  const std::set<Rig::Identity> saved = rig.saved();
  EXPECT_TRUE(std::ranges::includes(rig.read_all().frames, saved));
}

void fill_and_shorten(std::uint64_t seed) {
  Rig rig(seed, sample_site(Rig::station_count), Rig::Summarizing::running);
  world::Random& random = rig.world.random();
  for (SimulatedHost* store : rig.stores) store->disk().capacity_bytes = 28 << 20;
  send_large_frames(rig, random.between(100s, 150s));
  for (SimulatedHost* store : rig.stores) {
    EXPECT_GT(store->disk().free_bytes(), 1U << 20) << "no room is left for a site change";
  }
  // On a machine with no idle time, the summaries may be far behind.
  const bool is_machine_busy = random.chance(0.5);
  for (int round = 0; round < 4; ++round) {
    const double share_filled = random.pick<double>({0.5, 1}),
                 share_restarted = random.pick<double>({0, 0.4, 1});
    for (SimulatedHost* store : rig.stores) {
      if (random.chance(share_filled)) let_others_fill(store);
    }
    send_large_frames(rig, random.between(100ms, 8s));
    for (SimulatedHost* store : rig.stores) {
      if (!random.chance(share_restarted)) continue;
      random.chance(0.5) ? store->shut_down() : store->cut_power();
      if (random.chance(0.5)) let_others_fill(store);
      store->start();
    }
    rig.world.run_for(random.between(1s, 20s));
    expect_all_that_was_saved(rig);
  }
  std::ranges::for_each(rig.stores, let_others_fill);
  rig.change_site([&](site::Site& site) {
    site.settings.retention = 20s;
    if (random.chance(0.7)) site.settings.summary_retention = 0s;
  });
  for (SimulatedHost* store : rig.stores) {
    if (!is_machine_busy || !rig.site->settings.summary_retention) continue;
    store->shut_down();
    store->starved_worker = "summaries";
    store->start();
  }
  for (int second = 0; second < 60; ++second, rig.flow(1s, 60)) renew_accounts(rig);
  EXPECT_TRUE(rig.wait_for("accepting") && rig.wait_for("caught_up") && rig.wait_for("three_copies"))
      << rig.describe_stores();
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now() + 1)), Outcome::saved);
}

TEST(FullDisks, RecoverOnceRetentionIsShortenedAndDropNothingUntilThen) {
  for (std::uint64_t seed = 1; seed <= seed_count(2); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    fill_and_shorten(seed);
  }
}

// Three stores have a saved frame, and each has another that reached no other store before the disks filled.
TEST(FullDisks, NeedNoRepairToSettleAReceiptOnceAllFiveHaveCounted) {
  const auto site = std::make_shared<const site::Site>(sample_site(Rig::station_count));
  constexpr archive::Window window = 100;
  constexpr StationId station = 3;
  const std::size_t shard = site->shard_of(station);
  const std::vector<NodeId>& members = site->shards[shard].stores;
  for (const std::size_t counted : {4, 5}) {
    store::Audit audit{site, {window, window + 1}};
    audit.shards.resize(site->shards.size());
    audit.shards[shard].is_own = true;
    for (std::size_t place = 0; place < counted; ++place) {
      audit.shards[shard].sure.push_back(members[place]);
      archive::Receipts& reply = audit.replies[members[place]];
      archive::SlotCounts counts{};
      counts[0] = counts[1 + place] = 1;
      if (place < archive::copies)
        reply.held.push_back({window, {archive::CountedBlock::of(station, 1 + place, counts)}});
    }
    world::World world(1);
    world::SimulatedDisk disk(world, world.random());
    EXPECT_EQ(audit.conclude(disk).settled[shard].contains(window), counted == members.size());
  }
}

}  // namespace
}  // namespace meridian::testing
