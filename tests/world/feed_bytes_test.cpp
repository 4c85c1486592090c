// Lateness must not add bytes to the links that may have caused it. See journal/asking-by-slot.md.

#include <gtest/gtest.h>

#include <ranges>

#include "base/log.hpp"
#include "wire/frame_feed.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

// A cell whose solves are as long as a large one's, with real crossings between its machines.
class FeedBytes : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr double multiple_max = 1.25;  // Of the bytes in calm.
  static constexpr Duration span = 6s;

  void SetUp() override {
    log::configure("world", log::Level::silent);
    world.network.within_zone = 2ms;
    ASSERT_TRUE(cluster.await_ready(20s));
    world.run_for(3s);
    world.on_send = [this](const SimulatedHost& from, node::Peer to, ByteView message) {
      if (from.peer().role == Role::concentrator && to.role == Role::estimator &&
          wire::is_feed_batch(message))
        sent += static_cast<double>(wire::read_feed_batch(message).records.size());
    };
    world.traffic = {};
    world.run_for(2s);
    due_a_second = std::exchange(sent, 0) / 2;
    calm = world.traffic;
  }

  // One machine after another stands still, as on a host that is short of cores.
  void stall_at_random(const std::vector<SimulatedHost*>& hosts, Duration longest) {
    for (const Instant end = world.now() + span; world.now() < end;) {
      SimulatedHost& host = *hosts[world.random().below(hosts.size())];
      host.freeze();
      world.after(world.random().between(longest / 4, longest), [&host] { host.thaw(); });
      world.run_for(world.random().between(10ms, 150ms));
    }
  }

  void limit_concentrators(double share_of_need) {
    for (SimulatedHost* host : cluster.with(Role::concentrator))
      host->bytes_per_second = share_of_need * calm.bytes[host->peer()].second / 2;
  }

  void expect_bounded_bytes_and_recovery(const std::function<void()>& trouble) {
    const Instant began = world.now();
    trouble();
    EXPECT_LE(sent / due_a_second / to_seconds(world.now() - began), multiple_max);
    for (SimulatedHost* host : cluster.nodes()) host->lag = 0us;
    world.run_for(3s);
    const Slot from = cluster.present();
    world.run_for(2s);
    cluster.expect_no_skips(0, from);
    EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
  }

  Cluster cluster{GetParam(),
                  {.frames_per_second = 60,
                   .between_zones = 2ms,
                   .solve_time = 20ms,
                   .stations = 24,
                   .concentrators = 6}};
  World& world = cluster.world;
  double sent = 0, due_a_second = 0;
  Traffic calm;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FeedBytes, ::testing::Range<std::uint64_t>(1, 4));

TEST_P(FeedBytes, StayBoundedWhileEstimatorsStall) {
  expect_bounded_bytes_and_recovery([&] { stall_at_random(cluster.with(Role::estimator), 140ms); });
}

TEST_P(FeedBytes, StayBoundedWhileConcentratorsStall) {
  expect_bounded_bytes_and_recovery([&] { stall_at_random(cluster.with(Role::concentrator), 200ms); });
}

TEST_P(FeedBytes, StayBoundedWhileHalfTheConcentratorsAreLate) {
  expect_bounded_bytes_and_recovery([&] {
    for (SimulatedHost* host : cluster.with(Role::concentrator) | std::views::take(3)) host->lag = 35ms;
    world.run_for(span);
  });
}

// The links stay that narrow afterwards. With less room, stations that move fill some of them for good.
TEST_P(FeedBytes, StayBoundedOnLinksWithHalfToSpare) {
  limit_concentrators(1.5);
  expect_bounded_bytes_and_recovery([&] { stall_at_random(cluster.with(Role::estimator), 140ms); });
}

}  // namespace
}  // namespace meridian::world
