#include <gtest/gtest.h>

#include "agreement/replicas.hpp"
#include "agreement/timing.hpp"
#include "support/known.hpp"

namespace meridian::agreement {
namespace {

TEST(Tally, VotesOfDifferentRoundsDoNotAddUp) {
  const Digest digest = sha256(as_bytes("a"));
  Tally tally;
  tally.count(0, 0, digest);
  tally.count(0, 0, digest);
  tally.count(1, 0, digest);
  tally.count(2, 1, digest);
  EXPECT_FALSE(tally.decision());
  tally.count(2, 0, digest);
  EXPECT_EQ(tally.decision(), digest);
}

TEST(Agreement, TakesTwoCrossingsFromProposalToGateway) {
  Replicas five;
  five.world.network = {.within_zone = 5ms, .jitter = 0us};
  const Key key = five.key_of(2);
  five.offer(2, key, "state");
  five.world.run_for(9ms);
  EXPECT_TRUE(five.learner().decisions.empty());
  five.world.run_for(1100us);
  EXPECT_EQ(five.learner().decisions, (Decisions{{key, "state"}}));
}

TEST(Agreement, FiveRivalsSettleOnOneValue) {
  for (int seed = 0; seed < 100; ++seed) {
    Replicas five(seed);
    five.world.network = {.jitter = 10ms, .stall_chance = 0.01};
    const Key key = five.key_of(0);
    for (Seat seat = 0; seat < replica_count; ++seat) five.offer(seat, key, std::to_string(seat));
    five.world.run_for(3s);
    ASSERT_EQ(five.learner().decisions.size(), 1U) << seed;
    for (Seat seat = 0; seat < replica_count; ++seat) {
      const Decisions& known = five.replica(seat).decisions;
      EXPECT_TRUE(known.empty() || known == five.learner().decisions) << seed;
    }
  }
}

double takeovers(const Replicas& five) {
  double sum = 0;
  for (const auto* host : five.hosts) sum += host->metric_value("meridian_agreement_takeovers_total");
  return sum;
}

TEST(Agreement, OnlyALargeValueIsGivenTimeToLeave) {
  for (const std::size_t bytes : {100'000, 1'000'000}) {
    Replicas five;
    for (const auto* other : five.hosts) five.world.cut(*five.hosts[0], *other);
    five.offer(0, five.key_of(0), std::string(bytes, 'x'));
    five.world.run_for(60ms);
    EXPECT_EQ(takeovers(five) > 0, bytes == 100'000);
    five.world.mend_all();
    five.world.run_for(240ms);
    EXPECT_EQ(five.learner().decisions.size(), 1U);
  }
}

TEST(Agreement, ASlowLinkCausesNoRetry) {
  for (const std::size_t bytes : {100'000, 1'000'000}) {
    Replicas five;
    five.hosts[0]->lag = 30ms;
    five.offer(0, five.key_of(0), std::string(bytes, 'x'));
    five.world.run_for(300ms);
    EXPECT_EQ(five.learner().decisions.size(), 1U);
    EXPECT_EQ(takeovers(five), 0) << bytes;
  }
}

TEST(Agreement, ARoundThatWaitsForAStalledReplicaIsLeftAlone) {
  Replicas five;
  for (const Seat seat : {3, 4}) five.hosts[seat]->cut_power();
  five.world.run_for(500ms);
  five.hosts[2]->freeze();
  five.offer(0, five.key_of(0), "patient");
  five.world.run_for(150ms);
  five.hosts[2]->thaw();
  five.world.run_for(1ms);
  EXPECT_EQ(five.learner().decisions.size(), 1U);
  EXPECT_EQ(takeovers(five), 0);
}

TEST(Agreement, AnAcceptorFinishesAHalfDecidedSlot) {
  Replicas five;
  for (const Seat seat : {1, 2, 4}) five.world.cut(*five.hosts[0], *five.hosts[seat]);
  five.world.cut(*five.hosts[0], *five.gateway);
  const Key key = five.key_of(0);
  five.offer(0, key, "orphan");
  five.hosts[0]->cut_power();
  five.world.run_for(150ms);
  EXPECT_EQ(five.learner().decisions, (Decisions{{key, "orphan"}}));
}

TEST(Agreement, WhatAGatewayLearnsOfAnOldSlotAReplicaLearnsToo) {
  int learned = 0;
  for (Duration age = 10s; age < voting_window + 1s; age += 100ms) {
    Replicas five;
    five.world.run_for(age);  // Nobody votes on a slot from before the start.
    for (auto* host : five.hosts) host->lag = 15ms;
    five.offer(0, {five.present() - SlotRate{}.slots_in(age), 1}, "last word");
    five.world.run_for(100ms);
    for (auto* host : five.hosts) host->freeze();
    five.world.run_for(900ms);
    for (auto* host : five.hosts) host->thaw();
    five.world.run_for(1s);
    if (five.learner().decisions.empty()) continue;
    ++learned;
    EXPECT_LE(age, proposing_window);
    EXPECT_EQ(five.replica(0).decisions, five.learner().decisions);
  }
  EXPECT_GE(learned, 9);
}

TEST(Learner, FetchesWhatItMissedAcrossOneWayCuts) {
  Replicas five;
  for (const Seat seat : {0, 1, 2}) five.world.cut(*five.hosts[seat], *five.gateway);
  five.world.cut(*five.gateway, *five.hosts[3]);
  const Key key = five.key_of(0);
  five.offer(0, key, "far away");
  five.world.run_for(60ms);
  EXPECT_EQ(five.learner().decisions, (Decisions{{key, "far away"}}));
}

TEST(Learner, SaysWhatWasDecidedWhileItWasAwayAndCanNoLongerBeHad) {
  Replicas five;
  // A first start looks like a restart of all, of whose past nothing is known.
  const Key before_the_start{five.replica(0).member.fence().floor() - 1, 0};
  five.gateway->freeze();
  five.world.run_for(2s);
  const Key gone = five.key_of(0);
  five.offer(0, gone, "gone");
  five.world.run_for(value_retention + 1s);
  const Key held = five.key_of(0);
  five.offer(0, held, "held");
  five.gateway->thaw();
  five.world.run_for(2s);
  EXPECT_EQ(five.learner().decisions, (Decisions{{held, "held"}}));
  EXPECT_EQ(five.learner().losses, (std::set{before_the_start, gone}));
}

TEST(Learner, TakesCorrectionsOnlyWhileTheyAreWantedAndThenAccountsForEach) {
  Replicas replicas;
  const auto decide_two_versions = [&] {
    const Key first = replicas.key_of(0), second{first.slot, 2};
    replicas.offer(0, first, "first");
    replicas.world.run_for(100ms);
    replicas.offer(0, second, "second");
    replicas.world.run_for(300ms);
    EXPECT_TRUE(replicas.learner().decisions.contains(first) &&
                replicas.replica(1).decisions.contains(second));
    return second;
  };
  replicas.world.run_for(1s);
  replicas.learner().losses.clear();  // Of the time before the replicas began.
  replicas.learner().learner.want_corrections(replicas.gateway->now(), false);
  const Key old = decide_two_versions();
  replicas.world.run_for(value_retention);
  const Key recent = decide_two_versions();
  EXPECT_EQ(std::pair(replicas.learner().decisions.size(), replicas.learner().losses.size()),
            std::pair(2UL, 0UL));

  replicas.learner().learner.want_corrections(replicas.gateway->now(), true);
  const Key next = decide_two_versions();
  EXPECT_EQ(replicas.learner().decisions[recent], "second");
  EXPECT_EQ(replicas.learner().decisions[next], "second");
  EXPECT_EQ(replicas.learner().losses, std::set{old});
}

TEST(Learner, PassesOnNoDecisionTwiceAfterAVoteFromTheFarFuture) {
  Replicas five;
  const Key key = five.key_of(0);
  five.offer(0, key, "once");
  five.world.run_for(50ms);
  const auto hear = [&](Seat seat, const auto& message) {
    five.learner().on_message(five.world.now(), five.hosts[seat]->peer(), encode(message));
  };
  hear(0, Vote{{key.slot + 1'000'000, 1}});
  five.world.run_for(50ms);
  five.learner().decisions.clear();
  for (const Seat seat : {0, 1, 2}) hear(seat, Propose{key, 0, sha256(as_bytes("once")), as_bytes("once")});
  EXPECT_TRUE(five.learner().decisions.empty());
}

TEST(Learner, SaysWhetherAMajorityCanVote) {
  Replicas five;
  five.hosts[0]->cut_power();
  five.hosts[1]->kill();
  five.world.run_for(200ms);
  EXPECT_TRUE(five.learner().learner.majority_reachable(five.world.now()));
  five.hosts[2]->freeze();
  five.world.run_for(200ms);
  EXPECT_FALSE(five.learner().learner.majority_reachable(five.world.now()));
}

TEST(Agreement, OnlyEstimatorsVoteAndOnlyOperatorsDeclareDeaths) {
  Replicas five;
  const Instant now = five.world.now();
  const Bytes vote = encode(Vote{five.key_of(0)});
  for (const Role role : {Role::concentrator, Role::store, Role::gateway, Role::administrator}) {
    EXPECT_THROW(five.replica(0).on_message(now, {role, 2}, vote), Malformed);
    EXPECT_THROW(five.learner().on_message(now, {role, 2}, vote), Malformed);
  }
  EXPECT_THROW(five.replica(0).on_message(now, {Role::viewer, 1}, encode(DeclareDead{{4, 5}})), Malformed);
  EXPECT_THROW(five.replica(0).on_message(now, {Role::operator_, 1}, encode(DeclareDead{{3, 4, 5}})),
               Malformed);
}

TEST(Fence, ANewLifeStartsWhereTheOldOneCouldHaveVoted) {
  Replicas five;
  five.world.run_for(2s);
  const Slot horizon = five.replica(1).member.fence().horizon();
  ASSERT_GT(horizon, five.present());
  five.hosts[1]->cut_power();
  five.hosts[1]->disk().restore({});
  five.hosts[1]->start();
  five.world.run_for(horizon_lead + 500ms);
  EXPECT_GE(five.replica(1).member.fence().floor(), horizon);
  EXPECT_TRUE(five.replica(1).member.health().voting);
}

// Seats 3 and 4 have missed the latest horizons, and seat 0 has lost them with its disk.
TEST(Fence, AReplicaThatSettledByTheClockVouchesForNoLowerFloor) {
  Replicas five;
  for (const Seat one : {0, 1, 2}) {
    for (const Seat other : {3, 4}) {
      five.world.cut(*five.hosts[one], *five.hosts[other]);
      five.world.cut(*five.hosts[other], *five.hosts[one]);
    }
  }
  five.world.run_for(7s);
  const Slot horizon = five.replica(1).member.fence().horizon();
  for (const Seat seat : {0, 1, 2}) {
    five.hosts[seat]->cut_power();
    five.hosts[seat]->disk().restore({});
  }
  five.world.mend_all();
  for (const Seat seat : {0, 2}) five.hosts[seat]->start();
  five.world.run_for(3s);
  ASSERT_TRUE(five.replica(0).member.fence().settled());
  five.hosts[1]->start();
  five.world.run_for(1s);
  ASSERT_TRUE(five.replica(1).member.fence().settled());
  EXPECT_GE(five.replica(1).member.fence().floor(), horizon);
}

TEST(Fence, FiveEmptyDisksAreNotTakenForANewSite) {
  Replicas five;
  const Key key = five.key_of(0);
  five.offer(0, key, "published");
  five.world.run_for(50ms);
  ASSERT_EQ(five.learner().decisions.at(key), "published");
  Slot horizon = 0;
  for (Seat seat = 0; seat < replica_count; ++seat)
    horizon = std::max(horizon, five.replica(seat).member.fence().horizon());
  for (auto* host : five.hosts) host->cut_power();
  for (auto* host : five.hosts) host->disk().restore({});
  for (auto* host : five.hosts) host->start();
  five.world.run_for(500ms);
  five.offer(0, key, "another");
  five.world.run_for(horizon_lead);
  for (Seat seat = 0; seat < replica_count; ++seat) {
    EXPECT_FALSE(five.replica(seat).decisions.contains(key));
    EXPECT_GE(five.replica(seat).member.fence().floor(), horizon);
    EXPECT_TRUE(five.replica(seat).member.health().voting);
  }
}

TEST(Fence, TheFloorHoldsWhenEveryClockStepsBack) {
  Replicas five;
  const Slot floor = five.replica(0).member.fence().floor();
  for (auto* host : five.hosts) host->step_clock(-1h);
  five.world.run_for(2s);
  EXPECT_GE(five.replica(0).member.fence().floor(), floor);
  EXPECT_FALSE(five.replica(0).member.health().voting);
}

TEST(Fence, TwoWildClocksMoveNoHorizon) {
  Replicas five;
  for (const Seat seat : {0, 1}) five.hosts[seat]->step_clock(24h);
  five.world.run_for(2s);
  for (Seat seat = 0; seat < replica_count; ++seat) {
    const Fence& fence = five.replica(seat).member.fence();
    EXPECT_TRUE(fence.covers(five.present()));
    EXPECT_LE(fence.horizon(), five.present() + SlotRate{}.slots_in(horizon_lead) + 1);
  }
}

TEST(LedgerFile, ATornSaveLeavesTheOneBefore) {
  for (int seed = 0; seed < 50; ++seed) {
    world::World world(seed);
    world::SimulatedDisk disk(world, world.random());
    Ledger first;
    first.lives[3] = {7, 100};
    Ledger second = first;
    second.lives[0] = {9, 200};
    LedgerFile file(disk);
    ASSERT_EQ(file.load(), Ledger{});
    ASSERT_TRUE(file.save(first));
    world.run_for(disk.take_time_spent());
    ASSERT_TRUE(file.save(second));
    disk.cut_power();
    const Ledger loaded = LedgerFile(disk).load();
    EXPECT_TRUE(loaded == first || loaded == second) << seed;
  }
}

}  // namespace
}  // namespace meridian::agreement
