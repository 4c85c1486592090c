// Concentrators that misbehave. The tests of the concentrator run the Sender against honest ones.

#include "station/sender.hpp"

#include <gtest/gtest.h>

#include "frames/sample_site.hpp"

namespace meridian::station {
namespace {

using namespace meridian::testing;

struct SenderTest : ::testing::Test, Links {
  void dial(NodeId concentrator) override {
    dialled.insert(concentrator);
    outdated.erase(concentrator);
  }
  void hang_up(NodeId concentrator) override { connected.erase(concentrator); }
  void send(NodeId concentrator, ByteView message) override {
    if (kind_of(message) == wire::LinkFrame::kind)
      received[concentrator].insert(decode<wire::LinkFrame>(message).sequence);
  }

  // Every concentrator that isn't `withholding` claims to have saved every frame there will ever be.
  void run(Duration span, bool measuring = true) {
    for (const Instant end = now + span; now < end; now += Sender::tick_interval) {
      sender.on_tick(now);
      for (const NodeId concentrator : std::exchange(dialled, {})) {
        connected.insert(concentrator);
        sender.on_connected(now, concentrator);
      }
      const std::vector<wire::SequenceRange> all{{0, ~Sequence{0}}};
      for (const NodeId concentrator : std::set(connected)) {
        wire::LinkReceipt receipt{.resend_credit = credit};
        (withholding.contains(concentrator) ? receipt.held : receipt.saved) = all;
        sender.on_message(now, concentrator, encode(receipt));
      }
      if (measuring) sender.submit(now, static_cast<Slot>(spool.end()), Bytes(20), {});
    }
  }

  void SetUp() override { sender.set_configuration(*configuration_of(sample_stream(1))); }

  Instant now = noon;
  std::uint16_t credit = 10;
  std::set<NodeId> dialled, connected, withholding, outdated;
  std::map<NodeId, std::set<Sequence>> received;
  std::map<Outcome, std::vector<Slot>> outcomes;
  MemorySpool spool{100};
  Sender sender{{{1, 2, 3}, 2},
                *this,
                spool,
                {.on_outcome = [this](Instant, const SpooledFrame& frame, Outcome outcome) {
                  outcomes[outcome].push_back(frame.slot);
                }}};
};

TEST_F(SenderTest, OneConcentratorsWordIsNotEnough) {
  withholding = {2, 3};
  run(4s);
  EXPECT_TRUE(outcomes.empty());
  EXPECT_EQ(sender.unsettled(), 80U);
}

TEST_F(SenderTest, AConcentratorThatStopsAcknowledgingIsPassedOver) {
  withholding = {1};
  run(3s);
  EXPECT_EQ(sender.live_paths(), (std::vector<NodeId>{2, 3}));
  run(100ms, false);
  EXPECT_EQ(outcomes[Outcome::acknowledged].size(), 60U);
  EXPECT_EQ(received[3].size(), 60U);
}

TEST_F(SenderTest, DialsNoSpareWhileItsConcentratorsRecoverOneAfterTheOther) {
  run(1s);
  withholding = {1, 2};
  run(4s);
  withholding = {2};
  run(1400ms);
  EXPECT_EQ(connected, (std::set<NodeId>{1, 2}));
  run(3500ms);
  EXPECT_EQ(sender.live_paths(), (std::vector<NodeId>{1, 3}));
}

TEST_F(SenderTest, AFullSpoolDropsItsOldestAndSaysSo) {
  withholding = {1, 2, 3};
  run(6s);
  EXPECT_EQ(outcomes[Outcome::dropped].size(), 20U);
  EXPECT_EQ(outcomes[Outcome::dropped].back(), 19);
  withholding.clear();
  run(2s, false);
  EXPECT_EQ(outcomes[Outcome::acknowledged].size(), 100U);
  EXPECT_EQ(spool.first(), spool.end());
}

TEST_F(SenderTest, LiveFramesDoNotPushOutABacklogThatWaits) {
  for (int i = 0; i < 95; ++i) sender.submit(now, static_cast<Slot>(spool.end()), Bytes(20), {});
  credit = 0;
  run(50s);
  EXPECT_EQ(sender.unsettled(), 96U);
  credit = 10;
  run(3s, false);
  EXPECT_EQ(outcomes[Outcome::acknowledged].size(), 1095U);
  EXPECT_EQ(spool.first(), spool.end());
}

TEST_F(SenderTest, AnOldFrameIsKeptHoweverManyPassIt) {
  sender.submit(now, static_cast<Slot>(spool.end()), Bytes(20), {});
  credit = 0;
  run(300s);
  ASSERT_GT(spool.end(), 5000U);
  credit = 10;
  run(3s, false);
  EXPECT_EQ(outcomes[Outcome::acknowledged].size(), spool.end());
  EXPECT_EQ(spool.first(), spool.end());
}

TEST_F(SenderTest, ABannedConcentratorsAcknowledgementsNoLongerCount) {
  withholding = {2};
  run(1s);
  sender.set_route(now, {{2, 3}, 2});
  run(1s, false);
  EXPECT_TRUE(outcomes.empty());
  withholding.clear();
  run(1s, false);
  EXPECT_EQ(outcomes[Outcome::acknowledged].size(), 20U);
}

TEST_F(SenderTest, RenewsEveryConnectionAndNeverLacksALivePath) {
  // With a spare it keeps all its paths. Without, it keeps one.
  for (const auto& [route, least] :
       {std::pair{Route{{1, 2, 3}, 2}, 2U}, {Route{{1, 2, 3}, 1}, 1U}, {Route{{1, 2}, 2}, 1U}}) {
    sender.set_route(now, route);
    run(4s);
    const std::vector<NodeId> before = sender.live_paths();
    outdated = connected;
    sender.renew_connections(10s);
    for (const Instant end = now + 20s; now < end;) {
      sender.on_tick(now);
      ASSERT_GE(sender.live_paths().size(), least);
      run(Sender::tick_interval);
    }
    EXPECT_TRUE(outdated.empty());
    EXPECT_EQ(sender.live_paths(), before);
    EXPECT_EQ(connected, std::set(before.begin(), before.end()));
  }
  EXPECT_EQ(outcomes.size(), 1U) << "every frame was acknowledged";
}

TEST_F(SenderTest, HangsUpOnNonsense) {
  run(1s);
  sender.on_message(now, 1, Bytes{wire::LinkReceipt::kind, 0});
  EXPECT_FALSE(connected.contains(1));
  EXPECT_TRUE(dialled.contains(3));
}

TEST_F(SenderTest, AStepOfItsClockIsNotASilence) {
  run(1s);
  for (const Duration step : {1h, -2h}) {
    sender.on_tick(now += step);
    EXPECT_EQ(sender.live_paths(), (std::vector<NodeId>{1, 2}));
    EXPECT_TRUE(dialled.empty());
  }
}

}  // namespace
}  // namespace meridian::station
