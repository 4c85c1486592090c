// A live signed reading gives a bound only if it is known to be new.

#include "estimation/fixtures.hpp"
#include "estimation/memory/memory.hpp"
#include "support/known.hpp"

namespace meridian::estimation {
namespace {

// One signed station reads one voltage, which turns at 0.3 Hz.
class Unmoved : public ::testing::Test {
 protected:
  static constexpr SlotRate rate{60};

  Unmoved() {
    sketch_.line(0, 1);
    sketch_.station(grid::Signing::ed25519);
    sketch_.voltage(0);
    solver_.emplace(model_ = grid::seal(sketch_.draft), EstimatorOptions{});
  }

  [[nodiscard]] Complex truth_at(int frame) const { return std::polar(1.0, rad_per_frame_ * frame); }
  [[nodiscard]] Readings read(int frame, Complex value_pu) const {
    Readings readings = sketch_.read(*model_, (frame + 1) * 16'667us);
    readings.values_pu[0] = value_pu;
    return readings;
  }
  BusState solve(StateEstimator& solver, int frame, const Readings& readings) {
    const Remembered remembered = memory_.recall_live(*model_, readings, rate);
    const State state = *solver.conclude(readings, &remembered);
    memory_.learn(*model_, readings.time, state.findings);
    const BusState& bus = state.buses[0];
    EXPECT_FALSE(std::abs(bus.voltage_pu - truth_at(frame)) > std::fmin(bus.bound_pu, bus.loose_bound_pu))
        << frame;
    testing::expect_same_buses(state, StateEstimator(model_, {}).recompute(readings, state.findings));
    return bus;
  }
  BusStatus status_at(int frame, int read_at) {
    return solve(*solver_, frame, read(frame, truth_at(read_at))).status;
  }

  double rad_per_frame_ = 0.03;
  testing::Sketch sketch_{std::vector<Complex>(2, 1)};
  grid::ModelPtr model_;
  std::optional<StateEstimator> solver_;
  Memory memory_{15s};
};

TEST_F(Unmoved, AStationThatFrozeBeforeTheStartAnchorsOnlyOnceItThaws) {
  EXPECT_EQ(status_at(0, -50), BusStatus::contested);
  for (int frame = 1; frame < 60; ++frame) EXPECT_GE(status_at(frame, -50), BusStatus::contested);
  EXPECT_EQ(status_at(60, 60), BusStatus::anchored);
}

TEST_F(Unmoved, ASoundStationAnchorsFromItsSecondReading) {
  EXPECT_EQ(status_at(0, 0), BusStatus::contested);
  for (int frame = 5; frame < 60; frame += 5) EXPECT_EQ(status_at(frame, frame), BusStatus::anchored);
}

TEST_F(Unmoved, AChangeAcrossAGapShowsNothing) {
  for (int frame = 0; frame < 30; ++frame) status_at(frame, frame);
  for (int frame = 200; frame < 205; ++frame) EXPECT_GE(status_at(frame, 100), BusStatus::contested);
}

TEST_F(Unmoved, ASolverThatHasSeenNoStationMoveYetContestsNone) {
  sketch_.station(grid::Signing::ed25519);
  sketch_.voltage(1);
  solver_.emplace(model_ = grid::seal(sketch_.draft), EstimatorOptions{});
  EXPECT_LT(status_at(0, 0), BusStatus::contested);
}

TEST_F(Unmoved, AStationThatANeighbourBearsOutContestsNoBus) {
  sketch_.current(0, 0);
  sketch_.station();
  sketch_.voltage(0);
  model_ = grid::seal(sketch_.draft);
  sketch_.voltages_pu[1] = std::polar(1.0, -0.01);
  const Readings readings = read(0, 1);
  const Remembered remembered = memory_.recall_live(*model_, readings, rate);
  ASSERT_EQ(remembered.unmoved.size(), 2U);
  EXPECT_EQ(StateEstimator(model_, {}).conclude(readings, &remembered)->buses[1].status,
            BusStatus::unchecked);
}

TEST_F(Unmoved, NeighboursThatMayBothBeFrozenNeedAThirdStation) {
  testing::Sketch sketch({1, std::polar(1.0, -0.01), std::polar(1.0, -0.02)});
  sketch.line(0, 1);
  sketch.line(1, 2);
  for (const grid::BusIndex bus : {0, 0, 2, 2, 2}) {
    sketch.station(grid::Signing::ed25519);
    sketch.voltage(bus);
    if (sketch.draft.stations.size() == 2) sketch.current(0, 0);
  }
  sketch.station();  // It bears out the second station, and only through that the first.
  sketch.voltage(1);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  const Remembered remembered{.unmoved = {{0}, {1}, {2}}};
  Readings readings = sketch.read(*model);
  EXPECT_LT(StateEstimator(model, {}).conclude(readings, &remembered)->buses[0].status, BusStatus::contested);
  readings.stations.back().unusable = Reason::no_frame;
  EXPECT_EQ(StateEstimator(model, {}).conclude(readings, &remembered)->buses[0].status, BusStatus::contested);
}

TEST_F(Unmoved, AnIntegerGivesNoBoundFromItsFirstRepeat) {
  for (int frame = 0; frame < 70; ++frame) {
    Readings readings = read(frame, truth_at(std::min(frame, 30)));
    readings.stations[0].sends_integers = true;
    EXPECT_EQ(solve(*solver_, frame, readings).status == BusStatus::anchored, frame > 0 && frame <= 30);
  }
}

TEST_F(Unmoved, AValueThatFrozeBetweenTwoTurnsIsNotNew) {
  for (int frame = 0; frame <= 50; frame += 5) {
    Readings readings = read(frame, truth_at(std::min(frame, 47)));
    readings.stations[0].offset_hz = 0.286F;
    EXPECT_EQ(solve(*solver_, frame, readings).status == BusStatus::anchored, frame > 0 && frame < 50);
  }
}

TEST_F(Unmoved, ASwingThatTheFrequencyDoesNotShowCostsNoAnchor) {
  for (int frame = 0; frame < 900; frame += 10) {
    const double seconds = frame / 60.0;
    Readings readings = read(frame, std::polar(1.0, 0.3 * seconds + 0.1 * std::sin(2.5 * seconds)));
    readings.stations[0].offset_hz = 0.048F;
    EXPECT_TRUE(memory_.recall_live(*model_, readings, rate).unmoved.empty() || frame < 120) << frame;
  }
}

TEST_F(Unmoved, AnotherReplicasEstimateBridgesAGap) {
  for (int frame = 0; frame < 30; ++frame) status_at(frame, frame);
  memory_.learn(*model_, read(196, 1).time, {});
  EXPECT_EQ(status_at(200, 200), BusStatus::anchored);
}

TEST_F(Unmoved, ATestSetAtTheNominalFrequencyAnchors) {
  rad_per_frame_ = 0;
  for (int frame = 0; frame < 90; ++frame) {
    Readings readings = read(frame, 1);
    readings.stations[0].offset_hz = 0;
    EXPECT_EQ(solve(*solver_, frame, readings).status == BusStatus::anchored, frame > 0);
  }
}

TEST_F(Unmoved, IntegersThatRepeatOnAQuietGridAnchor) {
  rad_per_frame_ = 2e-5;
  for (int frame = 0; frame < 90; ++frame) {
    Readings readings = read(frame, truth_at(frame / 5 * 5));
    readings.stations[0].sends_integers = true;
    readings.stations[0].offset_hz = 2e-4F;
    EXPECT_EQ(solve(*solver_, frame, readings).status == BusStatus::anchored, frame >= 5) << frame;
  }
}

TEST_F(Unmoved, OneFrozenAddendTakesItsChannelOut) {
  for (int frame = 0; frame < 90; ++frame) {
    const bool is_frozen = frame > 30 && frame < 80;
    const Complex sound_pu = truth_at(frame) / 2.0, stuck_pu = truth_at(is_frozen ? 30 : frame) / 2.0;
    Readings readings = read(frame, sound_pu + stuck_pu);
    readings.addends = {{0, sound_pu}, {0, stuck_pu}};
    const BusStatus status = solve(*solver_, frame, readings).status;
    EXPECT_TRUE(frame == 0 || status == (is_frozen ? BusStatus::unobservable : BusStatus::anchored)) << frame;
  }
}

TEST_F(Unmoved, ACorrectionTakesNoSecondFreezeForAThaw) {
  StateEstimator corrections(model_, {});
  for (int frame = 0; frame < 200; ++frame) {
    const int read_at = std::min(frame, frame / 100 * 100 + 50);
    status_at(frame, read_at);
    if (frame % 100 != 80) continue;
    EXPECT_EQ(solve(corrections, frame, read(frame, truth_at(read_at))).status, BusStatus::unobservable);
  }
}

TEST_F(Unmoved, DISABLED_AStationThatReturnsFrozenWithAnUnsignedNeighbourLeavesNoBusTrusted) {
  sketch_.station();
  sketch_.voltage(0);
  for (int sound = 0; sound < 2; ++sound) {  // So that most signed stations are seen to move.
    sketch_.station(grid::Signing::ed25519);
    sketch_.voltage(1);
  }
  solver_.emplace(model_ = grid::seal(sketch_.draft), EstimatorOptions{});
  const auto status_of_pair = [&](int frame, std::optional<int> read_at) {
    Readings readings = read(frame, truth_at(read_at.value_or(0)));
    readings.values_pu[1] = readings.values_pu[0];
    readings.values_pu[2] = readings.values_pu[3] = truth_at(frame);
    if (!read_at) readings.stations[0].unusable = readings.stations[1].unusable = Reason::no_frame;
    return solve(*solver_, frame, readings).status;
  };
  rad_per_frame_ = 0.002;
  for (int frame = 0; frame < 30; ++frame) status_of_pair(frame, frame);
  for (int frame = 30; frame < 200; ++frame) status_of_pair(frame, std::nullopt);
  PROMISE();
  EXPECT_GE(status_of_pair(200, 100), BusStatus::contested);
}

TEST_F(Unmoved, DISABLED_AValueThatFrozeJustBeforeAStepGivesNoBound) {
  rad_per_frame_ = 1e-4;
  const auto solve_with = [&](int frame, Complex value_pu) {
    Readings readings = read(frame, value_pu);
    readings.stations[0].offset_hz = 0.001F;
    return solve(*solver_, frame, readings).status;
  };
  for (int frame = 0; frame < 50; frame += 5) solve_with(frame, truth_at(frame));
  const Complex frozen_pu = truth_at(47);
  rad_per_frame_ = 0.004;  // The angle steps by 0.2 rad.
  PROMISE();
  EXPECT_NE(solve_with(50, frozen_pu), BusStatus::anchored);
}

TEST_F(Unmoved, StationsThatReturnFrozenTogetherLeaveNoBusTrusted) {
  sketch_.station(grid::Signing::ed25519);
  sketch_.voltage(1);
  solver_.emplace(model_ = grid::seal(sketch_.draft), EstimatorOptions{});
  const auto status_of_both = [&](int frame, int read_at) {
    Readings readings = read(frame, truth_at(read_at));
    readings.values_pu[1] = truth_at(read_at);
    return solve(*solver_, frame, readings).status;
  };
  for (int frame = 0; frame < 30; ++frame) status_of_both(frame, frame);
  EXPECT_GE(status_of_both(200, 100), BusStatus::contested);
}

TEST_F(Unmoved, IntegersThatReturnTogetherFromALongGapAreTrustedOnceTheyMove) {
  sketch_.station(grid::Signing::ed25519);
  sketch_.voltage(1);
  solver_.emplace(model_ = grid::seal(sketch_.draft), EstimatorOptions{});
  const auto status_of_both = [&](int frame, int read_at) {
    Readings readings = read(frame, truth_at(read_at));
    readings.values_pu[1] = truth_at(read_at);
    for (StationReading& station : readings.stations) station.sends_integers = true;
    return solve(*solver_, frame, readings).status;
  };
  for (int frame = 0; frame < 30; ++frame) status_of_both(frame, frame);
  for (int frame = 2000; frame < 2010; ++frame) EXPECT_GE(status_of_both(frame, 100), BusStatus::contested);
  EXPECT_EQ(status_of_both(2010, 2010), BusStatus::anchored);
}

}  // namespace
}  // namespace meridian::estimation
