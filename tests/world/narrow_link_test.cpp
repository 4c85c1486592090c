// A subscriber whose link is too narrow for all that it asks for.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

class NarrowLink : public ::testing::Test {
 protected:
  void SetUp() override {
    log::configure("world", log::Level::silent);
    ASSERT_TRUE(cluster.await_ready(20s));
    cluster.world.run_for(1s);
    cluster.world.traffic = {};
    cluster.world.run_for(1s);
    needed = cluster.world.traffic.bytes[subscriber.peer()].first;
  }

  // Of the timestamps of this span. No estimate may be late.
  double share_delivered(Duration span) {
    const Slot from = cluster.present();
    cluster.world.run_for(span);
    const Slot until = cluster.present() - 20;
    int estimates = 0, late = 0;
    for (const auto& [slot, record] : cluster.watcher(0).first_records) {
      if (slot < from || slot >= until || record.skip_reason) continue;
      ++(record.age <= cluster.layout.deadline ? estimates : late);
    }
    EXPECT_EQ(late, 0);
    return estimates / static_cast<double>(until - from);
  }

  Cluster cluster{1, {.frames_per_second = 60, .stations = 40}};
  SimulatedHost& subscriber = *cluster.with(Role::viewer).front();
  double needed = 0;  // Bytes a second.
};

TEST_F(NarrowLink, OfHalfTheNeedBringsTwoFifthsOfTheEstimatesInTimeAndAllOnceItWidens) {
  subscriber.bytes_per_second = needed / 2;
  cluster.world.run_for(3s);
  const Slot from = cluster.present();
  EXPECT_GE(share_delivered(4s), 0.4);
  subscriber.bytes_per_second = 2 * needed;
  cluster.world.run_for(1s);
  EXPECT_EQ(share_delivered(2s), 1);
  cluster.expect_no_skips(1, from);
  EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
}

// All its subscribers would lose those timestamps, where they can get them late or from another gateway.
TEST_F(NarrowLink, OfARelayIsNeverShed) {
  subscriber.kill();
  subscriber.credential = {.role = Role::gateway};
  subscriber.start();
  cluster.world.run_for(2s);
  const Slot from = cluster.present();
  subscriber.bytes_per_second = needed * 0.7;
  cluster.world.run_for(4s);
  subscriber.bytes_per_second = 4 * needed;
  cluster.world.run_for(2s);
  for (Slot slot = from; slot < cluster.present() - 20; ++slot)
    ASSERT_EQ(cluster.watcher(0).first_records.at(slot).skip_reason, std::nullopt) << slot - from;
}

TEST_F(NarrowLink, IsNotTakenForOneThatCatchesUpAfterAStall) {
  const Slot from = cluster.present();
  subscriber.bytes_per_second = needed / 20;
  cluster.world.run_for(600ms);
  subscriber.bytes_per_second = 1.3 * needed;
  cluster.world.run_for(4s);
  for (Slot slot = from; slot < cluster.present() - 20; ++slot)
    ASSERT_EQ(cluster.watcher(0).first_records.at(slot).skip_reason, std::nullopt) << slot - from;
}

}  // namespace
}  // namespace meridian::world
