#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "net/credentials.hpp"
#include "net/datagrams.hpp"
#include "net/http_server.hpp"
#include "support/known.hpp"

namespace meridian::net {
namespace {

class Streams : public ::testing::Test {
 protected:
  void listen(const TlsPtr& tls, Stream::Limits limits = {}) {
    listener.emplace(loop, Address{"127.0.0.1", 0}, tls, [this, limits](const ConnectionPtr& connection) {
      server.emplace(
          loop, connection,
          Stream::Handlers{.on_message = [this](ByteView m) { received.emplace_back(m.begin(), m.end()); },
                           .on_close = [this](const std::string& cause) { server_closed = cause; }},
          limits);
    });
  }

  void dial(const TlsPtr& tls, Stream::Limits limits = {}) {
    client.emplace(loop, Address{"127.0.0.1", listener->port()}, tls,
                   Stream::Handlers{.on_message = [](ByteView) {},
                                    .on_close = [this](const std::string& cause) { client_closed = cause; }},
                   limits);
  }

  void connect(Stream::Limits limits = {}) {
    listen(credentials.tls(Role::store, "store-1"), limits);
    dial(credentials.tls(Role::viewer, "ada"), limits);
    run_until([&] { return server && client->is_open(); });
  }

  void run_until(const std::function<bool()>& done) {
    Timer give_up(loop, [] { throw Error("gave up waiting"); });
    give_up.start_in(60s);
    while (!done()) loop.run_turn();
  }

  testing::Credentials credentials;
  Loop loop;
  std::optional<Listener> listener;
  std::optional<Stream> server, client;
  std::vector<Bytes> received;
  std::string server_closed, client_closed;
};

TEST_F(Streams, KeysAreRenewedAndNothingIsLost) {
  connect({.records_per_key = 3});
  const std::uint64_t before = traffic_out.bytes();
  constexpr std::size_t count = 30;
  for (std::size_t i = 0; i < count; ++i) {
    client->send(Bytes{static_cast<std::uint8_t>(i)});
    client->flush();
  }
  run_until([&] { return received.size() == count; });
  for (std::size_t i = 0; i < count; ++i) EXPECT_EQ(received[i], Bytes{static_cast<std::uint8_t>(i)});
  // A record adds 22 bytes to its content: 5 for each message here, and 5 for a KeyUpdate.
  EXPECT_EQ(traffic_out.bytes() - before, (count + count / 3) * 27);
}

TEST_F(Streams, ACredentialThatCouldNotBeLoadedIsTriedAgain) {
  const TlsPtr tls = credentials.tls(Role::viewer, "ada");
  const std::filesystem::path file = credentials.issue(Role::viewer, "ada").holder_file;
  const auto time = std::filesystem::last_write_time(file) + 1s;
  write_file(file, std::string("half"));
  std::filesystem::last_write_time(file, time);
  tls->refresh();
  std::filesystem::last_write_time(credentials.issue(Role::store, "ada").holder_file, time);
  listen(credentials.tls(Role::store, "store-1"));
  dial(tls);
  run_until([&] { return server.has_value(); });
  EXPECT_EQ(server->peer().role, Role::store);
}

TEST_F(Streams, APinnedCertificateIsNotKeptInTrustByItsIssuer) {
  const testing::ScratchFolder folder;
  const std::filesystem::path pinned = folder.path() / "north.crt";
  const auto pin = [&](const std::string& name) {
    const Credential partner = credentials.issue(Role::viewer, name);
    std::ofstream(pinned) << std::ifstream(partner.holder_file).rdbuf()
                          << std::ifstream(partner.authority_file).rdbuf();
    return std::make_shared<Tls>(partner);
  };
  const TlsPtr theirs = pin("stolen");
  const auto ours = std::make_shared<Tls>(
      Credential{pinned, credentials.issue(Role::store, "store-1").holder_file}, Tls::Peers::pinned);
  listen(ours);
  dial(theirs);
  run_until([&] { return server.has_value(); });
  pin("renewed");
  std::filesystem::last_write_time(pinned, std::filesystem::last_write_time(pinned) + 1s);
  ours->refresh();
  EXPECT_FALSE(ours->still_trusts(server->session()));
}

TEST_F(Streams, NeitherEndPacesItsBursts) {
  const auto control_of = [](const Socket& socket) {
    std::array<char, 16> name{};
    socklen_t size = name.size();
    getsockopt(socket.descriptor(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    return std::string(name.data());
  };
  std::vector<std::string> controls;
  const auto note = [&](const ConnectionPtr& connection, const auto&...) {
    controls.push_back(control_of(connection->socket));
  };
  listener.emplace(loop, Address{"127.0.0.1", 0}, nullptr, note);
  net::dial(loop, resolve({"127.0.0.1", listener->port()}), nullptr, note);
  run_until([&] { return controls.size() == 2; });
  for (const std::string& control : controls) EXPECT_TRUE(control == "cubic" || control == "reno") << control;
}

TEST_F(Streams, CarryMessagesOfEverySizeInOrderAndNameBothEnds) {
  connect();
  EXPECT_EQ(server->peer().name, "ada");
  EXPECT_EQ(client->peer().role, Role::store);
  std::mt19937 random(1);
  std::vector<Bytes> sent;
  for (int i = 0; i < 300; ++i) {
    Bytes& message = sent.emplace_back(random() % (1U << (i % 21)));
    for (auto& byte : message) byte = random();
    client->send(message);
  }
  run_until([&] { return received.size() == sent.size(); });
  EXPECT_TRUE(received == sent);
}

TEST_F(Streams, JoinMessagesThatComeAByteAtATime) {
  listen(nullptr);
  dial(nullptr);
  run_until([&] { return server && client->is_open(); });
  for (const std::uint8_t byte : {2, 0, 0, 0, 7, 8, 0, 0, 0, 0}) {
    client->write(Bytes{byte});
    client->flush();
    loop.run_turn();
  }
  run_until([&] { return received.size() == 2; });
  EXPECT_EQ(received, (std::vector<Bytes>{{7, 8}, {}}));
}

TEST_F(Streams, CloseOnAMessagePastTheLimit) {
  connect({.message_bytes = 100});
  client->send(Bytes(101));
  run_until([&] { return !server_closed.empty(); });
  EXPECT_EQ(server_closed, "a message of 101 bytes is past the limit of 100");
  EXPECT_TRUE(received.empty());
}

TEST_F(Streams, CloseRatherThanQueueWithoutBound) {
  connect({.queued_bytes = 1 << 20});
  while (client->is_open()) client->send(Bytes(100'000));
  run_until([&] { return !client_closed.empty(); });
  EXPECT_EQ(client_closed, "too much is waiting to be sent");
}

TEST_F(Streams, AdmitNobodyFromAnotherAuthority) {
  listen(credentials.tls(Role::store, "store-1"));
  const testing::Credentials other;
  dial(std::make_shared<Tls>(
      Credential{credentials.authority_file(), other.issue(Role::viewer, "eve").holder_file}));
  run_until([&] { return !client_closed.empty(); });
  EXPECT_FALSE(server);
}

// As `rsync -a` brings them: one by one, each with the sender's time.
TEST_F(Streams, ANewCredentialIsLoadedThoughItsFileIsOlderThanTheAuthoritys) {
  const Credential own = credentials.issue(Role::viewer, "ada");
  const auto now = std::filesystem::file_time_type::clock::now();
  std::filesystem::last_write_time(own.holder_file, now - 1h);
  const Tls tls(own);
  const auto version = tls.version();
  std::filesystem::last_write_time(credentials.issue(Role::viewer, "ada").holder_file, now - 1min);
  EXPECT_TRUE(tls.version() != version);
}

TEST_F(Streams, AWriteToABrokenLinkOnTheHandshakesThreadDoesNotKillTheProgram) {
  bool written = false;
  loop.helper().post([&] {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    const Socket near(ends[0]);
    close(ends[1]);
    EXPECT_EQ(write(near.descriptor(), "x", 1), -1);
    loop.post([&] { written = true; });
  });
  run_until([&] { return written; });
}

TEST_F(Streams, SealedDatagramsOpenOnceInAnyOrderAndNeverWhenAltered) {
  connect();
  DatagramSeal sender(*client, DatagramSeal::Side::dialer);
  DatagramSeal receiver(*server, DatagramSeal::Side::listener);
  Bytes first, second, plain;
  sender.seal(Bytes{1}, first);
  sender.seal(Bytes{2}, second);
  for (std::size_t i = 0; i < second.size(); ++i) {
    Bytes altered = second;
    altered[i] ^= 1;
    EXPECT_FALSE(receiver.open(altered, plain)) << i;
  }
  EXPECT_FALSE(sender.open(second, plain));  // Reflected.
  EXPECT_EQ(receiver.open(second, plain).value()[0], 2);
  EXPECT_EQ(receiver.open(first, plain).value()[0], 1);
  EXPECT_FALSE(receiver.open(first, plain));
  EXPECT_FALSE(receiver.open(second, plain));
}

TEST_F(Streams, DatagramsTurnToAesOnlyIfBothEndsOfferIt) {
  connect();
  constexpr std::size_t flags_at = 15;
  for (const bool dialer_offers : {false, true}) {
    for (const bool listener_offers : {false, true}) {
      std::array ends{DatagramSeal(*client, DatagramSeal::Side::dialer, dialer_offers ? 100 : 0),
                      DatagramSeal(*server, DatagramSeal::Side::listener, listener_offers ? 100 : 0)};
      bool both_offer = true;
      Bytes sealed, plain;
      for (std::uint8_t turn = 0; turn < 4; ++turn) {
        ends[turn % 2].seal(Bytes{turn}, sealed);
        DatagramSeal& receiver = ends[1 - turn % 2];
        both_offer &= (sealed[flags_at] & 0x40) != 0;
        EXPECT_EQ(sealed[flags_at] >= 0x80, turn > 0 && both_offer);
        for (const int flag : {0x40, 0x80}) {
          Bytes altered = sealed;
          altered[flags_at] ^= flag;
          EXPECT_FALSE(receiver.open(altered, plain));
        }
        EXPECT_EQ(receiver.open(sealed, plain).value()[0], turn);
        EXPECT_FALSE(receiver.open(sealed, plain));
      }
      EXPECT_TRUE(!both_offer || (dialer_offers && listener_offers));
    }
  }
}

TEST_F(Streams, DatagramsLeaveAesAtItsLimitAndStillOpen) {
  connect();
  constexpr std::size_t flags_at = 15;
  DatagramSeal sender(*client, DatagramSeal::Side::dialer, 5),
      receiver(*server, DatagramSeal::Side::listener);
  Bytes offer, plain;
  ASSERT_TRUE(sender.open(receiver.seal(Bytes{0}, offer), plain));
  const bool has_aes = (offer[flags_at] & 0x40) != 0;
  std::vector<Bytes> sealed(10);
  for (std::uint8_t count = 0; count < 10; ++count) sender.seal(Bytes{count}, sealed[count]);
  for (std::uint8_t count = 10; count-- > 0;) {
    EXPECT_EQ(sealed[count][flags_at] >= 0x80, has_aes && count < 5);
    EXPECT_EQ(receiver.open(sealed[count], plain).value()[0], count);
  }
}

TEST_F(Streams, AnAnswerThatIsCutOffDoesNotLookWholeOverHttp10) {
  const std::uint16_t port = Socket::listen_tcp({"127.0.0.1", 0}).local_port();
  std::shared_ptr<HttpExchange> held;
  const HttpServer http(loop, {"127.0.0.1", port}, nullptr, [&](const auto& exchange) { held = exchange; });
  for (const bool whole : {true, false}) {
    const int descriptor = ::socket(AF_INET, SOCK_STREAM, 0);
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
    ASSERT_EQ(::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    const std::string_view request = "GET / HTTP/1.0\r\n\r\n";
    ASSERT_EQ(::send(descriptor, request.data(), request.size(), 0), request.size());
    run_until([&] { return held != nullptr; });
    held->begin(200, {});
    held->write(share("hello"));
    run_until([&] { return held->queued_bytes() == 0; });
    if (whole) held->end();
    held.reset();
    std::optional<bool> ended_well;
    run_until([&] {
      std::array<char, 1024> bytes{};
      const ssize_t count = ended_well ? 1 : ::recv(descriptor, bytes.data(), bytes.size(), MSG_DONTWAIT);
      if (count == 0 || (count < 0 && errno != EAGAIN)) ended_well = count == 0;
      return ended_well.has_value();
    });
    EXPECT_EQ(ended_well, whole);
    ::close(descriptor);
  }
}

TEST_F(Streams, AnAnswerOfUnknownLengthEndsItsConnectionOverHttp10WithKeepAlive) {
  const std::uint16_t port = Socket::listen_tcp({"127.0.0.1", 0}).local_port();
  const HttpServer http(loop, {"127.0.0.1", port}, nullptr, [&](const auto& exchange) {
    exchange->admit();
    exchange->begin(200, {});
    exchange->write(share("hello"));
    exchange->end();
  });
  std::string answer;
  bool closed = false;
  std::optional<Stream> client;
  client.emplace(
      loop, Address{"127.0.0.1", port}, nullptr,
      Stream::Handlers{
          .on_open = [&] { client->write(as_bytes("GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")); },
          .on_bytes = [&](ByteView bytes) { answer += as_text(bytes); },
          .on_close = [&](const std::string&) { closed = true; }},
      Stream::Limits{});
  run_until([&] { return answer.ends_with("hello"); });
  ASSERT_EQ(answer.find("Content-Length"), std::string::npos) << answer;
  run_until([&] { return closed; });
}

TEST_F(Streams, HttpExchangeOutlivesAClientThatLeaves) {
  const std::uint16_t port = Socket::listen_tcp({"127.0.0.1", 0}).local_port();
  std::shared_ptr<HttpExchange> held;
  const HttpServer http(loop, {"127.0.0.1", port}, nullptr, [&](const auto& exchange) { held = exchange; });
  std::string answer;
  client.emplace(
      loop, Address{"127.0.0.1", port}, nullptr,
      Stream::Handlers{
          .on_open = [&] { client->write(as_bytes("GET /a%20b?x=1%2C2 HTTP/1.1\r\nX-Y: z\r\n\r\n")); },
          .on_bytes = [&](ByteView bytes) { answer += as_text(bytes); }},
      Stream::Limits{});
  run_until([&] { return held != nullptr; });
  EXPECT_EQ(held->path, "/a b");
  EXPECT_EQ(held->query, (HttpFields{{"x", "1,2"}}));
  EXPECT_EQ(held->headers, (HttpFields{{"x-y", "z"}}));
  held->begin(200, {});
  held->write(share("hello"));
  run_until([&] { return answer.find("hello") != std::string::npos; });
  client.reset();
  run_until([&] {
    held->write(share("more"));
    return !held->is_open();
  });
  held->end();
}

}  // namespace
}  // namespace meridian::net
