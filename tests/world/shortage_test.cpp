// Overload must not feed itself: whatever is short, nobody answers by sending more.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "support/known.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

using Rates = std::map<std::string, double>;  // For each timestamp, by route.

// Every node shares one processor, as on a trial site.
class Shortage : public ::testing::Test {
 protected:
  static constexpr int stations = 12;
  // Stores seal and compare once in each window, so every count is over a whole one.
  static constexpr Duration window = 8533ms;
  static constexpr Duration pause_span = 3s;
  static constexpr double summary_messages_max = 3;  // For each timestamp, in calm and in every shortage.

  explicit Shortage(std::uint64_t seed = 1)
      : cluster_(seed, {.frames_per_second = 60, .stations = stations, .concentrators = 4}) {}

  void SetUp() override {
    log::configure("world", log::Level::silent);
    ASSERT_TRUE(cluster_.await_ready(10s));
    for (SimulatedHost* host : cluster_.nodes()) host->processor = &processor_;
    cluster_.world.run_for(1s);
    const double used_before_s = processor_.used_s();
    calm_ = rates_over(window);
    cores_needed_ = (processor_.used_s() - used_before_s) / to_seconds(window);
    cluster_.expect_no_skips(0, cluster_.present() - 200);
    ASSERT_EQ(cluster_.audit.violations, std::vector<std::string>{});
  }

  Rates rates_over(Duration span, const std::function<void()>& first = [] {}) {
    cluster_.world.traffic = {};
    const Slot from = cluster_.present();
    first();
    cluster_.world.run_for(span);
    const auto slots = static_cast<double>(cluster_.present() - from);
    EXPECT_LE(cluster_.world.traffic.of_summaries / slots, summary_messages_max);
    Rates rates{{"handshakes", cluster_.world.traffic.handshakes / slots}};
    for (const auto& [route, count] : cluster_.world.traffic.messages)
      rates[fmt::format("{} to {}", to_string(route.first), to_string(route.second))] = count / slots;
    return rates;
  }

  // Rare routes get a message in ten timestamps for chance.
  void expect_no_rise(const Rates& rates) {
    PROMISE();
    for (const auto& [route, rate] : rates) EXPECT_LE(rate, 1.1 * calm_[route] + 0.1) << route;
  }

  // It is a known issue that stores repair after these shortages. This keeps the other routes under test, and
  // that one from getting worse.
  void tolerate_repair() { calm_["store to store"] *= 1.35; }

  // The shortage must have cost only time.
  void expect_recovery() {
    cluster_.world.run_for(2s);
    const Slot normal = cluster_.present();
    cluster_.world.run_for(2s);
    cluster_.expect_no_skips(0, normal);
    const auto is_saved = [&](const auto& frame) {
      return frame.first.second >= normal || cluster_.audit.acknowledged.contains(frame.first);
    };
    for (int second = 0; second < 30 && !std::ranges::all_of(cluster_.audit.sent, is_saved); ++second)
      cluster_.world.run_for(1s);
    EXPECT_TRUE(std::ranges::all_of(cluster_.audit.sent, is_saved));
    cluster_.expect_archive_whole(normal);
    EXPECT_EQ(cluster_.audit.violations, std::vector<std::string>{});
  }

  void run_short_of_cores(double share) {
    processor_.set_cores(share * cores_needed_);
    expect_no_rise(rates_over(window));
    processor_.set_cores(64);
    expect_recovery();
  }

  // Each machine of the role gets two thirds of what it used in its busier direction.
  void throttle(Role role) {
    for (SimulatedHost* host : cluster_.with(role)) {
      const auto [in, out] = cluster_.world.traffic.bytes[host->peer()];
      host->bytes_per_second = std::max(in, out) / to_seconds(window) * 2 / 3;
    }
    expect_no_rise(rates_over(window));
    for (SimulatedHost* host : cluster_.with(role)) host->bytes_per_second = 0;
    expect_recovery();
  }

  // A frame that was turned away in a pause must come once more.
  void allow_one_resend() {
    calm_["station to concentrator"] *= 1 + to_seconds(pause_span) / to_seconds(window);
  }

  // What was held up comes afterwards, so the pause and the time after it count together.
  void pause(Role role) {
    expect_no_rise(rates_over(window - pause_span, [&] {
      for (SimulatedHost* host : cluster_.with(role)) host->freeze();
      cluster_.world.run_for(pause_span);
      for (SimulatedHost* host : cluster_.with(role)) host->thaw();
    }));
    expect_recovery();
  }

  Cluster cluster_;
  Processor processor_{cluster_.world};
  Rates calm_;
  double cores_needed_ = 0;
};

TEST_F(Shortage, OfAThirdOfTheCores) {
  tolerate_repair();
  run_short_of_cores(2.0 / 3);
}
TEST_F(Shortage, OfNineTenthsOfTheCores) { run_short_of_cores(0.1); }
TEST_F(Shortage, OfTheStoresBandwidth) { throttle(Role::store); }
TEST_F(Shortage, OfTheConcentratorsBandwidth) {
  tolerate_repair();
  throttle(Role::concentrator);
}
TEST_F(Shortage, AsAllStoresPause) {
  allow_one_resend();
  tolerate_repair();
  pause(Role::store);
}
TEST_F(Shortage, AsAllConcentratorsPause) {
  allow_one_resend();
  tolerate_repair();
  pause(Role::concentrator);
}
TEST_F(Shortage, AsAllEstimatorsPause) {
  tolerate_repair();
  pause(Role::estimator);
}

// One seed can miss these bugs, so each counts as fixed only once all of them pass.
class ShortageOnAnySeed : public Shortage, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  ShortageOnAnySeed() : Shortage(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortageOnAnySeed, ::testing::Range<std::uint64_t>(1, 6));

TEST_P(ShortageOnAnySeed, DISABLED_OfHalfTheCores) { run_short_of_cores(0.5); }
TEST_P(ShortageOnAnySeed, DISABLED_OfTheEstimatorsBandwidth) { throttle(Role::estimator); }
TEST_P(ShortageOnAnySeed, DISABLED_AsAllConcentratorsPauseTheStoresNeedNoRepair) {
  allow_one_resend();
  pause(Role::concentrator);
}
TEST_P(ShortageOnAnySeed, OfTheStoresBandwidth) { throttle(Role::store); }

// The shortages above that tolerate repair, without that allowance.
TEST_P(ShortageOnAnySeed, DISABLED_OfAThirdOfTheCores) { run_short_of_cores(2.0 / 3); }
TEST_P(ShortageOnAnySeed, DISABLED_OfTheConcentratorsBandwidth) { throttle(Role::concentrator); }
TEST_P(ShortageOnAnySeed, DISABLED_AsAllStoresPause) {
  allow_one_resend();
  pause(Role::store);
}
TEST_P(ShortageOnAnySeed, DISABLED_AsAllEstimatorsPause) { pause(Role::estimator); }

using MessageBudget = Shortage;

// For each timestamp, with 12 stations, 4 concentrators, 5 estimators, 5 stores, and 2 gateways with a
// subscriber each. Each budget is about a tenth over what was counted.
TEST_F(MessageBudget, HoldsInCalm) {
  Rates budgets{
      {"station to concentrator", 24.5},  {"concentrator to station", 9}, {"concentrator to estimator", 14},
      {"estimator to concentrator", 2.7}, {"concentrator to store", 7.4}, {"store to concentrator", 7.4},
      {"estimator to estimator", 43},     {"estimator to gateway", 18.5}, {"estimator to store", 6.2},
      {"store to estimator", 6.2},        {"store to store", 1.6},        {"gateway to viewer", 2.4}};
  for (const auto& [route, rate] : calm_) EXPECT_LE(rate, budgets[route]) << route;
}

}  // namespace
}  // namespace meridian::world
