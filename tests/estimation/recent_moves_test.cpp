#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

// A signed station at bus 0, and an unsigned one that alone sees bus 1.
class RecentMove : public ::testing::Test {
 protected:
  RecentMove() {
    sketch_.line(0, 1);
    sketch_.station(grid::Signing::ed25519);
    sketch_.voltage(0);
    sketch_.station();
    sketch_.voltage(1);
    model_ = testing::without_limits(sketch_.draft);
  }

  // Once a second, while the grid turns and the second station's clock is off by this angle.
  BusState watch(StateEstimator& estimator, int seconds, double error_rad) {
    BusState bus;
    for (; seconds > 0; --seconds) {
      time_ += 1s;
      Readings readings = sketch_.read(*model_, time_);
      for (Complex& value_pu : readings.values_pu) value_pu *= std::polar(1.0, 0.3 * to_seconds(time_));
      readings.values_pu[1] *= std::polar(1.0, error_rad);
      for (const grid::ChannelIndex liar : liars_)
        readings.values_pu[liar] *= std::polar(1.0, error_rad * liar);
      bus = estimator.estimate(readings).buses[1];
    }
    EXPECT_EQ(bus.status, BusStatus::unchecked);
    return bus;
  }

  void add_liars_far_away(std::size_t count) {
    constexpr grid::BusIndex far_bus = 7;
    sketch_ = testing::Sketch(std::vector<Complex>(far_bus + 1, 1));
    for (grid::BusIndex bus = 0; bus <= far_bus; ++bus) {
      if (bus > 0) sketch_.line(bus == 2 ? 0 : bus - 1, bus);
      sketch_.station(bus == 1 ? grid::Signing::none : grid::Signing::ed25519);
      sketch_.voltage(bus);
    }
    while (liars_.size() < count) {
      sketch_.station();
      liars_.push_back(static_cast<grid::ChannelIndex>(sketch_.draft.channels.size()));
      sketch_.voltage(far_bus);
    }
    model_ = testing::without_limits(sketch_.draft);
  }

  testing::Sketch sketch_{{1, std::polar(1.0, -0.004)}};
  grid::ModelPtr model_;
  Duration time_ = 1h;
  std::vector<grid::ChannelIndex> liars_;  // They are off whenever that clock is.
};

TEST_F(RecentMove, IsCoveredForMinutesAndThenBelieved) {
  StateEstimator estimator(model_, testing::steady);
  const double calm_sigma_pu = watch(estimator, 90, 0).sigma_pu;
  EXPECT_LT(calm_sigma_pu, 0.003);
  EXPECT_NEAR(watch(estimator, 1, 0.1).sigma_pu, 0.05, 0.002);
  EXPECT_GT(6 * watch(estimator, 10 * 60, 0.1).sigma_pu, 0.1);
  EXPECT_NEAR(watch(estimator, 25 * 60, 0.1).sigma_pu, calm_sigma_pu, 1e-5);
}

TEST_F(RecentMove, IsCoveredForTenMinutesWhateverItsSize) {
  sketch_.draft.channels[1].sigma_rel = 0.001;
  model_ = testing::without_limits(sketch_.draft);
  for (const double error_rad : {0.0105, 0.015, 0.03, 0.1, 0.5}) {
    StateEstimator estimator(model_, testing::steady);
    ASSERT_LT(6 * watch(estimator, 5, 0).sigma_pu, 0.01);
    EXPECT_GT(6 * watch(estimator, 10 * 60, error_rad).sigma_pu, error_rad);
  }
}

TEST_F(RecentMove, IsNotBelievedWhileManyStationsAreAccused) {
  add_liars_far_away(10);
  StateEstimator estimator(model_, testing::steady);
  watch(estimator, 5, 0);
  EXPECT_NEAR(watch(estimator, 3600, 0.1).sigma_pu, 0.05, 0.002);
  EXPECT_LT(watch(estimator, 60, 0).sigma_pu, 0.003);
}

// A false station that is mostly excluded slips through just when a swing takes its lie back.
TEST_F(RecentMove, KeepsItsPeakWhileTheBusHasNoValue) {
  add_liars_far_away(1);
  StateEstimator estimator(model_, testing::steady);
  watch(estimator, 5, 0);
  watch(estimator, 120, 0.05);
  for (int second = 0; second < 30; ++second) {
    Readings readings = sketch_.read(*model_, time_ += 1s);
    readings.stations[1] = {};
    estimator.estimate(readings);
  }
  sketch_.voltages_pu[1] *= std::polar(1.0, -0.05);
  EXPECT_GT(6 * watch(estimator, 1, 0.05).sigma_pu, 0.05);
}

TEST_F(RecentMove, KeepsItsPeakThroughARealStepWhileManyStationsAreAccused) {
  add_liars_far_away(10);
  StateEstimator estimator(model_, testing::steady);
  watch(estimator, 5, 0);
  watch(estimator, 3600, 0.1);
  sketch_.voltages_pu[1] *= std::polar(1.0, -0.1);
  EXPECT_GT(watch(estimator, 15, 0.1).sigma_pu, 0.025);
}

TEST_F(RecentMove, IsNoneIfTheValueOnlyDrifts) {
  constexpr double drift_rad_s = 0.009 / 60;
  for (const Duration gap : {0s, 59s}) {
    StateEstimator estimator(model_, testing::steady);
    const double calm_sigma_pu = watch(estimator, 5, 0).sigma_pu;
    for (const Duration began = time_; time_ < began + 20min; time_ += gap)
      ASSERT_LT(watch(estimator, 1, drift_rad_s * to_seconds(time_ - began)).sigma_pu, calm_sigma_pu + 1e-4);
  }
}

TEST_F(RecentMove, EndsAsSoonAsTheValueIsBack) {
  StateEstimator estimator(model_, testing::steady);
  const double calm_sigma_pu = watch(estimator, 5, 0).sigma_pu;
  watch(estimator, 5, 0.3);
  EXPECT_NEAR(watch(estimator, 1, 0).sigma_pu, calm_sigma_pu, 1e-5);
}

TEST_F(RecentMove, IsNoneAfterAnHourWithNoEstimate) {
  StateEstimator estimator(model_, testing::steady);
  watch(estimator, 5, 0);
  time_ += 1h;
  EXPECT_LT(watch(estimator, 2, 0.1).sigma_pu, 0.003);
}

TEST_F(RecentMove, CannotVouchForABusThatIsFirstSeenLaterUntilItHasBeenWatched) {
  StateEstimator estimator(model_, testing::steady);
  Readings readings = sketch_.read(*model_, time_);
  readings.stations[1] = {};
  estimator.estimate(readings);
  EXPECT_GT(watch(estimator, 3, 0).sigma_pu, 0.1);
  EXPECT_LT(watch(estimator, 1, 0).sigma_pu, 0.003);
}

// Corrections have a solver of their own. It takes over the first versions' history only when it has rested.
TEST_F(RecentMove, IsCoveredForAStationThatIsOnlyInCorrections) {
  StateEstimator first_versions(model_, testing::steady), corrections(model_, testing::steady);
  const auto correct = [&](double error_rad) {
    Readings in_time = sketch_.read(*model_, time_ + 1100ms);
    in_time.stations[1] = {};
    first_versions.estimate(in_time);
    corrections.adopt_steps(first_versions.learnt_steps(), Instant{time_ + 1s});
    return watch(corrections, 1, error_rad).sigma_pu;
  };
  EXPECT_GT(correct(0), 0.1);
  for (int second = 0; second < 5; ++second) correct(0);
  EXPECT_LT(correct(0), 0.003);
  EXPECT_NEAR(correct(0.1), 0.05, 0.002);
}

// Two stations show the last bus, so no one of them could move it. Short circuits on their lines can, as when
// both are on one tower, and the stations then agree on a voltage that the bus doesn't have.
TEST(RecentMoveOfACheckedBus, IsCoveredInFullAtOnceUnlessItsVoltageIsRead) {
  testing::Sketch sketch({1, std::polar(1.0, -0.03), std::polar(1.0, -0.03), std::polar(1.0, -0.05)});
  const std::array feeds{sketch.line(0, 1), sketch.line(0, 2)};
  sketch.station(grid::Signing::ed25519);
  sketch.voltage(0);
  for (const grid::BranchIndex feed : feeds) sketch.current(0, feed);
  for (const grid::BusIndex bus : {1, 2}) {
    sketch.station();
    sketch.voltage(bus);
    sketch.current(bus, sketch.line(bus, 3));
  }
  const grid::ModelPtr model = testing::without_limits(sketch.draft);
  StateEstimator estimator(model, testing::steady);
  for (Duration time{}; time < 2s; time += 100ms) estimator.estimate(sketch.read(*model, 1h + time));

  const Complex true_pu = sketch.voltages_pu[3];
  sketch.voltages_pu[3] *= std::polar(1.0, -0.05);
  const BusState bus = estimator.estimate(sketch.read(*model, 1h + 2s)).buses[3];
  EXPECT_EQ(bus.status, BusStatus::checked);
  EXPECT_GT(std::abs(bus.voltage_pu - true_pu), 0.045);
  EXPECT_LT(std::abs(bus.voltage_pu - true_pu), 3 * bus.sigma_pu);
}

// Only the signed station reads the line, and nothing stands behind it. So the far end feeds a short circuit
// alone, the station reads just what it does in a sag of the whole grid, and the far bus doesn't seem to
// move.
TEST(RecentSag, IsCoveredAtABusThatOnlyACurrentShows) {
  testing::Sketch sketch({1, std::polar(1.0, 0.02)});
  const grid::BranchIndex line = sketch.line(0, 1);
  sketch.station(grid::Signing::ed25519);
  sketch.voltage(0);
  sketch.current(0, line);
  sketch.draft.network.generators[1].in_service = true;
  const grid::ModelPtr model = testing::without_limits(sketch.draft);
  StateEstimator estimator(model, testing::steady);
  const auto far_bus = [&](Duration time, double factor) {
    Readings readings = sketch.read(*model, 1h + time);
    for (Complex& value_pu : readings.values_pu) value_pu *= std::polar(factor, 0.3 * to_seconds(time));
    return estimator.estimate(readings).buses[1];
  };
  for (Duration time{}; time < 2s; time += 100ms) EXPECT_LT(far_bus(time, 1).sigma_pu, 0.003);
  for (Duration time = 2s; time < 7s; time += 100ms) {
    const BusState bus = far_bus(time, 0.9);
    EXPECT_EQ(bus.status, BusStatus::unchecked);
    EXPECT_GT(6 * bus.sigma_pu, 0.15) << "it may really be as high as it was, and higher";
  }
}

TEST(RecentSag, BringsAnUnreadAnchoredBusesSigmaToAFifthOfItsBound) {
  testing::Sketch sketch({1, std::polar(1.0, -0.005)});
  const grid::BranchIndex line = sketch.line(0, 1);
  sketch.draft.network.generators.resize(1);
  sketch.station(grid::Signing::ed25519);
  sketch.voltage(0);
  sketch.current(0, line);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, testing::steady);
  for (Duration time{}; time < 4s; time += 100ms) {
    const bool has_sagged = time >= 2s;
    Readings readings = sketch.read(*model, 1h + time);
    for (Complex& value_pu : readings.values_pu)
      value_pu *= std::polar(has_sagged ? 0.95 : 1, 0.003 * to_seconds(time));
    const BusState bus = estimator.estimate(readings).buses[1];
    ASSERT_EQ(bus.status, BusStatus::anchored);
    EXPECT_EQ(5.001 * bus.sigma_pu >= bus.bound_pu, has_sagged) << bus.sigma_pu << " " << bus.bound_pu;
  }
}

TEST_F(RecentMove, IsKnownToTheSolverOfAModelWithAnotherBranch) {
  StateEstimator first(model_, testing::steady);
  watch(first, 5, 0);
  watch(first, 5, 0.1);
  sketch_.line(0, 1);
  model_ = testing::without_limits(sketch_.draft);
  StateEstimator heir(model_, testing::steady);
  heir.adopt_steps(decode<LearntSteps>(encode(first.learnt_steps())), Instant{time_});
  EXPECT_GT(watch(heir, 1, 0.1).sigma_pu, 0.04);
}

}  // namespace
}  // namespace meridian::estimation
