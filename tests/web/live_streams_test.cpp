#include "web/live_streams.hpp"

#include <gtest/gtest.h>

#include "net/stream.hpp"
#include "site/small_site.hpp"

namespace meridian::web {
namespace {

constexpr Slot first_slot = 108'000'000'000;  // A multiple of 30.
constexpr int console_count = 30;

// Clients of real sockets, who count the estimates that they get. Each is about 150 kB.
class LiveStreamsTest : public ::testing::Test {
 protected:
  struct Client {
    std::optional<net::Stream> stream;
    std::string text;

    [[nodiscard]] bool has(std::string_view part) const { return text.find(part) != std::string::npos; }
  };

  Client& connect(const std::string& query) {
    Client& client = clients.emplace_back();
    const std::string request = "GET /?" + query + " HTTP/1.1\r\n\r\n";
    client.stream.emplace(
        loop, address, nullptr,
        net::Stream::Handlers{.on_open = [&client, request] { client.stream->write(as_bytes(request)); },
                              .on_bytes = [&client](ByteView bytes) { client.text += as_text(bytes); }},
        net::Stream::Limits{});
    while (client.text.empty()) loop.run_turn();
    return client;
  }

  [[nodiscard]] client::Estimate estimate_of(Slot slot, wire::Mark mark = wire::Mark::first) const {
    estimation::State state;
    state.buses.resize(site->model_at(slot)->network.buses.size());
    client::Estimate estimate{{{.mark = mark, .slot = slot}, {}, wire::pack_state(state).buses}};
    estimate.estimator = fmt::format("{}{}", std::string(150'000, ' '), label(slot, mark));
    return estimate;
  }

  void publish(Slot slot, wire::Mark mark = wire::Mark::first) {
    streams.publish(estimate_of(slot, mark), site->model_at(slot));
    bool lull_is_over = false;
    net::Timer timer(loop, [&] { lull_is_over = true; });
    timer.start_in(2 * LiveStreams::lull_delay);
    while (!lull_is_over) loop.run_turn();
  }

  static std::string label(Slot slot, wire::Mark mark = wire::Mark::first) {
    return fmt::format("<{} {}>", slot, static_cast<int>(mark));
  }

  // Waits until so many have that estimate, and says how many then do.
  int count_once_at_least(int count, Slot slot, wire::Mark mark = wire::Mark::first) {
    net::Timer tick(loop, [] {});
    for (const Duration limit = net::steady_clock() + 30s;; loop.run_turn()) {
      const auto have = std::ranges::count_if(clients, [&](auto& one) { return one.has(label(slot, mark)); });
      if (have >= count || net::steady_clock() > limit) return static_cast<int>(have);
      tick.start_in(1ms);
    }
  }

  site::SitePtr site = testing::with_history(testing::small_site());
  net::Loop loop;
  net::Address address{"127.0.0.1", net::Socket::listen_tcp({"127.0.0.1", 0}).local_port()};
  net::HttpServer server{loop, address, nullptr, [this](const ExchangePtr& exchange) {
                           exchange->admit();
                           served = exchange;
                           streams.open(exchange, {site, {}, exchange->query});
                         }};
  LiveStreams streams{loop};
  ExchangePtr served;  // The last.
  std::list<Client> clients;
};

TEST_F(LiveStreamsTest, ConsolesAreServedAFewAtATimeWithinAQuarterSecond) {
  for (int i = 0; i < console_count; ++i) connect("every=30");
  for (Slot passed = 1; passed <= 15; ++passed) {
    publish(first_slot + passed - 1);
    EXPECT_EQ(count_once_at_least(std::min<int>(3 * passed, console_count), first_slot),
              std::min<int>(3 * passed, console_count));
  }
}

TEST_F(LiveStreamsTest, StreamsOfEveryTimestampAreNeverHeldBack) {
  for (int i = 0; i < console_count; ++i) connect("");
  publish(first_slot);
  EXPECT_EQ(count_once_at_least(console_count, first_slot), console_count);
}

// A cut may have had its buses in other cells then, and such a correction has none of them.
TEST_F(LiveStreamsTest, AStreamGetsNoCorrectionFromBeforeItsFirstRecord) {
  const Client& client = connect("corrections=true");
  publish(first_slot - 2, wire::Mark::correction);
  publish(first_slot);
  publish(first_slot - 1, wire::Mark::correction);
  publish(first_slot, wire::Mark::correction);
  ASSERT_EQ(count_once_at_least(1, first_slot, wire::Mark::correction), 1);
  EXPECT_FALSE(client.has(label(first_slot - 2, wire::Mark::correction)));
  EXPECT_FALSE(client.has(label(first_slot - 1, wire::Mark::correction)));
}

TEST_F(LiveStreamsTest, ASlowReaderGetsItsSkipBeforeACorrectionOfThatTimestamp) {
  const Client& client = connect("corrections=true");
  // Nothing is read while the loop stands. This is more than a stream's queue and its sockets can hold.
  constexpr Slot last = first_slot + 400;
  for (Slot slot = first_slot; slot <= last; ++slot) streams.publish(estimate_of(slot), site->model_at(slot));
  while (served->queued_bytes() > 0) loop.run_turn();
  publish(last, wire::Mark::correction);
  publish(last + 1);
  ASSERT_EQ(count_once_at_least(1, last + 1), 1);
  ASSERT_FALSE(client.has(label(last)));
  ASSERT_TRUE(client.has(label(last, wire::Mark::correction)));
  EXPECT_LT(client.text.rfind("read too slowly"), client.text.find(label(last, wire::Mark::correction)));
  const auto count_of = [&](std::string_view part) {
    Slot count = 0;
    for (auto at = client.text.find(part); at != std::string::npos; at = client.text.find(part, at + 1))
      ++count;
    return count;
  };
  EXPECT_EQ(count_of("read too slowly") + count_of(fmt::format(" {}>", static_cast<int>(wire::Mark::first))),
            last + 2 - first_slot);
}

TEST_F(LiveStreamsTest, WhatIsHeldKeepsItsOrder) {
  for (int i = 0; i < console_count; ++i) connect("every=30&corrections=true");
  publish(first_slot);
  publish(first_slot, wire::Mark::correction);
  streams.publish({first_slot + 30, {}, "gateway-1", "a skip"});
  for (Client& client : clients) {
    while (!client.has("a skip")) loop.run_turn();
    EXPECT_LT(client.text.find(label(first_slot)),
              client.text.find(label(first_slot, wire::Mark::correction)));
    EXPECT_LT(client.text.find(label(first_slot, wire::Mark::correction)), client.text.find("a skip"));
  }
}

}  // namespace
}  // namespace meridian::web
