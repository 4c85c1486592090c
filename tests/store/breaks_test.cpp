// No disk can show that it is the latest. So nothing passes for complete across a joint stop of the stores
// without saying what that assumes.

#include "store/rig.hpp"
#include "support/files.hpp"

namespace meridian::testing {
namespace {

// Its stations send seldom, so that every read lacks a due frame, as that of a real fleet does.
class StoppingSite {
 public:
  explicit StoppingSite(std::uint64_t seed) : rig(seed, site_in(folder_.path())) {
    machines.insert(machines.end(), rig.estimators.begin(), rig.estimators.end());
    start_all();
    rig.world.run_for(10s);
    began = rig.slot_now();
  }

  void start_all() {
    for (SimulatedHost* host : machines)
      rig.world.after(rig.world.random().between(0ms, 2s), [host] { host->start(); });
    rig.world.run_for(3s);
    ASSERT_TRUE(rig.wait_for("caught_up"));
  }
  void save_for(Duration span) {
    rig.flow(span, 30);
    ASSERT_TRUE(rig.wait_all_saved());
  }
  // Calling the result puts back every machine.
  std::function<void()> snapshot_all() {
    std::vector<std::function<void()>> snapshots;
    snapshots.reserve(machines.size());
    for (SimulatedHost* host : machines) snapshots.push_back(host->disk().snapshot());
    return [snapshots] {
      for (const auto& put_back : snapshots) put_back();
    };
  }
  void reinstall_all() {
    std::ranges::for_each(machines, Rig::destroy);
    for (const auto& file : std::filesystem::directory_iterator(folder_.path()))
      std::filesystem::remove(file);
  }

  archive::Completeness read(Slot from, Slot until) {
    return reader_->read_frames({from, until}, {}, [](auto) {});
  }
  std::set<Slot> lost_slots() {
    const std::set<Rig::Identity> present = rig.read_all().frames;
    std::set<Slot> slots;
    for (const Rig::Identity& frame : rig.saved()) {
      if (!present.contains(frame)) slots.insert(std::get<Slot>(frame));
    }
    reader_.emplace(rig.site, rig.dial());
    return slots;
  }
  // As a property of the test, for the journal.
  void count_time_in_doubt(int& seconds, int& in_doubt) {
    for (Slot slot = began, end = rig.slot_now(); slot + 60 <= end; slot += 60, ++seconds)
      in_doubt += read(slot, slot + 60).complete() ? 0 : 1;
  }

 private:
  static site::Site site_in(const std::filesystem::path& folder) {
    site::Site site = sample_site(Rig::station_count);
    site.folder = folder;
    return site;
  }

  ScratchFolder folder_;

 public:
  Rig rig;
  std::vector<SimulatedHost*> machines = rig.stores;
  Slot began = 0;

 private:
  std::optional<archive::ArchiveReader> reader_;  // Made anew by `lost_slots`, as restarts break its links.
};

// Machines stop together, and come back on their own disks, on empty ones, or on snapshots of any age. Only
// a snapshot of an orderly stop, or one from before some backfill, may leave a loss to an assumption.
TEST(Breaks, HideNoLossUnderAnyFaultsOfDisks) {
  int seconds = 0, in_doubt = 0;
  for (std::uint64_t seed = 1; seed <= seed_count(6); ++seed) {
    StoppingSite site(seed);
    world::Random& random = site.rig.world.random();
    std::set<Slot> left_to_an_assumption, lost_before;
    for (int round = 0; round < 3; ++round) {
      site.save_for(random.between(5s, 40s));
      const bool is_of_an_orderly_stop = random.chance(0.3);
      if (is_of_an_orderly_stop) std::ranges::for_each(site.machines, &SimulatedHost::shut_down);
      std::map<SimulatedHost*, std::function<void()>> snapshots;
      for (SimulatedHost* host : site.machines) snapshots[host] = host->disk().snapshot();
      if (is_of_an_orderly_stop) site.start_all();
      const Slot backfilled = site.began + static_cast<Slot>(random.below(300));
      if (random.chance(0.3))
        site.rig.offer(0, site.rig.station(3).frame(backfilled), archive::Urgency::backfill);
      site.save_for(random.pick<Duration>({100ms, 1s, 15s}));

      const double share_stopped = random.pick<double>({0.6, 1, 1});
      const double share_put_back = random.pick<double>({0, 0.6, 1, 1});
      for (SimulatedHost* host : site.machines) {
        if (!random.chance(share_stopped)) continue;
        random.chance(0.3) ? host->shut_down() : host->cut_power();
        if (random.chance(share_put_back)) random.chance(0.9) ? snapshots[host]() : Rig::destroy(host);
      }
      if (random.chance(0.1)) site.reinstall_all();
      site.rig.world.run_for(random.pick<Duration>({0s, 20s}));
      // Machines may boot with their clocks behind, until the time service sets them.
      const Duration behind = share_stopped == 1 && (seed + round) % 3 == 0 ? 60s : 0s;
      for (SimulatedHost* host : site.machines) host->step_clock(-behind);
      site.start_all();
      const auto set_clocks = [&, by_a_restart = behind > 0s && random.chance(0.5)] {
        if (by_a_restart) std::ranges::for_each(site.machines, &SimulatedHost::shut_down);
        for (SimulatedHost* host : site.machines) host->step_clock(behind);
        by_a_restart ? site.start_all() : site.rig.world.run_for(200ms);
      };
      const bool reads_first = behind > 0s && random.chance(0.3);
      if (behind > 0s && !reads_first) set_clocks();

      for (const Slot slot : site.lost_slots()) {
        if (lost_before.insert(slot).second && (is_of_an_orderly_stop || slot == backfilled))
          left_to_an_assumption.insert(slot);
        const archive::Completeness read = site.read(slot, slot + 1);
        if (!read.complete() || (!read.assumptions.empty() && left_to_an_assumption.contains(slot))) continue;
        ADD_FAILURE() << "seed " << seed << " hides a loss in round " << round << ", at "
                      << slot - site.began;
        round = 3;
        break;
      }
      if (reads_first) set_clocks();
    }
    site.count_time_in_doubt(seconds, in_doubt);
  }
  RecordProperty("seconds", seconds);
  RecordProperty("seconds_in_doubt", in_doubt);
}

// Any two machines are lost in any way, and any of the others may restart in good order meanwhile.
TEST(Breaks, LeaveNoDoubtAfterOrderlyRestartsAndTheLossOfTwoMachines) {
  int seconds = 0, in_doubt = 0;
  for (std::uint64_t seed = 1; seed <= seed_count(6); ++seed) {
    StoppingSite site(seed);
    world::Random& random = site.rig.world.random();
    bool have_three_run_throughout = true;
    for (int round = 0; round < 3; ++round) {
      const std::set lost{random.below(5), random.below(5)};
      std::map<SimulatedHost*, std::function<void()>> snapshots;
      for (const std::uint64_t machine : lost) {
        for (SimulatedHost* host : {site.rig.stores[machine], site.rig.estimators[machine]})
          snapshots[host] = host->disk().snapshot();
      }
      site.save_for(random.between(1s, 30s));
      const double share_restarted = random.pick<double>({0, 0, 0.5, 1});
      for (SimulatedHost* host : site.machines) {
        if (snapshots.contains(host)) {
          host->cut_power();
          if (random.chance(0.6)) random.chance(0.5) ? snapshots[host]() : Rig::destroy(host);
        } else if (random.chance(share_restarted)) {
          host->shut_down();
          have_three_run_throughout = false;
        }
      }
      site.rig.world.run_for(random.pick<Duration>({0s, 20s}));
      site.start_all();
      EXPECT_TRUE(site.lost_slots().empty()) << seed;
      const archive::Completeness read = site.read(site.began, site.rig.slot_now());
      EXPECT_EQ(read.doubts, std::set<std::string>{}) << seed;
      EXPECT_TRUE(read.assumptions.empty() || !have_three_run_throughout) << seed;
    }
    site.count_time_in_doubt(seconds, in_doubt);
  }
  RecordProperty("seconds", seconds);
  RecordProperty("seconds_in_doubt", in_doubt);
}

TEST(Breaks, DoubtOnlyTheTimeAroundAPowerCutAndOutlastEveryDisk) {
  StoppingSite site(1);
  site.save_for(60s);
  const Slot cut = site.rig.slot_now();
  std::ranges::for_each(site.machines, &SimulatedHost::cut_power);
  site.rig.world.run_for(20s);
  site.start_all();
  const Slot back = site.rig.slot_now();
  site.save_for(20s);
  for (SimulatedHost* store : site.rig.stores) {
    Rig::destroy(store);
    site.start_all();
  }
  ASSERT_TRUE(site.lost_slots().empty());
  EXPECT_FALSE(site.read(cut - 60, cut).complete());
  EXPECT_FALSE(site.read(cut + 600, cut + 660).complete());
  const archive::Completeness before = site.read(site.began, cut - 1500), after = site.read(back, back + 600);
  EXPECT_TRUE(before.complete() && before.assumptions.size() == 1);
  EXPECT_TRUE(after.complete() && after.assumptions.empty());
  EXPECT_TRUE(site.rig.wait_for("three_copies"));
}

// The clocks are set right once the stores have told each other of their starts.
TEST(Breaks, EndWhenTheStoresStartedWhateverTheirClocksSaidThen) {
  for (const Duration error : {-600s, 600s}) {
    StoppingSite site(1);
    site.save_for(20s);
    const Slot cut = site.rig.slot_now();
    std::ranges::for_each(site.machines, &SimulatedHost::cut_power);
    for (SimulatedHost* store : site.rig.stores) {
      store->step_clock(error);
      store->start();
    }
    site.rig.world.run_for(1s);
    for (SimulatedHost* store : site.rig.stores) store->step_clock(-error);
    site.rig.world.run_for(150ms);
    for (SimulatedHost* estimator : site.rig.estimators) estimator->start();
    site.start_all();
    site.save_for(20s);
    ASSERT_TRUE(site.lost_slots().empty());
    EXPECT_FALSE(site.read(cut - 60, cut).complete());
    const archive::Completeness after = site.read(site.rig.slot_now() - 300, site.rig.slot_now());
    EXPECT_TRUE(after.complete() && after.assumptions.empty());
  }
}

// The stores run through the lost time by their slow clocks, and so give it receipts that list nothing.
TEST(Breaks, HideNoLossHoweverLongTheClocksStayBehind) {
  for (const bool is_of_an_orderly_stop : {false, true}) {
    for (const bool replaces_disks : {false, true}) {
      SCOPED_TRACE(fmt::format("orderly {}, new disks {}", is_of_an_orderly_stop, replaces_disks));
      StoppingSite site(1);
      site.save_for(20s);
      if (is_of_an_orderly_stop) std::ranges::for_each(site.machines, &SimulatedHost::shut_down);
      const auto put_back = site.snapshot_all();
      site.start_all();
      site.save_for(15s);
      std::ranges::for_each(site.machines, &SimulatedHost::cut_power);
      put_back();
      const auto expect_no_loss_hidden = [&](std::string_view when) {
        const std::set<Slot> lost = site.lost_slots();
        EXPECT_FALSE(lost.empty());
        const auto is_hidden = [&](Slot slot) {
          const archive::Completeness read = site.read(slot, slot + 1);
          return read.complete() && (read.assumptions.empty() || !is_of_an_orderly_stop);
        };
        EXPECT_EQ(std::ranges::count_if(lost, is_hidden), 0) << when;
      };

      for (SimulatedHost* host : site.machines) host->step_clock(-60s);
      site.start_all();
      expect_no_loss_hidden("at the start");
      for (SimulatedHost* store : site.rig.stores) {
        replaces_disks ? Rig::destroy(store) : store->shut_down();
        site.start_all();
      }
      site.rig.world.run_for(100s);
      expect_no_loss_hidden("after each store has restarted");

      std::ranges::for_each(site.machines, &SimulatedHost::shut_down);
      for (SimulatedHost* host : site.machines) host->step_clock(60s);
      site.start_all();
      expect_no_loss_hidden("once the clocks are set");
      const Slot back = site.rig.slot_now();
      site.save_for(10s);
      expect_no_loss_hidden("once the stations have borne them out");
      const archive::Completeness after = site.read(back, site.rig.slot_now());
      EXPECT_TRUE(after.complete() && after.assumptions.empty());
    }
  }
}

// Otherwise a snapshot from just before the crash would pass for the latest disk.
TEST(Breaks, AreNotMadeOrderlyByAStopThatComesBeforeTheStoresHaveMet) {
  StoppingSite site(1);
  site.save_for(20s);
  const auto put_back = site.snapshot_all();
  site.save_for(100ms);
  std::ranges::for_each(site.machines, &SimulatedHost::cut_power);
  put_back();
  for (SimulatedHost* store : site.rig.stores) {
    store->start();
    site.rig.world.run_for(3s);
    store->shut_down();
  }
  site.start_all();
  const std::set<Slot> lost = site.lost_slots();
  ASSERT_FALSE(lost.empty());
  EXPECT_FALSE(site.read(*lost.begin(), *lost.begin() + 1).complete());
}

}  // namespace
}  // namespace meridian::testing
