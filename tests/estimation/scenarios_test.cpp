#include "estimation/fixtures.hpp"
#include "estimation/layout.hpp"
#include "grid/case_file.hpp"
#include "support/files.hpp"

namespace meridian::estimation {
namespace {

using testing::Score;
using testing::trial_grid;
using testing::trial_start;

simulation::Scenario scenario_in(const std::string& file) {
  return simulation::read_scenario(MERIDIAN_SOURCE_DIR "/scenarios/" + file + ".toml");
}

// One replica, which sees two timestamps in five. The scenario files start their trouble at 2 s.
class Replica {
 public:
  explicit Replica(simulation::World world, const grid::ModelPtr& model = trial_grid())
      : world_(std::move(world)), estimator_(model, {}) {
    run_until(2);
  }
  explicit Replica(const std::string& file)
      : Replica(simulation::World(trial_grid(), scenario_in(file), {.start = trial_start})) {}

  Score run_until(double seconds) {
    Score score;
    for (; slot_ < trial_start + std::lround(seconds * 60); ++slot_) {
      if (slot_ % 5 >= 2) continue;
      const simulation::Snapshot snapshot = take_snapshot(world_, slot_);
      last = estimator_.estimate(snapshot.readings);
      score.add(world_.model(), snapshot, last);
    }
    return score;
  }
  Score first_estimate() { return run_until(2 + 1.0 / 60); }
  [[nodiscard]] const simulation::Plot& plot() const { return *world_.plots().front(); }
  [[nodiscard]] bool names(Reason reason) const {
    return std::ranges::count(last.findings, reason, &Finding::reason) > 0;
  }

  State last;

 private:
  simulation::World world_;
  StateEstimator estimator_;
  Slot slot_ = trial_start + 105;
};

TEST(Scenario, AReplayedRegionOrShiftedClocksAreNamedInTheFirstEstimate) {
  for (const char* file : {"replay", "shifted-clocks", "all-unsigned-forged"}) {
    SCOPED_TRACE(file);
    const Score score = Replica(file).first_estimate();
    ASSERT_GT(score.bad_channels, 100);
    EXPECT_GE(score.bad_named, 0.97 * score.bad_channels);
    EXPECT_LT(score.honest_excluded + score.honest_flagged, score.bad_named / 5);
    EXPECT_EQ(score.wrong_with(BusStatus::checked) + score.outside_bound + score.contested_outside, 0);
  }
}

TEST(Scenario, ACompromisedConcentratorIsNamedAndMovesNothing) {
  Replica replica("bent-concentrator");
  const Score score = replica.first_estimate();
  EXPECT_EQ(score.alarms, 1);
  EXPECT_TRUE(testing::has_finding(replica.last, Subject::concentrator,
                                   simulation::snapshot_id_of(*trial_grid(), replica.plot().concentrator),
                                   Verdict::flagged));
  EXPECT_EQ(score.beyond_six_sigmas, 0);
}

TEST(Scenario, ASlowHiddenBendIsNamedWhileItLastsAndNoLonger) {
  Replica replica(testing::world_of(trial_grid(),
                                    "[[event]]\nwhat='bend'\nat_s=2\nfor_s=4\nstations='10%'\nnear='any'\n"
                                    "degrees=3\nramp_s=3"));
  replica.run_until(5);
  const Score score = replica.run_until(6);
  EXPECT_GT(score.bad_channels, 100 * score.timestamps);
  EXPECT_EQ(score.bad_named, score.bad_channels);
  EXPECT_EQ(score.wrong_with(BusStatus::checked) + score.outside_bound, 0);
  replica.run_until(11);
  EXPECT_TRUE(replica.last.findings.empty());
}

TEST(Scenario, ForgersAmongGapsLeaveNoCheckedBusWrong) {
  for (const char* forgers :
       {"what='replay'\nregion='any'", "what='shift-clock'\nshift_us=139\nstations='all'"}) {
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      const std::string scenario =
          fmt::format("[[event]]\nwhat='silence'\nstations='{}%'\n[[event]]\nat_s=2\n{}", 15 * seed, forgers);
      const Score score = Replica(testing::world_of(trial_grid(), scenario, seed)).first_estimate();
      EXPECT_GT(score.bad_channels, 50) << scenario;
      EXPECT_EQ(score.wrong_with(BusStatus::checked) + score.outside_bound, 0) << scenario;
    }
  }
}

// Its stations measure one bus each, so many honest ones are tied to no signed station.
TEST(Scenario, AReplayOnASparselyMeteredGridCostsFewHonestChannels) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  const auto model = testing::trial_model(grid::read_case(testing::outside_data() / "grids/case2383wp.m"), 5);
  for (const char* file : {"replay", "shifted-clocks"}) {
    const simulation::World world(model, scenario_in(file), {.seed = 5, .start = trial_start});
    const Score score = Replica(world, model).first_estimate();
    EXPECT_GE(score.bad_named, 0.97 * score.bad_channels) << file;
    EXPECT_LT(score.honest_excluded + score.honest_flagged, score.bad_named / 5) << file;
    EXPECT_EQ(score.wrong_with(BusStatus::checked), 0) << file;
  }
}

TEST(Scenario, BendsThatContradictSignedStationsLeaveEveryBoundTrue) {
  for (const char* file : {"smooth-bend", "blame", "scrambled", "forged-breakers"}) {
    const Score score = Replica(file).run_until(2.3);
    EXPECT_GT(score.bad_channels, 0) << file;
    EXPECT_EQ(score.outside_bound + score.contested_outside, 0) << file;
  }
}

TEST(Scenario, ASmoothBendLeavesNoTrustedBusWrongAndTheStationsAtItsRimInUse) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const simulation::World world(trial_grid(), scenario_in("smooth-bend"),
                                  {.seed = seed, .start = trial_start});
    const Score score = Replica(world).run_until(2.3);
    EXPECT_EQ(score.wrong_with(BusStatus::anchored) + score.wrong_with(BusStatus::checked), 0) << seed;
    EXPECT_LT(score.honest_excluded, score.honest_channels / 100) << seed;
  }
}

TEST(Scenario, FixedTapsThatMoveByTwoStepsLeaveNoBusWrong) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const grid::ModelPtr model = testing::with_fixed_controls(*trial_grid());
    Replica replica(
        testing::world_of(model, "[[event]]\nwhat='tap-move'\nat_s=2\nbranches=10\npercent=1.25", seed),
        model);
    const Score score = replica.run_until(2.3);
    EXPECT_EQ(score.wrong, decltype(score.wrong){}) << seed;
    EXPECT_GE(std::ranges::count_if(replica.plot().branches,
                                    [&](grid::BranchIndex branch) {
                                      return testing::has_finding(replica.last, Subject::branch, branch,
                                                                  Verdict::flagged);
                                    }),
              7)
        << seed;
  }
}

TEST(Scenario, AnImperfectModelRaisesFewAlarmsAndStaysWithinItsSigmas) {
  const Score score = Replica("imperfect-model").run_until(3);
  EXPECT_LT(score.honest_excluded + score.honest_flagged, score.honest_channels / 1000);
  EXPECT_EQ(score.beyond_six_sigmas + score.outside_bound, 0);
}

TEST(Scenario, ASignedStationWithABadClockIsNamedAndAnchorsNothingWrong) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Replica replica(testing::world_of(
        trial_grid(), "[[event]]\nwhat='clock-drift'\nat_s=2\nstations=1\namong='signed'\nshift_us=139",
        seed));
    const Score score = replica.first_estimate();
    EXPECT_GT(score.bad_channels, 0);
    EXPECT_EQ(score.bad_named, score.bad_channels);
    EXPECT_EQ(score.outside_bound + score.contested_outside + score.wrong_with(BusStatus::anchored), 0);
  }
}

TEST(Scenario, NoReversedSignedChannelLeavesABusOutsideItsBound) {
  const auto model = testing::trial_model(grid::generate_network(1000, 11), 11);
  const simulation::Snapshot sound =
      take_snapshot(simulation::World(model, {}, {.start = trial_start}), trial_start);
  StateEstimator estimator(model, testing::steady);
  Score score;
  std::ptrdiff_t named_by_case = 0;
  for (std::size_t channel = 0; channel < model->channels.size(); ++channel) {
    if (!model->stations[model->channels[channel].station].is_signed()) continue;
    Readings readings = sound.readings;
    readings.time += 200s * channel;
    readings.values_pu[channel] *= -1;
    const State state = estimator.estimate(readings);
    score.add(*model, sound, state);
    named_by_case += std::ranges::count(state.findings, Reason::looks_reversed, &Finding::reason);
  }
  EXPECT_GT(named_by_case, 0);
  EXPECT_EQ(score.outside_bound + score.contested_outside + score.wrong_with(BusStatus::anchored), 0);
}

TEST(Scenario, AFlowThatATripTurnsRoundDoesNotLookReversed) {
  const auto model = testing::trial_model(grid::generate_network(1000, 1), 1);
  const simulation::World world(
      model, simulation::parse_scenario("[[event]]\nwhat='line-trip'\nbus=163\nto_bus=479", "trip"),
      {.seed = 1, .start = trial_start, .grid = {.ordinary = true}});
  const State state =
      StateEstimator(model, testing::steady).estimate(take_snapshot(world, trial_start + 120).readings);
  EXPECT_GT(std::ranges::count(state.findings, Reason::branch_open, &Finding::reason), 0);
  EXPECT_EQ(std::ranges::count(state.findings, Reason::looks_reversed, &Finding::reason), 0);
}

TEST(Scenario, AStationThatRecoversIsBackInPlainUseWithinFiveSeconds) {
  Replica replica(testing::world_of(
      trial_grid(), "[[event]]\nwhat='scramble'\nat_s=2\nfor_s=0.5\nstations=20\nchannels=1\npercent=30"));
  replica.run_until(2.4);
  EXPECT_TRUE(replica.names(Reason::quarantined));
  replica.run_until(7.4);
  EXPECT_TRUE(replica.last.findings.empty());
}

// A real event at the same moment excuses the jump, so history learns the lie as the state.
TEST(Scenario, LiarsThatHistoryCameToBelieveAreBackInPlainUseWithinFiveSeconds) {
  Replica replica(testing::world_of(trial_grid(),
                                    "[[event]]\nwhat='bend'\nat_s=2\nfor_s=1\nstations='10%'\nnear='any'\n"
                                    "[[event]]\nwhat='fault'\nat_s=2\nfor_s=0.1\npercent=70"));
  replica.run_until(8);
  EXPECT_TRUE(replica.last.findings.empty());
}

TEST(Scenario, TheBranchesAtTheEdgeOfAHiddenBendAreNotNamedAfterIt) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Replica replica(testing::world_of(
        trial_grid(), "[[event]]\nwhat='bend'\nat_s=2\nfor_s=0.1\nstations='30%'\nnear='any'", seed));
    replica.run_until(2.3);
    EXPECT_FALSE(replica.names(Reason::model_mismatch)) << seed;
  }
}

TEST(Scenario, AGeneratorTripAndItsSwingGetNoStationAccused) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Replica replica(
        simulation::World(trial_grid(), scenario_in("generator-trip"), {.seed = seed, .start = trial_start}));
    replica.run_until(2.4);
    EXPECT_FALSE(replica.names(Reason::sudden_change)) << seed;
  }
}

TEST(Scenario, BranchesThatComeBackAreInPlainUseWithinFiveSeconds) {
  Replica replica(
      testing::world_of(trial_grid(),
                        "[[event]]\nwhat='tap-move'\nat_s=2\nfor_s=0.5\nbranches=10\npercent=1.25\n"
                        "[[event]]\nwhat='line-trip'\nat_s=2\nfor_s=0.5\nbranches=5\nreported=false"));
  replica.run_until(2.4);
  EXPECT_TRUE(replica.names(Reason::branch_open) && replica.names(Reason::branch_in_doubt));
  replica.run_until(2.6);
  EXPECT_FALSE(replica.names(Reason::branch_open));
  replica.run_until(7.4);
  EXPECT_TRUE(replica.last.findings.empty());
}

// No test on one timestamp can fail, as it is in no equation.
TEST(Scenario, ALineWithNoMeterBetweenTwoLoadsIsNamedWhileItIsOpen) {
  const grid::Network& network = trial_grid()->network;
  const Layout layout(trial_grid());
  int tried = 0;
  for (grid::BranchIndex index = 0; index < std::ssize(network.branches) && tried < 3; ++index) {
    const grid::Branch& line = network.branches[index];
    if (!layout.currents_on[index].empty() || layout.branches[index].usual_flow_squared < 0.25 ||
        network.buses[line.from].zero_injection || network.buses[line.to].zero_injection)
      continue;
    ++tried;
    Replica replica(testing::world_of(
        trial_grid(),
        fmt::format("[[event]]\nwhat='line-trip'\nat_s=2\nfor_s=1\nbus={}\nto_bus={}\ncircuit='{}'",
                    network.buses[line.from].number, network.buses[line.to].number, line.circuit)));
    for (const double seconds : {2.01, 3.0, 3.1}) {
      replica.run_until(seconds);
      EXPECT_EQ(testing::has_finding(replica.last, Subject::branch, index, Verdict::flagged), seconds <= 3)
          << "branch " << index << " at " << seconds;
    }
  }
  EXPECT_EQ(tried, 3);
}

TEST(Scenario, AFrozenChannelIsFlagged) {
  Replica replica(
      testing::world_of(trial_grid(), "[[event]]\nwhat='freeze'\nat_s=2\nstations=20\nchannels=1"));
  replica.run_until(2.7);
  EXPECT_TRUE(replica.names(Reason::frozen_value));
}

}  // namespace
}  // namespace meridian::estimation
