#include "devices/kept_sockets.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "net/loop.hpp"

namespace meridian::devices {
namespace {

// A reader's end of a connection, and its device's.
std::pair<DeviceSockets, net::Socket> connection_to_keep() {
  std::array<int, 2> ends{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  return {DeviceSockets{.stream = net::Socket(ends[0]),
                        .unread_since = net::steady_clock(),
                        .host = "127.0.0.1",
                        .last_frame = PauseWatch::Frame{Instant{7s}, 8s}},
          net::Socket(ends[1])};
}

TEST(KeptSockets, PassThroughTheEnvironmentOnlyOnce) {
  auto [sockets, device] = connection_to_keep();
  const int descriptor = sockets.stream.descriptor();
  KeptSockets first(1h), next(1h), later(1h);
  first.keep("tcp://a device", std::move(sockets));
  EXPECT_EQ(first.put_into_environment(), (std::vector{descriptor, -1}));
  next.take_from_environment();
  later.take_from_environment();
  const auto streams = next.take_all();
  ASSERT_EQ(streams.size(), 1U);
  EXPECT_EQ(streams.at("tcp://a device").stream.descriptor(), descriptor);
  EXPECT_EQ(streams.at("tcp://a device").last_frame.value().at, 8s);
  EXPECT_TRUE(later.take_all().empty());
}

TEST(KeptSockets, AreClosedIfNobodyComesForThem) {
  auto [sockets, device] = connection_to_keep();
  KeptSockets kept(10ms);
  kept.keep("tcp://device", std::move(sockets));
  char byte = 0;
  EXPECT_EQ(recv(device.descriptor(), &byte, 1, 0), 0);
  EXPECT_TRUE(kept.take_all().empty());
}

}  // namespace
}  // namespace meridian::devices
