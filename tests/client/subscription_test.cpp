#include "client/subscription.hpp"

#include <gtest/gtest.h>

#include "net/credentials.hpp"
#include "net/stream.hpp"

namespace meridian::client {
namespace {

// After a cut, a gateway sends its backlog while new timestamps are still undecided.
TEST(Subscription, AStreamOfCorrectionsAndOldSkipsDoesNotPutOffItsOwnSkip) {
  const testing::Credentials credentials;
  net::Loop loop;
  std::optional<net::Stream> gateway;
  const net::Listener listener(loop, {"127.0.0.1", 0}, credentials.tls(Role::gateway, "gateway-1"),
                               [&](const net::ConnectionPtr& made) {
                                 gateway.emplace(loop, made,
                                                 net::Stream::Handlers{.on_message = [](ByteView) {}},
                                                 net::Stream::Limits{});
                               });
  const auto site = std::make_shared<const site::Site>(
      site::Site{.nodes = {{1, "gateway-1", Role::gateway, "", "", "127.0.0.1", listener.port()}}});
  std::vector<Skipped> skips;
  int corrections = 0;
  const Subscription subscription(loop, site, credentials.tls(Role::viewer, "viewer"),
                                  {.filter = {.corrections = true}},
                                  {.on_skip = [&](const Skipped& skip) { skips.push_back(skip); },
                                   .on_correction = [&](const Estimate&) { ++corrections; }});
  while (!gateway) loop.run_turn();

  wire::Delivery delivery;
  delivery.slot = site->settings.rate.at_or_before(wall_clock());
  gateway->send(encode(wire::Welcome{.now = wall_clock()}));
  gateway->send(encode(wire::BusList{}));
  gateway->send(encode(delivery));
  for (const Duration end = net::steady_clock() + 5s; skips.empty();) {
    ++delivery.version;
    gateway->send(encode(delivery));
    gateway->send(encode(wire::Skip{delivery.slot - 1, delivery.slot, "gateway-1", "old"}));
    gateway->flush();
    loop.run_turn();
    ASSERT_LT(net::steady_clock(), end);
  }
  EXPECT_GT(corrections, 0);
  EXPECT_EQ(skips.front().slot, delivery.slot + 1);
  EXPECT_EQ(skips.front().by, "client");
}

}  // namespace
}  // namespace meridian::client
