#include "web/query_pool.hpp"

#include <gtest/gtest.h>

#include "net/stream.hpp"
#include "site/small_site.hpp"

namespace meridian::web {
namespace {

constexpr std::size_t download_bytes = 3 << 20;

class QueryPoolTest : public ::testing::Test {
 protected:
  struct Client {
    std::optional<net::Stream> stream;
    std::string text;

    [[nodiscard]] bool is_done() const { return text.find("<end>") != std::string::npos; }
  };

  void TearDown() override { held = false; }

  Client& connect(const std::string& path) {
    Client& client = clients.emplace_back();
    const std::string request = "GET " + path + " HTTP/1.1\r\n\r\n";
    client.stream.emplace(
        loop, address, nullptr,
        net::Stream::Handlers{.on_open = [&client, request] { client.stream->write(as_bytes(request)); },
                              .on_bytes = [&client](ByteView bytes) { client.text += as_text(bytes); }},
        net::Stream::Limits{});
    return client;
  }

  bool run_until(const std::function<bool()>& condition) {
    net::Timer tick(loop, [] {});
    for (const Duration limit = net::steady_clock() + 30s; !condition(); loop.run_turn()) {
      if (net::steady_clock() > limit) return false;
      tick.start_in(1ms);
    }
    return true;
  }

  // A download stops half way for as long as `held` is set, as it would for a slow client.
  void answer(const std::string& path, Answer& out) {
    if (path == "/endless") {
      ++under_way;
      for (; held; std::this_thread::sleep_for(1ms)) out.write("text/plain", "");
    }
    if (path == "/other-long") out.write("text/plain", std::string(download_bytes, '#'));
    if (path == "/long") {
      ++attempts;
      out.write("text/plain", std::string(download_bytes, '#'));
      ++under_way;
      while (held) std::this_thread::sleep_for(1ms);
    }
    out.write("text/plain", "<end>");
  }

  std::atomic<bool> held = true;
  int submitted = 0;
  std::atomic<int> attempts = 0;
  std::atomic<int> under_way = 0;
  site::SitePtr site = testing::with_history(testing::small_site());
  net::Loop loop;
  net::Address address{"127.0.0.1", net::Socket::listen_tcp({"127.0.0.1", 0}).local_port()};
  net::HttpServer server{loop, address, nullptr, [this](const ExchangePtr& exchange) {
                           exchange->admit();
                           const std::string path = exchange->path;
                           pool.submit(exchange,
                                       {site, {.name = path.starts_with("/other") ? "other" : ""}, {}},
                                       [this, path](const Request&, Answer& out) { answer(path, out); });
                           ++submitted;
                         }};
  QueryPool pool{loop, {}, 1, Precedence::background, 2};
  std::deque<Client> clients;
};

TEST_F(QueryPoolTest, DownloadsTakeTurnsAndNeverHoldUpAShortQuery) {
  for (int count = 0; count < 6; ++count) connect("/long");
  ASSERT_TRUE(run_until([&] { return attempts == 6 && under_way == 2; }));
  const Client& quick = connect("/short");
  ASSERT_TRUE(run_until([&] { return quick.is_done(); }));
  EXPECT_EQ(under_way, 2);

  held = false;
  ASSERT_TRUE(run_until([&] { return std::ranges::all_of(clients, &Client::is_done); }));
  for (int count = 0; count < 6; ++count)
    EXPECT_EQ(std::ranges::count(clients[count].text, '#'), download_bytes);
}

TEST_F(QueryPoolTest, OneUsersDownloadsHoldUpNobodyElses) {
  for (int count = 0; count < 6; ++count) connect("/long");
  ASSERT_TRUE(run_until([&] { return attempts == 6 && under_way == 2; }));
  for (int count = 0; count < 3; ++count) connect("/other-long");
  EXPECT_TRUE(run_until([&] { return std::ranges::count_if(clients, &Client::is_done) == 3; }));
  EXPECT_EQ(under_way, 2);
}

TEST_F(QueryPoolTest, OneUsersQueriesLeaveThreadsForOthers) {
  for (int count = 0; count < 6; ++count) connect("/endless");
  ASSERT_TRUE(run_until([&] { return submitted == 6 && under_way > 0; }));
  const Client& other = connect("/other");
  EXPECT_TRUE(run_until([&] { return other.is_done(); }));
}

TEST_F(QueryPoolTest, QueriesEndWhenTheirClientsHaveGone) {
  for (int count = 0; count < 6; ++count) connect("/endless");
  ASSERT_TRUE(run_until([&] { return submitted == 6 && under_way > 0; }));
  clients.clear();
  const Client& quick = connect("/short");
  EXPECT_TRUE(run_until([&] { return quick.is_done(); }));
}

}  // namespace
}  // namespace meridian::web
