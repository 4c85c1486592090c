#include "estimation/files/gap_watch.hpp"
#include "estimation/fixtures.hpp"
#include "estimation/memory/memory.hpp"

namespace meridian::estimation {
namespace {

// A row of buses that turns at 0.02 Hz. Each has a station that reads its voltage, and nothing else does.
// Station 0 is signed.
class Freezing : public ::testing::Test {
 protected:
  static constexpr Duration frame_time = 16'667us;

  Freezing() {
    for (grid::BusIndex bus = 0; bus < 5; ++bus) {
      if (bus > 0) sketch_.line(bus - 1, bus);
      sketch_.station(bus == 0 ? grid::Signing::ed25519 : grid::Signing::none);
      sketch_.voltage(bus);
    }
    start();
  }

  void start() { estimator_.emplace(model_ = grid::seal(sketch_.draft), EstimatorOptions{}); }
  static Complex truth_at(int frame) { return std::polar(1.0, 0.0021 * frame); }
  [[nodiscard]] Readings read(int frame) const {
    Readings readings = sketch_.read(*model_, frame * frame_time);
    std::ranges::fill(readings.values_pu, truth_at(frame));
    if (frame > frozen_at_ && frame < thaws_at_) readings.values_pu[0] = truth_at(frozen_at_);
    return readings;
  }
  static void expect_bounds_to_hold(const State& state, int frame) {
    for (const BusState& bus : state.buses)
      EXPECT_FALSE(std::abs(bus.voltage_pu - truth_at(frame)) > std::fmin(bus.bound_pu, bus.loose_bound_pu))
          << frame;
  }

  testing::Sketch sketch_{std::vector<Complex>(5, 1)};
  grid::ModelPtr model_;
  std::optional<StateEstimator> estimator_;
  int frozen_at_ = 90;
  int thaws_at_ = 600;
};

TEST_F(Freezing, ASignedChannelIsOutFromItsFirstRepeatUntilItMoves) {
  for (int frame = 0; frame < 610; ++frame) {
    const State state = estimator_->estimate(read(frame));
    const bool is_frozen = frame > frozen_at_ && frame < thaws_at_;
    ASSERT_EQ(state.buses[0].status, is_frozen ? BusStatus::unobservable : BusStatus::anchored) << frame;
    expect_bounds_to_hold(state, frame);
    if (frame == 599)
      testing::expect_same_buses(state, StateEstimator(model_, {}).recompute(read(frame), state.findings));
  }
}

// The file lacks that station, or any rows at all, while it freezes.
TEST_F(Freezing, ASignedStationThatReturnsFrozenFromAGapInAFileIsNeverBelieved) {
  for (const bool others_go_on : {true, false}) {
    start();
    const auto is_in_gap = [](int frame) {
      return (frame >= 80 && frame < 200) || (frame >= 650 && frame < 660);
    };
    int next = 0;
    GapWatch gaps(model_, [&]() -> std::optional<Readings> {
      while (is_in_gap(next) && !others_go_on) ++next;
      if (next == 700) return std::nullopt;
      Readings readings = read(next);
      if (is_in_gap(next++)) {
        readings.stations[0] = {};
        readings.values_pu[0] = no_value;
      }
      return readings;
    });
    int count = 0;
    for (; const std::optional<Readings> readings = gaps.next(); ++count) {
      const auto frame = static_cast<int>(readings->time.time_since_epoch() / frame_time);
      const State state = estimator_->estimate(*readings);
      expect_bounds_to_hold(state, frame);
      const bool is_out = is_in_gap(frame) || (frame >= 200 && frame < thaws_at_);
      ASSERT_EQ(state.buses[0].status, is_out ? BusStatus::unobservable : BusStatus::anchored) << frame;
    }
    EXPECT_EQ(count, others_go_on ? 700 : 570);
  }
}

TEST_F(Freezing, OtherSignedChannelsShowOneFrozenThatNeverMoved) {
  for (const int station : {3, 4}) sketch_.draft.stations[station].signing = grid::Signing::ed25519;
  start();
  frozen_at_ = -500;
  for (int frame = 0; frame < 3; ++frame) estimator_->estimate(read(frame));
  EXPECT_TRUE(testing::has_finding(estimator_->estimate(read(3)), Subject::station, 0, Verdict::excluded));
}

TEST_F(Freezing, UnsignedDataTakesNoSignedChannelOutButLeavesItNoTightBound) {
  frozen_at_ = -500;
  for (int frame = 0; frame < 3; ++frame) estimator_->estimate(read(frame));
  const State state = estimator_->estimate(read(3));
  EXPECT_TRUE(testing::has_finding(state, Subject::station, 0, Verdict::flagged));
  EXPECT_EQ(state.buses[0].status, BusStatus::contested);
  expect_bounds_to_hold(state, 3);
}

TEST_F(Freezing, AllStationsAtOnceAreFoundToo) {
  for (int frame = 0; frame < 60; ++frame) estimator_->estimate(read(frame));
  Readings repeated = read(59);
  repeated.time += frame_time;
  for (const BusState& bus : estimator_->estimate(repeated).buses)
    EXPECT_GE(bus.status, BusStatus::contested);
}

TEST_F(Freezing, ARoundedValueMayRepeat) {
  for (const bool says_so : {true, false}) {
    start();
    for (int frame = 0; frame < 80; ++frame) {
      Readings readings = read(frame);
      readings.values_pu[0] = frame % 16 < 8 ? 1 : 1.0001;
      readings.stations[0].sends_integers = says_so;
      const bool is_named = !estimator_->estimate(readings).findings.empty();
      EXPECT_FALSE(is_named && (says_so || frame >= 8)) << frame;
    }
  }
}

// Each solves one timestamp in five, and hears of an estimate two timestamps later. All get new solvers while
// the channel is frozen, as at a change of model.
TEST_F(Freezing, ReplicasHandItOnAndLetItGo) {
  std::array<std::optional<StateEstimator>, 5> replicas;
  Memory memory(15s);
  std::vector<StatePtr> states;
  for (int frame = 0; frame < 640; ++frame) {
    std::optional<StateEstimator>& replica = replicas.at(frame % 5);
    if (frame % 400 < 5) replica.emplace(model_, EstimatorOptions{});
    if (frame >= 2) memory.learn(*model_, read(frame - 2).time, states[frame - 2]->findings);
    const Remembered remembered = memory.recall(*model_, read(frame));
    const State& state = *states.emplace_back(replica->conclude(read(frame), &remembered));
    expect_bounds_to_hold(state, frame);
    EXPECT_TRUE(frame < thaws_at_ + 5 || state.buses[0].status == BusStatus::anchored) << frame;
  }
}

}  // namespace
}  // namespace meridian::estimation
