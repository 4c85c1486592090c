// Events as meters really show them: spread over several frames, one after another, and among silent
// stations.

#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

// A plant and a station at bus 0, and a row of lines from there. Each frame draws a current through all of
// them.
class Feeder : public ::testing::Test {
 protected:
  explicit Feeder(int buses = 2) : sketch_(std::vector<Complex>(buses, 1)) {
    for (grid::BusIndex bus = 1; bus < buses; ++bus) sketch_.line(bus - 1, bus);
    sketch_.draft.network.generators.resize(1);
    sketch_.station();
    sketch_.voltage(0);
    sketch_.current(0, 0);
  }

  // Returns the last bus's state in the last of these frames.
  BusState draw(double current_pu, int frames = 1) {
    if (!estimator_) estimator_.emplace(model_ = grid::seal(sketch_.draft), EstimatorOptions{});
    for (; frames > 0; --frames, at_ += 16'667us) {
      // The grid turns, so that no reading is frozen.
      const Complex turn = std::polar(1.0, to_seconds(at_));
      for (std::size_t bus = 0; bus < sketch_.voltages_pu.size(); ++bus)
        sketch_.voltages_pu[bus] =
            turn * (1.0 - Complex{0.005, 0.05} * (current_pu * static_cast<double>(bus)));
      Readings readings = sketch_.read(*model_, at_);
      for (StationReading& station : std::span(readings.stations).subspan(1))
        station.unusable = Reason::no_frame;
      state_ = estimator_->estimate(readings);
    }
    return state_.buses.back();
  }

  testing::Sketch sketch_;
  grid::ModelPtr model_;
  std::optional<StateEstimator> estimator_;
  State state_;
  Duration at_{};
};

TEST_F(Feeder, ATripThatTheMetersFilterSpreadsOverSixFramesIsFound) {
  draw(0.3, 30);
  for (const double current_pu : {0.29, 0.24, 0.14, 0.05, 0.008}) draw(current_pu);
  EXPECT_EQ(draw(0, 30).status, BusStatus::unobservable);
}

TEST_F(Feeder, AFaultThatTheFilterSpreadsIsFoundInASpur) {
  draw(0.3, 30);
  for (const double current_pu : {0.4, 0.9, 1.9, 2.9}) draw(current_pu);
  EXPECT_EQ(draw(3.5, 3).status, BusStatus::unobservable);
}

TEST_F(Feeder, ASwingInASpurIsNoFault) {
  draw(4, 30);
  for (int frame = 0; frame < 300; ++frame)
    ASSERT_EQ(draw(4 + 3.5 * std::sin(0.073 * frame)).status, BusStatus::unchecked) << frame;
}

TEST_F(Feeder, AFaultThatTheFilterSpreadsIsFoundToo) {
  sketch_.draft.network.generators.push_back({.bus = 1});
  draw(0.3, 30);
  for (const double current_pu : {0.4, 0.9, 1.9, 2.9}) draw(current_pu);
  EXPECT_EQ(draw(3.5, 3).status, BusStatus::unobservable);
}

TEST_F(Feeder, ASwingIsNoFault) {
  sketch_.draft.network.generators.push_back({.bus = 1});
  draw(4, 30);
  for (int frame = 0; frame < 300; ++frame)
    ASSERT_EQ(draw(4 + 3.5 * std::sin(0.073 * frame)).status, BusStatus::unchecked) << frame;
}

TEST_F(Feeder, AFaultIsFoundAgainWhenItsLineIsClosedOntoIt) {
  draw(0.3, 30);
  for (const int open_frames : {117, 300}) {
    EXPECT_EQ(draw(4, 5).status, BusStatus::unobservable);
    EXPECT_EQ(draw(0, open_frames).status, BusStatus::unobservable);
  }
  EXPECT_EQ(draw(4, 5).status, BusStatus::unobservable);
}

// The frame is a mean over a window, of which only the first tenth lay before the line tripped.
TEST_F(Feeder, ABoundHoldsInAFrameThatStraddlesATrip) {
  sketch_.draft.stations[0].signing = grid::Signing::ed25519;
  ASSERT_EQ(draw(0.3, 70).status, BusStatus::anchored);
  const BusState bus = draw(0.03);
  EXPECT_GE(bus.status, BusStatus::contested);
  EXPECT_FALSE(std::abs(bus.voltage_pu) - 0.1 > bus.bound_pu);
  EXPECT_EQ(draw(0.03).status, BusStatus::anchored);  // It was the load after all.
  EXPECT_GE(draw(0.7).status, BusStatus::contested);  // As in the first frame of a short circuit.
  EXPECT_EQ(draw(0.7, 20).status, BusStatus::anchored);
}

TEST_F(Feeder, ABoundHoldsInAFirstFrameThatStraddlesATrip) {
  sketch_.draft.stations[0].signing = grid::Signing::ed25519;
  const BusState bus = draw(0.03);
  EXPECT_FALSE(std::abs(bus.voltage_pu) - 0.1 > bus.bound_pu);
}

// An open line's readings through the standard's M-class filter, just after it trips and just before it
// closes.
TEST_F(Feeder, ABoundHoldsInTheRippleOfALongFilter) {
  sketch_.draft.stations[0].signing = grid::Signing::ed25519;
  const auto expect_bounds_through = [&](const std::vector<double>& currents_pu) {
    for (const double current_pu : currents_pu) {
      const BusState bus = draw(current_pu);
      EXPECT_FALSE(std::abs(bus.voltage_pu) > std::fmin(bus.bound_pu, bus.loose_bound_pu)) << current_pu;
    }
  };
  ASSERT_EQ(draw(2, 70).status, BusStatus::anchored);
  expect_bounds_through({0.3, -0.1, -0.1, 0.012, 0.012});
  draw(0, 70);
  expect_bounds_through({0.012, 0.012, -0.1, -0.1, 0.3});
  EXPECT_EQ(draw(2, 200).status, BusStatus::anchored);
}

TEST_F(Feeder, ABoundHoldsIfTheFirstTwoFramesLieOnOneCrestOfThatRipple) {
  sketch_.draft.stations[0].signing = grid::Signing::ed25519;
  const BusState bus = draw(0.012, 2);
  EXPECT_FALSE(std::abs(bus.voltage_pu) > bus.bound_pu);
}

// The load was twice the case's, and a third of the window lay before the trip.
TEST_F(Feeder, ABoundHoldsInALoneFrameThatReadsLikeTheCase) {
  sketch_.draft.stations[0].signing = grid::Signing::ed25519;
  const BusState bus = draw(0.066);
  EXPECT_FALSE(std::abs(bus.voltage_pu) - 0.33 > bus.bound_pu);
}

// A replica solves one timestamp in five.
TEST_F(Feeder, ASwingInASpurIsNoFaultToAReplica) {
  draw(2, 30);
  for (int frame = 0; frame < 300; frame += 5, at_ += 4 * 16'667us)
    ASSERT_EQ(draw(2 + 1.75 * std::sin(0.073 * frame)).status, BusStatus::unchecked) << frame;
}

// Bus 1 injects nothing, and its station is silent.
class LongFeeder : public Feeder {
 protected:
  LongFeeder() : Feeder(3) {
    sketch_.draft.network.buses[1].load_pu = 0;
    sketch_.draft.network.buses[1].zero_injection = true;
    sketch_.station();
    sketch_.current(1, 1);
  }
};

TEST_F(LongFeeder, ALineWhoseMeterIsSilentIsNoLongerDoubtedOnceTheFaultHasGone) {
  EXPECT_EQ(draw(0.3, 30).status, BusStatus::unchecked);
  EXPECT_EQ(draw(4, 5).status, BusStatus::unobservable);
  EXPECT_EQ(draw(0.3, 2).status, BusStatus::unchecked);
}

TEST(IdleLine, IsNotNamedOnceItHasCarriedAFaultsCurrent) {
  testing::Sketch sketch({1, std::polar(1.0, -0.02), std::polar(1.0, -0.02)});
  for (const auto& [from, to] : {std::pair{0, 1}, {0, 2}, {1, 2}}) sketch.line(from, to);
  for (const grid::BusIndex bus : {0, 1, 2}) {
    sketch.station();
    sketch.voltage(bus);
    sketch.draft.network.buses[bus].voltage_pu = sketch.voltages_pu[bus];
  }
  sketch.current(2, 2);
  const auto powers = grid::injections_at(sketch.draft.network, sketch.voltages_pu);
  for (const grid::BusIndex bus : {0, 1, 2}) sketch.draft.network.buses[bus].load_pu = -powers[bus];
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, {});
  State state;
  for (int frame = 0; frame < 20; ++frame) {
    sketch.voltages_pu[2] = sketch.voltages_pu[1] * (frame / 5 == 1 ? 0.9 : 1);
    state = estimator.estimate(sketch.read(*model, frame * 16'667us));
  }
  EXPECT_EQ(state.findings, std::vector<Finding>{});
}

}  // namespace
}  // namespace meridian::estimation
