#include "world/machines/simulated_disk.hpp"

#include <gtest/gtest.h>

#include <set>

namespace meridian::world {
namespace {

// What the file "a" can hold after `use`, a wait, and a power cut.
std::set<std::string> outcomes(const std::function<void(SimulatedDisk&)>& use, Duration wait) {
  std::set<std::string> contents;
  for (int seed = 0; seed < 200; ++seed) {
    Scheduler scheduler{Instant{}};
    Random random(seed);
    SimulatedDisk disk(scheduler, random);
    disk.restore({{"a", {'o', 'l'}}});
    use(disk);
    scheduler.run_for(wait);
    disk.cut_power();
    const std::optional<Bytes> content = disk.read_whole("a");
    contents.emplace(content ? as_text(*content) : "missing");
  }
  return contents;
}

using Outcomes = std::set<std::string>;

TEST(SimulatedDisk, KeepsTearsOrDropsAnUnsyncedWrite) {
  EXPECT_EQ(outcomes([](auto& disk) { disk.open("a")->write_at(0, as_bytes("NE")); }, 1s),
            (Outcomes{"ol", "Nl", "NE"}));
}

TEST(SimulatedDisk, ASyncCountsOnlyOnceItHasReturned) {
  const auto write_and_sync = [](SimulatedDisk& disk) {
    disk.open("a")->write_at(0, as_bytes("NE"));
    disk.open("a")->sync();
  };
  EXPECT_EQ(outcomes(write_and_sync, 1s), Outcomes{"NE"});
  EXPECT_EQ(outcomes(write_and_sync, 100us), (Outcomes{"ol", "Nl", "NE"}));
}

TEST(SimulatedDisk, AFailedSyncLosesItsWritesForGood) {
  const auto fail_then_succeed = [](SimulatedDisk& disk) {
    disk.open("a")->write_at(0, as_bytes("NE"));
    disk.sync_failure_chance = 1;
    EXPECT_THROW(disk.open("a")->sync(), DiskError);
    disk.sync_failure_chance = 0;
    disk.open("a")->sync();
  };
  EXPECT_EQ(outcomes(fail_then_succeed, 1s), Outcomes{"ol"});
}

TEST(SimulatedDisk, AnUnsyncedNameMayComeBack) {
  EXPECT_EQ(outcomes([](auto& disk) { disk.remove("a"); }, 1s), (Outcomes{"ol", "missing"}));
  EXPECT_EQ(outcomes([](auto& disk) { disk.replace_whole("a", as_bytes("NEW")); }, 2ms),
            (Outcomes{"ol", "NEW"}));
}

}  // namespace
}  // namespace meridian::world
