// An estimate's switching state follows from its timestamp and the saved reports, or the estimate says that
// it may not.

#include <gtest/gtest.h>

#include <bit>

#include "base/log.hpp"
#include "logbook/report_timeline.hpp"
#include "switching/points.hpp"
#include "wire/estimate_record.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

// The reports count in a Gray code, so an estimate's state tells how many it has. One bit splits a bus.
class CountingFeed {
 public:
  static constexpr int bits = 8, splitting_bit = 3;

  CountingFeed(std::uint64_t seed, Duration latency)
      : cluster(seed, {.frames_per_second = 60, .stations = bits, .substations = true}), random(seed) {
    log::configure("test", log::Level::silent);
    cluster.world.network.within_zone = cluster.world.network.between_zones = latency;
    EXPECT_TRUE(cluster.await_ready(10s));
    give(point_of(0).id, point_of(0).modelled);
    cluster.world.run_for(3s);
    first_ = cluster.present();
  }

  void report_for(Duration span) {
    for (const Instant end = cluster.world.now() + span; cluster.world.now() < end;) {
      const auto count = static_cast<unsigned>(stamps_.size()) + 1;
      ASSERT_LT(count, 1U << bits);
      const int bit = std::countr_zero(count);
      const bool departs = ((count ^ count >> 1) >> bit & 1) != 0;
      stamps_.push_back(give(point_of(bit).id, departs != (point_of(bit).modelled != 0) ? 1 : 0));
      cluster.world.run_for(random.between(10ms, 200ms));
    }
  }

  // As a gateway does when its link is back.
  void offer_again(SimulatedHost& store) const {
    for (const auto& [point, put] : last_puts_) Cluster::tell_node(store, put);
  }

  void forget_estimates() { first_ = cluster.present(); }

  struct Estimate {
    std::ptrdiff_t has = 0, due = 0, long_due = 0;  // Counts of reports.
    bool is_marked = false;
  };
  // The first versions, in their order.
  std::vector<Estimate> finish() {
    cluster.world.run_for(2s);
    const Slot until = cluster.present();
    cluster.world.run_for(3s);
    std::vector<Estimate> estimates;
    cluster.reader().read_estimates({first_, until}, [&](Slot slot, std::uint32_t version, ByteView bytes) {
      if (version > 1) return;
      const wire::EstimateRecord record = wire::decode_without_buses(bytes);
      const Instant time = cluster.site->settings.rate.time_of(slot);
      estimates.push_back({count_in(record.switched.state()),
                           std::ranges::upper_bound(stamps_, time) - stamps_.begin(),
                           std::ranges::upper_bound(stamps_, time - 2500ms) - stamps_.begin(),
                           std::ranges::count(record.findings, estimation::Reason::model_unconfirmed,
                                              &wire::FindingRecord::reason) > 0});
    });
    EXPECT_GT(std::ssize(estimates), (until - first_) * 98 / 100);
    EXPECT_EQ(estimates.back().has, std::ssize(stamps_));
    EXPECT_FALSE(estimates.back().is_marked);
    return estimates;
  }

  std::vector<SimulatedHost*> some(Role role, std::size_t count) {
    std::vector<SimulatedHost*> hosts = cluster.with(role);
    while (hosts.size() > count) hosts.erase(hosts.begin() + random.below(std::ssize(hosts)));
    return hosts;
  }

  Cluster cluster;
  Random random;

 private:
  [[nodiscard]] switching::Point point_of(int bit) const {
    const grid::Network& network = cluster.site->model_at(0)->network;
    const auto last_switch = static_cast<std::int32_t>(network.equipment->switches.size()) - 1;
    return bit == splitting_bit ? point_at(network, switching::Kind::switch_, last_switch)
                                : point_at(network, switching::Kind::branch, bit);
  }

  Instant give(switching::PointId point, float value) {
    logbook::Entry entry = logbook::entries_of({{point, cluster.world.now(), value}}).front();
    entry.updated = logbook::holding_time_for(cluster.world.now());
    const Bytes& put = last_puts_[point] = encode(logbook::Put{1, entry, logbook::Volume::switching});
    for (SimulatedHost* store : cluster.with(Role::store)) Cluster::tell_node(*store, put);
    return entry.updated;
  }

  static std::ptrdiff_t count_in(const grid::SwitchingState& state) {
    std::ptrdiff_t count = 0;
    for (const grid::Position& position : state.positions())
      count ^= (2 << (position.device == grid::Device::switch_ ? splitting_bit : position.index)) - 1;
    return count;
  }

  Slot first_ = 0;
  std::vector<Instant> stamps_;
  std::map<switching::PointId, Bytes> last_puts_;
};

// Each kind of fault once, in a drawn order, and each at that many machines.
void report_through_faults(CountingFeed& feed, std::size_t machines) {
  enum Fault : std::uint8_t {
    frozen,
    cut_off,
    restarted,
    slow_splits,
    slow_disks,
    frozen_stores,
    restarted_stores
  };
  std::vector faults{frozen,     frozen,        cut_off,          slow_splits,
                     slow_disks, frozen_stores, restarted_stores, restarted};
  // An estimator that restarts sits out for seconds, so that comes last.
  for (std::size_t next = 0; next + 1 < faults.size(); ++next)
    std::swap(faults[next], faults[feed.random.below(static_cast<std::int64_t>(next) + 1)]);
  for (const Fault fault : faults) {
    // With three estimators gone, there are no estimates to judge.
    const std::size_t count = fault == frozen || fault == restarted ? 2 : machines;
    const auto hosts = feed.some(fault >= slow_disks ? Role::store : Role::estimator, count);
    for (SimulatedHost* host : hosts) {
      if (fault == frozen || fault == frozen_stores) host->freeze();
      if (fault == restarted || fault == restarted_stores) host->kill();
      if (fault == slow_splits) host->job_times["splits"] = 900ms;
      if (fault == slow_disks) host->disk().sync_time = 600ms;
      for (const SimulatedHost* store : feed.cluster.with(Role::store)) {
        if (fault == cut_off) feed.cluster.world.cut(*store, *host);
      }
    }
    feed.report_for(feed.random.between(200ms, 1400ms));
    feed.cluster.world.mend_all();
    for (SimulatedHost* host : hosts) {
      host->running() ? host->thaw() : host->start();
      if (fault == restarted_stores) feed.offer_again(*host);
      host->job_times.erase("splits");
      host->disk().sync_time = 2ms;
    }
    feed.report_for(fault == restarted ? 5s : 1s);
    feed.cluster.world.run_for(1s);
  }
}

struct SwitchingOrder : ::testing::TestWithParam<int> {
  CountingFeed feed{static_cast<std::uint64_t>(GetParam()), GetParam() % 2 == 0 ? 1ms : 15ms};
};

void expect_exactly_the_due_reports(CountingFeed& feed) {
  std::ptrdiff_t last = 0, reversals = 0, inexact = 0, marked = 0;
  for (const CountingFeed::Estimate& estimate : feed.finish()) {
    reversals += estimate.has < std::exchange(last, estimate.has);
    inexact += estimate.has != estimate.due;
    marked += estimate.is_marked;
  }
  EXPECT_EQ(reversals, 0);
  EXPECT_EQ(inexact, 0);
  EXPECT_EQ(marked, 0);
}

TEST_P(SwitchingOrder, EveryEstimateHasExactlyTheReportsThatAreDueWhileTwoMachinesFail) {
  report_through_faults(feed, 2);
  expect_exactly_the_due_reports(feed);
}

TEST_P(SwitchingOrder, ReplicasThatSleptThroughASplitServeItThoughTheirLinksComeBackOneByOne) {
  for (int count = 1; count < 1 << CountingFeed::splitting_bit; ++count) feed.report_for(1ms);
  const std::vector<SimulatedHost*> sleepers = feed.some(Role::estimator, 2);
  for (SimulatedHost* sleeper : sleepers) sleeper->freeze();
  // Too briefly for their models' confirmation to lapse.
  const Instant thaw = feed.cluster.world.now() + 1200ms;
  feed.report_for(1ms);
  feed.cluster.world.run_for(thaw - feed.cluster.world.now());
  const SimulatedHost* unheard = *std::ranges::find_if(
      feed.cluster.with(Role::estimator), [](const SimulatedHost* host) { return host->responsive(); });
  for (SimulatedHost* sleeper : sleepers) {
    feed.cluster.world.cut(*sleeper, *unheard);
    feed.cluster.world.cut(*unheard, *sleeper);
    sleeper->job_times["splits"] = 900ms;
    sleeper->thaw();
  }
  feed.cluster.world.run_for(2s);
  feed.cluster.world.mend_all();
  expect_exactly_the_due_reports(feed);
}

TEST_P(SwitchingOrder, AReplicaThatRestartsAfterAllStoresLostReportsHasThemToo) {
  const std::vector<SimulatedHost*>& stores = feed.cluster.with(Role::store);
  std::vector<SimulatedDisk::Image> images;
  images.reserve(stores.size());
  for (SimulatedHost* store : stores) images.push_back(store->disk().image());
  feed.report_for(2s);
  feed.cluster.world.run_for(2s);
  for (SimulatedHost* store : stores) store->kill();
  for (std::size_t index = 0; index < stores.size(); ++index) {
    stores[index]->disk().restore(GetParam() < 4 ? images[index] : SimulatedDisk::Image{});
    stores[index]->start();
  }
  feed.cluster.world.run_for(5s);
  feed.forget_estimates();
  SimulatedHost& replica = *feed.some(Role::estimator, 1).front();
  replica.kill();
  replica.start();
  feed.cluster.world.run_for(7s);
  expect_exactly_the_due_reports(feed);
}

TEST_P(SwitchingOrder, NoUnmarkedEstimateGoesBackOrLacksAnOldReportWhileMostMachinesFail) {
  report_through_faults(feed, 3 + GetParam() % 3);
  std::ptrdiff_t last = 0, reversals = 0, early = 0, late = 0;
  for (const CountingFeed::Estimate& estimate : feed.finish()) {
    if (estimate.is_marked) continue;
    early += estimate.has > estimate.due;
    reversals += estimate.has < std::exchange(last, estimate.has);
    late += estimate.has < estimate.long_due;
  }
  EXPECT_EQ(reversals, 0);
  EXPECT_EQ(early, 0);
  EXPECT_EQ(late, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SwitchingOrder, ::testing::Values(2, 3, 4, 11));

}  // namespace
}  // namespace meridian::world
