// Whatever becomes of the estimators and their disks, a read that lacks a published estimate says so.

#include <gtest/gtest.h>

#include <random>

#include "base/log.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

struct HistoryTally {
  int with_loss = 0, hiding = 0, assuming = 0, never_whole = 0;  // Seeds.
  int seconds = 0, doubted = 0, needlessly = 0;
};

class DiskStorm {
 public:
  explicit DiskStorm(int seed)
      : seed_(seed), random_(seed), cluster_(seed, Layout{.frames_per_second = 10, .between_zones = 4ms}) {
    EXPECT_TRUE(cluster_.await_ready(10s));
    run_for(18s);
    from_ = cluster_.present();
    replicas_ = cluster_.with(Role::estimator);
  }

  // Those that are struck share their fate, as in one room.
  void strike_alike(std::size_t at_once) {
    for (int step = 0; step < 6; ++step) {
      set_stores_away((seed_ + step / 3) % 4 != 0);
      run_for(1ms * (random_() % 9000));
      const std::span struck = draw(at_once);
      const auto how = random_() % 3, disks = random_() % 4;
      for (SimulatedHost* replica : struck) stop(*replica, how);
      run_for(100ms);
      for (SimulatedHost* replica : struck) treat_disk(*replica, disks);
      run_for(1ms * (random_() % 4000));
      for (SimulatedHost* replica : struck) replica->start();
      run_for(5s);
    }
  }

  // Each has a fate of its own, faults follow each other closely, and late frames keep old timestamps open.
  void strike_apart() {
    cluster_.with(Role::station)[2]->lag = 1ms * (random_() % 9000);
    for (int step = 0; step < 8; ++step) {
      set_stores_away(random_() % 4 != 0);
      run_for(1ms * (random_() % 7000));
      const std::span struck = draw(5);
      const bool is_orderly = random_() % 3 == 0;
      for (SimulatedHost* replica : struck) {
        if (replica->running()) stop(*replica, is_orderly ? 0 : random_() % 3);
        run_for(1ms * (random_() % 300));
      }
      run_for(100ms);
      for (SimulatedHost* replica : struck) {
        treat_disk(*replica, random_() % 6);
        if (random_() % 4 == 0) spoil_spool(replica->disk());
        replica->disk().full = random_() % 8 == 0;
      }
      run_for(1ms * (random_() % 6000));
      for (SimulatedHost* replica : replicas_) {
        if (!replica->running() && random_() % 6 != 0) replica->start();
      }
      run_for(1ms * (random_() % 6000));
    }
  }

  void recover_and_judge(HistoryTally& tally) {
    const Slot until = cluster_.present();
    for (SimulatedHost* host : cluster_.nodes()) {
      host->disk().full = false;
      if (!host->running()) host->start();
    }
    run_for(45s);
    bool has_loss = false, hides = false, assumes = false;
    for (Slot second = from_; second < until; second += 10) {
      const auto [lacks, said] = read({second, second + 10});
      ++tally.seconds;
      tally.doubted += !said.complete();
      tally.needlessly += !said.complete() && !lacks;
      has_loss |= lacks;
      if (lacks && said.complete()) (said.assumptions.empty() ? hides : assumes) = true;
    }
    const bool is_whole_again = read({cluster_.present() - 100, cluster_.present() - 30}).second.complete();
    tally.with_loss += has_loss;
    tally.hiding += hides;
    tally.assuming += assumes;
    tally.never_whole += !is_whole_again;
    EXPECT_FALSE(hides) << "seed " << seed_;
    EXPECT_TRUE(is_whole_again) << "seed " << seed_;
    EXPECT_EQ(cluster_.audit.violations, std::vector<std::string>{}) << "seed " << seed_;
  }

 private:
  void run_for(Duration span) { cluster_.world.run_for(span); }

  void set_stores_away(bool are_away) {
    for (SimulatedHost* store : cluster_.with(Role::store)) {
      if (store->running() == are_away) are_away ? store->shut_down() : store->start();
    }
  }

  std::span<SimulatedHost*> draw(std::size_t most) {
    std::shuffle(replicas_.begin(), replicas_.end(), random_);
    return std::span(replicas_).first(1 + random_() % most);
  }

  static void stop(SimulatedHost& replica, std::uint64_t how) {
    how == 0 ? replica.shut_down() : how == 1 ? replica.kill() : replica.cut_power();
  }

  // It is emptied (0), put back to its last snapshot (1), or kept, and a snapshot taken.
  void treat_disk(SimulatedHost& replica, std::uint64_t how) {
    if (how == 0 || (how == 1 && snapshots_.contains(&replica))) {
      replica.cut_power();
      how == 0 ? replica.disk().restore({}) : snapshots_[&replica]();
    } else {
      snapshots_[&replica] = replica.disk().snapshot();
    }
  }

  // As a careless copy leaves it.
  void spoil_spool(SimulatedDisk& disk) {
    SimulatedDisk::Image image = disk.image();
    const bool cuts_short = random_() % 2 == 0;
    for (auto& [name, content] : image) {
      if (name.ends_with(".unsaved")) content.resize(content.size() / 2);
    }
    if (!cuts_short) std::erase_if(image, [](const auto& file) { return file.first.ends_with(".unsaved"); });
    disk.restore(image);
  }

  // Whether it lacks an estimate that was published, and what it says.
  std::pair<bool, archive::Completeness> read(archive::SlotRange range) {
    std::set<agreement::Key> lacking;
    for (const auto& [key, estimate] : cluster_.audit.estimates) {
      if (range.contains(key.slot)) lacking.insert(key);
    }
    archive::Completeness said = cluster_.reader().read_estimates(
        range, [&](Slot slot, std::uint32_t version, ByteView) { lacking.erase({slot, version}); });
    return {!lacking.empty(), std::move(said)};
  }

  int seed_;
  std::mt19937_64 random_;
  Cluster cluster_;
  Slot from_ = 0;
  std::vector<SimulatedHost*> replicas_;
  std::map<SimulatedHost*, std::function<void()>> snapshots_;
};

HistoryTally run_storms(const std::function<void(DiskStorm&)>& strike) {
  log::configure("test", log::Level::silent);
  const char* seeds = std::getenv("MERIDIAN_SEEDS");
  HistoryTally tally;
  for (int seed = 1; seed <= (seeds != nullptr ? std::stoi(seeds) : 4); ++seed) {
    DiskStorm storm(seed);
    strike(storm);
    storm.recover_and_judge(tally);
  }
  fmt::print(
      "seeds with a loss {}, hiding one {}, naming the assumption that failed {}, never whole again {}; "
      "of {} s, {} doubted, {} needlessly\n",
      tally.with_loss, tally.hiding, tally.assuming, tally.never_whole, tally.seconds, tally.doubted,
      tally.needlessly);
  return tally;
}

TEST(HiddenLosses, NoneThoughUpToFiveEstimatorsShareEachFault) {
  run_storms([](DiskStorm& storm) { storm.strike_alike(5); });
}

TEST(HiddenLosses, NoneThoughUpToTwoEstimatorsShareEachFault) {
  EXPECT_EQ(run_storms([](DiskStorm& storm) { storm.strike_alike(2); }).assuming, 0);
}

TEST(HiddenLosses, NoneThoughEachEstimatorHasFaultsOfItsOwn) {
  run_storms([](DiskStorm& storm) { storm.strike_apart(); });
}

}  // namespace
}  // namespace meridian::world
