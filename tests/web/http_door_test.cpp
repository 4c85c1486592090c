#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>

#include "net/http_server.hpp"

namespace meridian::net {
namespace {

class HttpDoorTest : public ::testing::Test {
 protected:
  Socket connect(std::string_view request = "") {
    Socket socket = Socket::start_connecting(resolve(address));
    if (request.empty()) return socket;
    run_until([&] { return send(socket.descriptor(), request.data(), request.size(), MSG_NOSIGNAL) > 0; });
    return socket;
  }

  // Requests from another address than the user's, which all wait in the kernel's backlog.
  std::list<Socket> crowd(int size) {
    rlimit files{};
    getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
    const Endpoint from = resolve({"127.0.0.2", 0});
    const Endpoint to = resolve(address);
    constexpr std::string_view request = "GET / HTTP/1.1\r\n\r\n";
    std::list<Socket> sockets;
    while (std::ssize(sockets) < size) {
      const int one = sockets.emplace_back(::socket(AF_INET, SOCK_STREAM, 0)).descriptor();
      EXPECT_EQ(bind(one, reinterpret_cast<const sockaddr*>(&from), sizeof from), 0);
      EXPECT_EQ(::connect(one, reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
      EXPECT_GT(send(one, request.data(), request.size(), MSG_NOSIGNAL), 0);
    }
    return sockets;
  }

  static bool is_closed(const Socket& socket) {
    std::array<char, 4096> buffer{};
    const ssize_t size = recv(socket.descriptor(), buffer.data(), buffer.size(), 0);
    return size == 0 || (size < 0 && errno == ECONNRESET);
  }

  void run_until(const std::function<bool()>& done) {
    Timer tick(loop, [] {});
    for (const Duration limit = steady_clock() + 60s; !done(); loop.run_turn()) {
      ASSERT_LT(steady_clock(), limit);
      tick.start_in(1ms);
    }
  }

  void serve(const std::shared_ptr<HttpExchange>& exchange) {
    if (!stream) ++answered_before_user;
    if (exchange->path != "/user") return exchange->respond(401, {}, "");
    exchange->admit();
    exchange->begin(200, {});
    stream = exchange;
  }

  Loop loop;
  Address address{"127.0.0.1", Socket::listen_tcp({"127.0.0.1", 0}).local_port()};
  HttpServer server{loop, address, nullptr, [this](const auto& exchange) { serve(exchange); }};
  std::shared_ptr<HttpExchange> stream;
  int answered_before_user = 0;
};

TEST_F(HttpDoorTest, AStrangerGetsOneAnswer) {
  const Socket stranger = connect("GET / HTTP/1.1\r\n\r\nGET /user HTTP/1.1\r\n\r\n");
  run_until([&] { return is_closed(stranger); });
  EXPECT_EQ(stream, nullptr);
}

TEST_F(HttpDoorTest, StrangersPushOutOnlyStrangers) {
  Socket user = connect("GET /user HTTP/1.1\r\n\r\n");
  run_until([&] { return stream != nullptr; });
  std::list<Socket> strangers;
  while (strangers.size() <= HttpDoor::strangers_max) strangers.push_back(connect("GET / HT"));
  run_until([&] { return is_closed(strangers.front()); });
  EXPECT_FALSE(is_closed(strangers.back()));
  EXPECT_TRUE(stream->is_open());
  user = {};
  run_until([&] { return !stream->is_open(); });
}

TEST_F(HttpDoorTest, ABurstFromOneAddressIsAnsweredWhole) {
  const std::list<Socket> burst = crowd(600);
  run_until([&] { return answered_before_user == 600; });
}

TEST_F(HttpDoorTest, AConnectionThatComesAsARoundEndsLeavesTheDoorWorking) {
  const Socket first = connect("GET / HTTP/1.1\r\n\r\n");
  run_until([&] { return is_closed(first); });
  std::this_thread::sleep_for(2 * HttpDoor::round);
  const std::list<Socket> second = crowd(1);
  loop.run_turn();
  const std::list<Socket> later = crowd(100);
  run_until([&] { return answered_before_user == 102; });
}

TEST_F(HttpDoorTest, AUserDoesNotWaitForTheEndOfAFloodFromAnotherAddress) {
  const std::list<Socket> flood = crowd(2000);
  const Socket user = connect("GET /user HTTP/1.1\r\n\r\n");
  run_until([&] { return stream != nullptr; });
  EXPECT_LT(answered_before_user, 1000);
}

}  // namespace
}  // namespace meridian::net
