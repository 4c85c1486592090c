// What was published is in history, or history says that it may not be.

#include <gtest/gtest.h>

#include "archive/record_file.hpp"
#include "base/log.hpp"
#include "replica/save/sealed_records.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

using agreement::Key;

class History : public ::testing::Test {
 protected:
  struct Read {
    std::set<Key> lacking;  // Of those that were published.
    std::set<std::string> doubts;
    bool presumes_an_outage = false;
  };

  void start(std::uint64_t seed = 1) {
    log::configure("test", log::Level::silent);
    cluster_.emplace(seed, Layout{.frames_per_second = 60, .between_zones = 4ms});
    ASSERT_TRUE(cluster_->await_ready(10s));
    run_for(1s);
    from_ = cluster_->present();
  }
  void TearDown() override { EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{}); }

  void run_for(Duration span) { cluster_->world.run_for(span); }
  void all(Role role, void (SimulatedHost::*action)()) {
    for (SimulatedHost* host : cluster_->with(role)) (host->*action)();
  }
  void recover(Duration rest = 4s) {
    for (SimulatedHost* host : cluster_->nodes()) {
      if (!host->running()) host->start();
    }
    ASSERT_TRUE(cluster_->await_ready(20s));
    run_for(rest);
  }

  void replace_disk(SimulatedHost& replica) {
    replica.cut_power();
    replica.disk().restore({});
    replica.start();
    run_for(4200ms);
  }

  // Stops at the instant in which a subscriber gets an estimate, and returns the slot after it.
  Slot run_to_a_release() {
    const std::size_t before = cluster_->audit.estimates.size();
    EXPECT_TRUE(cluster_->world.run_until([&] { return cluster_->audit.estimates.size() > before; }, 1s));
    return cluster_->audit.estimates.rbegin()->first.slot + 1;
  }

  // The same, but no replica hears another once that has voted. So only the gateways count three votes.
  Slot run_to_a_release_that_no_replica_knows_of() {
    run_to_a_release();
    run_for(5ms);
    World& world = cluster_->world;
    const auto usual = world.on_send;
    world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
      usual(from, to, message);
      if (to.role != Role::estimator || kind_of(message) != agreement::Vote::kind) return;
      for (SimulatedHost* replica : cluster_->with(Role::estimator)) world.cut(from, *replica);
    };
    run_for(100ms);
    world.on_send = usual;
    return cluster_->present();
  }

  // Two replicas sit out, and a third loses power just after a vote that only the gateways have heard.
  Slot lose_a_third_voter_unheard(std::uint64_t seed) {
    World& world = cluster_->world;
    const std::vector<SimulatedHost*> replicas = cluster_->with(Role::estimator);
    for (SimulatedHost* sitting_out : {replicas[1], replicas[2]}) {
      sitting_out->kill();
      sitting_out->start();
    }
    run_for(500ms + seed * 30ms);         // Replicas look at their undecided votes four times a second.
    SimulatedHost& third = *replicas[0];  // It dials the others, and so is back soonest.
    bool has_voted = false;
    const auto usual = world.on_send;
    world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
      usual(from, to, message);
      if (&from != &third || to.role != Role::estimator || kind_of(message) != agreement::Vote::kind) return;
      has_voted = true;
      for (SimulatedHost* replica : replicas) world.cut(from, *replica);
    };
    EXPECT_TRUE(world.run_until([&] { return has_voted; }, 1s));
    run_for(10ms);
    world.on_send = usual;
    third.cut_power();
    world.mend_all();
    return cluster_->present() + 1;
  }

  // The cut outlasts the voting, so the two never learn what became of their last proposals.
  Slot cut_two_off_for_long() {
    cluster_->with(Role::station)[2]->lag = 700ms;
    run_for(3s);
    const std::vector<SimulatedHost*> replicas = cluster_->with(Role::estimator);
    World& world = cluster_->world;
    const auto usual = world.on_send;
    bool is_cut = false;
    world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
      usual(from, to, message);
      if (is_cut || &from != replicas[0] || kind_of(message) != agreement::Propose::kind ||
          decode<agreement::Propose>(message).key.version == 1)
        return;
      is_cut = true;
      for (SimulatedHost* apart : std::span(replicas).first(2)) {
        for (SimulatedHost* other : std::span(replicas).last(3)) {
          world.cut(*apart, *other);
          world.cut(*other, *apart);
        }
      }
    };
    EXPECT_TRUE(world.run_until([&] { return is_cut; }, 2s));
    world.on_send = usual;
    const Slot until = cluster_->present() + 60;
    run_for(24s);
    return until;
  }

  Read read(Slot from, Slot until) {
    Read read;
    for (const auto& [key, estimate] : cluster_->audit.estimates) {
      if (key.slot >= from && key.slot < until) read.lacking.insert(key);
    }
    const auto visit = [&](Slot slot, std::uint32_t version, ByteView) {
      read.lacking.erase({slot, version});
    };
    const archive::Completeness said = cluster_->reader().read_estimates({from, until}, visit);
    read.doubts = said.doubts;
    read.presumes_an_outage = std::ranges::any_of(said.assumptions, [](const std::string& words) {
      return words.starts_with("the estimators' disks");
    });
    return read;
  }
  void expect_whole(Slot from, Slot until) {
    const Read got = read(from, until);
    EXPECT_EQ(got.lacking.size(), 0U);
    EXPECT_EQ(got.doubts, std::set<std::string>{});
  }
  // Returns how many are missing.
  std::size_t expect_each_loss_told(Slot until) {
    const std::set<Key> lacking = read(from_, until).lacking;
    for (const Key key : lacking)
      EXPECT_FALSE(read(key.slot, key.slot + 1).doubts.empty()) << key.slot - from_;
    return lacking.size();
  }
  std::size_t unsaved_files() {
    std::size_t count = 0;
    for (SimulatedHost* host : cluster_->with(Role::estimator))
      count +=
          std::ranges::count_if(host->disk().list(), [](auto& name) { return name.ends_with(".unsaved"); });
    return count;
  }

  std::optional<Cluster> cluster_;
  Slot from_ = 0;
};

TEST_F(History, IsWholeFromASitesFirstStart) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    start(seed);
    run_for(1s);
    expect_whole(0, from_);
  }
}

TEST_F(History, OutlivesARollingRestartWhileTheStoresAreDown) {
  start();
  all(Role::store, &SimulatedHost::kill);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    replica->cut_power();
    replica->start();
    run_for(6s);
  }
  const Slot until = cluster_->present();
  recover(12s);
  expect_whole(from_, until);
  EXPECT_LE(unsaved_files(), 2 * 5U);
}

TEST_F(History, LosesAtMostOneEstimateToEachDamagedLengthInItsFiles) {
  start();
  all(Role::store, &SimulatedHost::kill);
  run_for(3s);
  const Slot until = cluster_->present();
  run_for(1s);
  all(Role::estimator, &SimulatedHost::kill);
  const std::size_t files = unsaved_files();
  for (SimulatedHost* host : cluster_->with(Role::estimator)) {
    for (const std::string& name : host->disk().list()) {
      if (name.ends_with(".unsaved")) host->disk().open(name)->write_at(3, Bytes{1});
    }
  }
  recover(12s);
  EXPECT_LE(read(from_, until).lacking.size(), files);
}

TEST_F(History, OutlivesAKillOfEveryEstimatorAtTheMomentOfRelease) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    start(seed);
    const Slot until = run_to_a_release_that_no_replica_knows_of();
    all(Role::estimator, &SimulatedHost::kill);
    cluster_->world.mend_all();
    recover();
    EXPECT_EQ(read(from_, until).lacking.size(), 0U) << seed;
  }
}

// The two that are left see three replicas sit out, though the earlier life of one had voted.
TEST_F(History, OutlivesTheRestartOfAThirdVoterThatOnlyTheGatewaysHeard) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    start(seed);
    const Slot until = lose_a_third_voter_unheard(seed);
    recover();
    expect_each_loss_told(until);
  }
}

TEST_F(History, OutlivesAnUnheardThirdVoterThoughTheOtherTwoStop) {
  for (std::uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed) {
    start(seed);
    const Slot until = lose_a_third_voter_unheard(seed);
    const std::vector<SimulatedHost*> replicas = cluster_->with(Role::estimator);
    replicas[0]->start();
    run_for(500ms);
    for (SimulatedHost* voter : {replicas[3], replicas[4]}) voter->cut_power();
    recover(20s);
    expect_each_loss_told(until);
  }
}

TEST_F(History, OutlivesAnUnheardThirdVoterThoughTheGatewaysAreCutOff) {
  for (std::uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed) {
    start(seed);
    const Slot until = lose_a_third_voter_unheard(seed);
    cluster_->with(Role::estimator)[0]->start();
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
      for (SimulatedHost* gateway : cluster_->with(Role::gateway)) cluster_->world.cut(*replica, *gateway);
    }
    run_for(20s);
    cluster_->world.mend_all();
    recover(10s);
    expect_each_loss_told(until);
  }
}

TEST_F(History, MarksWhatAPowerCutEverywhereMayHaveCost) {
  start();
  run_for(15s);
  all(Role::store, &SimulatedHost::kill);
  run_for(5s);
  const Slot until = run_to_a_release();
  for (SimulatedHost* host : cluster_->nodes()) host->cut_power();

  all(Role::store, &SimulatedHost::start);
  run_for(5s);
  EXPECT_FALSE(read(until - 1, until).doubts.empty()) << "while the estimators are down";
  expect_whole(from_, from_ + 60);

  recover(8s);
  const std::size_t lost = expect_each_loss_told(until);
  EXPECT_GT(lost, 0U);
  EXPECT_LT(lost, 2 * 60U);
  expect_whole(from_, from_ + 60);
  expect_whole(cluster_->present() - 180, cluster_->present() - 60);

  // The mark is kept like any saved item.
  for (SimulatedHost* store : cluster_->with(Role::store)) {
    store->cut_power();
    store->disk().restore({});
    recover(3s);
  }
  EXPECT_EQ(expect_each_loss_told(until), lost);
}

TEST_F(History, MarksWhatAPowerCutInAStallHasCostThoughTheStoresComeLater) {
  for (const int starts_without_stores : {1, 2}) {
    start();
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().sync_time = 100s;
    run_for(8s);
    all(Role::store, &SimulatedHost::cut_power);
    run_for(500ms);
    const Slot until = run_to_a_release();
    for (int count = 0; count < starts_without_stores; ++count) {
      for (SimulatedHost* host : cluster_->nodes()) {
        host->cut_power();
        host->disk().sync_time = 2ms;
      }
      run_for(3s);
      for (const Role role : {Role::estimator, Role::concentrator}) all(role, &SimulatedHost::start);
      run_for(6s);
    }
    recover();
    EXPECT_GT(expect_each_loss_told(until), 0U) << starts_without_stores;
    expect_whole(cluster_->present() - 120, cluster_->present() - 60);
  }
}

// Disks that were put back to the moment of the cut would look the same.
TEST_F(History, IsUnknownOnlyThroughAPowerCutThoughOneRestartsBeforeTheStores) {
  start();
  run_for(20s);
  for (SimulatedHost* host : cluster_->nodes()) host->cut_power();
  const Slot cut = cluster_->present();
  run_for(12s);
  for (const Role role : {Role::estimator, Role::concentrator}) all(role, &SimulatedHost::start);
  run_for(6s);
  SimulatedHost& replica = *cluster_->with(Role::estimator)[0];
  replica.shut_down();
  run_for(100ms);
  replica.start();
  run_for(2s);
  recover();
  expect_whole(from_, cut - 15 * 60);
  EXPECT_FALSE(read(cut + 6 * 60, cut + 11 * 60).doubts.empty());
  expect_whole(cut + 17 * 60, cluster_->present() - 60);
}

TEST_F(History, IsWholeAfterAStopInGoodOrder) {
  start();
  all(Role::store, &SimulatedHost::kill);
  run_for(2s);
  const Slot until = run_to_a_release();
  run_for(5ms);
  all(Role::estimator, &SimulatedHost::shut_down);
  run_for(100ms);  // Its disk has then done what it waited for.
  for (SimulatedHost* host : cluster_->nodes()) host->cut_power();
  recover();
  expect_whole(from_, until - 1);
  expect_each_loss_told(until + 60);
}

TEST_F(History, IsWholeThoughTwoVoteOnWhileThreeStopInGoodOrder) {
  start();
  cluster_->with(Role::station)[2]->lag = 120ms;
  const std::span replicas = cluster_->with(Role::estimator);
  for (const auto& three : {replicas.first(3), replicas.last(3)}) {
    run_for(2s);
    std::ranges::for_each(three, &SimulatedHost::shut_down);
    run_for(3s);
    recover(1s);
  }
  const Slot until = cluster_->present();
  run_for(20s);
  expect_whole(from_, until);
}

TEST_F(History, IsWholeAcrossAnOrderlyOutageAndSaysSoIfNoTwoRanThroughout) {
  for (const std::size_t stopped : {3, 4, 5}) {
    for (const std::size_t lost_disks : {0, 2}) {
      SCOPED_TRACE(fmt::format("{} stopped, {} disks lost", stopped, lost_disks));
      start();
      const std::span replicas = cluster_->with(Role::estimator);
      if (stopped < 5 && lost_disks > 0) continue;
      if (stopped == 5) all(Role::store, &SimulatedHost::shut_down);
      std::ranges::for_each(replicas.first(stopped), &SimulatedHost::shut_down);
      run_for(60s);
      for (SimulatedHost* replica : replicas.first(lost_disks)) replica->disk().restore({});
      recover();
      expect_whole(from_, cluster_->present() - 60);
      EXPECT_EQ(read(from_, cluster_->present()).presumes_an_outage, stopped > 3);
    }
  }
}

TEST_F(History, DoubtsAnOutageIfAnyEstimatorOrStoreKnowsOfALifeInIt) {
  for (const auto& [put_back, stores_hear] : {std::pair{5U, true}, {4U, false}, {5U, false}}) {
    SCOPED_TRACE(fmt::format("{} put back, stores hear {}", put_back, stores_hear));
    start();
    const std::span replicas = cluster_->with(Role::estimator);
    for (SimulatedHost* host : cluster_->nodes()) host->shut_down();
    run_for(1s);
    std::vector<std::function<void()>> snapshots;
    for (SimulatedHost* replica : replicas.first(put_back)) snapshots.push_back(replica->disk().snapshot());
    for (SimulatedHost* host : cluster_->nodes()) {
      if (stores_hear || host->peer().role != Role::store) host->start();
    }
    run_for(8s);
    if (stores_hear) all(Role::store, &SimulatedHost::shut_down);
    const Slot from = cluster_->present();
    run_for(8s);
    for (SimulatedHost* host : cluster_->nodes()) host->cut_power();
    for (const auto& go_back : snapshots) go_back();
    if (put_back < 5) {
      for (const std::string& name : replicas.back()->disk().list()) {
        if (name.ends_with(".unsaved")) replicas.back()->disk().remove(name);
      }
    }
    recover(8s);
    const Read got = read(from + 60, from + 120);
    EXPECT_GT(got.lacking.size(), 0U);
    // Otherwise every disk is as after a plain outage.
    EXPECT_EQ(got.doubts.empty(), put_back == 5 && !stores_hear);
    EXPECT_TRUE(!got.doubts.empty() || got.presumes_an_outage);
  }
}

TEST_F(History, CoversLessWithSpoolsThatWereHalfCopied) {
  start();
  run_for(15s);
  all(Role::store, &SimulatedHost::shut_down);
  const Slot away = cluster_->present();
  run_for(4s);
  for (const Role role : {Role::gateway, Role::estimator}) all(role, &SimulatedHost::shut_down);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    for (const std::string& name : replica->disk().list()) {
      if (name.ends_with(".unsaved")) replica->disk().remove(name);
    }
  }
  recover(20s);
  EXPECT_GT(expect_each_loss_told(away + 180), 0U);
  expect_whole(from_, from_ + 60);
}

// The estimators' files are as release 0.5 left them. The stores' has a slot before which all was saved.
TEST_F(History, KeepsWhatTheFilesOfRelease05CalledWholeOrUnknown) {
  for (const bool was_orderly : {true, false}) {
    SCOPED_TRACE(was_orderly);
    start();
    run_for(40s);
    for (SimulatedHost* host : cluster_->nodes()) host->shut_down();
    const Slot stop = cluster_->present(), unkept = from_ + 600;
    for (SimulatedHost* store : cluster_->with(Role::store)) {
      Bytes record;
      Writer{record}(std::uint32_t{1}, CellId{1}, from_ + 60);
      store->disk().replace_whole("accounted", archive::record_file_of(1, record));
    }
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
      SimulatedDisk& disk = replica->disk();
      disk.remove("covers");
      disk.replace_whole("known-from", estimator::seal(from_ + 120, false));
      disk.replace_whole("unkept", estimator::seal(unkept, unkept + 60, Slot{0}, Slot{0}));
      if (was_orderly) disk.replace_whole("stopped", estimator::seal(stop + 4 * 60));
    }
    run_for(60s);
    recover();
    expect_whole(0, from_ + 60);
    expect_whole(from_ + 120, unkept);
    expect_whole(unkept + 60, was_orderly ? cluster_->present() - 60 : stop - 15 * 60);
    for (const Slot slot : {from_ + 90, unkept + 30}) EXPECT_FALSE(read(slot, slot + 1).doubts.empty());
    EXPECT_EQ(read(stop - 60, stop).doubts.empty(), was_orderly);
  }
}

TEST_F(History, SaysThatItLacksWhatStillWaits) {
  start();
  const auto for_most_stores = [&](auto change) {
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
      for (SimulatedHost* store : std::span(cluster_->with(Role::store)).first(4))
        (cluster_->world.*change)(*replica, *store);
    }
  };
  for_most_stores(&World::cut);
  run_for(6s);
  const Slot until = from_ + 180;
  EXPECT_GT(expect_each_loss_told(until), 0U);
  for_most_stores(&World::mend);
  recover();
  expect_whole(from_, until);
}

// The two save only what they see, which is newer.
TEST_F(History, SaysThatItLacksWhatWaitsAtReplicasThatTheStoresDoNotHear) {
  start();
  run_for(20s);
  const std::vector<SimulatedHost*> replicas = cluster_->with(Role::estimator);
  for (SimulatedHost* replica : std::span(replicas).first(2)) replica->kill();
  for (SimulatedHost* replica : std::span(replicas).last(3)) {
    for (SimulatedHost* store : cluster_->with(Role::store)) {
      cluster_->world.cut(*replica, *store);
      cluster_->world.cut(*store, *replica);
    }
  }
  const Slot cut = cluster_->present();
  run_for(20s);
  for (SimulatedHost* replica : std::span(replicas).first(2)) replica->start();
  run_for(6s);
  for (const bool stores_restart : {false, true}) {
    if (stores_restart) {
      all(Role::store, &SimulatedHost::cut_power);
      all(Role::store, &SimulatedHost::start);
      run_for(4s);
    }
    const Read got = read(cut, cut + 120);
    EXPECT_GT(got.lacking.size(), 0U);
    EXPECT_FALSE(got.doubts.empty());
    expect_whole(from_, from_ + 120);
  }
}

// The last corrections have waited for under 2 s when the stores stop hearing of them.
TEST_F(History, SaysThatItLacksLateCorrectionsThatHadJustBegunToWait) {
  start();
  cluster_->with(Role::station)[2]->lag = 9s;
  run_for(15s);
  const std::vector<SimulatedHost*> replicas = cluster_->with(Role::estimator);
  for (SimulatedHost* store : cluster_->with(Role::store)) store->disk().full = true;
  const Slot full = cluster_->present();
  run_for(1900ms);
  for (SimulatedHost* replica : std::span(replicas).first(2)) replica->cut_power();
  for (SimulatedHost* replica : std::span(replicas).first(2)) replica->disk().restore({});
  for (SimulatedHost* replica : std::span(replicas).last(3)) {
    for (SimulatedHost* store : cluster_->with(Role::store)) {
      cluster_->world.cut(*replica, *store);
      cluster_->world.cut(*store, *replica);
    }
  }
  run_for(3s);
  for (SimulatedHost* store : cluster_->with(Role::store)) store->disk().full = false;
  for (SimulatedHost* replica : std::span(replicas).first(2)) replica->start();
  run_for(8s);
  EXPECT_GT(expect_each_loss_told(full - 8 * 60), 0U);
  expect_whole(from_, from_ + 60);
}

TEST_F(History, KeepsOnDiskWhatDoesNotFitInMemoryThoughEachCrashesInTurn) {
  start();
  all(Role::store, &SimulatedHost::kill);
  run_for(80s);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    replica->cut_power();
    replica->start();
    run_for(5s);
  }
  const Slot until = cluster_->present();
  recover(20s);
  expect_whole(from_, until);
}

TEST_F(History, MarksWhatFitsNeitherInMemoryNorOnDisk) {
  start();
  all(Role::store, &SimulatedHost::kill);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().full = true;
  run_for(160s);  // Each also holds its own first 85 s, which it has handed to its replicator.
  const Slot until = cluster_->present();
  cluster_->expect_no_skips(0, until - 60);
  recover(20s);
  const std::set<Key> lacking = read(from_, until).lacking;
  EXPECT_FALSE(lacking.empty());
  for (const Key key : lacking) {
    if (key.slot % 64 == 0) {
      EXPECT_FALSE(read(key.slot, key.slot + 1).doubts.empty());
    }
  }
  expect_whole(until - 600, until);
}

TEST_F(History, MarksWhatFullDisksAndARollingRestartHaveCost) {
  start();
  run_for(2s);
  all(Role::store, &SimulatedHost::kill);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().full = true;
  run_for(3s);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    replica->shut_down();
    run_for(100ms);
    replica->start();
    run_for(5s);
  }
  const Slot until = cluster_->present();
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().full = false;
  recover(12s);
  EXPECT_GT(expect_each_loss_told(until), 0U);
  expect_whole(from_, from_ + 60);
}

// The file is from a stop at a later time, as after one with the clocks ahead.
TEST_F(History, TakesAStopInGoodOrderOnlyForTheNextStart) {
  start();
  run_for(15s);
  all(Role::estimator, &SimulatedHost::shut_down);
  run_for(100ms);
  const Bytes stopped = cluster_->with(Role::estimator)[0]->disk().read_whole("covers").value();
  start();
  all(Role::estimator, &SimulatedHost::shut_down);
  for (SimulatedHost* replica : cluster_->with(Role::estimator))
    replica->disk().replace_whole("covers", stopped);
  recover(1s);
  all(Role::store, &SimulatedHost::kill);
  const Slot until = run_to_a_release();
  for (SimulatedHost* host : cluster_->nodes()) host->cut_power();
  recover();
  EXPECT_FALSE(read(until - 30, until - 29).doubts.empty());
}

TEST_F(History, IsWholeAfterALongCutOfTwoReplicas) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    start(seed);
    const Slot until = cut_two_off_for_long();
    cluster_->world.mend_all();
    recover();
    expect_whole(from_, until);
  }
}

TEST_F(History, IsWholeThoughTheTwoThatWereCutOffAreDestroyed) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    start(seed);
    const Slot until = cut_two_off_for_long();
    for (SimulatedHost* replica : {cluster_->with(Role::estimator)[0], cluster_->with(Role::estimator)[1]}) {
      replica->cut_power();
      replica->disk().restore({});
    }
    cluster_->world.mend_all();
    seed == 1 ? recover() : run_for(4s);
    expect_whole(from_, until);
  }
}

TEST_F(History, MarksAVersionWhoseVotersNeverLearnItsFate) {
  start();
  const Slot until = run_to_a_release_that_no_replica_knows_of();
  run_for(20s);
  cluster_->world.mend_all();
  recover();
  EXPECT_GT(expect_each_loss_told(until + 60), 0U);
  expect_whole(from_ - 30, from_);
}

TEST_F(History, MarksAVersionWhoseVotersStoodStillUntilVotingHadClosed) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    start(seed);
    const Slot until = run_to_a_release_that_no_replica_knows_of();
    all(Role::estimator, &SimulatedHost::freeze);
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) {  // The votes go with their links.
      for (SimulatedHost* other : cluster_->with(Role::estimator)) replica->disconnect(other->peer());
    }
    run_for(18s);
    cluster_->world.mend_all();
    all(Role::estimator, &SimulatedHost::thaw);
    recover();
    EXPECT_GT(expect_each_loss_told(until), 0U) << seed;
    expect_whole(from_ - 30, from_);
  }
}

TEST_F(History, SaysWhatWaitsFromTheMomentThatReplicasWake) {
  for (const bool know_the_outcome : {true, false}) {
    start();
    for (SimulatedHost* store : cluster_->with(Role::store)) store->disk().full = true;
    run_for(150ms);
    const Slot until = know_the_outcome ? run_to_a_release() : run_to_a_release_that_no_replica_knows_of();
    all(Role::estimator, &SimulatedHost::freeze);
    run_for(2200ms);
    cluster_->world.mend_all();
    all(Role::estimator, &SimulatedHost::thaw);
    for (int step = 0; step < 40; ++step) {
      run_for(50ms);
      const Read got = read(from_, until);
      EXPECT_TRUE(got.lacking.empty() || !got.doubts.empty()) << know_the_outcome << step;
    }
    for (SimulatedHost* store : cluster_->with(Role::store)) store->disk().full = false;
    recover();
    EXPECT_EQ(read(from_, until).lacking.size(), 0U);
  }
}

TEST_F(History, MarksWhatWentWithThreeDisksThatWereReplacedInTurn) {
  for (const bool restart_again : {false, true}) {
    start();
    run_for(18s);
    const std::span replicas = cluster_->with(Role::estimator);
    all(Role::store, &SimulatedHost::shut_down);
    std::ranges::for_each(replicas.last(2), &SimulatedHost::shut_down);
    const Slot away = cluster_->present();
    run_for(6s);
    std::ranges::for_each(replicas.last(2), &SimulatedHost::start);
    run_for(6s);
    for (SimulatedHost* replica : replicas.first(3)) replace_disk(*replica);
    for (SimulatedHost* replica : replicas.first(restart_again ? 3 : 0)) {
      replica->kill();
      replica->start();
      run_for(5s);
    }
    recover(20s);
    const Read got = read(away + 60, away + 120);
    EXPECT_GT(got.lacking.size(), 0U);
    EXPECT_FALSE(got.doubts.empty()) << restart_again;
    expect_whole(from_, from_ + 60);
    expect_whole(away + 18 * 60, cluster_->present() - 180);
  }
}

// Their last horizons are then so recent that they could be the floor of one that has just settled.
TEST_F(History, MarksWhatWentWithThreeDisksThatWereEmptiedInAMoment) {
  start();
  run_for(18s);
  const std::span replicas = cluster_->with(Role::estimator);
  all(Role::store, &SimulatedHost::shut_down);
  std::ranges::for_each(replicas.last(2), &SimulatedHost::shut_down);
  const Slot away = cluster_->present();
  run_for(6s);
  std::ranges::for_each(replicas.last(2), &SimulatedHost::start);
  run_for(20s);
  for (SimulatedHost* replica : replicas.first(3)) {
    replica->cut_power();
    replica->disk().restore({});
  }
  std::ranges::for_each(replicas.first(3), &SimulatedHost::start);
  run_for(7s);
  const Slot back = cluster_->present();
  recover(20s);
  const Read got = read(away + 60, away + 120);
  EXPECT_GT(got.lacking.size(), 0U);
  EXPECT_FALSE(got.doubts.empty());
  expect_whole(from_, from_ + 60);
  expect_whole(back, cluster_->present() - 180);
}

TEST_F(History, IsWholeAfterEveryDiskIsReplacedInQuickTurn) {
  for (const std::size_t stores_away : {0, 2}) {
    start();
    std::ranges::for_each(std::span(cluster_->with(Role::store)).first(stores_away), &SimulatedHost::kill);
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) replace_disk(*replica);
    const Slot until = cluster_->present();
    recover(20s);
    expect_whole(from_, until);
  }
}

TEST_F(History, IsWholeAfterAQuickRestartWithAReplicaThatMissedTheOneBefore) {
  start();
  const std::span replicas = cluster_->with(Role::estimator);
  replicas.back()->shut_down();
  run_for(6s);
  std::ranges::for_each(replicas.first(4), &SimulatedHost::shut_down);
  run_for(3s);
  std::ranges::for_each(replicas.first(4), &SimulatedHost::start);
  run_for(8s);
  const Slot from = cluster_->present();
  run_for(10s);
  std::ranges::for_each(replicas.first(4), &SimulatedHost::shut_down);
  all(Role::estimator, &SimulatedHost::start);
  recover(20s);
  expect_whole(from, from + 8 * 60);
}

TEST_F(History, TellsOfUnsavedEstimatesThatCannotBeReadAndGetsThemOnceTheyCan) {
  start();
  all(Role::store, &SimulatedHost::shut_down);
  run_for(6s);
  const Slot until = cluster_->present() - 60;
  for (const Role role : {Role::gateway, Role::estimator}) all(role, &SimulatedHost::shut_down);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    for (const std::string& name : replica->disk().list()) {
      if (name.ends_with(".unsaved")) replica->disk().forbidden.insert(name);
    }
  }
  recover(30s);
  EXPECT_NE(read(from_ + 60, until).doubts, std::set<std::string>{});
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->disk().forbidden.clear();
  run_for(15s);
  expect_whole(from_ + 60, until);
}

}  // namespace
}  // namespace meridian::world
