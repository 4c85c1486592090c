// A session's commands, as devices with awkward habits take them.

#include <gtest/gtest.h>

#include <set>

#include "c37118/samples.hpp"
#include "devices/session.hpp"

namespace meridian::devices {
namespace {

using namespace meridian::testing;
using c37118::Command;
using c37118::FrameType;

struct CommandsTest : ::testing::Test {
  void dial(FrameType preferred = FrameType::cfg2) {
    session.emplace(
        7, preferred,
        Session::Handlers{
            .send = [this](ByteView frame) { unread.push_back(c37118::decode_command(frame).value()); },
            .on_configuration = [this](const c37118::Configuration& known) { kind = known.type; },
            .on_data = [this](const c37118::Header&, ByteView, const Arrival&) { ++frames; },
            .on_trouble = [](const std::string&) {},
            .is_ours_alone = true});
    connect();
  }
  void connect() {
    ++connections;
    unread.clear();
    streams = streams_when_dialled;
    session->start(now);
  }
  void receive(const Bytes& frame) { session->on_frame(now, c37118::read_header(frame).value(), frame); }
  void obey(Command command) {
    if (command == Command::start || command == Command::stop)
      return void(streams = command == Command::start);
    stream.type = command == Command::send_cfg1   ? FrameType::cfg1
                  : command == Command::send_cfg2 ? FrameType::cfg2
                                                  : FrameType::cfg3;
    if (hangs_up_at.contains(stream.type)) {
      session->on_hang_up(now);
      connect();
    } else if (has.contains(stream.type) && !(answers_only_while_stopped && streams)) {
      receive(encode_configuration(stream));
    }
  }
  // Of all that has come when it looks, the device obeys the first command alone. Returns the frames lost.
  int run(Duration span) {
    const int before = frames;
    for (const Duration end = now + span; now < end; now += 1ms) {
      if (now % 500ms == 0ms) session->is_stuck(now) ? connect() : session->on_tick(now);
      session->commands().send_due(now);
      if (now % looks_every == 0ms && !unread.empty()) obey(std::exchange(unread, {}).front());
      if (now % 20ms == 0ms && streams) receive(sample_frame(stream, noon + now, sample_data(status)));
    }
    return static_cast<int>(span / 20ms) - (frames - before);
  }

  c37118::Configuration stream{FrameType::cfg2, 7, 1'000'000, {sample_pmu(7)}, 50};
  std::set<FrameType> has{FrameType::cfg2}, hangs_up_at;
  bool streams = false, streams_when_dialled = false, answers_only_while_stopped = false;
  Duration looks_every = 1ms;
  std::uint16_t status = 0;

  std::optional<Session> session;
  Duration now{};
  std::vector<Command> unread;
  FrameType kind{};
  int frames = 0, connections = 0;
};

TEST_F(CommandsTest, ADeviceThatTakesOneCommandAReadIsStoppedAskedAndStarted) {
  streams_when_dialled = answers_only_while_stopped = true;
  for (const Duration pace : {1ms, 3ms, 17ms, 50ms, 100ms}) {
    SCOPED_TRACE(to_seconds(pace));
    looks_every = pace;
    dial();
    run(20s);
    EXPECT_EQ(run(5s), 0);
  }
}

TEST_F(CommandsTest, ABusyDeviceIsNeverLeftStopped) {
  for (const Duration pace : {1ms, 7ms, 17ms}) {
    looks_every = pace;
    status = 0;
    dial();
    run(2s);
    status = c37118::status::configuration_changing;
    has.clear();
    int lost = run(2s);
    has = {FrameType::cfg2};
    lost += run(6s);
    EXPECT_LE(lost, pace == 1ms ? 0 : 20) << to_seconds(pace);
  }
}

TEST_F(CommandsTest, ARequestForABetterKindTakesNoStartWithIt) {
  for (const Duration pace : {1ms, 17ms, 100ms}) {
    looks_every = pace;
    dial(FrameType::cfg3);
    run(6s);
    EXPECT_EQ(run(20s), 0) << to_seconds(pace);
  }
}

TEST_F(CommandsTest, ADeviceThatHangsUpAtAKindThatItLacksIsReadByAnother) {
  const std::set all{FrameType::cfg1, FrameType::cfg2, FrameType::cfg3};
  for (const FrameType preferred : all) {
    for (const FrameType only : all) {
      has = {only};
      (hangs_up_at = all).erase(only);
      dial(preferred);
      run(3s);
      connections = 0;
      EXPECT_EQ(run(50s), 0);
      run(100s);
      EXPECT_LE(connections, 2);
      EXPECT_EQ(kind, only);
    }
  }
}

TEST_F(CommandsTest, BeingTurnedAwayCostsNeitherTimeNorThePreferredKind) {
  has = {FrameType::cfg2, FrameType::cfg3};
  for (int refusals = 1; refusals < 8; ++refusals) {
    dial(FrameType::cfg3);
    for (int count = 0; count < refusals; ++count) {
      session->on_hang_up(now);
      connect();
    }
    EXPECT_LE(run(1s), 3) << refusals;
    EXPECT_EQ(kind, FrameType::cfg3);
  }
}

TEST_F(CommandsTest, OnlyAStreamThatItStartedAndGetsIsStoppedAsItLeaves) {
  for (const std::string_view whose : {"its own", "never came", "was on already", "has gone elsewhere"}) {
    dial();
    if (whose == "was on already") receive(sample_frame(stream, noon));
    receive(encode_configuration(stream));
    if (whose != "never came") receive(sample_frame(stream, noon));
    session->leave(whose == "has gone elsewhere" ? now + 2s : now, true);
    EXPECT_EQ(unread.back(), whose == "its own" ? Command::stop : Command::start) << whose;
  }
}

TEST_F(CommandsTest, AReaderThatLeavesInAPauseStartsTheStreamAgain) {
  streams_when_dialled = answers_only_while_stopped = true;
  dial();
  while (streams) run(1ms);
  session->leave(now, false);
  EXPECT_EQ(unread, std::vector{Command::start});
}

}  // namespace
}  // namespace meridian::devices
