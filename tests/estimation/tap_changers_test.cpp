#include "estimation/cell_estimators.hpp"
#include "estimation/fixtures.hpp"
#include "estimation/moved_controls.hpp"

namespace meridian::estimation {
namespace {

testing::ControlScore score_with_moved_controls(const grid::ModelPtr& model, double share,
                                                double absent_share) {
  std::mt19937_64 random(1);
  const auto truth = testing::solved_truth(testing::with_moved_controls(*model, {share}, random));
  CellEstimators estimator(model, {.is_steady = true});
  testing::ControlScore score;
  for (int slot = 0; slot < 5; ++slot) {
    Readings readings = read_truth(*model, truth, random);
    readings.time += slot * 20ms;
    for (StationReading& station : readings.stations) {
      if (std::bernoulli_distribution(absent_share)(random)) station = {};
    }
    score.add(*model, truth, estimator.estimate(readings).state);
  }
  return score;
}

void expect_right_with_moved_controls(const grid::ModelPtr& model) {
  for (const auto& [share, absent_share] : {std::pair{0.25, 0.0}, {1, 0}, {1, 0.1}}) {
    SCOPED_TRACE(fmt::format("{} moved, {} absent", share, absent_share));
    const testing::ControlScore score = score_with_moved_controls(model, share, absent_share);
    EXPECT_EQ(score.wrong, 0);
    EXPECT_EQ(score.outside, 0);
    EXPECT_EQ(score.wrong_flows, 0);
    EXPECT_GT(score.flows, 5 * 0.6 * model->tap_changers.size());
    EXPECT_LE(score.accused, 5 * 0.001 * model->channels.size());
  }
}

TEST(TapChangers, MoveWithoutAWrongValueFlowOrBound) {
  expect_right_with_moved_controls(testing::trial_grid());
}

TEST(TapChangers, MoveWhereEachStationReadsOnlyOneSide) {
  expect_right_with_moved_controls(
      testing::trial_model(testing::trial_grid()->network, 7, {.whole_substations = false}));
}

TEST(TapChangers, MoveInAGridOfSeveralCells) {
  grid::Model model = *testing::trial_grid();
  const double border_deg = model.network.buses.front().longitude_deg;
  for (grid::Bus& bus : model.network.buses) bus.cell = bus.longitude_deg < border_deg ? 1 : 2;
  expect_right_with_moved_controls(grid::seal(std::move(model)));
}

TEST(TapChangers, AreFixedInAnExactModel) {
  const State exact =
      StateEstimator(testing::trial_grid(), {.model_error = 0}).estimate(Readings(*testing::trial_grid()));
  EXPECT_TRUE(exact.inner_voltages_pu.empty());
}

// Every unsigned station goes on reporting the grid as it was before the taps and shunts moved.
TEST(TapChangers, BreakNoBoundWhenForgersHideTheirMoves) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const grid::ModelPtr model =
        testing::trial_model(grid::generate_network(400, seed), seed, {.whole_substations = seed % 2 == 0});
    std::mt19937_64 random(seed);
    const auto truth = testing::solved_truth(testing::with_moved_controls(*model, {.tap = 0.3}, random));
    Readings readings = read_truth(*model, truth, random);
    const Readings before = read_truth(*model, testing::solved_truth(model->network), random);
    for (std::size_t channel = 0; channel < model->channels.size(); ++channel) {
      if (!model->stations[model->channels[channel].station].is_signed())
        readings.values_pu[channel] = before.values_pu[channel];
    }
    StateEstimator estimator(model, testing::steady);
    testing::ControlScore score;
    score.add(*model, truth, estimator.estimate(readings));
    score.add(*model, truth, estimator.recompute(readings, {}));
    EXPECT_EQ(score.outside, 0) << seed;
  }
}

TEST(TapChangers, KeepTheirFlowsBesideALoadThatHasOutgrownItsLimits) {
  const grid::ModelPtr model = testing::trial_model(grid::generate_network(400, 1), 1);
  const auto estimate_of = [&](const grid::Network& real) {
    std::mt19937_64 random(1);
    return StateEstimator(model, testing::steady)
        .estimate(read_truth(*model, testing::solved_truth(real), random));
  };
  const State usual = estimate_of(model->network);
  const auto flows_in = [](const State& state) {
    return std::ranges::count_if(state.inner_voltages_pu,
                                 [](Complex inner) { return !std::isnan(inner.real()); });
  };
  int judged = 0;
  for (std::size_t bus = 0; bus < model->network.buses.size(); bus += 2) {
    if (model->network.buses[bus].load_pu == 0.0) continue;
    grid::Network real = model->network;
    real.buses[bus].load_pu = 2.0 * real.buses[bus].load_pu + 0.8;
    const State state = estimate_of(real);
    if (std::ranges::count(state.findings, Verdict::excluded, &Finding::verdict) > 0) continue;
    ++judged;
    EXPECT_GE(flows_in(state), flows_in(usual)) << bus;
  }
  EXPECT_GT(judged, 20);
}

// A signed station at bus 0 reads the current of the transformer that feeds bus 1.
class Substation : public ::testing::Test {
 protected:
  Substation() {
    sketch_.line(0, 1);
    transformer().transformer = true;
    sketch_.draft.network.buses[0].base_kv = 220;
    sketch_.draft.network.buses[1].base_kv = 110;
    sketch_.station(grid::Signing::ed25519);
    sketch_.voltage(0);
    sketch_.current(0, 0);
  }

  grid::Branch& transformer() { return sketch_.draft.network.branches[0]; }
  void add_station_behind() {
    sketch_.station();
    sketch_.voltage(1);
  }

  // With a load of 1 pu. `error` multiplies the last channel.
  State estimate_at(double tap, double shift_deg = 0, Complex error = 1) {
    grid::Model real = sketch_.draft;
    real.network.branches[0].tap = tap;
    real.network.branches[0].shift_rad = to_radians(shift_deg);
    sketch_.voltages_pu[1] = 1.0 / std::polar(tap, to_radians(shift_deg)) - transformer().impedance_pu;
    Readings readings = sketch_.read(real);
    readings.values_pu.back() *= error;
    return StateEstimator(grid::seal(sketch_.draft), testing::steady).estimate(readings);
  }
  double error_pu(const State& state) const {
    return std::abs(state.buses[1].voltage_pu - sketch_.voltages_pu[1]);
  }
  grid::Branch as_estimated(const State& state) {
    return with_inner_voltage(transformer(), state.buses[0].voltage_pu, state.inner_voltages_pu.at(0));
  }

  testing::Sketch sketch_{{1, 1}};
};

TEST_F(Substation, ABusSeenOnlyThroughATapIsNotAnchoredAndItsClaimsCoverTheRange) {
  for (const double tap : {0.85, 1.0, 1.15}) {
    const State state = estimate_at(tap);
    EXPECT_EQ(state.buses[1].status, BusStatus::unchecked);
    EXPECT_LT(error_pu(state), 5 * state.buses[1].sigma_pu);
    EXPECT_LT(error_pu(state), state.buses[1].loose_bound_pu);
  }
}

TEST_F(Substation, ANarrowRangeLetsTheAnchorCross) {
  transformer().tap_range = {0.995, 1.005};
  const State state = estimate_at(0.995);
  EXPECT_EQ(state.buses[1].status, BusStatus::anchored);
  EXPECT_LT(error_pu(state), state.buses[1].bound_pu);
}

TEST_F(Substation, VoltagesOnBothSidesGiveTheRatioAndTheShift) {
  add_station_behind();
  transformer().shift_range_rad = {-0.4, 0.4};
  const State state = estimate_at(1.1, -12);
  EXPECT_TRUE(state.findings.empty());
  EXPECT_LT(error_pu(state), 0.001);
  EXPECT_NEAR(as_estimated(state).tap, 1.1, 0.002);
  EXPECT_NEAR(as_estimated(state).shift_rad, to_radians(-12), 0.002);
}

TEST_F(Substation, AWrongClockDoesNotPassForAMovedTap) {
  add_station_behind();
  const State state = estimate_at(1.05, 0, std::polar(1.0, to_radians(2)));
  EXPECT_FALSE(state.findings.empty());
  EXPECT_FALSE(state.buses[1].status < BusStatus::contested && error_pu(state) > 5 * state.buses[1].sigma_pu);
}

TEST_F(Substation, ATapBeyondItsRangePutsTheBranchInDoubt) {
  add_station_behind();
  transformer().tap_range = {0.95, 1.05};
  const State state = estimate_at(1.1);
  EXPECT_TRUE(testing::has_finding(state, Subject::branch, 0, Verdict::flagged));
  EXPECT_LT(error_pu(state), 0.001);
}

TEST(TapChangers, HideNoWrongClocksWhereOnlyZeroInjectionsLinkTheStations) {
  const grid::ModelPtr model =
      testing::trial_model(testing::trial_grid()->network, 7, {.whole_substations = false});
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const simulation::World world(
        model, simulation::read_scenario(MERIDIAN_SOURCE_DIR "/scenarios/shifted-clocks.toml"),
        {.seed = seed, .start = testing::trial_start});
    const simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start + 150);
    testing::Score score;
    testing::Score if_fixed;
    if_fixed.add(*model, snapshot,
                 StateEstimator(testing::with_fixed_controls(*model), {}).estimate(snapshot.readings));
    score.add(*model, snapshot, StateEstimator(model, {}).estimate(snapshot.readings));
    EXPECT_GT(score.bad_channels, 0);
    EXPECT_LE(score.wrong, if_fixed.wrong) << seed;
  }
}

}  // namespace
}  // namespace meridian::estimation
