#include "concentrator/forward/taps.hpp"

#include <gtest/gtest.h>

namespace meridian::concentrator {
namespace {

// A host with users' links and nothing else, as the simulated ones know no certificates.
struct TapsTest : ::testing::Test, node::Host {
  bool is_served(const std::string& name, const std::string& serial) {
    const node::Peer user{Role::viewer, ++links};
    identities[user] = {Role::viewer, name, serial};
    is_refused = false;
    taps.on_request(user, {});
    return !is_refused;
  }

  bool send(node::Peer, ByteView message) override {
    is_refused = !decode<wire::TapAlive>(message).accepted;
    return true;
  }
  [[nodiscard]] const Identity* identity_of(node::Peer peer) const override { return &identities.at(peer); }
  [[nodiscard]] NodeId self() const override { return 1; }
  [[nodiscard]] std::size_t queued_bytes(node::Peer) const override { return 0; }
  [[nodiscard]] Duration steady_time() const override { return {}; }
  void disconnect(node::Peer) override {}
  void wake_by(Instant) override {}
  std::uint64_t random() override { return 0; }
  node::Worker& make_worker(const std::string&, int, node::Priority) override { throw Error("no workers"); }
  Disk& disk() override { throw Error("no disk"); }
  node::Metric& metric(node::MetricType, const std::string&, const std::string&,
                       const std::string&) override {
    throw Error("no metrics");
  }

  std::map<node::Peer, Identity> identities;
  std::uint32_t links = 0;
  bool is_refused = false;
  Taps taps{*this};
};

TEST_F(TapsTest, AUserMayAskForAWholeFleet) {
  wire::TapRequest request;
  for (StationId station = 1; station <= 3200; ++station) request.stations.push_back(station);
  taps.on_request({Role::viewer, 1}, request);
  EXPECT_TRUE(taps.wants(3200));
}

TEST_F(TapsTest, OnlyARenewedCertificateGetsASparePlace) {
  for (std::size_t i = 0; i < Taps::users_max; ++i) ASSERT_TRUE(is_served("ann", "old"));
  EXPECT_FALSE(is_served("ann", "old"));
  EXPECT_FALSE(is_served("bob", "other"));
  for (std::size_t i = 0; i < Taps::users_max; ++i) ASSERT_TRUE(is_served("ann", "new"));
  EXPECT_FALSE(is_served("ann", "new"));
}

}  // namespace
}  // namespace meridian::concentrator
