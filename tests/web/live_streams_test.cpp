#include "web/live_streams.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <random>
#include <thread>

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

// The reader takes nothing until the deadline has passed, and the server's thread may stand still too.
TEST_F(LiveStreamsTest, ALineThatLeavesTheMachineAfterItsDeadlineIsMarked) {
  // An ending can meet a window that has just closed. Then the reader's own socket is full.
  constexpr std::size_t piece_bytes = net::Chunk::ending_bytes_max;
  for (int seed = 0; seed < 32; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool stands_still = random() % 2 == 0, has_time = random() % 4 == 0;
    const std::size_t line_bytes = std::array{0, 3'000, 40'000, 300'000}.at(random() % 4);
    const Slot count = 1 + static_cast<Slot>(random() % 5);
    const net::Socket reader = net::Socket::start_connecting(net::resolve(address));
    reader.set_option(SOL_SOCKET, SO_RCVBUF, 32 << 10);
    const std::string_view request = "GET /?buses=none HTTP/1.0\r\n\r\n";
    while (::send(reader.descriptor(), request.data(), request.size(), 0) < 0) continue;
    while (reader.unread_bytes() == 0) loop.run_turn();

    const Duration due = net::steady_clock() + 40ms;
    for (Slot slot = first_slot; slot < first_slot + count; ++slot) {
      client::Estimate estimate = estimate_of(slot);
      estimate.estimator = std::string(line_bytes, ' ');
      estimate.due = has_time ? due + 1h : due;
      streams.publish(estimate, site->model_at(slot));
    }
    net::Timer tick(loop, [] {});
    while (net::steady_clock() <= due) {
      tick.start_in(1ms);
      stands_still ? std::this_thread::sleep_for(1ms) : loop.run_turn();
    }
    const std::size_t in_time = reader.unread_bytes();

    std::string text;
    std::vector<std::size_t> ends;
    for (std::array<char, 64 << 10> buffer{}; std::ssize(ends) < count; loop.run_turn()) {
      tick.start_in(1ms);
      text.append(buffer.data(), std::max(0L, ::recv(reader.descriptor(), buffer.data(), buffer.size(), 0)));
      const auto next_end = [&] { return text.find("}\n", ends.empty() ? 0 : ends.back() + 1); };
      while (next_end() != std::string::npos) ends.push_back(next_end());
    }
    std::size_t begin = text.find('{');
    for (const std::size_t end : ends) {
      const Json line = Json::parse(text.substr(begin, end + 1 - begin));
      if (has_time || end > in_time + (line_bytes == 0 ? 0 : piece_bytes)) {
        EXPECT_EQ(line.contains("overdue"), !has_time) << "at byte " << end << "; " << in_time << " had come";
      }
      begin = end + 2;
    }
    streams.close_if([](const net::HttpExchange&) { return true; });
    served.reset();
  }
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
