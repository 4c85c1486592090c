// Lost links and forgery at once, and honest trouble that must not be taken for forgery.

#include <set>

#include "base/disk.hpp"
#include "estimation/fixtures.hpp"
#include "estimation/full/weights.hpp"
#include "estimation/memory/usual_steps.hpp"
#include "estimation/storm_sweep.hpp"
#include "grid/case_file.hpp"
#include "support/files.hpp"

namespace meridian::estimation {
namespace {

using testing::Score;
using testing::trial_grid;
using testing::trial_start;

std::string shipped(const std::string& name) {
  return read_file(MERIDIAN_SOURCE_DIR "/scenarios/" + name + ".toml");
}

// As one replica, which sees two timestamps in five. Calls check(snapshot, state, score of that timestamp).
template <class Check>
void follow(const std::string& scenario, std::uint64_t seed, double from_s, double until_s,
            const Check& check) {
  const simulation::World world = testing::world_of(trial_grid(), scenario, seed);
  StateEstimator estimator(trial_grid(), testing::steady);
  for (Slot slot = trial_start + std::lround(from_s * 60); slot < trial_start + std::lround(until_s * 60);
       ++slot) {
    if (slot % 5 >= 2) continue;
    SCOPED_TRACE(fmt::format("seed {}, frame {}", seed, slot - trial_start));
    const simulation::Snapshot snapshot = take_snapshot(world, slot);
    const State state = estimator.estimate(snapshot.readings);
    Score score;
    score.add(world.model(), snapshot, state);
    check(snapshot, state, score);
  }
}

TEST(Storm, LosesFewHonestChannelsAndLeavesNoTrustedBusWrong) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    int forged = 0;
    follow(shipped("storm"), seed, 2.6, 5.3, [&](const auto&, const State&, const Score& score) {
      forged = score.bad_channels;
      EXPECT_LT(score.honest_excluded, score.honest_channels / 100);
      EXPECT_EQ(score.wrong_with(BusStatus::anchored) + score.wrong_with(BusStatus::checked), 0);
      EXPECT_EQ(score.wrong_with(BusStatus::contested) + score.outside_bound, 0);
    });
    EXPECT_GT(forged, 300);
  }
}

// So few stations that only one is scrambled, and none of those that bend is accused.
TEST(Storm, LeavesNoValueWrongOnASmallPublishedGrid) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  const grid::Network network = grid::read_case(testing::outside_data() / "grids/case118.m");
  for (const std::uint64_t seed : {4, 156, 214, 288}) {
    const grid::ModelPtr model = testing::trial_model(network, seed);
    const simulation::World world = testing::world_of(model, shipped("storm"), seed);
    StateEstimator estimator(model, testing::steady);
    Score score;
    for (Slot slot = trial_start + 55; slot < trial_start + 600; slot += 5) {
      const simulation::Snapshot snapshot = take_snapshot(world, slot);
      score.add(*model, snapshot, estimator.estimate(snapshot.readings));
    }
    EXPECT_EQ(score.wrong_with(BusStatus::checked) + score.wrong_with(BusStatus::unchecked), 0) << seed;
  }
}

// The first timestamp of a solver that starts in the storm, on a grid of that seed.
Score score_cold(std::uint64_t seed, const std::string& beneath = "") {
  const grid::ModelPtr model = testing::trial_model(grid::generate_network(1500, seed), seed);
  const simulation::Snapshot snapshot =
      take_snapshot(testing::world_of(model, shipped("storm") + beneath, seed), trial_start + 360);
  Score score;
  score.add(*model, snapshot, StateEstimator(model, testing::steady).estimate(snapshot.readings));
  return score;
}

// On these grids, liars beyond the reach of every test vouch for each other.
TEST(Storm, NoBusIsCheckedNearSignsOfAPlot) {
  for (const std::uint64_t seed : {22, 42}) {
    const Score score = score_cold(seed);
    EXPECT_EQ(score.wrong_with(BusStatus::checked), 0) << seed;
    EXPECT_GT(score.count(BusStatus::checked), 100) << seed;
  }
}

TEST(Storm, ANewSolversSigmasCoverThePocketsThatItCannotFind) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    EXPECT_EQ(score_cold(seed, "[[event]]\nwhat='loads'").wrong_with(BusStatus::unchecked), 0) << seed;
}

TEST(Storm, ASolverWhoseTurnsAreFarApartStillKeepsAQuarantine) {
  const simulation::World world = testing::world_of(trial_grid(), shipped("storm"));
  StateEstimator estimator(trial_grid(), testing::steady);
  State state;
  for (Slot slot = 120; slot <= 390; slot += 30)
    state = estimator.estimate(take_snapshot(world, trial_start + slot).readings);
  EXPECT_GT(std::ranges::count(state.findings, Reason::quarantined, &Finding::reason), 0);
}

TEST(Storm, StationsAreBackAtTheFirstTimestampAfterAForgery) {
  for (const std::string forgery :
       {"what='scramble'\nstations='5%'", "what='bend'\nstations='10%'\nnear='any'",
        "what='bend'\nstations='10%'\nnear='any'\nconsistent_with='unsigned'"}) {
    const simulation::World world =
        testing::world_of(trial_grid(), "[[event]]\nat_s=1\nfor_s=0.5\n" + forgery);
    StateEstimator estimator(trial_grid(), testing::steady);
    for (Slot slot = 40; slot <= 100; slot += 5) {
      const simulation::Snapshot snapshot = take_snapshot(world, trial_start + slot);
      Score score;
      score.add(world.model(), snapshot, estimator.estimate(snapshot.readings));
      EXPECT_EQ(score.bad_named > 100, slot >= 60 && slot < 90) << forgery << slot;
      EXPECT_LT(score.honest_excluded, score.honest_channels / 100) << forgery << slot;
    }
  }
}

TEST(Storm, ANewSolverAllowsForTheLevelOfLoad) {
  int excluded = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    excluded +=
        score_cold(seed, "[[event]]\nwhat='loads'\nleast_percent=40\nmost_percent=60").honest_excluded;
  EXPECT_LT(excluded, 40);  // With the case's steps as they are, it is 81.
}

// Of frames [from, until), on a grid of that seed, for a solver that saw it before the first forgery.
Score score_warm(int buses, std::uint64_t seed, Slot from, Slot until, const std::string& beneath = "") {
  const grid::ModelPtr model = testing::trial_model(grid::generate_network(buses, seed), seed);
  const simulation::World world = testing::world_of(model, shipped("storm") + beneath, seed);
  StateEstimator estimator(model, testing::steady);
  Score score;
  for (Slot slot = 165; slot < until; slot += 5) {
    const simulation::Snapshot snapshot = take_snapshot(world, trial_start + slot);
    const State state = estimator.estimate(snapshot.readings);
    if (slot >= from) score.add(*model, snapshot, state);
  }
  return score;
}

TEST(Storm, AFaultInItIsNotTakenForMoreOfTheForgery) {
  const Score score =
      score_warm(1500, 8, 276, 282, "[[event]]\nwhat='fault'\nat_s=4.6\nfor_s=0.1\npercent=70");
  EXPECT_LT(score.honest_excluded, 10);
}

TEST(Storm, SigmasCoverLiarsThatHangFromAPlotsFringeOrHaveLostAReading) {
  EXPECT_EQ(score_warm(1500, 7, 360, 380).wrong_with(BusStatus::unchecked), 0);
}

TEST(Storm, AKnownLiarsWordCountsAgainstNobody) {
  EXPECT_EQ(score_warm(2000, 31, 260, 280).honest_excluded, 0);
}

TEST(Storm, ABusThatOnlyAccusedStationsSeeHasAWideSigma) {
  const Layout layout(trial_grid());
  int buses = 0;
  follow(shipped("storm"), 1, 4, 4.01, [&](const auto&, const State& state, const Score&) {
    Selection said(layout);
    for (const Finding& finding : state.findings) said.apply(finding);
    const auto is_accused = [&](ChannelIndex viewer) {
      return said.is_accused(viewer) && !layout.meters[viewer].is_signed;
    };
    for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
      const BusState& published = state.buses[bus];
      const auto viewers = layout.viewers_of[bus];
      if (published.status != BusStatus::unchecked || viewers.empty() ||
          !std::ranges::all_of(viewers, is_accused))
        continue;
      ++buses;
      EXPECT_GE(published.sigma_pu, std::min(published.loose_bound_pu / 5, 0.05)) << bus;
    }
  });
  EXPECT_GT(buses, 0);
}

LearntSteps steps_learnt_by(const simulation::World& world, Slot until) {
  StateEstimator estimator(trial_grid(), testing::steady);
  for (Slot slot = until - 5; slot < until; ++slot) estimator.estimate(take_snapshot(world, slot).readings);
  return estimator.learnt_steps();
}

TEST(Storm, ASolverThatStartsInItDoesBetterWithStepsFromBefore) {
  std::array<int, 2> wrong{};
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const simulation::World world =
        testing::world_of(trial_grid(), shipped("storm") + "[[event]]\nwhat='loads'", seed);
    const simulation::Snapshot snapshot = take_snapshot(world, trial_start + 360);
    for (const int adopts : {0, 1}) {
      StateEstimator estimator(trial_grid(), testing::steady);
      if (adopts == 1)
        estimator.adopt_steps(steps_learnt_by(world, trial_start + 150), snapshot.readings.time);
      const State state = estimator.estimate(snapshot.readings);
      for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
        const bool is_bent =
            std::abs(std::arg(state.buses[bus].voltage_pu / snapshot.voltages_pu[bus])) > 0.02;
        wrong.at(adopts) += state.buses[bus].status == BusStatus::unchecked && is_bent ? 1 : 0;
      }
    }
  }
  EXPECT_LT(2 * wrong[1], wrong[0]);
}

TEST(Storm, StepsAreNotTakenOverOnceStaleOrNearABranchThatTheModelHasChanged) {
  const LearntSteps learnt =
      steps_learnt_by(testing::world_of(trial_grid(), shipped("honest-swing")), trial_start + 5);
  grid::Model switched = *trial_grid();
  switched.network.branches.front().in_service = false;
  const Layout layout(grid::seal(std::move(switched)));
  UsualSteps steps(layout);
  EXPECT_FALSE(steps.adopt(learnt, learnt.time + 61s));
  ASSERT_TRUE(steps.adopt(learnt, learnt.time + 1s));
  EXPECT_FALSE(steps.adopt(learnt, learnt.time + 1s));
  for (const grid::BranchEnd& end : layout.topology.ends_at(layout.branches.front().to))
    EXPECT_FALSE(steps.is_remembered(end.branch));
  int remembered = 0;
  for (BranchIndex branch = 0; branch < std::ssize(layout.branches); ++branch)
    remembered += steps.is_remembered(branch) ? 1 : 0;
  EXPECT_GT(remembered, std::ssize(layout.branches) / 2);
}

TEST(Storm, SuspectsAreCarriedForwardSoThatOneSolveIsEnough) {
  const simulation::World world = testing::world_of(trial_grid(), shipped("gaps-and-bent"));
  StateEstimator estimator(trial_grid(), testing::steady);
  int solves = 0;
  for (Slot slot = 100; slot < 200; ++slot) {
    estimator.estimate(take_snapshot(world, trial_start + slot).readings);
    solves += slot >= 160 ? estimator.solves() : 0;
  }
  EXPECT_LT(solves, 50);
}

TEST(Storm, StationsThatStopLyingAreBackWithinHalfASecond) {
  const std::string bend =
      "[[event]]\nwhat='bend'\nat_s=2\nfor_s=0.2\nstations='all'\nconsistent_with='nobody'";
  int excluded = 0;
  follow(bend, 1, 1.9, 2.7,
         [&](const auto&, const State&, const Score& score) { excluded = score.honest_excluded; });
  EXPECT_LT(excluded, 20);
}

TEST(Storm, TheFringeOfAHiddenBendStaysFlaggedWhileTheRestIsInQuarantine) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    std::vector<int> named;
    follow(shipped("slow-bend") + "[[event]]\nwhat='loads'", seed, 28, 28.2,
           [&](const auto&, const State&, const Score& score) { named.push_back(score.bad_named); });
    EXPECT_GT(named.front(), 100);
    EXPECT_GE(named.back(), named.front()) << seed;
  }
}

TEST(Storm, ALargeSwingGetsNobodyNamed) {
  follow(shipped("honest-swing"), 2, 0, 4, [](const auto&, const State&, const Score& score) {
    EXPECT_EQ(score.honest_excluded + score.honest_flagged, 0);
  });
}

TEST(Storm, AGlitchIsForgottenAtTheNextTimestamp) {
  const std::string glitch =
      "[[event]]\nwhat='bias'\nat_s=2\nfor_s=0.01\nstations=20\namong='unsigned'\nchannels=1\npercent=25";
  int named = 0;
  follow(glitch, 1, 1.8, 2.2, [&](const auto&, const State& state, const Score& score) {
    named += score.bad_named;
    EXPECT_TRUE(score.bad_channels > 0 || state.findings.empty());
  });
  EXPECT_GT(named, 10);
}

TEST(Storm, ASettledCopyCountsAsOneHonestPath) {
  follow(shipped("bent-concentrator"), 1, 2, 2.1, [](const auto&, const State&, const Score& score) {
    EXPECT_EQ(score.alarms, 1);
    EXPECT_EQ(score.count(BusStatus::contested), 0);
  });
}

// An outsider who solves with whatever the record doesn't exclude gets the buses that have no bound.
TEST(Storm, UnderABendTheVerdictsSayWhatWasUsed) {
  const Layout layout(trial_grid());
  Team alone(1);
  solver::Solver solver(layout.rows, {}, alone);
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    follow(shipped("smooth-bend"), seed, 2, 2.01,
           [&](const simulation::Snapshot& truth, const State& state, const Score&) {
             Selection said(layout);
             for (const Finding& finding : state.findings) {
               if (finding.verdict != Verdict::flagged || finding.subject == Subject::branch)
                 said.apply(finding);
             }
             Weights weights(layout, {.flow = EstimatorOptions{}.model_error});
             solver::Problem problem(*layout.rows);
             weights.measure_flows(said, truth.readings.values_pu);
             weights.fill(said, truth.readings.values_pu, problem);
             const solver::Solution& solution = solver.solve(problem);
             for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
               const BusState& published = state.buses[bus];
               if (published.status == BusStatus::unobservable || !std::isnan(published.bound_pu)) continue;
               ASSERT_LT(std::abs(published.voltage_pu - solution.voltages_pu[bus]), published.sigma_pu / 2)
                   << bus;
             }
           });
  }
}

TEST(Storm, TwoCurrentsSwappedAtASignedStationBlameFewOthersAndBreakNoBound) {
  const Layout layout(trial_grid());
  const simulation::Snapshot sound =
      take_snapshot(simulation::World(trial_grid(), {}, {.start = trial_start}), trial_start);
  StateEstimator estimator(trial_grid(), testing::steady);
  estimator.estimate(sound.readings);  // The rest are corrections of it, and so add nothing to history.
  int tried = 0;
  for (const ChannelIndex first : layout.signed_channels) {
    const Meter& meter = layout.meters[first];
    if (!meter.is_current() || first + 1 == layout.channel_count ||
        layout.meters[first + 1].voltage != meter.voltage || layout.viewers_of[meter.seen_bus].size() < 2 ||
        layout.viewers_of[layout.meters[first + 1].seen_bus].size() < 2)
      continue;
    ++tried;
    Readings readings = sound.readings;
    std::swap(readings.values_pu[first], readings.values_pu[first + 1]);
    const State state = estimator.estimate(readings);
    std::set<StationIndex> others;
    for (const Finding& finding : state.findings) {
      if (finding.subject == Subject::station) others.insert(finding.index);
      if (finding.subject == Subject::channel) others.insert(layout.meters[finding.index].station);
    }
    others.erase(meter.station);
    Score score;
    score.add(*trial_grid(), sound, state);
    EXPECT_LE(others.size(), 3) << first;
    EXPECT_EQ(score.outside_bound, 0) << first;
  }
  EXPECT_GT(tried, 10);
}

TEST(Storm, ALeafsVoltageIsNotOverruledByOneWrongCurrent) {
  testing::Sketch sketch(
      {1, std::polar(1.0, -0.03), std::polar(1.0, -0.06), std::polar(1.0, -0.09), std::polar(1.0, -0.092)});
  for (int bus = 0; bus < 4; ++bus) {
    sketch.line(bus, bus + 1);
    sketch.station();
    sketch.voltage(bus);
    sketch.current(bus, bus);
  }
  sketch.station();
  sketch.voltage(4);
  const auto model = grid::seal(sketch.draft);
  Readings readings = sketch.read(*model);
  readings.values_pu[7] *= 40;
  const State state = StateEstimator(model, testing::steady).estimate(readings);
  const BusState& leaf = state.buses[4];
  EXPECT_TRUE(leaf.status >= BusStatus::contested ||
              std::abs(leaf.voltage_pu - sketch.voltages_pu[4]) < 0.01);
  EXPECT_TRUE(testing::has_finding(state, Subject::channel, 7, Verdict::excluded) ||
              testing::has_finding(state, Subject::channel, 7, Verdict::flagged));
}

TEST(StormSweeps, LeaveNoWrongValueInMinutesWithFiveSolversInTurn) {
  const simulation::Scenario storm = simulation::parse_scenario(shipped("storm"), "storm");
  for (const std::uint64_t seed : {1, 2, 3}) {
    const grid::ModelPtr model = testing::trial_model(grid::generate_network(300, seed), seed);
    const testing::StormScore score =
        testing::StormSweep(model, storm, {.seed = seed, .calm_s = 5, .seconds = 120, .every = 23}).run();
    EXPECT_GT(score.values, 250 * 200);
    EXPECT_EQ(score.listed, std::vector<std::string>{});
  }
}

}  // namespace
}  // namespace meridian::estimation
