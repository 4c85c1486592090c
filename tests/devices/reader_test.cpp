#include "devices/reader.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/error.hpp"
#include "c37118/samples.hpp"
#include "devices/server.hpp"
#include "devices/socket_network.hpp"

namespace meridian::devices {
namespace {

using namespace meridian::testing;

struct ReaderTest : ::testing::Test {
  void read(const std::string& address, DeviceSockets inherited = {}) {
    readers.emplace_back(network, parse_address(address),
                         DeviceReader::Handlers{[](const c37118::Configuration&) {},
                                                [this](const c37118::Header& header, ByteView,
                                                       const Arrival&) { ++received[header.stream_id]; },
                                                [](const std::string&) {}},
                         std::move(inherited));
  }
  // Frames are sent while there is no reader.
  void expect_hand_over(const std::string& address, const std::function<void()>& send_frame,
                        const std::function<void()>& answer) {
    run_until([&] { return readers.back().is_at_rest(); }, [] {});
    DeviceSockets sockets = readers.back().hand_over();
    readers.clear();
    const int before = received[7];
    for (int count = 0; count < 20; ++count) send_frame();
    read(address, std::move(sockets));
    run_until([&] { return received[7] >= before + 20; }, answer);
  }
  // Calls `device` every few milliseconds meanwhile.
  void run_until(const std::function<bool()>& done, const std::function<void()>& device) {
    net::Timer timer(loop, [&] {
      device();
      timer.start_in(5ms);
    });
    timer.start_in(0ms);
    for (const Duration limit = net::steady_clock() + 30s; !done() && net::steady_clock() < limit;)
      loop.run_turn();
    EXPECT_TRUE(done());
  }
  std::uint16_t free_port() { return net::Socket::bind_udp(anywhere).local_port(); }
  static net::Endpoint local(std::uint16_t port) { return net::resolve({"127.0.0.1", port}); }

  const net::Address anywhere{"127.0.0.1", 0};
  const c37118::Configuration stream = sample_stream(7);
  const Bytes frame = sample_frame(stream, noon);
  net::Loop loop;
  SocketNetwork network{loop};
  DataPorts& ports = network.ports;
  std::list<DeviceReader> readers;
  std::map<int, int> received;
};

TEST_F(ReaderTest, TcpComesBackAfterTheDeviceRestarts) {
  std::optional<DeviceServer> server(std::in_place, loop, anywhere, stream);
  const std::uint16_t port = server->port();
  read(fmt::format("tcp://localhost:{}?id=7", port));
  run_until([&] { return received[7] >= 5; }, [&] { server->send(frame); });
  server.reset();
  run_until([&] { return !readers.back().trouble().empty(); }, [] {});
  server.emplace(loop, net::Address{"127.0.0.1", port}, stream);
  run_until([&] { return received[7] >= 20; }, [&] { server->send(frame); });
}

TEST_F(ReaderTest, ASuccessorGetsWhatWasSentOverTcpMeanwhile) {
  DeviceServer server(loop, anywhere, stream);
  const std::string address = fmt::format("tcp://127.0.0.1:{}?id=7", server.port());
  read(address);
  run_until([&] { return received[7] >= 5; }, [&] { server.send(frame); });
  expect_hand_over(address, [&] { server.send(frame); }, [] {});
}

TEST_F(ReaderTest, WhatWaitsInItsSocketAfterALongPauseIsRead) {
  bool streaming = false;
  net::Endpoint client{};
  net::DatagramSocket device(loop, anywhere, [&](ByteView command, const net::Endpoint& from) {
    device.send(answer_command(stream, command, noon, streaming), client = from);
  });
  read(fmt::format("udp://127.0.0.1:{}?id=7", device.port()));
  run_until([&] { return streaming; }, [] {});
  // The reader's timer is due in the same turn, and so runs before its socket is looked at again.
  net::Timer pause(loop, [&] {
    for (int count = 0; count < 20; ++count) device.send(frame, client);
    std::this_thread::sleep_for(3200ms);
  });
  pause.start_in(0ms);
  std::this_thread::sleep_for(600ms);
  run_until([&] { return received[7] == 20; }, [] {});
}

TEST_F(ReaderTest, TwoSpellingsOfAnAddressShareItsPort) {
  const net::DatagramSocket device(loop, anywhere, {});
  const std::uint16_t port = free_port();
  const auto send = [&] {
    device.send(c37118::encode_configuration(stream), local(port));
    device.send(frame, local(port));
  };
  read(fmt::format("push://127.0.0.1?id=7&data_port={}", port));
  read(fmt::format("push://localhost?id=7&data_port={}&cfg=3", port));
  run_until([&] { return std::ranges::all_of(readers, &DeviceReader::is_connected); }, send);
  readers.pop_front();
  received.clear();
  run_until([&] { return received[7] >= 5; }, send);
}

TEST_F(ReaderTest, TwoSpellingsOfAnAddressShareItsConnection) {
  std::optional<DeviceServer> server(std::in_place, loop, anywhere, stream);
  const std::uint16_t port = server->port();
  const auto are_connected = [&] { return std::ranges::all_of(readers, &DeviceReader::is_connected); };
  read(fmt::format("tcp://127.0.0.1:{}?id=7", port));
  run_until(are_connected, [&] { server->send(frame); });
  read(fmt::format("tcp://localhost:{}?id=7&cfg=3", port));
  run_until(are_connected, [&] { server->send(frame); });
  server.reset();
  run_until([&] { return std::ranges::none_of(readers, &DeviceReader::is_connected); }, [] {});
  server.emplace(loop, net::Address{"127.0.0.1", port}, stream);
  run_until(are_connected, [&] { server->send(frame); });
  ASSERT_EQ(ports.lines.size(), 1U);
  EXPECT_EQ(ports.lines.begin()->second.use_count(), 2);
  readers.pop_front();
  received.clear();
  run_until([&] { return received[7] >= 5; }, [&] { server->send(frame); });
}

TEST_F(ReaderTest, AConnectionThatOneReaderGivesUpOnIsClosedForAll) {
  const DeviceServer server(loop, anywhere, stream);
  bool closed = false;
  const net::Stream::Handlers handlers{
      [] {}, {}, [](ByteView) {}, [&](const std::string&) { closed = true; }};
  const SharedStream one(loop, ports.lines, local(server.port()), 7, handlers, {});
  const SharedStream other(loop, ports.lines, local(server.port()), 7, handlers, {});
  run_until([&] { return other.stream().is_open(); }, [] {});
  one.distrust();
  run_until([&] { return closed; }, [] {});
}

TEST_F(ReaderTest, ASuccessorGetsWhatWasPushedMeanwhile) {
  const net::DatagramSocket device(loop, anywhere, {});
  const std::uint16_t port = free_port();
  const std::string address = fmt::format("push://127.0.0.1?id=7&data_port={}", port);
  const auto describe = [&] { device.send(c37118::encode_configuration(stream), local(port)); };
  read(address);
  run_until([&] { return readers.back().is_connected(); }, describe);
  expect_hand_over(address, [&] { device.send(frame, local(port)); }, describe);
}

TEST_F(ReaderTest, UdpAloneAndItIsToldToStop) {
  bool streaming = false;
  net::Endpoint client{};
  net::DatagramSocket device(loop, anywhere, [&](ByteView command, const net::Endpoint& from) {
    // Some devices cut a long frame into several datagrams.
    const Bytes answer = answer_command(stream, command, noon, streaming);
    device.send(ByteView(answer).first(answer.size() / 2), client = from);
    device.send(ByteView(answer).subspan(answer.size() / 2), from);
  });
  read(fmt::format("udp://127.0.0.1:{}?id=7", device.port()));
  run_until([&] { return received[7] >= 5; },
            [&] {
              if (streaming) device.send(frame, client);
            });
  readers.clear();
  run_until([&] { return !streaming; }, [] {});
}

TEST_F(ReaderTest, CommandsOverTcpAndDataOverUdp) {
  bool streaming = false;
  c37118::Splitter splitter;
  std::optional<net::Stream> commands;
  const auto on_bytes = [&](ByteView bytes) {
    splitter.feed(bytes, [&](const c37118::Header&, ByteView command) {
      commands->write(answer_command(stream, command, noon, streaming));
    });
  };
  const net::Listener server(loop, anywhere, nullptr, [&](const net::ConnectionPtr& connection) {
    commands.emplace(loop, connection,
                     net::Stream::Handlers{.on_bytes = on_bytes, .on_close = [](const auto&) {}},
                     net::Stream::Limits{});
  });
  const net::DatagramSocket device(loop, anywhere, {});
  const std::uint16_t data_port = free_port();
  read(fmt::format("tcp+udp://127.0.0.1:{}?id=7&data_port={}", server.port(), data_port));
  run_until([&] { return received[7] >= 5; },
            [&] {
              if (streaming) device.send(frame, local(data_port));
            });
}

TEST_F(ReaderTest, UnaskedStreamsShareAPortAndOtherHostsAreIgnored) {
  const std::uint16_t port = free_port();
  for (const int id : {7, 8, 9}) read(fmt::format("push://127.0.0.1?id={}&data_port={}", id, port));
  const net::DatagramSocket device(loop, anywhere, {});
  const net::DatagramSocket stranger(loop, {"127.0.0.2", 0}, {});
  run_until([&] { return received[7] >= 5 && received[8] >= 5; },
            [&] {
              for (const std::uint16_t id : {9, 7, 8}) {
                (id == 9 ? stranger : device).send(encode_configuration(sample_stream(id)), local(port));
                (id == 9 ? stranger : device).send(sample_frame(sample_stream(id), noon), local(port));
              }
            });
  EXPECT_EQ(received[9], 0);
}

// A socket that is bound to loopback sends there, so nothing leaves the machine.
TEST_F(ReaderTest, TwoConcentratorsHearOneGroupOnTheInterfaceThatFacesItsDevices) {
  const std::uint16_t port = free_port();
  const auto address = [&](int id, std::string_view group) {
    return fmt::format("push://127.0.0.1?id={}&data_port={}&group={}", id, port, group);
  };
  read(address(7, "239.255.71.1"));
  read(address(8, "239.255.71.1"));
  read(address(9, "239.255.71.2"));
  SocketNetwork other_network(loop);
  int heard_by_other = 0;
  const DeviceReader other(
      other_network, parse_address(address(7, "239.255.71.1")),
      {[](const auto&) {}, [&](const auto&, ByteView, const Arrival&) { ++heard_by_other; },
       [](const auto&) {}});
  const net::DatagramSocket device(loop, anywhere, {});
  const net::Endpoint group = net::resolve({"239.255.71.1", port});
  run_until([&] { return received[7] >= 5 && received[8] >= 5 && heard_by_other >= 5; },
            [&] {
              for (const std::uint16_t id : {9, 7, 8}) {
                device.send(encode_configuration(sample_stream(id)), group);
                device.send(sample_frame(sample_stream(id), noon), group);
              }
            });
  EXPECT_EQ(received[9], 0);
  EXPECT_THROW(parse_address(address(7, "127.0.0.1")), Error);
}

TEST_F(ReaderTest, ASecondReaderTakesOverAOneClientDevice) {
  DeviceServer server(loop, anywhere, stream, 1);
  read(fmt::format("tcp://127.0.0.1:{}?id=7", server.port()));
  run_until([&] { return received[7] >= 1; }, [&] { server.send(frame); });
  read(fmt::format("tcp://127.0.0.1:{}?id=7", server.port()));
  run_until([&] { return !readers.back().trouble().empty(); }, [&] { server.send(frame); });
  readers.pop_front();
  received.clear();
  run_until([&] { return received[7] >= 5; }, [&] { server.send(frame); });
}

TEST_F(ReaderTest, ACfg3TooLongForOneFrameIsServedInFragments) {
  c37118::Configuration large = stream;
  large.pmus.resize(600, sample_pmu(8));
  DeviceServer server(loop, anywhere, large);
  read(fmt::format("tcp://127.0.0.1:{}?id=7&cfg=3", server.port()));
  const Bytes data = sample_frame(large, noon);
  run_until([&] { return received[7] >= 1; }, [&] { server.send(data); });
}

}  // namespace
}  // namespace meridian::devices
