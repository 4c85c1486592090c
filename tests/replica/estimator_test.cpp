// The estimator among real concentrators, stores and gateways, on simulated machines.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "agreement/line.hpp"
#include "base/log.hpp"
#include "support/known.hpp"
#include "wire/frame_feed.hpp"
#include "world/cluster/cluster.hpp"
#include "world/cluster/faults.hpp"

namespace meridian::world {
namespace {

class Estimators : public ::testing::Test {
 protected:
  void start(Layout layout = {}, std::uint64_t seed = 1) {
    log::configure("test", log::Level::silent);
    layout.frames_per_second = 60;
    cluster_.emplace(seed, layout);
    ASSERT_TRUE(cluster_->await_ready(10s));
    run_for(1s);
    from_ = cluster_->present();
  }

  void TearDown() override { EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{}); }

  void run_for(Duration span) { cluster_->world.run_for(span); }
  SimulatedHost& host(Role role, std::size_t index) { return *cluster_->with(role).at(index); }
  SimulatedHost& estimator(std::size_t index) { return host(Role::estimator, index); }
  const Audit::Estimate& version(Slot slot, std::uint32_t number) {
    return cluster_->audit.estimates.at({slot, number});
  }
  bool has_version(Slot slot, std::uint32_t number) {
    return cluster_->audit.estimates.contains({slot, number});
  }

  double total(const std::string& metric) {
    double sum = 0;
    for (const SimulatedHost* replica : cluster_->with(Role::estimator)) sum += replica->metric_value(metric);
    return sum;
  }

  // Over the half second that ended a deadline ago.
  std::map<std::string, int> recent_authors() {
    std::map<std::string, int> authors;
    for (Slot slot = cluster_->present() - 45; slot < cluster_->present() - 15; ++slot)
      ++authors[version(slot, 1).estimator];
    return authors;
  }

  // Runs until `offset` from a slot that is a little way off, and returns that.
  Slot run_to_a_turn(Duration offset) {
    const Slot turn = cluster_->present() + 10;
    run_for(cluster_->site->settings.rate.time_of(turn) + offset - cluster_->world.now());
    return turn;
  }

  Duration worst_age(Slot from, Slot until) {
    Duration worst{};
    for (Slot slot = from; slot < until; ++slot)
      worst = std::max(worst, cluster_->watcher(0).first_records.at(slot).age);
    return worst;
  }

  bool estimates_resume_within(Duration span) {
    const Slot now = cluster_->present();
    return cluster_->world.run_until([&] { return cluster_->audit.estimates.rbegin()->first.slot > now; },
                                     span);
  }

  void cut_all_zones_apart_but(int bridge) {
    for (const SimulatedHost* one : cluster_->nodes()) {
      for (const SimulatedHost* other : cluster_->nodes()) {
        if (one->zone != other->zone && one->zone != bridge && other->zone != bridge)
          cluster_->world.cut(*one, *other);
      }
    }
  }

  int count_not_whole_in_time(Slot from, Slot until) {
    int late = 0;
    for (Slot slot = from; slot < until; ++slot) {
      bool whole = false;
      for (std::uint32_t number = 1; has_version(slot, number); ++number)
        whole |= version(slot, number).absent.empty() && version(slot, number).age <= 250ms;
      late += !whole;
    }
    return late;
  }

  int count_late_as_an_author_freezes(int seed) {
    start({.between_zones = 8ms, .solve_time = 24ms}, seed);
    host(Role::station, 2).lag = 60ms;
    host(Role::station, 3).lag = 150ms;
    run_for(2s + 7ms * seed);
    const Slot from = cluster_->present();
    estimator(0).freeze();
    run_for(3s);
    EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << seed;
    return count_not_whole_in_time(from - 30, from + 120);
  }

  bool cluster_has_kept_its_promises() { return !cluster_ || cluster_->audit.violations.empty(); }

  std::optional<Cluster> cluster_;
  Slot from_ = 0;
};

TEST_F(Estimators, TakeTurnsAndCloseAsSoonAsAllHasCome) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    // A twin rightly cuts in if it is 3 ms sooner than the proposer, which only the longer jobs allow.
    const bool has_long_jobs = seed == 1;
    start({.wait = 80ms, .solve_time = has_long_jobs ? 4ms : 1ms}, seed);
    for (SimulatedHost* station : cluster_->with(Role::station)) station->lag = 10ms;
    std::map<Slot, Instant> proposed, cut_in;  // When each was first done.
    cluster_->world.on_send = [&](const SimulatedHost& from, node::Peer, ByteView message) {
      if (kind_of(message) == agreement::Prepare::kind)
        cut_in.emplace(decode<agreement::Prepare>(message).key.slot, from.now());
      if (kind_of(message) == agreement::Propose::kind)
        proposed.emplace(decode<agreement::Propose>(message).key.slot, from.now());
    };
    run_for(1s);
    cluster_->world.on_send = {};
    const auto authors = recent_authors();
    EXPECT_EQ(authors.size(), 5U);
    for (const auto& [name, turns] : authors)
      EXPECT_NEAR(turns, 6, has_long_jobs ? 1 : 0) << name << " on seed " << seed;
    for (Slot slot = cluster_->present() - 45; slot < cluster_->present() - 15; ++slot) {
      const agreement::Seat proposer = agreement::seat_of(slot);
      if (version(slot, 1).estimator == cluster_->name_of(estimator(proposer))) continue;
      EXPECT_EQ(version(slot, 1).estimator, cluster_->name_of(estimator(agreement::in_line(proposer, 1))));
      // It had waited for the frames, its own shortest solve and 3 ms, and no proposal had come.
      EXPECT_GE(cut_in.at(slot), cluster_->site->settings.rate.time_of(slot) + 10ms + 2ms + 3ms);
      EXPECT_LE(cut_in.at(slot), proposed.at(slot) + 200us);
    }
    EXPECT_LT(version(from_ + 30, 1).age, 25ms);
    cluster_->expect_no_skips(0, from_);
    EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{});
  }
}

TEST_F(Estimators, StationsThatWereLateForAMomentAreStillAwaited) {
  start({.wait = 80ms, .stations = 9});
  for (SimulatedHost* station : cluster_->with(Role::station)) station->lag = 5ms;
  host(Role::station, 4).lag = 120ms;
  run_for(500ms);
  host(Role::station, 4).lag = 60ms;
  const Slot punctual = cluster_->present() + 1;
  run_for(1s);
  cluster_->expect_no_skips(0, punctual + 2);

  host(Role::station, 4).lag = 400ms;
  run_for(3s);
  EXPECT_LT(version(cluster_->present() - 20, 1).age, 20ms);
}

class EstimatorsApart : public Estimators, public ::testing::WithParamInterface<int> {};

TEST_P(EstimatorsApart, OnlyTheProposerProposesAndOnlyItsTwinSolvesToo) {
  start({.wait = 80ms, .between_zones = GetParam() * 1ms});
  const double proposals = total("meridian_agreement_proposals_total");
  const double read = total("meridian_estimator_slots_read_total");
  run_for(2s);
  EXPECT_NEAR(total("meridian_agreement_proposals_total") - proposals, 120, 2);
  EXPECT_NEAR(total("meridian_estimator_slots_read_total") - read, 240, 2);
  cluster_->expect_no_skips(0, from_);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, EstimatorsApart, ::testing::Values(0, 4, 8, 30));

// Zones 4, 6 and 8 ms apart. Frames go to the proposer, and its value by way of the third-nearest acceptor to
// the gateway: no message waits for another, and none is sent twice.
TEST_F(Estimators, ThreeZonesCostOnlyTheCrossingsThatAgreementNeeds) {
  start({.wait = 40ms, .between_zones = 8ms, .solve_time = 200us});
  NetworkConditions& network = cluster_->world.network;
  network.between_zones = 0ms;
  network.remoteness = {5ms, 3ms, 1ms};
  for (SimulatedHost* station : cluster_->with(Role::station)) station->lag = 0ms;
  run_for(1s);
  const auto apart = [&](const SimulatedHost* one, const SimulatedHost* other) {
    return one->zone == other->zone ? 0us : network.remoteness[one->zone] + network.remoteness[other->zone];
  };
  const double proposals = total("meridian_agreement_proposals_total");
  const Slot from = cluster_->present() + 1;
  run_for(1s);
  EXPECT_NEAR(total("meridian_agreement_proposals_total") - proposals, 60, 1);
  for (const std::size_t index : {0, 1}) {
    const SimulatedHost* gateway = &host(Role::gateway, index);
    for (Slot slot = from; slot < from + 50; ++slot) {
      const SimulatedHost* proposer = &estimator(slot % 5);
      Duration frames{};
      for (const SimulatedHost* path : cluster_->with(Role::concentrator))
        frames = std::max(frames, apart(&host(Role::station, 0), path) + apart(path, proposer));
      std::vector<Duration> votes;
      for (const SimulatedHost* acceptor : cluster_->with(Role::estimator))
        votes.push_back(apart(proposer, acceptor) + apart(acceptor, gateway));
      std::ranges::sort(votes);
      EXPECT_LT(cluster_->watcher(index).first_records.at(slot).age, frames + votes[2] + 2500us)
          << slot - from;
    }
  }
}

class TroubledEstimator : public Estimators, public ::testing::WithParamInterface<Trouble> {};

TEST_P(TroubledEstimator, LosesItsTurnAndLaterGetsItBack) {
  start({.between_zones = 4ms});
  const Fault fault = inflict(*cluster_, estimator(2), GetParam());
  run_for(1600ms);
  EXPECT_FALSE(recent_authors().contains("estimator-3")) << fault.description;
  fault.undo();
  run_for(5s);
  EXPECT_EQ(recent_authors().size(), 5U) << fault.description;
  cluster_->expect_no_skips(0, from_);
}

INSTANTIATE_TEST_SUITE_P(Faults, TroubledEstimator,
                         ::testing::Values(Trouble::killed, Trouble::unpowered, Trouble::frozen,
                                           Trouble::slow_cores, Trouble::slow_links, Trouble::mute,
                                           Trouble::deaf));

// No rule may keep a replica that works from standing in, however many others are slow and in whatever way.
TEST_F(Estimators, SlowReplicasCostNoSkip) {
  const std::map<std::string, std::function<void()>> troubles{
      {"one lags", [&] { estimator(1).lag = 600ms; }},
      {"one is throttled", [&] { estimator(1).bytes_per_second = 5000; }},
      {"neighbours are slow", [&] { estimator(1).job_time = estimator(2).job_time = 150ms; }},
      {"a proposer and its twin are slow", [&] { estimator(1).job_time = estimator(4).job_time = 150ms; }},
      {"two are dead and one is slow", [&] {
         estimator(0).cut_power();
         estimator(2).cut_power();
         estimator(3).job_time = 400ms;
       }}};
  for (const auto& [name, begin] : troubles) {
    start();
    begin();
    run_for(8s);
    cluster_->expect_no_skips(0, from_);
    ASSERT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << name;
    EXPECT_LT(worst_age(from_, cluster_->present() - 15), 110ms) << name;
  }
}

TEST_F(Estimators, TwoZonesThatHearOnlyTheThirdCostNoSkip) {
  for (const int bridge : {0, 1, 2}) {
    start({.wait = 80ms, .between_zones = 8ms, .solve_time = 16ms});
    cut_all_zones_apart_but(bridge);
    run_for(4s);
    for (const std::size_t gateway : {0, 1}) {
      const auto& records = cluster_->watcher(gateway).first_records;
      int skips = 0;
      for (Slot slot = from_; slot < cluster_->present() - 15; ++slot)
        skips += records.at(slot).skip_reason.has_value();
      EXPECT_EQ(skips, 0) << bridge;
    }
  }
}

TEST_F(Estimators, TheZoneThatHearsBothOthersPassesEstimatesOnUnasked) {
  start({.wait = 20ms, .between_zones = 8ms, .solve_time = 16ms});
  cut_all_zones_apart_but(estimator(2).zone);
  run_for(2s);
  int fetches = 0;
  cluster_->world.on_send = [&](const SimulatedHost&, node::Peer, ByteView message) {
    fetches += kind_of(message) == agreement::Fetch::kind;
  };
  run_for(2s);
  EXPECT_EQ(fetches, 0);
}

TEST_F(Estimators, EveryoneGetsASkipBeforeAnyoneGetsTheEstimatesThatItHeld) {
  start();
  cluster_->watch_only({1});
  run_for(500ms);
  std::vector<Slot> sent;
  cluster_->world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
    if (&from != &host(Role::gateway, 0) || to.role != Role::viewer) return;
    if (kind_of(message) == wire::Skip::kind) sent.push_back(decode<wire::Skip>(message).slot);
    if (kind_of(message) != wire::Delivery::kind) return;
    if (const auto delivery = decode<wire::Delivery>(message); delivery.mark == wire::Mark::first)
      sent.push_back(delivery.slot);
  };
  for (const int index : {0, 1, 2}) estimator(index).freeze();
  run_for(300ms);
  for (const int index : {0, 1, 2}) estimator(index).thaw();
  run_for(1s);
  EXPECT_GT(sent.size(), 140U);
  EXPECT_TRUE(std::ranges::is_sorted(sent));
}

// One station is usually absent at the cutoff, and then comes just after another that is always late.
TEST_F(Estimators, AnEarlySecondVersionHoldsUpNoneWithTheLastFrames) {
  start({.between_zones = 8ms, .solve_time = 44ms});
  host(Role::station, 2).lag = 140ms;
  host(Role::station, 3).lag = 155ms;
  for (int round = 0; round < 4; ++round) {
    host(Role::station, 3).freeze();
    run_for(1300ms);
    host(Role::station, 3).thaw();
    const Slot from = cluster_->present() + 4;
    run_for(700ms);
    for (Slot slot = from; slot < from + 20; ++slot)
      EXPECT_EQ(version(slot, 2).absent, std::set<StationId>{}) << round << " " << slot - from;
  }
}

// With one path each, only the replicas in the middle zone get every station's frame.
// The timestamps under way at the cut can lose both their holders too late for a third, so two may be
// skipped.
TEST_F(Estimators, TurnsGoToTheZoneThatHearsEveryConcentrator) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    start({.wait = 80ms,
           .between_zones = 8ms,
           .solve_time = 24ms,
           .stations = 6,
           .paths = 1,
           .concentrators = 6},
          seed);
    cut_all_zones_apart_but(estimator(0).zone);
    run_for(1500ms);
    for (const auto& [author, count] : recent_authors())
      EXPECT_TRUE(author == cluster_->name_of(estimator(0)) || author == cluster_->name_of(estimator(3)));
    run_for(2s);
    const Slot settled = from_ + 6;
    int skips = 0;
    for (Slot slot = from_ - 6; slot < settled; ++slot)
      skips += cluster_->watcher(0).first_records.at(slot).skip_reason.has_value();
    EXPECT_LE(skips, 2) << seed;
    EXPECT_LT(worst_age(from_ + 45, cluster_->present() - 15), 170ms) << seed;
    cluster_->expect_no_skips(0, settled);
    ASSERT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << seed;
  }
}

TEST_F(Estimators, DISABLED_ACutBetweenTwoZonesCostsNoSkipWithOnePath) {
  // About every second seed shows it, and the loop ends at the first. With solves of 24 ms, one in 250 does.
  for (std::uint64_t seed = 1; seed <= 40 && cluster_has_kept_its_promises(); ++seed) {
    start({.wait = 80ms,
           .between_zones = 8ms,
           .solve_time = 36ms,
           .stations = 6,
           .paths = 1,
           .concentrators = 6},
          seed);
    cut_all_zones_apart_but(estimator(0).zone);
    run_for(2s);
    cluster_->expect_no_skips(0, from_);
  }
  PROMISE();
  EXPECT_EQ(std::exchange(cluster_->audit.violations, {}), std::vector<std::string>{});
}

TEST_F(Estimators, FrozenConcentratorsCostNoSkip) {
  for (std::uint64_t seed = 1; seed <= 40 && cluster_has_kept_its_promises(); ++seed) {
    start({.wait = 80ms,
           .between_zones = 6ms,
           .solve_time = 36ms,
           .stations = 12,
           .paths = 1,
           .concentrators = 9},
          seed);
    run_for(7ms * static_cast<int>(seed));
    for (const int index : {0, 3, 6}) host(Role::concentrator, index).freeze();
    run_for(1500ms);
    cluster_->expect_no_skips(0, from_, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12});
  }
}

TEST_F(Estimators, TheRoundTripOfReplicasThatHaveDiedIsForgotten) {
  start();
  estimator(3).lag = estimator(4).lag = 40ms;
  run_for(3s);
  for (const int index : {3, 4}) estimator(index).cut_power();
  run_for(5s);
  EXPECT_LT(estimator(0).node().status(estimator(0).now()).at("round_trip_ms"), 10);
}

TEST_F(Estimators, TheTwinMakesMostSecondVersionsOfAFrozenAuthorInTime) {
  int late = 0;
  for (int seed = 1; seed <= 8; ++seed) late += count_late_as_an_author_freezes(seed);
  EXPECT_LE(late, 8);
}

TEST_F(Estimators, DISABLED_FramesThatComeJustInTimeAreInAVersionByTheDeadline) {
  int late = 0;
  for (int seed = 1; seed <= 20 && late == 0; ++seed) late += count_late_as_an_author_freezes(seed);
  PROMISE();
  EXPECT_EQ(late, 0);
}

TEST_F(Estimators, TurnsGoToTheOneReplicaThatHearsEveryConcentrator) {
  for (const int concentrators : {3, 6}) {
    start({.wait = 80ms, .between_zones = 8ms, .stations = 6, .paths = 1, .concentrators = concentrators});
    cut_all_zones_apart_but(estimator(2).zone);
    run_for(4s);
    EXPECT_EQ(recent_authors(), (std::map<std::string, int>{{"estimator-3", 30}}));
    for (const std::size_t gateway : {0, 1}) cluster_->expect_no_skips(gateway, from_ + 30);
    cluster_->world.mend_all();
    run_for(4s);
    EXPECT_EQ(recent_authors().size(), 5U);
    ASSERT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << concentrators;
  }
}

TEST_F(Estimators, AStallUnderALongDeadlineGivesNoEstimateWithoutItsFrames) {
  for (const Duration deadline : {500ms, 1500ms, 5000ms}) {
    start({.wait = 80ms, .deadline = deadline});
    for (const int index : {0, 1, 2}) estimator(index).freeze();
    run_for(1300ms);
    for (const int index : {0, 1, 2}) estimator(index).thaw();
    run_for(deadline + 3s);
    for (const auto& [key, estimate] : cluster_->audit.estimates)
      ASSERT_TRUE(key.slot < from_ || estimate.absent.empty()) << deadline.count() << " " << key.slot - from_;
    cluster_->expect_first_records_in_time(0, from_);
    cluster_->expect_no_skips(0, from_ + 150);
    ASSERT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << deadline.count();
  }
}

TEST_F(Estimators, TwoThatWereSlowAndHaveDiedCostNoSkipUnderAShortDeadline) {
  start({.wait = 50ms, .deadline = 100ms});
  estimator(0).lag = estimator(1).lag = 45ms;
  run_for(2s);
  estimator(0).cut_power();
  estimator(1).cut_power();
  run_for(500ms);
  const Slot gone = cluster_->present();
  run_for(1s);
  cluster_->expect_no_skips(0, gone);
}

// Each replica notices before it hears that the others have, and they must not all take themselves for cut
// off.
TEST_F(Estimators, ConcentratorsThatFallSilentForEveryoneLeaveFourInTheLine) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    start({.wait = 80ms,
           .between_zones = 6ms,
           .solve_time = 12ms,
           .stations = 12,
           .paths = 1,
           .concentrators = 9},
          seed);
    run_for(2s + 7ms * static_cast<int>(seed));
    for (const int index : {0, 3, 6}) host(Role::concentrator, index).freeze();
    for (int step = 0; step < 50; ++step) {
      run_for(20ms);
      const auto is_ready = [](const SimulatedHost* replica) { return Cluster::is_ready(*replica); };
      ASSERT_GE(std::ranges::count_if(cluster_->with(Role::estimator), is_ready), 4) << seed << " " << step;
    }
    ASSERT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << seed;
  }
}

// A long wait, three sites and a storm's solves leave the third in line no time to spare.
TEST_F(Estimators, TheThirdInLineIsInTimeWithFieldLinksBetweenSites) {
  for (const Duration solve_time : {12ms, 16ms}) {
    for (int first = 0; first < agreement::replica_count; ++first) {
      start({.wait = 80ms, .between_zones = 8ms, .solve_time = solve_time});
      estimator(first).job_time = estimator(agreement::in_line(first, 1)).job_time = 400ms;
      run_for(3s);
      for (const std::size_t gateway : {0, 1}) {
        cluster_->expect_no_skips(gateway, from_);
        cluster_->expect_first_records_in_time(gateway, from_);
      }
      ASSERT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << first;
    }
  }
}

TEST_F(Estimators, AConcentratorThatTalksToOnlySomeMovesNoTurn) {
  start();
  for (const int index : {0, 1}) cluster_->world.cut(host(Role::concentrator, 0), estimator(index));
  run_for(3s);
  const auto authors = recent_authors();
  EXPECT_EQ(authors.size(), 5U);
  cluster_->expect_no_skips(0, from_);
}

TEST_F(Estimators, EachGatewayGetsTwoCopiesAndTheProposerSendsFour) {
  start();
  std::map<std::uint8_t, int> sent;
  cluster_->world.on_send = [&](const SimulatedHost&, node::Peer, ByteView message) {
    ++sent[kind_of(message)];
  };
  run_for(1s);
  EXPECT_NEAR(sent[agreement::Propose::kind], 4 * 60, 4);
  EXPECT_NEAR(sent[agreement::Fetched::kind], 2 * 60 * cluster_->with(Role::gateway).size(), 4);
  EXPECT_EQ(sent[agreement::Fetch::kind], 0);
}

TEST_F(Estimators, GatewaysFollowAFreshStartAfterThreeClocksJumped) {
  start();
  for (const int index : {0, 1, 2}) estimator(index).step_clock(2h);
  run_for(6s);
  for (const int index : {0, 1, 2}) estimator(index).step_clock(-2h);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    replica->cut_power();
    replica->disk().remove("ledger");
  }
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->start();
  EXPECT_TRUE(cluster_->await_ready(20s));
  run_for(500ms);  // Until every node has compared its clock again.
  const double delivered = host(Role::gateway, 0).metric_value("meridian_gateway_estimates_total");
  run_for(1s);
  EXPECT_NEAR(host(Role::gateway, 0).metric_value("meridian_gateway_estimates_total") - delivered, 60, 1);
}

TEST_F(Estimators, LostDisksAndClocksSteppedBackLetNoReplicaVoteTwice) {
  start();
  run_for(8s);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    replica->cut_power();
    replica->disk().restore({});
    replica->step_clock(-8s);
  }
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->start();
  run_for(7s);
  cluster_->expect_no_skips(0, cluster_->present() - 60);
  run_for(8s);  // Until the stepped clocks have passed all that was published before.
}

TEST_F(Estimators, GoOnWhileTheirDisksStall) {
  for (const Duration sync_time : {5s, 100s}) {
    start();
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().sync_time = sync_time;
    run_for(12s);
    cluster_->expect_no_skips(0, from_);
  }
}

TEST_F(Estimators, RestartWhileTwoOthersDisksStall) {
  start();
  for (const int index : {3, 4}) estimator(index).disk().sync_time = 100s;
  for (const int index : {0, 1, 2}) {
    estimator(index).kill();
    estimator(index).start();
    run_for(5s);
    EXPECT_TRUE(Cluster::is_ready(estimator(index))) << index;
  }
  cluster_->expect_no_skips(0, from_);
}

// Every clock steps back and no station sends, so only the stores know better.
TEST_F(Estimators, WhatWasVotedOnDuringAStallIsNotVotedOnAgain) {
  start();
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().sync_time = 100s;
  run_for(12s);
  const Slot last = cluster_->audit.estimates.rbegin()->first.slot;
  ASSERT_GT(last, from_ + 600);
  for (SimulatedHost& machine : cluster_->world.hosts()) {
    machine.cut_power();
    machine.disk().sync_time = 2ms;
    machine.step_clock(-10s);
  }
  for (SimulatedHost& machine : cluster_->world.hosts()) machine.start();
  run_for(9s);
  EXPECT_FALSE(estimator(0).node().status(estimator(0).now()).at("voting"));
  run_for(7s);
  EXPECT_TRUE(estimator(0).node().status(estimator(0).now()).at("voting"));
}

TEST_F(Estimators, VoteOnNothingPastAHorizonThatNoDisksHave) {
  start();
  for (SimulatedHost* node : cluster_->nodes()) node->disk().sync_time = 100s;
  for (const int index : {0, 1}) host(Role::store, index).disk().sync_time = 2ms;
  run_for(7s);
  EXPECT_LE(cluster_->audit.estimates.rbegin()->first.slot, from_ + 4 * 60 + 1);
}

// A start could read just the other three.
TEST_F(Estimators, VoteOnNothingPastAHorizonThatAnyThreeOfSixStoresHave) {
  start({.stores = 6});
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().sync_time = 100s;
  const std::span stalled = std::span(cluster_->site->shards.front().stores).first(3);
  for (SimulatedHost* store : cluster_->with(Role::store)) {
    if (std::ranges::count(stalled, store->self()) > 0) store->disk().sync_time = 100s;
  }
  run_for(7s);
  EXPECT_LE(cluster_->audit.estimates.rbegin()->first.slot, from_ + 4 * 60 + 1);
}

TEST_F(Estimators, AModelAtShortNoticeCostsNoSkip) {
  start();
  for (int change = 1; change <= 6; ++change, run_for(150ms))
    cluster_->change_site(estimator(0), site::SetTap{cluster_->present() + 1, {1, 2}, 1 + change * 1e-6});
  run_for(1s);
  EXPECT_NE(version(cluster_->present() - 20, 1).model, version(from_ - 1, 1).model);
  cluster_->expect_no_skips(0, from_);
}

TEST_F(Estimators, TheBackupOfAProposerThatHasFallenSilentLosesNoTime) {
  start({.solve_time = 10ms});
  run_for(1s);
  const Slot turn = run_to_a_turn(-30ms);
  estimator(turn % 5).freeze();
  run_for(500ms);
  EXPECT_LT(worst_age(turn, turn + 10), worst_age(from_, turn) + 3ms);
}

TEST_F(Estimators, AProposalThatReachedOnlyTheBackupIsFinishedPromptly) {
  start({.between_zones = 8ms});
  const Slot turn = run_to_a_turn(0ms);
  SimulatedHost& proposer = estimator(turn % 5);
  cluster_->world.on_send = [&](const SimulatedHost& from, node::Peer, ByteView message) {
    if (&from != &proposer || kind_of(message) != agreement::Propose::kind) return;
    for (const SimulatedHost* other : cluster_->nodes()) {
      if (other != &estimator((turn + 3) % 5)) cluster_->world.cut(proposer, *other);
    }
  };
  run_for(500ms);
  EXPECT_LT(worst_age(turn, turn + 10), 120ms);
}

TEST_F(Estimators, ASlotThatIsReadLateStillWaitsForItsSignatures) {
  start();
  const Slot turn = run_to_a_turn(-80ms);
  for (const int place : {0, 1, 2}) estimator((turn + place) % 5).freeze();
  run_for(255ms);
  for (const int place : {1, 2}) estimator((turn + place) % 5).thaw();
  run_for(500ms);
  EXPECT_EQ(version(turn, 1).absent, std::set<StationId>{});
}

TEST_F(Estimators, OneShortOfFramesPublishesNothingThin) {
  start({.paths = 1});
  cluster_->world.cut(host(Role::concentrator, 0), estimator(2));
  run_for(1500ms);
  EXPECT_FALSE(recent_authors().contains("estimator-3"));
  cluster_->expect_no_skips(0, from_);
}

TEST_F(Estimators, AProposerAndOneMoreDieAtAnyMomentAndNothingIsSkipped) {
  for (const int second : {1, 3}) {  // The next to take its turn, and the backup.
    for (Duration moment = 0ms; moment < 84ms; moment += 12ms) {
      start({.wait = 80ms, .between_zones = 8ms});
      run_for(moment);
      estimator(0).cut_power();
      estimator(second).cut_power();
      run_for(700ms);
      cluster_->expect_no_skips(0, from_);
      ASSERT_EQ(cluster_->audit.violations, std::vector<std::string>{}) << second << " " << moment.count();
    }
  }
}

TEST_F(Estimators, CorrectPromptlyOnceAndThenCoalesce) {
  start();
  host(Role::station, 2).lag = 60ms;
  host(Role::station, 3).lag = 150ms;
  host(Role::station, 4).lag = 450ms;
  run_for(3s);
  for (Slot slot = from_ + 30; slot < from_ + 90; ++slot) {
    EXPECT_EQ(version(slot, 1).absent, (std::set<StationId>{3, 4, 5}));
    EXPECT_LT(version(slot, 1).age, 30ms);
    EXPECT_EQ(version(slot, 2).absent, std::set<StationId>{5});
    EXPECT_LT(version(slot, 2).age, 250ms);
    EXPECT_TRUE(version(slot, 3).absent.empty());
    EXPECT_FALSE(has_version(slot, 4));
  }
  cluster_->expect_archive_whole(from_);
}

TEST_F(Estimators, ACorrectionWaitsOnlyForStationsThatUsuallyCome) {
  start();
  host(Role::station, 2).lag = 60ms;
  host(Role::station, 4).cut_power();
  run_for(1500ms);  // Until its absence is usual.
  const Slot sooner = cluster_->present();
  run_for(1s);
  const Slot later = cluster_->present() - 20;
  for (Slot slot = sooner; slot < later; ++slot) EXPECT_LT(version(slot, 2).age, 110ms);

  // One that comes in time after all is still delivered by the deadline.
  host(Role::station, 4).lag = 150ms;
  host(Role::station, 4).start();
  run_for(4s);
  int thirds = 0;
  for (Slot slot = later; slot < cluster_->present() - 20; ++slot) {
    if (!has_version(slot, 3) || version(slot, 3).age > 250ms) continue;
    EXPECT_TRUE(version(slot, 3).absent.empty());
    ++thirds;
  }
  EXPECT_GT(thirds, 0);
  EXPECT_LE(thirds, 3 * agreement::replica_count);  // Each learns from its own turns.
  EXPECT_TRUE(version(cluster_->present() - 20, 2).absent.empty());
}

TEST_F(Estimators, TheBackupCorrectsForADeadAuthor) {
  start();
  host(Role::station, 4).lag = 450ms;
  run_for(1s);
  const Slot last = cluster_->present() - 3;
  estimator(1).cut_power();
  run_for(3s);
  for (Slot slot = last - 30; slot < last; ++slot) EXPECT_TRUE(version(slot, 2).absent.empty());
}

TEST_F(Estimators, TheBackupMakesNoCorrectionFromOtherFramesThanTheAuthorHad) {
  start({.paths = 1});
  const grid::ModelPtr model = cluster_->site->model_at(0);
  const RingStation unsigned_station(*model, 2, cluster_->site->settings.rate);
  const auto is_forged = [](Slot slot) { return slot % 2 == 0; };
  cluster_->world.tamper = [&](const SimulatedHost& from, node::Peer to, Bytes& message) {
    if (from.peer().role != Role::concentrator || to != estimator(1).peer() || !wire::is_feed_batch(message))
      return;
    wire::FeedBatch batch = wire::read_feed_batch(message);
    Bytes records;
    for (Reader reader(batch.records); !reader.done();) {
      wire::FrameRecord record = wire::read_frame_record(reader);
      const Bytes forged = unsigned_station.frame(record.slot, record.slot + 20);
      if (record.station == model->stations[2].id && is_forged(record.slot)) record.frame = forged;
      wire::append(records, record);
    }
    batch.records = records;
    message = encode(batch);
  };
  host(Role::station, 4).lag = 450ms;
  run_for(2s);
  const Slot last = cluster_->present() - 3;
  estimator(1).cut_power();
  run_for(3s);
  int orphans = 0;
  for (Slot slot = last - 40; slot < last; ++slot) {
    if (version(slot, 1).estimator != "estimator-2") continue;
    ++orphans;
    EXPECT_EQ(has_version(slot, 2), !is_forged(slot)) << slot - last;
  }
  EXPECT_GE(orphans, 6);
}

TEST_F(Estimators, WithNoMajoritySubscribersAreToldSoInTime) {
  start();
  for (const int index : {0, 2, 4}) estimator(index).cut_power();
  run_for(1s);
  cluster_->expect_first_records_in_time(0, from_);
  for (Slot slot = from_ + 1; slot < from_ + 40; ++slot) {
    EXPECT_EQ(cluster_->watcher(0).first_records.at(slot).skip_reason, "no majority of estimators reachable");
  }
}

TEST_F(Estimators, AsACutHealsOnlyThoseWithFramesPropose) {
  start();
  const auto cut_off_from = [&](Role role) {
    for (const int index : {0, 2, 4}) {
      for (const SimulatedHost* other : cluster_->with(role)) {
        cluster_->world.cut(estimator(index), *other);
        cluster_->world.cut(*other, estimator(index));
      }
    }
  };
  cut_off_from(Role::estimator);
  cut_off_from(Role::concentrator);
  run_for(3s);
  cluster_->world.mend_all();
  cut_off_from(Role::concentrator);
  const Slot healed = cluster_->present();
  run_for(2s);
  int published = 0;
  for (Slot slot = healed; slot < cluster_->present() - 15; ++slot) {
    if (!has_version(slot, 1)) continue;
    ++published;
    const std::string& author = version(slot, 1).estimator;
    EXPECT_TRUE(author == "estimator-2" || author == "estimator-4") << author << " " << slot - healed;
  }
  EXPECT_GT(published, 60);
}

// The three still hear each other, and are heard by the gateways before they hear the other two.
TEST_F(Estimators, ThreeThatWereCutOffPublishNothingUntilTheirLinksAreBack) {
  start({.paths = 1});
  const auto set_links = [&](const SimulatedHost& other, bool up) {
    for (const int index : {0, 2, 4}) {
      up ? cluster_->world.mend(estimator(index), other) : cluster_->world.cut(estimator(index), other);
      up ? cluster_->world.mend(other, estimator(index)) : cluster_->world.cut(other, estimator(index));
    }
  };
  for (const int index : {1, 3}) set_links(estimator(index), false);
  for (const SimulatedHost* concentrator : cluster_->with(Role::concentrator))
    set_links(*concentrator, false);
  run_for(3s);
  for (const SimulatedHost* concentrator : cluster_->with(Role::concentrator)) {
    set_links(*concentrator, true);
    run_for(500ms);
  }
  run_for(500ms);
  for (const auto& [key, estimate] : cluster_->audit.estimates) {
    EXPECT_TRUE(key.slot <= from_ || estimate.absent.empty()) << key.slot - from_;
  }
  cluster_->expect_no_skips(0, cluster_->present() - 45);
}

// They can't tell the cut from the loss of the rest, so they publish what they have.
TEST_F(Estimators, WhatThreeMadeWithFewConcentratorsIsCorrectedWhenTheCutHeals) {
  start({.stations = 9, .paths = 1});
  for (const int index : {0, 1, 2}) {
    for (const SimulatedHost* other :
         {&estimator(3), &estimator(4), &host(Role::concentrator, 0), &host(Role::concentrator, 1)}) {
      cluster_->world.cut(estimator(index), *other);
      cluster_->world.cut(*other, estimator(index));
    }
  }
  // Or the stations would go over to the third.
  for (const SimulatedHost* station : cluster_->with(Role::station)) {
    if (station->self() > 3) cluster_->world.cut(*station, host(Role::concentrator, 2));
  }
  run_for(6s);
  cluster_->world.mend_all();
  const Slot healed = cluster_->present();
  run_for(12s);
  int thin = 0;
  for (Slot slot = from_; slot < healed + 120; ++slot) {
    if (!has_version(slot, 1)) continue;
    thin += !version(slot, 1).absent.empty();
    std::uint32_t last = 1;
    while (has_version(slot, last + 1)) ++last;
    ASSERT_EQ(version(slot, last).absent, std::set<StationId>{}) << slot - from_;
  }
  EXPECT_GT(thin, 240);
}

TEST_F(Estimators, LateFramesThatCameWhileTheAuthorWasCutOffMakeCorrections) {
  start();
  host(Role::station, 2).lag = 3500ms;
  run_for(5s);
  for (const SimulatedHost* concentrator : cluster_->with(Role::concentrator)) {
    cluster_->world.cut(estimator(0), *concentrator);
    cluster_->world.cut(*concentrator, estimator(0));
  }
  const Slot cut = cluster_->present();
  run_for(3s);
  cluster_->world.mend_all();
  run_for(9s);
  for (Slot slot = cut - 210; slot < cut - 30; ++slot) {
    std::uint32_t last = 1;
    while (has_version(slot, last + 1)) ++last;
    ASSERT_EQ(version(slot, last).absent, std::set<StationId>{}) << slot - cut;
  }
}

TEST_F(Estimators, ASubscriberIsToldIfAllRestartedWhileItsGatewayWasAway) {
  start();
  estimator(0).kill();
  estimator(0).start();
  run_for(6s);
  EXPECT_EQ(cluster_->watcher(0).missed_corrections, 0U);

  for (const SimulatedHost* replica : cluster_->with(Role::estimator))
    cluster_->world.cut(*replica, host(Role::gateway, 0));
  run_for(2s);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->kill();
  cluster_->world.mend_all();
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->start();
  run_for(7s);
  EXPECT_EQ(cluster_->watcher(0).missed_corrections, 1U);
}

TEST_F(Estimators, FourResumeAfterTwoPowerCuts) {
  start();
  for (const Duration uptime : {0ms, 700ms}) {
    run_for(uptime);
    for (SimulatedHost* node : cluster_->nodes()) node->cut_power();
    for (SimulatedHost* node : cluster_->nodes()) {
      if (node != &estimator(3)) node->start();
    }
  }
  EXPECT_TRUE(estimates_resume_within(10s));
}

TEST_F(Estimators, ThreeResumeOnlyOnTheOperatorsWord) {
  start();
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->cut_power();
  for (const int index : {0, 1, 2}) estimator(index).start();
  run_for(100ms);
  EXPECT_FALSE(estimates_resume_within(10s));
  for (const int index : {0, 1, 2}) {
    Cluster::tell_node(estimator(index),
                       encode(agreement::DeclareDead{{estimator(3).self(), estimator(4).self()}}));
  }
  EXPECT_TRUE(estimates_resume_within(5s));
  for (const int index : {3, 4}) {
    estimator(index).disk().restore({});
    estimator(index).start();
  }
  EXPECT_TRUE(cluster_->await_ready(10s));
}

TEST_F(Estimators, ANewModelTakesEffectAtItsSlot) {
  start();
  const Slot first = from_ + 60;
  cluster_->change_site(estimator(0), site::SetTap{first, {1, 2}, 1.0001});
  run_for(2s);
  EXPECT_EQ(version(first - 1, 1).model, cluster_->site->model_at(0)->hash);
  for (Slot slot = first; slot < first + 10; ++slot)
    EXPECT_NE(version(slot, 1).model, version(first - 1, 1).model);
  cluster_->expect_no_skips(0, from_);
}

TEST_F(Estimators, EachOfABurstOfChangesTakesEffectAtItsSlot) {
  start();
  const Slot first = from_ + 180;
  for (int change = 0; change < 16; ++change)
    cluster_->change_site(estimator(0), site::SetTap{first + 2 * change, {1, 2}, 1 + (change + 1) * 1e-6});
  run_for(5s);
  std::set<Digest> models{version(first - 1, 1).model};
  for (Slot slot = first; slot < first + 32; slot += 2) {
    EXPECT_TRUE(models.insert(version(slot, 1).model).second) << slot - first;
    EXPECT_EQ(version(slot + 1, 1).model, version(slot, 1).model);
  }
  cluster_->expect_no_skips(0, from_);
}

// Of the three machines that have the change, two lose their disks and one is down.
TEST_F(Estimators, NodesWithEmptyDisksDoNotOutvoteASavedTap) {
  start();
  const auto on_machines = [&](const std::vector<int>& indices, const auto& act) {
    for (const int index : indices) {
      for (const Role role : {Role::store, Role::estimator}) act(host(role, index));
    }
  };
  const auto kill = [](SimulatedHost& node) { node.kill(); };
  on_machines({3, 4}, kill);
  for (SimulatedHost* gateway : cluster_->with(Role::gateway)) gateway->kill();
  ASSERT_EQ(cluster_->commit(host(Role::store, 0), site::SetTap{cluster_->present() + 60, {1, 2}, 1.0001}),
            changes::Result::saved);
  run_for(2s);
  on_machines({0, 1, 2}, kill);
  on_machines({0, 1}, [](SimulatedHost& node) { node.disk().restore({}); });
  on_machines({0, 1, 3, 4}, [](SimulatedHost& node) { node.start(); });
  for (SimulatedHost* gateway : cluster_->with(Role::gateway)) gateway->start();
  const Slot from = cluster_->present();
  run_for(12s);
  int stale = 0;
  for (const auto& [key, estimate] : cluster_->audit.estimates)
    stale += key.slot > from && estimate.model == cluster_->site->model_at(0)->hash;
  EXPECT_EQ(stale, 0);
  on_machines({2}, [](SimulatedHost& node) { node.start(); });
  run_for(12s);
  EXPECT_NE(version(cluster_->present() - 20, 1).model, cluster_->site->model_at(0)->hash);
}

TEST_F(Estimators, ABannedConcentratorIsNotHeard) {
  start();
  cluster_->change_site(estimator(0), site::SetBanned{"concentrator-1"});
  run_for(1s);
  for (const SimulatedHost* replica : cluster_->with(Role::estimator)) {
    EXPECT_EQ(replica->node().status(replica->now()).at("concentrators_heard"), 2);
  }
  cluster_->expect_no_skips(0, from_);
}

TEST_F(Estimators, TheLastThreeKeepTheirTurnsThoughOneIsSlow) {
  start();
  estimator(3).job_time = 40ms;
  run_for(1500ms);
  ASSERT_FALSE(recent_authors().contains("estimator-4"));
  estimator(0).cut_power();
  estimator(2).cut_power();
  run_for(400ms);
  for (int look = 0; look < 30; ++look, run_for(100ms)) {
    for (const int index : {1, 3, 4}) {
      EXPECT_EQ(estimator(index).node().status(estimator(index).now()).at("taking_turns"), true) << index;
    }
  }
  cluster_->expect_no_skips(0, from_);
}

// Solves are so slow that a replica with three turns in five has no time to spare.
TEST_F(Estimators, AStallAmongTheLastThreeCostsItsLengthAndNoSkip) {
  start({.wait = 80ms, .between_zones = 6ms, .solve_time = 28ms});
  estimator(0).cut_power();
  run_for(500ms);
  estimator(2).cut_power();
  run_for(1500ms);
  const Slot from = cluster_->present();
  const double read = total("meridian_estimator_slots_read_total");
  for (int stall = 0; stall < 18; ++stall) {
    const Slot slot = cluster_->present();
    SimulatedHost& stalled = estimator(std::array{1, 3, 4}[stall % 3]);
    stalled.freeze();
    run_for(70ms);
    stalled.thaw();
    run_for(941ms);
    EXPECT_LT(worst_age(slot + 25, slot + 45), worst_age(from - 60, from) + 20ms) << stall;
  }
  cluster_->expect_no_skips(0, from);
  // Each stall may bring in one twin by the timetable, and the third in line.
  EXPECT_GE(total("meridian_estimator_slots_read_total") - read, cluster_->present() - from - 2);
  EXPECT_LE(total("meridian_estimator_slots_read_total") - read, cluster_->present() - from + 18 * 6);
}

TEST_F(Estimators, AFloodingConcentratorIsIgnoredAndThenRefused) {
  start();
  const node::Peer liar = host(Role::concentrator, 2).peer();
  cluster_->world.on_malformed = [&](const SimulatedHost&, node::Peer from, const Malformed&) {
    EXPECT_EQ(from, liar);
  };
  const auto send = [&](const auto& message) {
    estimator(0).node().on_message(estimator(0).now(), liar, encode(message));
  };
  const Slot its_turn = from_ + 5 - from_ % 5;
  Bytes records;
  for (int i = 0; i < 1000; ++i) wire::append(records, {3, its_turn});
  send(wire::FeedBatch{0, 0, records});
  EXPECT_GE(total(R"(meridian_estimator_frames_totalfate="too_many_for_slot")"), 1000 - (4 * 5 + 256));
  EXPECT_THROW(for (int i = 0; i < 100; ++i) send(wire::FeedBatch{0, 0, records}), Malformed);

  run_for(3s);
  const Bytes configuration = RingStation(*cluster_->site->model_at(0), 2, {30}).configuration->frame;
  EXPECT_THROW(for (int i = 0; i < 5000; ++i) send(wire::FeedConfiguration{3, configuration}), Malformed);
  cluster_->expect_no_skips(0, from_);
}

TEST_F(Estimators, ASignedFrameFromBetweenTwoSlotsDisplacesNothing) {
  start();
  const grid::ModelPtr model = cluster_->site->model_at(0);
  const Slot slot = from_ + 2;
  for (const StationId station : {1, 2}) {
    const RingStation device(*model, station - 1, {120});
    const Bytes frame = device.frame(2 * slot, slot, 0, 5ms);
    const Bytes proof =
        frames::Prover(site::station_secret(*cluster_->site, station)).prove(*device.configuration, frame);
    Bytes records;
    wire::append(records, {station, slot, device.configuration->tag, 0, frame, proof});
    for (const Bytes& message : {encode(wire::FeedConfiguration{station, device.configuration->frame}),
                                 encode(wire::FeedBatch{0, 0, records})}) {
      SimulatedHost& proposer = estimator(slot % 5);
      proposer.node().on_message(proposer.now(), host(Role::concentrator, 2).peer(), message);
    }
  }
  run_for(500ms);
  cluster_->expect_no_skips(0, from_);
}

// Station 1 signs with Ed25519, and station 2 with a MAC.
TEST_F(Estimators, UseASignedFrameOnlyIfItDiffersFromItsPredecessor) {
  using enum SimulatedStation::Chain;
  for (const auto chain : {right, wrong, none}) {
    start({.wait = 80ms});
    for (SimulatedHost* station : cluster_->with(Role::station)) station->lag = 1ms;
    cluster_->station(0).chain = chain;
    run_for(4s);  // The node's own thread checks signatures only once it has their tables.
    cluster_->expect_no_skips(0, from_);
    EXPECT_LT(worst_age(cluster_->present() - 45, cluster_->present() - 15), 20ms);
    const Slot last_new = cluster_->present();
    for (const std::size_t index : {0, 1}) cluster_->station(index).frozen_at = last_new;
    run_for(200ms);
    const Slot thawed = cluster_->present() + 1;
    for (const std::size_t index : {0, 1}) cluster_->station(index).frozen_at.reset();
    run_for(500ms);
    for (Slot slot = last_new; slot < thawed + 5; ++slot) {
      EXPECT_EQ(version(slot, 1).absent,
                (slot > last_new && slot < thawed ? std::set<StationId>{1, 2} : std::set<StationId>{}));
    }
    EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{});
  }
}

TEST_F(Estimators, CorrectTimestampsWhoseSignedStationIsFrozen) {
  start();
  cluster_->station(0).frozen_at = cluster_->present();
  host(Role::station, 3).lag = 100ms;
  run_for(2s);
  ASSERT_TRUE(has_version(from_ + 30, 2));
  EXPECT_EQ(version(from_ + 30, 2).absent, std::set<StationId>{1});
}

// The liar gets in first with each genuine frame, but with its predecessor bent.
TEST_F(Estimators, AFalsePredecessorKeepsNoSignedFrameOut) {
  start();
  const node::Peer liar = host(Role::concentrator, 2).peer();
  cluster_->world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
    if (!wire::is_feed_batch(message) || from.peer() == liar) return;
    Bytes records;
    for (Reader reader(wire::read_feed_batch(message).records); !reader.done();) {
      wire::FrameRecord record = wire::read_frame_record(reader);
      if (record.proof.empty()) continue;
      const RingStation device(*cluster_->site->model_at(0), record.station - 1, {60});
      const Bytes repeat = device.frame(record.slot - 1, record.slot);
      if (!std::ranges::equal(record.frame, device.frame(record.slot, record.slot))) record.frame = repeat;
      wire::append(records, record);
    }
    SimulatedHost& victim = estimator(to.id - 1);
    cluster_->world.after(0us, [&victim, liar, records] {
      victim.node().on_message(victim.now(), liar, encode(wire::FeedBatch{0, 0, records}));
    });
  };
  run_for(1s);
  cluster_->expect_no_skips(0, from_);
}

// The liar learns each signed frame as an honest concentrator sends it, and gets in first with a hundred bent
// ones.
TEST_F(Estimators, ForgeriesThatComeFirstNeverDisplaceTheGenuineFrame) {
  start();
  const node::Peer liar = host(Role::concentrator, 2).peer();
  cluster_->world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
    if (!wire::is_feed_batch(message) || from.peer() == liar) return;
    Bytes forged;
    for (Reader reader(wire::read_feed_batch(message).records); !reader.done();) {
      wire::FrameRecord record = wire::read_frame_record(reader);
      Bytes proof(record.proof.begin(), record.proof.end());
      for (int i = 0; i < 100 && !proof.empty(); ++i) {
        ++proof.back();
        record.proof = proof;
        wire::append(forged, record);
      }
    }
    SimulatedHost& victim = estimator(to.id - 1);
    cluster_->world.after(0us, [&victim, liar, forged] {
      victim.node().on_message(victim.now(), liar, encode(wire::FeedBatch{0, 0, forged}));
    });
  };
  run_for(1s);
  EXPECT_GT(total(R"(meridian_estimator_frames_totalfate="refused_signature")"), 1000);
  cluster_->expect_no_skips(0, from_);
}

}  // namespace
}  // namespace meridian::world
