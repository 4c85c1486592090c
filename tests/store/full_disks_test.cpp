// Any sequence of full disks recovers once retention is shortened, and until then drops nothing that it has
// acknowledged.

#include "archive/quorum.hpp"
#include "store/receipts/audit.hpp"
#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

using archive::Window;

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

// Each store gets about a megabyte a window. Estimators name what they have yet to save, as real ones do.
class FillingSite {
 public:
  explicit FillingSite(std::uint64_t seed)
      : rig(seed, sample_site(Rig::station_count), Rig::Summarizing::running) {}

  void send_for(Duration span) {
    for (const Instant end = rig.world.now() + span; rig.world.now() < end; run_for(100ms)) {
      for (StationId id = 3; id < Rig::station_count; ++id) {
        SampleFrame frame = rig.station(id).frame(rig.slot_now());
        while (frame.frame.size() < 4000) Writer(frame.frame)(random.below(UINT64_MAX));
        rig.offer(0, frame);
      }
      // Corrections come a little later, and so may go to other stores.
      send_estimate(rig.slot_now(), 1);
      send_estimate(rig.slot_now() - 60, 2);
    }
  }
  void run_for(Duration span) {
    for (const Instant end = rig.world.now() + span; rig.world.now() < end; rig.world.run_for(100ms)) {
      if (std::exchange(ticks_, (ticks_ + 1) % 5) == 0) give_accounts();
    }
  }

  void expect_all_that_was_saved(store::Kind kind) {
    std::set<Rig::Identity> saved = rig.saved();
    if (kind == store::Kind::frames) {
      saved.erase(Rig::Identity{});
      EXPECT_TRUE(std::ranges::includes(rig.read_all().frames, saved));
      return;
    }
    std::set<std::pair<Slot, std::uint32_t>> lacking;
    for (const auto& [slot, version, ticket] : estimates_) {
      if (rig.offered[ticket].outcome == Outcome::saved) lacking.emplace(slot, version);
    }
    rig.reader().read_estimates({0, rig.slot_now()}, [&](Slot slot, std::uint32_t version, ByteView) {
      lacking.erase({slot, version});
    });
    EXPECT_EQ(lacking.size(), 0U);
  }
  [[nodiscard]] Window last_saved_window() const {
    Slot last = 0;
    for (const Rig::Identity& frame : rig.saved()) last = std::max(last, std::get<Slot>(frame));
    return window_of(last);
  }
  // On all running stores together.
  int count_blocks(store::Kind kind, Window until) {
    int count = 0;
    for (SimulatedHost* host : rig.stores) {
      if (!host->running()) continue;
      world::SimulatedDisk disk(rig.world, random);
      disk.restore(host->disk().image());
      store::SegmentStore segment_store(disk, rig.site->shard_map());
      segment_store.open();
      for (const Window window : segment_store.windows(0, until, SIZE_MAX)) {
        for (const archive::BlockInfo& block : segment_store.list(window).blocks)
          count += store::kind_of_stream(block.stream) == kind ? 1 : 0;
      }
    }
    return count;
  }

  Rig rig;
  world::Random& random = rig.world.random();

 private:
  struct SentEstimate {
    Slot slot = 0;
    std::uint32_t version = 0;
    archive::Ticket ticket = 0;
  };

  void send_estimate(Slot slot, std::uint32_t version) {
    wire::EstimateRecord record{.slot = slot, .version = version, .model = rig.site->model_at(slot)->hash};
    record.buses.resize(1);
    while (record.estimator.size() < 3000) record.estimator.push_back(static_cast<char>(random.below(256)));
    estimates_.push_back({slot, version, rig.offered.size()});
    rig.offered.push_back({{}, rig.world.now()});
    SimulatedHost& host = *rig.estimators.back();
    EXPECT_TRUE(Rig::client(host).replicator.add_estimate(host.now(), slot, version,
                                                          std::make_shared<const Bytes>(encode(record)), 0,
                                                          archive::Offer::send, estimates_.back().ticket));
  }
  void give_accounts() {
    archive::SlotSet unsaved;
    for (const auto& [slot, version, ticket] : estimates_) {
      if (!rig.offered[ticket].outcome) unsaved.add({slot, slot + 60});
    }
    archive::DatedAccount account = Rig::lasting_account();
    for (const auto [from, until] : unsaved.spans()) account.overdue.push_back({{from, until}});
    for (SimulatedHost* estimator : std::span(rig.estimators).last(3)) {
      for (const SimulatedHost* store : rig.stores) estimator->send(store->peer(), account);
    }
  }

  std::vector<SentEstimate> estimates_;
  int ticks_ = 0;
};

void fill_disks(FillingSite& site) {
  Rig& rig = site.rig;
  world::Random& random = site.random;
  for (SimulatedHost* store : rig.stores) store->disk().capacity_bytes = (24 + random.below(5)) << 20;
  site.send_for(random.between(100s, 150s));
  site.run_for(5s);
  for (SimulatedHost* store : rig.stores) {
    EXPECT_GT(store->disk().free_bytes(), 1U << 20) << "no room is left for a site change";
  }
  for (std::uint64_t rounds = random.below(5); rounds > 0; --rounds) {
    const double share_filled = random.pick<double>({0.5, 1}),
                 share_restarted = random.pick<double>({0, 0.4, 1});
    for (SimulatedHost* store : rig.stores) {
      if (random.chance(share_filled)) let_others_fill(store);
    }
    site.send_for(random.between(100ms, 8s));
    for (SimulatedHost* store : rig.stores) {
      if (!random.chance(share_restarted)) continue;
      random.chance(0.5) ? store->shut_down() : store->cut_power();
      if (random.chance(0.5)) let_others_fill(store);
      store->start();
    }
    site.run_for(random.between(1s, 20s));
    for (const store::Kind kind : store::kinds) site.expect_all_that_was_saved(kind);
  }
  std::ranges::for_each(rig.stores, let_others_fill);
}

void restart_all(Rig& rig, bool has_idle_time) {
  for (SimulatedHost* store : rig.stores) {
    store->shut_down();
    store->starved_worker = has_idle_time ? "" : "summaries";
    store->start();
  }
}

void fill_with_both_kinds_and_shorten(std::uint64_t seed) {
  FillingSite site(seed);
  Rig& rig = site.rig;
  // No summary is then made before room depends on it.
  const bool is_machine_busy = site.random.chance(0.5);
  if (is_machine_busy) restart_all(rig, false);
  fill_disks(site);

  const store::ByKind<bool> goes{seed % 3 != 1, seed % 3 != 2};
  const Window filled_before = site.last_saved_window() + 1;
  rig.change_site([&](site::Site& changed) {
    changed.settings.retention = goes.frames ? 20s : 0s;
    if (goes.estimates != goes.frames) changed.settings.estimate_retention = goes.estimates ? 20s : 0s;
    if (site.random.chance(0.7)) changed.settings.summary_retention = 0s;
  });
  const bool stays_busy =
      is_machine_busy && goes.frames && goes.estimates && rig.site->settings.summary_retention;
  if (is_machine_busy) restart_all(rig, !stays_busy);
  if (rig.wait_for("caught_up", 0s) && site.random.chance(0.5)) site.random.pick(rig.stores)->kill();
  for (int second = 0; second < 120; ++second, site.run_for(500ms)) rig.flow(500ms, 60);
  for (const store::Kind kind : store::kinds) {
    if (!goes[kind]) {
      site.expect_all_that_was_saved(kind);
    } else if (!stays_busy) {
      // What has waited for room comes now, and must be deleted in its turn.
      for (int wait = 0; wait < 20 && site.count_blocks(kind, filled_before) > 0; ++wait) site.run_for(5s);
      EXPECT_EQ(site.count_blocks(kind, filled_before), 0) << rig.describe_stores();
    }
  }
  // What waits of a kind that stays may fill the room again.
  if (!goes.frames || !goes.estimates) return;
  EXPECT_TRUE(rig.wait_for("accepting") && rig.wait_for("caught_up") && rig.wait_for("three_copies"))
      << rig.describe_stores();
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now() + 1)), Outcome::saved);
}

TEST(FullDisks, DeleteEitherKindOnceItsTimeIsShortenedAndKeepAllOfTheOther) {
  for (std::uint64_t seed = 1; seed <= seed_count(3); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    fill_with_both_kinds_and_shorten(seed);
  }
}

// The writers pause soon after the stores have filled, so what waits takes less room than either kind frees.
void fill_and_shorten_one_kind(std::uint64_t seed, store::Kind goes) {
  FillingSite site(seed);
  Rig& rig = site.rig;
  const auto accepts = [](const SimulatedHost* store) { return Rig::status(store)["accepting"] == true; };
  for (SimulatedHost* store : rig.stores) store->disk().capacity_bytes = 28 << 20;
  for (int second = 0; second < 300 && std::ranges::count_if(rig.stores, accepts) >= 3; ++second)
    site.send_for(1s);
  std::ranges::for_each(rig.stores, let_others_fill);
  site.send_for(3s);
  const archive::Ticket waiting = rig.offer(0, rig.station(3).frame(rig.slot_now() + 1));
  site.run_for(20s);
  ASSERT_NE(rig.offered[waiting].outcome, Outcome::saved);

  const bool frames_go = goes == store::Kind::frames;
  rig.change_site([&](site::Site& changed) {
    changed.settings.retention = frames_go ? 20s : 0s;
    changed.settings.estimate_retention = frames_go ? 0s : 20s;
  });
  for (int second = 0; second < 60; ++second, site.run_for(500ms)) rig.flow(500ms, 60);
  EXPECT_TRUE(rig.wait_for("accepting") && rig.wait_for("caught_up") && rig.wait_for("three_copies"))
      << rig.describe_stores();
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now() + 1)), Outcome::saved);
  site.expect_all_that_was_saved(frames_go ? store::Kind::estimates : store::Kind::frames);
}

TEST(FullDisks, TakeWritesAgainOnceOneKindsTimeIsShortened) {
  for (std::uint64_t seed = 1; seed <= seed_count(1); ++seed) {
    for (const store::Kind goes : store::kinds) {
      SCOPED_TRACE(fmt::format("seed {}, {} go", seed, goes == store::Kind::frames ? "frames" : "estimates"));
      fill_and_shorten_one_kind(seed, goes);
    }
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
