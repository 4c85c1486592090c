// A branch opens, and then its stations fall silent. Whoever solves must go on doubting it.

#include "replica/solve/recollection.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/log.hpp"
#include "site/history/model_history.hpp"
#include "world/cluster/cluster.hpp"
#include "world/cluster/tiny_grid.hpp"

namespace meridian::world {
namespace {

Slot activate(Cluster& cluster, grid::Model model, Duration notice = 1s) {
  const grid::ModelPtr sealed = grid::seal(std::move(model));
  const Bytes packed = site::pack_model(*sealed);
  SimulatedHost& store = *cluster.with(Role::store).front();
  EXPECT_EQ(cluster.commit(store, site::StageModel{"next", sealed->hash, packed}), changes::Result::saved);
  const Slot slot = cluster.site->slot_at(cluster.world.now() + notice);
  EXPECT_EQ(cluster.commit(store, site::ActivateModel{slot, sealed->hash}), changes::Result::saved);
  return slot;
}

class OpenedAndSilent : public ::testing::Test {
 protected:
  static constexpr grid::BranchIndex branch = 3;
  static constexpr std::array<std::size_t, 2> its_stations{3, 4};

  void SetUp() override {
    log::configure("test", log::Level::silent);
    cluster_.emplace(1, Layout{.frames_per_second = 60, .stations = 7});
    ASSERT_TRUE(cluster_->await_ready(10s));
    run_for(1s);
    for (SimulatedHost* replica : cluster_->with(Role::estimator))
      old_disks_[replica->self()] = replica->disk().image();
    // For two timestamps only, so that most replicas never see it themselves.
    for (const std::size_t station : its_stations) cluster_->station(station).open_branch(branch);
    run_for(34ms);
    for (const std::size_t station : its_stations) host(Role::station, station).kill();
    run_for(500ms);
    silent_from_ = cluster_->present() - 25;
  }

  void TearDown() override { EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{}); }

  void run_for(Duration span) { cluster_->world.run_for(span); }
  SimulatedHost& host(Role role, std::size_t index) { return *cluster_->with(role).at(index); }

  // Returns how many estimates there were of this version.
  int expect_named_since(Slot from, bool named, std::uint32_t version = 1) {
    int count = 0;
    for (const auto& [key, estimate] : cluster_->audit.estimates) {
      if (key.slot < from || key.version != version) continue;
      EXPECT_EQ(estimate.names_a_branch, named) << cluster_->audit.name_of(key.slot) << estimate.estimator;
      ++count;
    }
    return count;
  }

  std::optional<Cluster> cluster_;
  std::map<NodeId, SimulatedDisk::Image> old_disks_;
  Slot silent_from_ = 0;
};

TEST_F(OpenedAndSilent, IsKnownToAllAcrossAModelChangeAndInCorrectionsUntilAMeterIsBack) {
  cluster_->change_site(host(Role::estimator, 0), site::SetTap{cluster_->present() + 60, {1, 2}, 1.0001});
  host(Role::station, 6).lag = 100ms;
  run_for(2s);
  EXPECT_NE(cluster_->audit.estimates.rbegin()->second.model, cluster_->site->model_at(0)->hash);
  EXPECT_GT(expect_named_since(silent_from_, true), 120);
  EXPECT_GT(expect_named_since(silent_from_, true, 2), 60);

  host(Role::station, 3).start();
  run_for(2s);
  host(Role::station, 3).kill();
  const Slot closed_from = cluster_->present();
  run_for(2s);
  EXPECT_GT(expect_named_since(closed_from, false), 100);
}

TEST_F(OpenedAndSilent, IsKnownAfterEveryMachineHasLostPower) {
  for (SimulatedHost* node : cluster_->nodes()) node->cut_power();
  run_for(1s);
  const Slot restart = cluster_->present();
  for (SimulatedHost* node : cluster_->nodes()) node->start();
  ASSERT_TRUE(cluster_->await_ready(20s));
  run_for(1s);
  EXPECT_GT(expect_named_since(restart, true), 50);
}

TEST_F(OpenedAndSilent, IsReadFromTheStoresAfterEveryReplicaHasLostItsDisk) {
  const auto wipe_replicas = [&](Duration away, bool with_stores) {
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
      replica->cut_power();
      for (const std::string& name : replica->disk().list()) replica->disk().remove(name);
      replica->disk().sync_names();
    }
    run_for(away);
    for (SimulatedHost* store : cluster_->with(Role::store)) {
      if (with_stores) store->kill();
    }
    for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->start();
    run_for(8s);
    for (SimulatedHost* store : cluster_->with(Role::store)) {
      if (with_stores) store->start();
    }
    run_for(2s);
    const Slot restored = cluster_->present();
    run_for(1s);
    EXPECT_GT(expect_named_since(restored, true), 50);
  };
  run_for(1s);
  wipe_replicas(1s, false);
  // The last estimates are then two windows back, and those made without the memory reach the stores
  // first.
  wipe_replicas(20s, true);
}

TEST_F(OpenedAndSilent, IsReadFromTheStoresAfterEveryReplicaIsBackWithAnOldDisk) {
  run_for(1s);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    replica->cut_power();
    replica->disk().restore(old_disks_.at(replica->self()));
  }
  run_for(1s);
  const Slot restart = cluster_->present();
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) replica->start();
  ASSERT_TRUE(cluster_->await_ready(20s));
  run_for(1s);
  EXPECT_GT(expect_named_since(restart, true), 50);
}

TEST_F(OpenedAndSilent, OutlastsItsMetersAndThenEveryDiskUntilTheOperatorSwitchesIt) {
  grid::Model model = *cluster_->site->model_at(0);
  std::erase_if(model.channels, [](const grid::Channel& channel) { return channel.branch == branch; });
  std::swap(model.network.branches[branch].from, model.network.branches[branch].to);
  activate(*cluster_, std::move(model));
  run_for(3s);
  for (SimulatedHost* replica : cluster_->with(Role::estimator)) {
    replica->cut_power();
    replica->disk().restore({});
    replica->start();
  }
  ASSERT_TRUE(cluster_->await_ready(20s));
  run_for(1s);
  EXPECT_GT(expect_named_since(silent_from_, true), 200);

  const Slot switched = cluster_->present() + 60;
  cluster_->change_site(host(Role::store, 0), site::SetSwitch{switched, {4, 5}, false});
  cluster_->change_site(host(Role::store, 0), site::SetSwitch{switched + 30, {4, 5}, {}});
  run_for(3s);
  EXPECT_GT(expect_named_since(switched, false), 100);
}

TEST(Recollection, FollowsAParallelCircuitThatALaterModelNumbersAnew) {
  const auto with_circuits = [](const std::vector<double>& reactances_pu) {
    grid::Model model = make_ring(5);
    for (int circuit = 0; const double reactance_pu : reactances_pu) {
      model.network.branches.push_back(
          {.from = 0, .to = 2, .circuit = std::to_string(++circuit), .impedance_pu = {0, reactance_pu}});
      model.breakers.push_back({0, fmt::format("B{}", reactance_pu), 4 + circuit});
    }
    return grid::seal(std::move(model));
  };
  using namespace estimation;
  const Finding silent{Subject::station, 0, Verdict::missing};
  BranchMemory memory;
  Instant time = World::beginning;
  memory.learn(*with_circuits({0.1}), time,
               std::array{Finding{Subject::breaker, 0, Verdict::flagged, Reason::branch_open}});
  for (const auto& [reactances_pu, breaker] :
       std::vector<std::pair<std::vector<double>, int>>{{{0.1}, 0}, {{0.2, 0.1}, 1}, {{0.1}, 0}}) {
    const grid::ModelPtr model = with_circuits(reactances_pu);
    EXPECT_EQ(memory.recall(*model, time += 1min).breakers, std::vector{breaker});
    memory.learn(*model, time, std::array{silent});
    BranchMemory restarted;
    restarted.restore(memory.standing());
    EXPECT_EQ(restarted.recall(*model, time + 1s).breakers, std::vector{breaker});
  }
}

TEST(Recollection, DoubtsOneOfTwoEqualCircuitsThatALaterModelNumbersAnew) {
  const auto with_breakers = [](const std::vector<std::string>& bits) {
    grid::Model model = make_ring(5);
    for (int circuit = 0; const std::string& bit : bits) {
      model.network.branches.push_back(
          {.from = 0, .to = 2, .circuit = std::to_string(++circuit), .impedance_pu = {0, 0.1}});
      model.breakers.push_back({0, bit, 4 + circuit});
    }
    return grid::seal(std::move(model));
  };
  using namespace estimation;
  const grid::ModelPtr before = with_breakers({"OPEN"});
  BranchMemory memory;
  memory.learn(*before, World::beginning,
               std::array{Finding{Subject::breaker, 0, Verdict::flagged, Reason::branch_open}});
  ASSERT_EQ(memory.recall(*before, World::beginning + 1min).breakers, std::vector{0});
  EXPECT_EQ(memory.recall(*with_breakers({"NEW", "OPEN"}), World::beginning + 2min).breakers, std::vector{1});
}

TEST(Recollection, FollowsOneOfTwoEqualCircuitsByItsMeter) {
  const auto with_meters = [](const std::vector<std::string>& meters) {
    grid::Model model = make_ring(5);
    for (int circuit = 0; const std::string& meter : meters) {
      model.network.branches.push_back(
          {.from = 4, .to = 2, .circuit = std::to_string(++circuit), .impedance_pu = {0, 0.1}});
      model.channels.push_back({4, meter, grid::ChannelKind::current, 4, 4 + circuit});
    }
    return grid::seal(std::move(model));
  };
  using namespace estimation;
  BranchMemory memory;
  memory.learn(*with_meters({"OPEN", "OTHER"}), World::beginning,
               std::array{Finding{Subject::branch, 5, Verdict::flagged, Reason::branch_open}});
  EXPECT_EQ(memory.recall(*with_meters({"OTHER", "OPEN"}), World::beginning + 1min).branches, std::vector{6});
}

TEST(Recollection, FollowsACircuitThatWasNumberedAnewWhileAllReplicasWereDown) {
  const auto with_bits = [](const std::vector<std::string>& bits) {
    grid::Model model = make_ring(5);
    for (int circuit = 0; const std::string& bit : bits) {
      model.network.branches.push_back(
          {.from = 0, .to = 2, .circuit = std::to_string(++circuit), .impedance_pu = {0, 0.1}});
      model.breakers.push_back({0, bit, 4 + circuit});
    }
    return grid::seal(std::move(model));
  };
  using namespace estimation;
  BranchMemory archived;
  archived.learn(*with_bits({"OPEN"}), World::beginning,
                 std::array{Finding{Subject::breaker, 0, Verdict::flagged, Reason::branch_open}});
  const grid::ModelPtr after = with_bits({"NEW", "OPEN"});
  const Instant restart = World::beginning + 1min;
  // It goes by its file until the stores have answered.
  BranchMemory memory;
  memory.restore(decode<std::vector<BranchMemory::Name>>(encode(archived.standing())));
  std::ignore = memory.recall(*after, restart);
  memory.restore(archived.standing(), restart);
  EXPECT_EQ(memory.recall(*after, restart + 1s).breakers, std::vector{1});
}

// Each line is from bus 1, with its far bus, its reactance and the name of its bit.
grid::ModelPtr with_lines(const std::vector<std::tuple<grid::BusIndex, double, std::string>>& lines) {
  grid::Model model = make_ring(6);
  std::map<grid::BusIndex, int> circuits;
  for (const auto& [far_bus, reactance_pu, bit] : lines) {
    model.breakers.push_back({0, bit, static_cast<grid::BranchIndex>(model.network.branches.size())});
    model.network.branches.push_back({.from = 0,
                                      .to = far_bus,
                                      .circuit = std::to_string(++circuits[far_bus]),
                                      .impedance_pu = {0, reactance_pu}});
  }
  return grid::seal(std::move(model));
}

// The breakers of `after` that are remembered while their station is silent, if the first of `before` opened.
std::vector<grid::BreakerIndex> remembered_in(const grid::ModelPtr& before, const grid::ModelPtr& after) {
  using namespace estimation;
  BranchMemory memory;
  memory.learn(*before, World::beginning,
               std::array{Finding{Subject::breaker, 0, Verdict::flagged, Reason::branch_open}});
  memory.learn(*after, World::beginning + 1min, std::array{Finding{Subject::station, 0, Verdict::missing}});
  return memory.recall(*after, World::beginning + 2min).breakers;
}

TEST(Recollection, FollowsABreakerWhoseLineGetsANewBus) {
  EXPECT_EQ(remembered_in(with_lines({{2, 0.1, "OPEN"}}), with_lines({{3, 0.05, "OPEN"}})), std::vector{0});
  EXPECT_EQ(remembered_in(with_lines({{2, 0.1, "OPEN"}, {2, 0.2, "OTHER"}}),
                          with_lines({{2, 0.2, "OTHER"}, {3, 0.05, "OPEN"}})),
            std::vector{1});
  EXPECT_EQ(remembered_in(with_lines({{2, 0.1, "OPEN"}, {2, 0.1, "OTHER"}}),
                          with_lines({{2, 0.1, "OTHER"}, {3, 0.05, "OPEN"}})),
            std::vector{1});
}

TEST(Recollection, DoesNotPassFromADroppedCircuitToTheOneBesideIt) {
  EXPECT_EQ(remembered_in(with_lines({{2, 0.1, "OPEN"}, {2, 0.2, "OTHER"}}), with_lines({{2, 0.2, "OTHER"}})),
            std::vector<grid::BreakerIndex>{});
}

TEST(Recollection, GoesWithABranchThatMovesToAnotherCell) {
  log::configure("test", log::Level::silent);
  // The branch is in the middle of cell 1, far from the halo of cell 2.
  Cluster cluster(1, Layout{.stations = 42, .cells = 2});
  ASSERT_TRUE(cluster.await_ready(10s));
  cluster.world.run_for(1s);
  for (const std::size_t station : {10, 11}) cluster.station(station).open_branch(10);
  cluster.world.run_for(500ms);
  for (const std::size_t station : {10, 11}) cluster.with(Role::station)[station]->kill();
  const Slot silent_from = cluster.present();
  grid::Model model = *cluster.site->model_at(0);
  for (grid::Bus& bus : model.network.buses) bus.cell = static_cast<CellId>(3 - bus.cell);
  const Slot cut = activate(cluster, std::move(model), 5s);
  cluster.world.run_for(9s);
  int after_cut = 0;
  for (const auto& [key, estimate] : cluster.audit.estimates) {
    EXPECT_TRUE(key.slot < silent_from || estimate.names_a_branch) << cluster.audit.name_of(key.slot);
    after_cut += key.slot >= cut && estimate.model != cluster.site->model_at(0)->hash ? 1 : 0;
  }
  EXPECT_GT(after_cut, 30);
}

class MovingBranch : public ::testing::Test {
 protected:
  void SetUp() override {
    log::configure("test", log::Level::silent);
    cluster_.emplace(1, Layout{.frames_per_second = 10, .stations = 42, .cells = 2});
    ASSERT_TRUE(cluster_->await_ready(10s));
    run_for(1s);
  }

  void run_for(Duration span) { cluster_->world.run_for(span); }
  std::vector<SimulatedHost*> first_cell() {
    std::vector<SimulatedHost*> replicas = cluster_->with(Role::estimator);
    std::erase_if(replicas,
                  [&](SimulatedHost* one) { return cluster_->site->find_node(one->self())->cell != 1; });
    return replicas;
  }
  void open_and_fall_silent() {
    for (const std::size_t station : {10, 11}) cluster_->station(station).open_branch(10);
    run_for(500ms);
    for (const std::size_t station : {10, 11}) cluster_->with(Role::station)[station]->kill();
  }
  void swap_cells(Duration notice) {
    grid::Model model = *cluster_->site->model_at(0);
    for (grid::Bus& bus : model.network.buses) bus.cell = static_cast<CellId>(3 - bus.cell);
    activate(*cluster_, std::move(model), notice);
  }
  void expect_named_from_now_on() {
    const Slot from = cluster_->present();
    run_for(2s);
    int named = 0;
    for (const auto& [key, estimate] : cluster_->audit.estimates) {
      if (key.slot < from) continue;
      EXPECT_TRUE(estimate.names_a_branch) << cluster_->audit.name_of(key.slot);
      ++named;
    }
    EXPECT_GT(named, 10);
  }

  std::optional<Cluster> cluster_;
};

TEST_F(MovingBranch, IsRememberedWhenItComesBackSoon) {
  open_and_fall_silent();
  run_for(12s);
  swap_cells(5s);
  run_for(7s);
  const site::ActivateModel back{cluster_->present() + 50, cluster_->site->model_at(0)->hash};
  ASSERT_EQ(cluster_->commit(*cluster_->with(Role::store).front(), back), changes::Result::saved);
  run_for(8s);
  expect_named_from_now_on();
}

TEST_F(MovingBranch, IsRememberedThoughItOpenedAndMovedWhileThreeStoresWereDown) {
  swap_cells(8s);
  run_for(1s);
  const std::vector<SimulatedHost*> stores = cluster_->with(Role::store);
  for (SimulatedHost* store : std::span(stores).first(3)) store->kill();
  run_for(1s);
  open_and_fall_silent();
  run_for(10s);
  // The stores answer the new cell before the old one has given them what it kept.
  for (SimulatedHost* replica : first_cell()) replica->freeze();
  for (SimulatedHost* store : std::span(stores).first(3)) store->start();
  run_for(40s);
  for (SimulatedHost* replica : first_cell()) replica->thaw();
  run_for(15s);
  expect_named_from_now_on();
}

TEST_F(MovingBranch, IsNotTakenForOpenAgainFromTheLastEstimatesOfACellThatIsDown) {
  for (const std::size_t station : {10, 11}) cluster_->station(station).open_branch(10);
  swap_cells(8s);
  run_for(3s);
  for (SimulatedHost* replica : first_cell()) replica->freeze();
  run_for(7s);
  for (SimulatedHost* replica : first_cell()) replica->thaw();
  run_for(1s);
  for (const std::size_t station : {10, 11}) cluster_->station(station).open_branch(-1);
  run_for(3s);
  for (const std::size_t station : {10, 11}) cluster_->with(Role::station)[station]->kill();
  run_for(35s);
  const auto& [key, last] = *cluster_->audit.estimates.rbegin();
  EXPECT_GT(key.slot, cluster_->present() - 10);
  EXPECT_FALSE(last.names_a_branch);
}

TEST(Recollection, WaitsForThreeStoresOfEveryShard) {
  log::configure("test", log::Level::silent);
  Cluster cluster(1, Layout{.frames_per_second = 10, .stations = 7, .stores = 10});
  ASSERT_TRUE(cluster.await_ready(10s));
  std::vector<SimulatedHost*> away = cluster.with(Role::store);
  const auto three = std::span(cluster.site->shards.front().stores).first(3);
  std::erase_if(away, [&](SimulatedHost* store) { return std::ranges::count(three, store->self()) == 0; });
  for (SimulatedHost* store : away) store->kill();
  SimulatedHost& replica = *cluster.with(Role::estimator).front();
  replica.cut_power();
  replica.disk().restore({});
  replica.start();
  cluster.world.run_for(6s);
  // It writes its memory once that is whole.
  EXPECT_FALSE(replica.disk().read_whole("branches"));
  away.front()->start();
  cluster.world.run_for(6s);
  EXPECT_TRUE(replica.disk().read_whole("branches"));
}

TEST_F(OpenedAndSilent, IsLearntByAReplicaThatComesBackWithAnEmptyDisk) {
  SimulatedHost& replica = host(Role::estimator, 2);
  replica.cut_power();
  for (const std::string& name : replica.disk().list()) replica.disk().remove(name);
  replica.disk().sync_names();
  replica.start();
  ASSERT_TRUE(cluster_->await_ready(20s));
  run_for(1s);
  EXPECT_GT(expect_named_since(silent_from_, true), 60);
}

TEST(Recollection, AStationIsUnreadUntilTheEstimatesOfItsLastFramesAreKnown) {
  Cluster cluster(1, Layout{.frames_per_second = 60, .stations = 7});
  const grid::Model& model = *cluster.site->model_at(0);
  const SlotRate rate = cluster.site->settings.rate;
  estimator::Recollection recollection(*cluster.with(Role::gateway).front(), rate);
  const auto learn = [&](Slot slot, const std::vector<grid::StationIndex>& silent) {
    std::vector<estimation::Finding> findings;
    findings.reserve(silent.size());
    for (const grid::StationIndex station : silent)
      findings.push_back({estimation::Subject::station, station, estimation::Verdict::missing});
    recollection.on_solved(model, rate.time_of(slot), findings);
  };
  const auto unread_at = [&](Slot slot) {
    estimation::Readings readings(model, rate.time_of(slot));
    for (const int station : {0, 1, 2, 3, 4}) readings.stations[station].unusable.reset();
    return recollection.recall(model, readings).unread;
  };
  using Stations = std::vector<grid::StationIndex>;
  for (Slot slot = 100; slot < 120; ++slot) learn(slot, {5});
  EXPECT_EQ(unread_at(120), (Stations{5, 6}));
  recollection.on_restored();
  EXPECT_EQ(unread_at(120), Stations{});
  EXPECT_EQ(unread_at(121), Stations{6});
  learn(121, {5, 6});
  EXPECT_EQ(unread_at(122), Stations{6});
  learn(120, {5});
  EXPECT_EQ(unread_at(122), Stations{});
  // Another cell may have seen their meters show a trip just before this one gained their branches.
  recollection.set_incomplete_from(123);
  EXPECT_EQ(unread_at(122), Stations{});
  learn(122, {5, 6});
  EXPECT_EQ(unread_at(123), (Stations{5, 6}));
}

TEST(Recollection, ADisputeOutlastsARestartUntilAnEstimateEndsIt) {
  Cluster cluster(1, Layout{.frames_per_second = 60, .stations = 7});
  grid::Model draft = *cluster.site->model_at(0);
  draft.stations.front().signing = grid::Signing::ed25519;
  const grid::ModelPtr model = grid::seal(draft);
  cluster.world.run_for(1s);  // A host drops the work that it was given before its start.
  std::deque<estimator::Recollection> lives;
  const auto disputes_after_restart = [&] {
    lives.emplace_back(*cluster.with(Role::gateway).front(), cluster.site->settings.rate).on_restored();
    return lives.back().recall(*model, estimation::Readings(*model, cluster.world.now())).disputed;
  };
  const auto decide = [&](const std::vector<estimation::Finding>& findings) {
    lives.back().on_decided(*model, cluster.world.now(), findings);
    cluster.world.run_for(1s);
  };
  EXPECT_TRUE(disputes_after_restart().empty());
  decide({{estimation::Subject::channel, 0, estimation::Verdict::flagged,
           estimation::Reason::contradicts_neighbours},
          {estimation::Subject::station, 1, estimation::Verdict::missing, estimation::Reason::no_frame}});
  EXPECT_EQ(disputes_after_restart(), std::vector{0});
  decide({});
  EXPECT_TRUE(disputes_after_restart().empty());
}

TEST(Recollection, VouchesForNoSignedStationUntilTheStoresOrAnotherEstimateHave) {
  Cluster cluster(1, Layout{.frames_per_second = 60, .stations = 7});
  const grid::ModelPtr model = cluster.site->model_at(0);
  estimator::Recollection recollection(*cluster.with(Role::gateway).front(), cluster.site->settings.rate);
  const auto recall = [&] {
    return recollection.recall(*model, estimation::Readings(*model, cluster.world.now()));
  };
  EXPECT_EQ(recall().unvouched, (std::vector{0, 1}));
  const std::vector<estimation::Finding> findings{
      {estimation::Subject::station, 1, estimation::Verdict::flagged, estimation::Reason::untested}};
  recollection.on_decided(*model, cluster.world.now(), findings);
  EXPECT_EQ(recall().unvouched, std::vector{1});
  EXPECT_TRUE(recall().disputed.empty());
  recollection.on_stored({.disputes = {{2, "V"}}}, cluster.world.now());
  recollection.on_restored();
  EXPECT_TRUE(recall().unvouched.empty());
  EXPECT_EQ(recall().disputed, std::vector{3});
}

TEST(Recollection, AnySolverIsToldTheSignedReadingsBesideItsTimestamp) {
  Cluster cluster(1, Layout{.frames_per_second = 60, .stations = 7});
  grid::Model draft = *cluster.site->model_at(0);
  for (grid::Station& station : draft.stations) station.signing = grid::Signing::ed25519;
  const grid::ModelPtr first = grid::seal(draft);
  draft.stations.front().signing = grid::Signing::none;
  const grid::ModelPtr second = grid::seal(draft);
  const SlotRate rate = cluster.site->settings.rate;
  estimator::Recollection recollection(*cluster.with(Role::gateway).front(), rate);
  const auto beside = [&](const grid::Model& model, Slot slot, bool is_heard = true) {
    estimation::Readings readings(model, rate.time_of(slot));
    std::ranges::fill(readings.values_pu, 0);
    readings.values_pu.back() = static_cast<double>(slot);
    if (is_heard) readings.stations.back().unusable.reset();
    return recollection.recall(model, readings).nearby.back().value_pu;
  };
  EXPECT_EQ(beside(*first, 100), estimation::Nearby::unknown_pu);
  EXPECT_EQ(beside(*first, 100), estimation::Nearby::unknown_pu);
  EXPECT_EQ(beside(*first, 150), estimation::Nearby::unknown_pu);  // It hasn't been watched for a second.
  beside(*first, 165, false);
  EXPECT_EQ(beside(*second, 170), 150.0);
  EXPECT_EQ(beside(*first, 165), 150.0);  // Corrections.
  EXPECT_EQ(beside(*first, 95), 100.0);
  EXPECT_EQ(beside(*second, 2000), estimation::Nearby::unknown_pu);
}

TEST(Recollection, AStationThatIsAlwaysLateIsNotUnreadAfterALateEstimateHadIt) {
  Cluster cluster(1, Layout{.frames_per_second = 60, .stations = 20});
  const grid::Model& model = *cluster.site->model_at(0);
  const SlotRate rate = cluster.site->settings.rate;
  estimator::Recollection recollection(*cluster.with(Role::gateway).front(), rate);
  const auto without = [&](Slot slot, int absent) {
    estimation::Readings readings(model, rate.time_of(slot));
    for (auto& station : std::span(readings.stations).subspan(absent)) station.unusable.reset();
    return readings;
  };
  for (Slot slot = 100; slot < 120; ++slot) {
    recollection.on_closed(model, without(slot, 10));
    recollection.on_solved(model, rate.time_of(slot), {});
  }
  recollection.on_restored();
  EXPECT_FALSE(recollection.lacks_many_last_words(model, without(121, 10)));

  // Two more fall silent after a timestamp whose estimate is still to come.
  for (const Slot slot : {121, 122, 123}) recollection.on_closed(model, without(slot, 12));
  EXPECT_EQ(recollection.recall(model, without(123, 12)).unread, (std::vector<grid::StationIndex>{10, 11}));
}

TEST(Recollection, StationsThatFallSilentTogetherAreUnreadToo) {
  Cluster cluster(1, Layout{.frames_per_second = 60, .stations = 20});
  const grid::Model& model = *cluster.site->model_at(0);
  const SlotRate rate = cluster.site->settings.rate;
  estimator::Recollection recollection(*cluster.with(Role::gateway).front(), rate);
  for (Slot slot = 100; slot < 120; ++slot) recollection.on_solved(model, rate.time_of(slot), {});
  recollection.on_restored();
  const auto unread_without = [&](int silent) {
    estimation::Readings readings(model, rate.time_of(121));
    for (auto& station : std::span(readings.stations).subspan(silent)) station.unusable.reset();
    return std::ssize(recollection.recall(model, readings).unread);
  };
  ASSERT_EQ(unread_without(2), 2);
  EXPECT_EQ(unread_without(8), 8);
}

}  // namespace
}  // namespace meridian::world
