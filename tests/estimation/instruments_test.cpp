#include <random>

#include "estimation/fixtures.hpp"
#include "grid/case_file.hpp"
#include "support/files.hpp"
#include "support/known.hpp"

namespace meridian::estimation {
namespace {

// At the default sigmas, with no noise. Each channel has a fixed error of the size drawn, in any direction.
template <class DrawSize>
testing::Score score_with_fixed_errors(const DrawSize& draw_size) {
  const grid::ModelPtr model = testing::with_default_sigmas(*testing::trial_grid());
  const simulation::World world(model, {}, {.start = testing::trial_start});
  const simulation::Moment moment = world.at(testing::trial_start);
  std::mt19937_64 random(1);
  const auto uniform = [&] { return std::uniform_real_distribution()(random); };
  testing::Score score;
  for (int draw = 0; draw < 5; ++draw) {
    simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start);
    for (std::size_t channel = 0; channel < model->channels.size(); ++channel) {
      const double size = draw_size(uniform());
      snapshot.readings.values_pu[channel] = moment.value_of(moment.flow->channels[channel]) *
                                             (1.0 + std::polar(size, to_radians(360 * uniform())));
    }
    score.add(*model, snapshot, StateEstimator(model, testing::steady).estimate(snapshot.readings));
  }
  return score;
}

TEST(Instruments, AFleetAtTheStandardsLimitRaisesNextToNoFindings) {
  const testing::Score score = score_with_fixed_errors([](double) { return 0.01; });
  EXPECT_LE(score.honest_excluded + score.honest_flagged, score.honest_channels / 1000);
  EXPECT_EQ(score.count(BusStatus::unobservable) + score.outside_bound + score.beyond_six_sigmas, 0);
}

TEST(Instruments, ErrorsThatAStationsChannelsShareRaiseNoFindings) {
  const grid::ModelPtr model = testing::with_default_sigmas(*testing::trial_grid());
  const simulation::World world(model, {}, {.start = testing::trial_start});
  std::mt19937_64 random(1);
  testing::Score score;
  for (int draw = 0; draw < 10; ++draw) {
    simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start);
    const simulation::Moment moment = world.at(testing::trial_start);
    for (const grid::Station& station : model->stations) {
      const Complex gain =
          1.0 + std::polar(0.009, to_radians(std::uniform_real_distribution(0.0, 360.0)(random)));
      for (int at = station.first_channel; at < station.first_channel + station.channel_count; ++at)
        snapshot.readings.values_pu[at] = moment.value_of(moment.flow->channels[at]) * gain;
    }
    score.add(*model, snapshot, StateEstimator(model, testing::steady).estimate(snapshot.readings));
  }
  EXPECT_EQ(score.honest_excluded + score.honest_flagged, 0);
  EXPECT_EQ(score.count(BusStatus::unobservable) + score.outside_bound + score.far_checked, 0);
}

TEST(Instruments, DISABLED_NoDrawWithinTheStandardRaisesAFinding) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  grid::Network network = grid::read_case(testing::outside_data() / "grids/case_ACTIVSg2000.m");
  for (const grid::TapChanger& changer : grid::find_tap_changers(network)) {
    grid::Branch& branch = network.branches[changer.branch];
    if (changer.is_step_up) branch.tap_range = {branch.tap, branch.tap};
  }
  const grid::ModelPtr model = testing::with_default_sigmas(*testing::trial_model(network, 3));
  const simulation::World world(model, {}, {.start = testing::trial_start});
  const simulation::Moment moment = world.at(testing::trial_start);
  std::mt19937_64 random(3);
  PROMISE();
  for (int draw = 0; draw < 250; ++draw) {
    simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start);
    for (const grid::Station& station : model->stations) {
      const Complex gain =
          1.0 + std::polar(0.0099, to_radians(std::uniform_real_distribution(0.0, 360.0)(random)));
      for (int at = station.first_channel; at < station.first_channel + station.channel_count; ++at)
        snapshot.readings.values_pu[at] = moment.value_of(moment.flow->channels[at]) * gain;
    }
    ASSERT_EQ(StateEstimator(model, testing::steady).estimate(snapshot.readings).findings.size(), 0U) << draw;
  }
}

TEST(Instruments, ErrorsThatStationsShareAreNoMovedTap) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  const grid::ModelPtr model = testing::with_default_sigmas(
      *testing::trial_model(grid::read_case(testing::outside_data() / "grids/case_ACTIVSg2000.m"), 3));
  const simulation::World world(model, {}, {.start = testing::trial_start});
  const simulation::Moment moment = world.at(testing::trial_start);
  std::mt19937_64 random(3);
  simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start);
  for (int draw = 0; draw <= 1492; ++draw) {
    for (const grid::Station& station : model->stations) {
      const Complex gain =
          1.0 + std::polar(0.0099, to_radians(std::uniform_real_distribution(0.0, 360.0)(random)));
      for (int at = station.first_channel; at < station.first_channel + station.channel_count; ++at)
        snapshot.readings.values_pu[at] = moment.value_of(moment.flow->channels[at]) * gain;
    }
    if (draw != 1482 && draw != 1492) continue;  // These two come nearest to one.
    ASSERT_EQ(StateEstimator(model, testing::steady).estimate(snapshot.readings).findings.size(), 0U) << draw;
  }
}

TEST(Instruments, TwoLargeStationsWithOppositeErrorsKeepTheCurrentBetweenThem) {
  testing::Sketch sketch({1, std::polar(1.0, -0.02)});
  sketch.line(0, 1);
  for (const grid::BusIndex bus : {0, 1}) {
    sketch.station();
    for (int count = 0; count < 8; ++count) sketch.voltage(bus);
  }
  sketch.current(1, 0);
  const grid::ModelPtr model = testing::with_default_sigmas(sketch.draft);
  Readings readings = sketch.read(*model);
  for (std::size_t channel = 0; channel < model->channels.size(); ++channel)
    readings.values_pu[channel] *= model->channels[channel].station == 0 ? 1.009 : 0.991;
  EXPECT_EQ(StateEstimator(model, testing::steady).estimate(readings).findings, std::vector<Finding>{});
}

TEST(Instruments, AGoodFleetKeepsItsCheckedBusesThoughItsTableStatesNoSigma) {
  const auto checked_share = [](const grid::ModelPtr& model) {
    const simulation::World world(model, {}, {.start = testing::trial_start});
    StateEstimator estimator(model, testing::steady);
    testing::Score score;
    for (Slot slot = testing::trial_start; slot < testing::trial_start + 10; ++slot) {
      const simulation::Snapshot snapshot = take_snapshot(world, slot);
      const State state = estimator.estimate(snapshot.readings);
      EXPECT_EQ(state.findings, std::vector<Finding>{});
      testing::expect_same_but_for_moves(
          state, StateEstimator(model, testing::steady).recompute(snapshot.readings, {}));
      score.add(*model, snapshot, state);
    }
    return score.count(BusStatus::checked) / (10 * 1500.0);
  };
  EXPECT_GT(checked_share(testing::with_default_sigmas(*testing::trial_grid())),
            checked_share(testing::trial_grid()) - 0.02);
}

TEST(Instruments, AFewAtTheStandardsLimitInAGoodFleetAreNotNamed) {
  const testing::Score score =
      score_with_fixed_errors([](double share) { return share < 0.03 ? 0.01 : 0.001; });
  EXPECT_EQ(score.honest_excluded + score.honest_flagged + score.outside_bound + score.far_checked, 0);
  EXPECT_GT(score.count(BusStatus::checked), score.timestamps * 1500 / 3);
}

TEST(Instruments, AFleetSomewhatPastItKeepsItsBusesAndBounds) {
  const testing::Score score = score_with_fixed_errors([](double share) { return 0.015 * std::sqrt(share); });
  EXPECT_LE(score.count(BusStatus::unobservable), score.timestamps * 1500 / 100);
  EXPECT_EQ(score.outside_bound + score.contested_outside + score.far_checked, 0);
}

}  // namespace
}  // namespace meridian::estimation
