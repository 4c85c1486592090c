#include "devices/server.hpp"

#include <gtest/gtest.h>

#include "c37118/samples.hpp"

namespace meridian::devices {
namespace {

TEST(DeviceServer, AClientWhoseDataWasOffGetsTheNewConfigurationBeforeAnyFrame) {
  using c37118::FrameType;
  net::Loop loop;
  const c37118::Configuration stream = testing::sample_stream(7);
  DeviceServer server(loop, {"127.0.0.1", 0}, stream);
  c37118::Splitter splitter;
  std::vector<FrameType> heard;
  bool is_open = false;
  const auto on_bytes = [&](ByteView bytes) {
    splitter.feed(bytes, [&](const c37118::Header& header, ByteView) { heard.push_back(header.type); });
  };
  net::Stream client(loop, net::Address{"127.0.0.1", server.port()}, nullptr,
                     {.on_open = [&] { is_open = true; },
                      .on_bytes = on_bytes,
                      .on_close = [](const std::string& cause) { throw Error("{}", cause); }},
                     net::Stream::Limits{});
  const auto command = [&](c37118::Command what) { client.write(c37118::encode_command(7, what, {})); };
  while (!is_open) loop.run_turn();
  command(c37118::Command::send_cfg2);
  while (heard.empty()) loop.run_turn();

  server.announce(testing::sample_stream(7, {true, false, false, false}));
  command(c37118::Command::start);
  command(c37118::Command::send_header);
  while (heard.back() != FrameType::header) loop.run_turn();
  server.send(testing::sample_frame(server.configuration(), testing::noon));
  while (heard.back() != FrameType::data) loop.run_turn();
  EXPECT_EQ(heard, (std::vector{FrameType::cfg2, FrameType::header, FrameType::cfg2, FrameType::data}));
}

TEST(DeviceServer, APromptClientOutlastsSecondsOfFramesAtOnce) {
  net::Loop loop;
  c37118::Configuration stream = testing::sample_stream(7);
  stream.pmus[0].phasors.resize(1000, stream.pmus[0].phasors[0]);
  DeviceServer server(loop, {"127.0.0.1", 0}, stream);
  std::size_t received = 0;
  bool is_dropped = false;
  net::Stream client(loop, net::Address{"127.0.0.1", server.port()}, nullptr,
                     {.on_bytes = [&](ByteView bytes) { received += bytes.size(); },
                      .on_close = [&](const std::string&) { is_dropped = true; }},
                     net::Stream::Limits{});
  while (!client.is_open()) loop.run_turn();
  for (const auto command : {c37118::Command::start, c37118::Command::send_header})
    client.write(c37118::encode_command(7, command, {}));
  while (std::exchange(received, 0) == 0) loop.run_turn();

  const Bytes frame(c37118::data_frame_bytes(stream));
  for (const std::size_t seconds : {10, 30}) {
    const std::size_t frames = seconds * stream.data_rate;
    for (std::size_t count = 0; count < frames; ++count) server.send(frame);
    for (received = 0; received < frames * frame.size() && !is_dropped;) loop.run_turn();
    EXPECT_EQ(is_dropped, seconds > 20);
  }
}

}  // namespace
}  // namespace meridian::devices
