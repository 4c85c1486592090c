#include "net/shared_packets.hpp"

#include <gtest/gtest.h>

namespace meridian::net {
namespace {

class SharedPackets : public ::testing::Test {
 protected:
  static Endpoint endpoint_of(const DatagramSocket& socket) { return resolve({"127.0.0.1", socket.port()}); }

  void run_until(const std::function<bool()>& done) {
    Timer give_up(loop, [] { throw Error("gave up waiting"); });
    give_up.start_in(60s);
    while (!done()) loop.run_turn();
  }

  Loop loop;
  std::vector<std::pair<Bytes, bool>> received;
  SharingSocket sharer{loop,
                       {"127.0.0.1", 0},
                       [this](ByteView datagram, const SharingSocket::Remote& from) {
                         received.emplace_back(Bytes(datagram.begin(), datagram.end()), from.shares);
                       },
                       [](std::span<const ByteView>) {}};
  std::vector<std::size_t> packet_sizes;
  DatagramSocket plain{loop, Address{"127.0.0.1", 0},
                       [this](ByteView packet, const Endpoint&) { packet_sizes.push_back(packet.size()); }};
};

TEST_F(SharedPackets, DatagramsOfEverySizeArriveWholeAndInOrder) {
  std::vector<std::pair<Bytes, bool>> sent;
  for (const std::size_t size : {32, 150, 1190, 32, 1191, 600, 588, 33, 1432, 150}) {
    sent.emplace_back(Bytes(size, sent.size() + 1), size <= 1190);
    sharer.send(sent.back().first, {endpoint_of(sharer.socket()), true});
  }
  run_until([&] { return received.size() == sent.size(); });
  EXPECT_EQ(received, sent);
}

TEST_F(SharedPackets, EachReceiverGetsFewPacketsThatNoEthernetFragments) {
  for (int i = 0; i < 20; ++i) {
    sharer.send(Bytes(168, 1), {endpoint_of(plain), true});
    sharer.send(Bytes(168, 2), {endpoint_of(sharer.socket()), true});
  }
  sharer.send(Bytes(168, 3), {endpoint_of(plain), false});
  run_until([&] { return received.size() == 20 && packet_sizes.size() == 4; });
  EXPECT_EQ(packet_sizes, (std::vector<std::size_t>{1198, 1198, 168, 1028}));
}

TEST_F(SharedPackets, OneThatIsCutOrHasAWrongLengthGivesOnlyTheDatagramsBeforeThat) {
  Bytes packet(8 + 2 * 42);
  packet[8] = 40;
  for (const std::uint8_t length : {0, 31, 41, 255}) {
    packet[50] = length;
    plain.send(packet, endpoint_of(sharer.socket()));
  }
  plain.send(ByteView(packet).first(51), endpoint_of(sharer.socket()));
  plain.send(Bytes(40, 9), endpoint_of(sharer.socket()));
  run_until([&] { return !received.empty() && !received.back().second; });
  received.pop_back();
  EXPECT_EQ(received, std::vector(5, std::pair{Bytes(40), true}));
}

}  // namespace
}  // namespace meridian::net
