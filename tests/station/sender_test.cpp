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
    if (kind_of(message) == wire::LinkProbe::kind) probed.insert(concentrator);
    if (kind_of(message) == wire::LinkWish::kind) last_wish = decode<wire::LinkWish>(message).frames;
    if (kind_of(message) == wire::LinkWish::kind && last_wish == wire::link_wish_to_stand_by)
      called.insert(concentrator);
    if (kind_of(message) == wire::LinkConfiguration::kind) ++configurations[concentrator];
    if (kind_of(message) != wire::LinkFrame::kind) return;
    const auto frame = decode<wire::LinkFrame>(message);
    received[concentrator].insert(frame.sequence);
    ++ways[frame.way];
  }
  bool is_unreachable(NodeId /*concentrator*/) override { return machines_are_gone; }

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
        if (silent.contains(concentrator)) continue;
        wire::LinkReceipt receipt{.resend_credit = credit};
        (withholding.contains(concentrator) ? receipt.held : receipt.saved) = all;
        if (refusing.contains(concentrator)) std::swap(receipt.saved, receipt.refused);
        sender.on_message(now, concentrator, encode(receipt));
        if (called.erase(concentrator) > 0) sender.on_message(now, concentrator, encode(wire::LinkStandby{}));
        if (probed.erase(concentrator) > 0) sender.on_message(now, concentrator, encode(wire::LinkProbe{}));
      }
      if (measuring) sender.submit(now, static_cast<Slot>(spool.end()), Bytes(20), {});
    }
  }

  void SetUp() override { sender.set_configuration(*configuration_of(sample_stream(1))); }

  Instant now = noon;
  std::uint16_t credit = 10;
  std::set<NodeId> dialled, connected, withholding, outdated, silent, probed, refusing, called;
  bool machines_are_gone = false;
  std::uint16_t last_wish = 0;
  std::map<NodeId, int> configurations;
  std::map<wire::FrameWay, int> ways;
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

// A routine check of the spare can cross the roll call, and then one answer comes after the move.
TEST_F(SenderTest, ALateAnswerDoesNotPutTheSpareBackToRest) {
  sender.set_route(now, {{1, 2, 3}, 2, 1, {{0, 0}, {1, 1}, {2, 2}}});
  run(3s);
  silent = {1, 2};
  run(400ms);
  ASSERT_EQ(std::ranges::count(sender.live_paths(), 3), 1);
  sender.on_message(now, 3, encode(wire::LinkStandby{}));
  run(Sender::tick_interval);
  EXPECT_TRUE(received[3].contains(spool.end() - 1));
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

TEST_F(SenderTest, ABacklogsConfigurationsStayWithinTheLinksLimit) {
  c37118::Configuration stream = sample_stream(1);
  for (Slot slot = 0; slot < 60; ++slot) {
    ++stream.pmus[0].change_count;
    sender.set_configuration(*configuration_of(stream));
    sender.submit(now, slot, Bytes(20), {});
  }
  for (int second = 0; second < 40; ++second) {
    run(1s, false);
    ASSERT_LE(std::exchange(configurations[1], 0), 4);
  }
  EXPECT_EQ(outcomes[Outcome::acknowledged].size(), 60U);
}

TEST_F(SenderTest, WhatALonePathRefusesIsOfferedToAnother) {
  sender.set_route(now, {{1, 2, 3}, 1});
  refusing = {1};
  run(2s);
  run(15s, false);
  EXPECT_EQ(received[2].size(), 40U);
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

TEST_F(SenderTest, APauseOfItsConcentratorsSendsItNeitherToTheStreamNorToASpare) {
  run(1s);
  ways.clear();
  silent = {1, 2};
  run(3s);
  silent = {2};
  run(200ms);
  silent = {};
  run(1s);
  EXPECT_EQ(connected, (std::set<NodeId>{1, 2}));
  EXPECT_LT(ways[wire::FrameWay::live], ways[wire::FrameWay::live_datagram] / 10);
}

TEST_F(SenderTest, DialsASpareSoonerIfBothMachinesAreGone) {
  run(1s);
  silent = {1, 2};
  machines_are_gone = true;
  run(3500ms);
  EXPECT_TRUE(connected.contains(3));
}

TEST_F(SenderTest, SaysWhenItsSpoolIsOverHalfFull) {
  for (const int frames : {1500, 2500}) {
    MemorySpool backlog(4000);
    for (int slot = 0; slot < frames; ++slot) backlog.append(slot, 1, Bytes(20), {}, {});
    Sender returning({{1}, 1}, *this, backlog);
    returning.on_tick(now);
    returning.on_connected(now, 1);
    returning.on_message(now, 1, encode(wire::LinkReceipt{}));
    EXPECT_EQ(last_wish, frames > 2000 ? wire::link_urgent_wish : wire::link_wish_max);
  }
}

}  // namespace
}  // namespace meridian::station
