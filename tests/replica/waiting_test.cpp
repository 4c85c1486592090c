// What a replica waits for before it closes or solves, and the work that it saves by waiting.

#include <gtest/gtest.h>

#include "agreement/line.hpp"
#include "base/log.hpp"
#include "wire/frame_feed.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

class Waiting : public ::testing::Test {
 protected:
  void start(Layout layout = {}) {
    log::configure("test", log::Level::silent);
    layout.frames_per_second = 60;
    cluster_.emplace(1, layout);
    ASSERT_TRUE(cluster_->await_ready(10s));
    run_for(2s);
  }
  void TearDown() override { EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{}); }

  void run_for(Duration span) { cluster_->world.run_for(span); }
  SimulatedHost& host(Role role, std::size_t index) { return *cluster_->with(role).at(index); }
  Instant time_of(Slot slot) { return cluster_->site->settings.rate.time_of(slot); }
  Slot run_to_a_slot(Duration offset) {
    const Slot slot = cluster_->present() + 10;
    run_for(time_of(slot) + offset - cluster_->world.now());
    return slot;
  }

  double per_timestamp(const std::string& metric) {
    const auto total = [&] {
      double sum = 0;
      for (const SimulatedHost* replica : cluster_->with(Role::estimator))
        sum += replica->metric_value(metric);
      return sum;
    };
    const double before = total();
    run_for(3s);
    return (total() - before) / 180;
  }

  // It changes every unsigned frame that it passes on.
  void own(const SimulatedHost& concentrator) {
    cluster_->world.tamper = [&](const SimulatedHost& from, node::Peer, Bytes& message) {
      if (&from != &concentrator || !wire::is_feed_batch(message)) return;
      const grid::Model& model = *cluster_->site->model_at(0);
      wire::FeedBatch batch = wire::read_feed_batch(message);
      Bytes records;
      for (Reader reader(batch.records); !reader.done();) {
        wire::FrameRecord record = wire::read_frame_record(reader);
        const Bytes forged =
            RingStation(model, model.find_station(record.station), cluster_->site->settings.rate)
                .frame(record.slot, record.slot + 20);
        if (record.proof.empty()) record.frame = forged;
        wire::append(records, record);
      }
      batch.records = records;
      message = encode(batch);
    };
  }

  std::optional<Cluster> cluster_;
};

TEST_F(Waiting, TwinsSeldomSolveWhereThatIsDearAndStillTakeOver) {
  start({.solve_time = 14ms});
  EXPECT_LT(per_timestamp("meridian_estimator_solves_total"), 1.15);
  const Slot slot = run_to_a_slot(20ms);
  host(Role::estimator, agreement::seat_of(slot)).freeze();
  run_for(1s);
  cluster_->expect_no_skips(0, slot);
  EXPECT_LT(cluster_->audit.estimates.at({slot, 1}).age, 80ms);
}

TEST_F(Waiting, TwinsLeaveMostFramesUnread) {
  start({.solve_time = 14ms});
  EXPECT_LT(per_timestamp("meridian_estimator_slots_read_total"), 1.25);
}

TEST_F(Waiting, ATwinThatIsSentMoreThanItKeepsReadsItAll) {
  start({.solve_time = 14ms, .paths = 1});
  const Slot slot = run_to_a_slot(-5ms);
  const agreement::Seat proposer = agreement::seat_of(slot), twin = agreement::in_line(proposer, 1);
  host(Role::estimator, proposer).freeze();
  // The first batch is kept, and the second has more than a twin keeps.
  int batches = 0;
  const Bytes filler(frames::data_frame_bytes_max);
  cluster_->world.tamper = [&](const SimulatedHost&, node::Peer to, Bytes& message) {
    if (to != host(Role::estimator, twin).peer() || !wire::is_feed_batch(message)) return;
    wire::FeedBatch batch = wire::read_feed_batch(message);
    Bytes records;
    for (Reader reader(batch.records); !reader.done();) {
      if (const wire::FrameRecord record = wire::read_frame_record(reader); record.slot == slot)
        wire::append(records, record);
    }
    if (records.empty() || ++batches != 2) return;
    for (int count = 0; count < 4; ++count)
      wire::append(records, {.station = 999, .slot = slot, .frame = filler});
    batch.records = records;
    message = encode(batch);
  };
  run_for(60ms);
  cluster_->world.tamper = {};
  run_for(500ms);
  const auto& estimate = cluster_->audit.estimates.at({slot, 1});
  EXPECT_GE(batches, 2);
  EXPECT_EQ(estimate.estimator, fmt::format("estimator-{}", twin + 1));
  EXPECT_TRUE(estimate.absent.empty());
}

TEST_F(Waiting, TwinsAreSentOneBatchForATimestamp) {
  start({.solve_time = 14ms, .stations = 48});
  for (int station = 0; station < 48; station += 4) host(Role::station, station).lag = 15ms;
  run_for(3s);
  std::map<std::tuple<NodeId, Slot, bool>, int> batches;  // By sender and slot, and whether to its proposer.
  cluster_->world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
    if (to.role != Role::estimator || from.peer().role != Role::concentrator || !wire::is_feed_batch(message))
      return;
    std::set<Slot> slots;
    for (Reader reader(wire::read_feed_batch(message).records); !reader.done();)
      slots.insert(wire::read_frame_record(reader).slot);
    for (const Slot slot : slots)
      ++batches[{from.self(), slot, to == host(Role::estimator, agreement::seat_of(slot)).peer()}];
  };
  run_for(1s);
  cluster_->world.on_send = {};
  std::array<double, 2> sums{};
  for (const auto& [key, count] : batches) sums.at(std::get<bool>(key) ? 1 : 0) += count;
  const double feeds = 60.0 * static_cast<double>(cluster_->with(Role::concentrator).size());
  EXPECT_LT(sums[0] / feeds, 1.2);
  EXPECT_GT(sums[1] / feeds, 1.8);
}

TEST_F(Waiting, ForTheCutoffMakesOnePromptCorrectionWhileCopiesDiffer) {
  start({.stations = 9});
  own(host(Role::concentrator, 0));
  for (const int station : {2, 3, 4}) host(Role::station, station).lag = 50ms;
  run_for(2s);
  const Slot from = cluster_->present();
  run_for(1500ms);
  for (Slot slot = from; slot < from + 30; ++slot) {
    EXPECT_LT(cluster_->audit.estimates.at({slot, 2}).age, 250ms);
    EXPECT_FALSE(cluster_->audit.estimates.contains({slot, 3})) << slot - from;
  }
}

// A thread that is busy until just after the latest close finds the last batches waiting, and reads one
// first.
TEST_F(Waiting, ForBatchesThatCameInTimeLosesNoFrameToABusyThread) {
  // The close would wait for a signature's thread.
  start({.stations = 9,
         .edit_model = [](grid::Model& model) { model.stations[0].signing = grid::Signing::none; }});
  SimulatedHost& last = host(Role::concentrator, 0);
  last.lag = 2ms;
  // Its stations have no other path.
  const std::string& name = cluster_->site->find_node(last.self())->name;
  const grid::Model& model = *cluster_->site->model_at(0);
  cluster_->world.tamper = [&](const SimulatedHost& from, node::Peer, Bytes& message) {
    if (&from == &last || !wire::is_feed_batch(message)) return;
    wire::FeedBatch batch = wire::read_feed_batch(message);
    Bytes records;
    for (Reader reader(batch.records); !reader.done();) {
      const wire::FrameRecord record = wire::read_frame_record(reader);
      const auto& paths = model.stations[model.find_station(record.station)].concentrators;
      if (paths[0] != name && paths[1] != name) wire::append(records, record);
    }
    batch.records = records;
    message = encode(batch);
  };
  run_for(1s);
  for (int round = 0; round < 3; ++round) {
    const Slot slot = run_to_a_slot(0ms);
    SimulatedHost& proposer = host(Role::estimator, agreement::seat_of(slot));
    SimulatedHost& twin = host(Role::estimator, agreement::in_line(agreement::seat_of(slot), 1));
    proposer.freeze();
    twin.freeze();
    run_for(cluster_->site->settings.wait + cluster_->site->settings.hop + 200us);
    proposer.thaw();
    run_for(20ms);
    twin.thaw();
    run_for(1s);
    EXPECT_EQ(cluster_->audit.estimates.at({slot, 1}).estimator,
              cluster_->site->find_node(proposer.self())->name);
    EXPECT_EQ(cluster_->audit.estimates.at({slot, 1}).absent, std::set<StationId>{}) << round;
  }
  cluster_->world.tamper = {};
}

TEST_F(Waiting, ForGenuineCopiesIsForAnyConcentratorButTheOneThatIsAtOddsWithAll) {
  start({.stations = 12});
  own(host(Role::concentrator, 0));
  const auto forge = cluster_->world.tamper;
  const auto age_if_unfinished = [&](const SimulatedHost& slow) {
    run_for(2s);
    const Slot slot = cluster_->present() + 10;
    cluster_->world.tamper = [&](const SimulatedHost& from, node::Peer to, Bytes& message) {
      forge(from, to, message);
      if (&from != &slow || !wire::is_feed_batch(message) || cluster_->world.now() > time_of(slot) + 60ms)
        return;
      wire::FeedBatch batch = wire::read_feed_batch(message);
      batch.complete_through = std::min(batch.complete_through, slot - 1);
      message = encode(batch);
    };
    run_for(500ms);
    cluster_->world.tamper = forge;
    return cluster_->audit.estimates.at({slot, 1}).age;
  };
  EXPECT_LT(age_if_unfinished(host(Role::concentrator, 0)), 35ms);
  EXPECT_GT(age_if_unfinished(host(Role::concentrator, 1)), 45ms);
}

TEST_F(Waiting, ForASignedFrameWhoseForgeryHasComeLetsTheTwinUseIt) {
  start();
  const Slot slot = run_to_a_slot(-5ms);
  const SimulatedHost& proposer = host(Role::estimator, agreement::seat_of(slot));
  cluster_->world.tamper = [&](const SimulatedHost&, node::Peer to, Bytes& message) {
    if (to != proposer.peer() || !wire::is_feed_batch(message)) return;
    wire::FeedBatch batch = wire::read_feed_batch(message);
    Bytes records;
    for (Reader reader(batch.records); !reader.done();) {
      wire::FrameRecord record = wire::read_frame_record(reader);
      const Bytes false_proof(record.proof.size(), 1);
      if (record.slot == slot) record.proof = false_proof;
      wire::append(records, record);
    }
    batch.records = records;
    message = encode(batch);
  };
  run_for(500ms);
  cluster_->world.tamper = {};
  cluster_->expect_no_skips(0, slot);
}

TEST_F(Waiting, ForTheTimestampBeforeHappensWhenManyStationsFallSilent) {
  start({.stations = 24});
  const Slot last_heard = run_to_a_slot(10ms);
  for (int station = 4; station < 16; ++station) host(Role::station, station).freeze();
  const agreement::Seat proposer = agreement::seat_of(last_heard);
  for (const int step : {0, 1}) host(Role::estimator, agreement::in_line(proposer, step)).job_time = 400ms;
  std::vector<Slot> proposed;
  cluster_->world.on_send = [&](const SimulatedHost&, node::Peer, ByteView message) {
    if (kind_of(message) == agreement::Propose::kind)
      proposed.push_back(decode<agreement::Propose>(message).key.slot);
  };
  run_for(500ms);
  cluster_->world.on_send = {};
  EXPECT_LT(std::ranges::find(proposed, last_heard), std::ranges::find(proposed, last_heard + 1));
  EXPECT_LT(cluster_->audit.estimates.at({last_heard + 1, 1}).age, 150ms);
}

}  // namespace
}  // namespace meridian::world
