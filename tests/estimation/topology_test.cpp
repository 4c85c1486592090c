#include "estimation/fixtures.hpp"
#include "estimation/topology/branch_memory.hpp"
#include "grid/case_file.hpp"
#include "support/files.hpp"

namespace meridian::estimation {
namespace {

using testing::has_finding;
using testing::Sketch;

constexpr std::string_view swing_and_gaps =
    "[[event]]\nwhat='swing'\ndegrees=2\n[[event]]\nwhat='silence'\nstations='5%'\n"
    "[[event]]\nwhat='delay'\nstations='9%'";

// Stores the sketch's voltages as the case's solution, with the loads that they imply.
void solve_case(Sketch& sketch) {
  grid::Network& network = sketch.draft.network;
  const std::vector<Complex> injections = grid::injections_at(network, sketch.voltages_pu);
  for (std::size_t bus = 0; bus < injections.size(); ++bus) {
    network.buses[bus].voltage_pu = sketch.voltages_pu[bus];
    network.buses[bus].load_pu = -injections[bus];
  }
}

Complex at_degrees(double degrees) { return std::polar(1.0, to_radians(degrees)); }

double error_at(const State& state, const Sketch& sketch, int bus) {
  return std::abs(state.buses[bus].voltage_pu - sketch.voltages_pu[bus]);
}

// Line 0 is long, and measured only at bus 0. Bus 1 is also fed from bus 2.
class LongLine : public ::testing::Test {
 protected:
  LongLine() : sketch_({1, at_degrees(-5), at_degrees(-3)}) {
    sketch_.line(0, 1);
    sketch_.line(0, 2);
    sketch_.line(1, 2);
    sketch_.draft.network.branches[0].impedance_pu = {0, 0.09};
    sketch_.draft.network.branches[0].charging_pu = 1.2;
    sketch_.station();
    sketch_.voltage(0);
    sketch_.current(0, 0);
    sketch_.current(0, 1);
    sketch_.station();
    sketch_.voltage(2);
    sketch_.current(2, 2);
    solve_case(sketch_);
    model_ = grid::seal(sketch_.draft);
  }

  Sketch sketch_;
  grid::ModelPtr model_;
};

TEST_F(LongLine, IsNotOpenBecauseTheVoltageBesideItsMeterIsMissing) {
  StateEstimator estimator(model_, testing::steady);
  estimator.estimate(sketch_.read(*model_));
  Readings readings = sketch_.read(*model_, 20ms);
  readings.values_pu[0] = no_value;
  EXPECT_EQ(estimator.estimate(readings).findings,
            (std::vector<Finding>{{Subject::channel, 0, Verdict::missing, Reason::no_value}}));
}

TEST_F(LongLine, IsNotOpenBecauseItCarriesOnlyItsChargingWhenFirstSeen) {
  const grid::BranchAdmittance y = admittance_of(model_->network.branches[0]);
  sketch_.voltages_pu[1] = -y.tf / y.tt;
  StateEstimator estimator(model_, testing::steady);
  for (const Duration at : {0ms, 20ms, 40ms}) {
    const State state = estimator.estimate(sketch_.read(*model_, at));
    EXPECT_EQ(state.findings, std::vector<Finding>{});
    EXPECT_LT(error_at(state, sketch_, 1), 1e-6);
  }
}

TEST(Topology, ASignedStationKeepsItsAnchorsWhenTheLoadedBranchBetweenThemTrips) {
  Sketch sketch({1, at_degrees(-2)});
  sketch.line(0, 1);
  sketch.station(grid::Signing::ed25519);
  for (const int bus : {0, 1}) {
    sketch.voltage(bus);
    sketch.current(bus, 0);
  }
  solve_case(sketch);
  const auto model = grid::seal(sketch.draft);
  sketch.voltages_pu[1] = at_degrees(-42);
  const State state = StateEstimator(model, testing::steady).estimate(sketch.read(*model, {}, 0));
  EXPECT_TRUE(has_finding(state, Subject::branch, 0, Verdict::flagged));
  for (const int bus : {0, 1}) {
    EXPECT_EQ(state.buses[bus].status, BusStatus::anchored);
    EXPECT_LT(error_at(state, sketch, bus), 1e-6);
    EXPECT_LT(state.buses[bus].bound_pu, 0.02);
  }
}

// In exact arithmetic the charging determines the stub without any voltage: as dead.
TEST(Topology, AStubWithALittleChargingRestsOnItsFlaggedVoltage) {
  Sketch sketch({1, 1});
  sketch.line(0, 1);
  sketch.draft.network.branches[0].charging_pu = 0.0002;
  for (const int bus : {0, 1}) sketch.draft.network.buses[bus] = {.number = bus + 1, .zero_injection = true};
  sketch.draft.network.generators.clear();
  sketch.station();
  sketch.voltage(0);
  const auto model = grid::seal(sketch.draft);
  Readings readings = sketch.read(*model);
  readings.remarks.push_back({Subject::channel, 0, Verdict::flagged, Reason::frozen_value});
  for (const BusState& bus : StateEstimator(model, testing::steady).estimate(readings).buses)
    EXPECT_EQ(bus.status, BusStatus::contested);
}

TEST(Topology, AVoltageThatNoGridCouldHaveIsContestedIfMeasuredAndOtherwiseWithheld) {
  Sketch sketch({1.6, 2.5});
  sketch.line(0, 1);
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, 0);
  const auto model = grid::seal(sketch.draft);
  const State state = StateEstimator(model, testing::steady).estimate(sketch.read(*model));
  EXPECT_EQ(state.buses[0].status, BusStatus::contested);
  EXPECT_EQ(state.buses[1].status, BusStatus::unobservable);
}

TEST(Topology, BusesThatAreNeverObservableInflateNoSigma) {
  const grid::ModelPtr& whole = testing::trial_grid();
  grid::Model thin{.network = whole->network};
  for (std::size_t index = 0; index < whole->stations.size(); index += 2) {
    const grid::Station& station = thin.stations.emplace_back(whole->stations[index]);
    for (grid::Channel channel :
         std::span(whole->channels).subspan(station.first_channel, station.channel_count)) {
      channel.station = static_cast<grid::StationIndex>(index / 2);
      thin.channels.push_back(channel);
    }
  }
  const grid::ModelPtr model = grid::seal(std::move(thin));
  const simulation::World world(model, {}, {.start = testing::trial_start});
  const Readings readings = take_snapshot(world, testing::trial_start).readings;
  std::vector<double> sigmas_pu;
  int valued = 0;
  for (const BusState& bus : StateEstimator(model, testing::steady).estimate(readings).buses) {
    valued += bus.status != BusStatus::unobservable ? 1 : 0;
    if (bus.status < BusStatus::contested) sigmas_pu.push_back(bus.sigma_pu);
  }
  ASSERT_LT(valued, 1400);
  EXPECT_GT(valued, 1000);
  std::ranges::sort(sigmas_pu);
  EXPECT_LT(sigmas_pu[sigmas_pu.size() * 9 / 10], 0.006);
  // The rest cover a trip that no reading would show.
  EXPECT_LE(sigmas_pu[sigmas_pu.size() * 99 / 100], 0.05);
}

// Only the zero injection at bus 1 shows the load at bus 2.
TEST(Topology, AnUnmeteredSpurThatHasLostItsFlowHasNoValueButALightOneHas) {
  Sketch sketch({1, at_degrees(-1), at_degrees(-2)});
  sketch.line(0, 1);
  sketch.line(1, 2);
  sketch.voltages_pu[1] = (sketch.voltages_pu[0] + sketch.voltages_pu[2]) / 2.0;
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, 0);
  sketch.draft.network.buses.push_back({.number = 4});
  sketch.line(1, 3);
  sketch.voltages_pu.push_back(sketch.voltages_pu[1] * at_degrees(-1));
  sketch.voltages_pu[0] += sketch.voltages_pu[1] - sketch.voltages_pu[3];
  sketch.station();
  sketch.voltage(3);
  sketch.current(3, 2);
  solve_case(sketch);
  sketch.draft.network.buses[1].load_pu = 0;
  sketch.draft.network.buses[1].zero_injection = true;
  const auto model = grid::seal(sketch.draft);
  const auto with_load = [&](double share) {
    Sketch changed = sketch;
    const Complex relief = (1 - share) * (sketch.voltages_pu[1] - sketch.voltages_pu[2]);
    changed.voltages_pu[2] += relief;
    changed.voltages_pu[0] -= relief;
    const Readings readings = changed.read(*model);
    const State state = StateEstimator(model, testing::steady).estimate(readings);
    testing::expect_same_buses(state,
                               StateEstimator(model, testing::steady).recompute(readings, state.findings));
    return state;
  };
  EXPECT_EQ(with_load(0.3).findings, std::vector<Finding>{});
  EXPECT_TRUE(has_finding(with_load(0), Subject::branch, 1, Verdict::flagged));
  EXPECT_EQ(with_load(0).buses[2].status, BusStatus::unobservable);
}

// Bus 1 has no load. It is fed from bus 0, and feeds a small load at bus 2 and a large one at bus 3. No
// channel sees bus 2.
class Tee : public ::testing::Test {
 protected:
  Tee() : sketch_({1, 1, 1, 1}) {
    for (const int bus : {0, 2, 3}) sketch_.line(1, bus);
    sketch_.station();
    sketch_.voltage(0);
    sketch_.current(0, 0);
    sketch_.station();
    sketch_.voltage(3);
  }

  void draw(double spur_pu, double onward_pu) {
    const Complex impedance = sketch_.draft.network.branches[0].impedance_pu;
    std::vector<Complex>& voltages = sketch_.voltages_pu;
    voltages[1] = voltages[0] - impedance * (spur_pu + onward_pu);
    voltages[2] = voltages[1] - impedance * spur_pu;
    voltages[3] = voltages[1] - impedance * onward_pu;
  }
  void seal() {
    solve_case(sketch_);
    sketch_.draft.network.buses[1].load_pu = 0;
    sketch_.draft.network.buses[1].zero_injection = true;
    sketch_.draft.network.generators.resize(1);
    model_ = grid::seal(sketch_.draft);
    estimator_.emplace(model_, EstimatorOptions{});
  }
  State estimate() {
    const Readings readings = sketch_.read(*model_, at_ += 20ms);
    const State state = estimator_->estimate(readings);
    testing::expect_same_buses(state,
                               StateEstimator(model_, testing::steady).recompute(readings, state.findings));
    return state;
  }

  Sketch sketch_;
  grid::ModelPtr model_;
  std::optional<StateEstimator> estimator_;
  Duration at_{};
};

TEST_F(Tee, TheMetersBesideASpurShowThatItsFlowHasGoneThoughItIsLessThanTheModelsError) {
  sketch_.current(3, 2);
  draw(0.02, 0.5);
  seal();
  EXPECT_EQ(estimate().findings, std::vector<Finding>{});
  draw(0, 0.5);
  for (int timestamp = 0; timestamp < 30; ++timestamp) {
    const State state = estimate();
    EXPECT_TRUE(has_finding(state, Subject::branch, 1, Verdict::flagged));
    EXPECT_EQ(state.buses[2].status, BusStatus::unobservable);
  }
  for (int step = 100; step >= 0; --step) {  // It is back, and then its load ebbs away.
    draw(0.0002 * step, 0.5);
    EXPECT_LT(error_at(estimate(), sketch_, 2), 1e-6) << step;
  }
}

TEST_F(Tee, ASpursFlowThatIsLostInNoiseIsMissedOnAverage) {
  draw(0.03, 0.5);
  seal();
  const auto is_named_after = [&](int timestamps, double spur_pu) {
    State state;
    for (int timestamp = 0; timestamp < timestamps; ++timestamp) {
      draw(spur_pu, 0.5);
      sketch_.voltages_pu[3] += std::polar(0.001, 2.0 * timestamp);  // 0.02 pu of flow.
      state = estimate();
    }
    return has_finding(state, Subject::branch, 1, Verdict::flagged);
  };
  EXPECT_FALSE(is_named_after(200, 0.03));
  EXPECT_FALSE(is_named_after(400, 0.009));
  EXPECT_TRUE(is_named_after(400, 0));
  EXPECT_FALSE(is_named_after(200, 0.03));
}

TEST_F(Tee, ASpursFlowThatStandsClearOfTheNoiseIsMissedAtOnce) {
  draw(0.03, 0.5);
  seal();
  for (int timestamp = 0; timestamp < 12; ++timestamp) EXPECT_EQ(estimate().findings, std::vector<Finding>{});
  draw(0, 0.5);
  for (int timestamp = 0; timestamp < 30; ++timestamp)
    EXPECT_EQ(estimate().buses[2].status, BusStatus::unobservable);
  draw(0.03, 0.5);
  EXPECT_LT(error_at(estimate(), sketch_, 2), 1e-6);
}

TEST_F(Tee, ACurrentThatFailsATestMayBeRightAndTheTapBeyondItHaveMoved) {
  sketch_.current(3, 2);
  sketch_.make_fixed_transformer(1);
  sketch_.draft.network.buses.push_back({.number = 5});
  sketch_.voltages_pu.push_back(at_degrees(-1));
  sketch_.station();
  sketch_.voltage(4);
  sketch_.current(4, sketch_.line(4, 2));
  sketch_.station();
  sketch_.voltage(4);
  draw(0.3, 0.5);
  seal();
  sketch_.voltages_pu[2] *= 1.05;
  const State state = estimate();
  EXPECT_TRUE(has_finding(state, Subject::branch, 1, Verdict::flagged));
  EXPECT_FALSE(error_at(state, sketch_, 2) > 0.01);
}

TEST_F(Tee, AnUnmeteredTripDoesNotMoveTheSpurThatItsFlowWouldHaveToEnter) {
  draw(0.05, 0.5);
  seal();
  draw(0.05, 0);
  sketch_.voltages_pu[3] *= at_degrees(-6);  // Cut off from bus 1, and fed from elsewhere.
  const State state = estimate();
  EXPECT_TRUE(has_finding(state, Subject::branch, 2, Verdict::flagged));
  EXPECT_EQ(state.buses[2].status, BusStatus::unobservable);
}

TEST(Topology, NoBusIsWrongAfterEventsThatOnlyZeroInjectionsSeeOnPublishedGrids) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  const auto expect_none_wrong = [](const char* file, std::uint64_t seed,
                                    const std::vector<std::string>& events) {
    const auto model = testing::trial_model(grid::read_case(testing::outside_data() / "grids" / file), seed);
    for (const std::string& event : events) {
      const simulation::World world = testing::world_of(model, "[[event]]\nat_s=1\n" + event, seed);
      StateEstimator estimator(model, testing::steady);
      testing::Score score;
      for (Slot slot = testing::trial_start + 58; slot < testing::trial_start + 64; ++slot) {
        const simulation::Snapshot snapshot = take_snapshot(world, slot);
        score.add(*model, snapshot, estimator.estimate(snapshot.readings));
      }
      EXPECT_EQ(score.wrong, decltype(score.wrong){}) << event;
      EXPECT_EQ(score.outside_bound + score.contested_outside, 0) << event;
    }
  };
  const std::string tap = "what='tap-move'\npercent=5\n";
  expect_none_wrong(
      "case_ACTIVSg2000.m", 3,
      {tap + "bus=7098\nto_bus=7095", tap + "bus=2128\nto_bus=2127", tap + "bus=5132\nto_bus=5131"});
  const std::string trip = "what='line-trip'\nreported=false\n";
  expect_none_wrong("case2383wp.m", 11,
                    {trip + "bus=99\nto_bus=43", trip + "bus=46\nto_bus=45", trip + "bus=1108\nto_bus=1107"});
  expect_none_wrong("case2383wp.m", 16, {"what='island'\nbus=63\nbuses=150\nhz=0.5"});
}

TEST(Topology, ASpurWithASmallLoadIsDeadThoughAFaultLoweredItsLastReading) {
  Sketch sketch({1, at_degrees(-0.2)});
  sketch.draft.network.branches[sketch.line(0, 1)].charging_pu = 0.04;
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, 0);
  solve_case(sketch);
  const auto model = grid::seal(sketch.draft);
  StateEstimator estimator(model, testing::steady);
  estimator.estimate(sketch.read(*model));
  Readings sagged = sketch.read(*model, 20ms);
  for (Complex& value : sagged.values_pu) value *= 0.4;
  estimator.estimate(sagged);
  EXPECT_TRUE(estimator.estimate(sketch.read(*model, 40ms, 0)).buses[1].dead);
}

// Both ends' voltages are measured, and their currents to bus 0. The branch between them has no meter.
TEST(Topology, AStepBackToTheCaseIsNoUnmeteredTripButOneAwayFromItIs) {
  Sketch sketch({1, at_degrees(-5), at_degrees(-10)});
  sketch.line(0, 1);
  sketch.line(0, 2);
  sketch.line(1, 2);
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, 0);
  sketch.current(0, 1);
  const std::vector<Complex> closed = sketch.voltages_pu;
  const Complex rerouted = closed[1] - closed[2];
  const std::vector<Complex> open{1, closed[1] + rerouted, closed[2] - rerouted};
  const auto is_named_after_the_step = [&](const std::vector<Complex>& in_case) {
    sketch.voltages_pu = in_case;
    solve_case(sketch);
    const auto model = grid::seal(sketch.draft);
    StateEstimator estimator(model, testing::steady);
    sketch.voltages_pu = closed;
    estimator.estimate(sketch.read(*model));
    sketch.voltages_pu = open;
    return has_finding(estimator.estimate(sketch.read(*model, 20ms)), Subject::branch, 2, Verdict::flagged);
  };
  EXPECT_TRUE(is_named_after_the_step(closed));
  EXPECT_FALSE(is_named_after_the_step(open));
}

TEST(Topology, SigmasCoverMovedTapsWhereGapsLeaveBusesToZeroInjections) {
  for (const int seed : {9, 20, 37}) {
    const grid::ModelPtr model = testing::trial_model(grid::generate_network(2000, seed), seed);
    const simulation::World world = testing::world_of(
        model, "[[event]]\nwhat='tap-move'\nat_s=2\nbranches=5\npercent=1.25\n" + std::string(swing_and_gaps),
        seed);
    const simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start + 140);
    testing::Score score;
    score.add(*model, snapshot, StateEstimator(model, testing::steady).estimate(snapshot.readings));
    EXPECT_EQ(score.wrong, decltype(score.wrong){}) << seed;
  }
}

// A small flow has gone from line 1, which would be excused, but the zero injection beyond it fails as well.
TEST(Topology, AnExcusedBranchIsDoubtedAfterAllIfATestFailsAtItsEnd) {
  Sketch sketch({1, at_degrees(-0.2), at_degrees(-0.4)});
  sketch.line(0, 1);
  sketch.line(1, 2);
  for (const int bus : {0, 2}) {
    sketch.station();
    sketch.voltage(bus);
  }
  sketch.current(2, 1);
  sketch.voltages_pu[1] = (sketch.voltages_pu[0] + sketch.voltages_pu[2]) / 2.0;
  solve_case(sketch);
  sketch.draft.network.buses[1].load_pu = 0;
  sketch.draft.network.buses[1].zero_injection = true;
  const auto model = grid::seal(sketch.draft);
  sketch.voltages_pu = {1, 1, at_degrees(-5)};
  const State state = StateEstimator(model, testing::steady).estimate(sketch.read(*model, {}, 1));
  EXPECT_TRUE(has_finding(state, Subject::branch, 1, Verdict::flagged));
  EXPECT_FALSE(error_at(state, sketch, 1) > 0.01);
}

// It parts along several unmetered branches round one bus, which only zero injections reach.
// The gap is too small for any alarm, and the line's zero current holds the two buses together.
TEST(Topology, SigmasCoverASmallGapAcrossALineThatReadsAsIfOpen) {
  Sketch sketch({1, 1});
  sketch.line(0, 1);
  for (int station = 0; station < 16; ++station) {
    sketch.station();
    sketch.voltage(0);
  }
  sketch.current(0, 0);
  sketch.station();
  sketch.voltage(1);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  Readings readings = sketch.read(*model);
  const grid::Channel& sensor = model->channels.back();
  sketch.voltages_pu[1] = readings.values_pu.back() = 1 + 4.5 * std::hypot(sensor.sigma_pu, sensor.sigma_rel);
  const State state = StateEstimator(model, testing::steady).estimate(readings);
  EXPECT_TRUE(state.findings.empty());
  EXPECT_LT(error_at(state, sketch, 1), 5 * state.buses[1].sigma_pu);
  EXPECT_LT(state.buses[0].sigma_pu, state.buses[1].sigma_pu / 2);
}

TEST(Topology, BoundsHoldWhereAnIslandPartsAmongGaps) {
  const grid::ModelPtr model =
      testing::trial_model(grid::generate_network(11'000, 1), 1, {.whole_substations = false});
  const simulation::World world = testing::world_of(
      model, "[[event]]\nwhat='island'\nat_s=2\nbuses=40\nhz=0.3\n" + std::string(swing_and_gaps));
  const simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start + 145);
  testing::Score score;
  score.add(*model, snapshot, StateEstimator(model, testing::steady).estimate(snapshot.readings));
  EXPECT_EQ(score.outside_bound + score.contested_outside, 0);
}

// Bus 1 has no load, so it lies between buses 0 and 2, or with line 1 open it is where bus 0 is. Station 2
// reports that line's breaker, and nothing else. The estimator is a fresh one for every timestamp.
class SilentBreaker : public ::testing::Test {
 protected:
  SilentBreaker() : sketch_({1, 1, at_degrees(-12)}) {
    sketch_.line(0, 1);
    sketch_.line(1, 2);
    sketch_.draft.network.buses[1] = {.number = 2, .zero_injection = true};
    sketch_.station();
    sketch_.voltage(0);
    sketch_.voltage(2);
    sketch_.station();
    sketch_.voltage(2);
    sketch_.breaker(2, 1);
    model_ = grid::seal(sketch_.draft);
  }

  State solve(Duration at, BreakerReading bit, const Remembered& remembered) {
    Readings readings = sketch_.read(*model_, at);
    readings.breakers[0] = bit;
    if (bit == BreakerReading::unknown) readings.stations[1] = {};
    const State state = *StateEstimator(model_, testing::steady).conclude(readings, &remembered);
    testing::expect_same_buses(state,
                               StateEstimator(model_, testing::steady).recompute(readings, state.findings));
    memory_.learn(*model_, Instant{at}, state.findings);
    return state;
  }
  State solve(Duration at, BreakerReading bit) {
    return solve(at, bit, memory_.recall(*model_, Instant{at}));
  }
  bool is_withheld_in_silence(Duration at) {
    return solve(at, BreakerReading::unknown).buses[1].status == BusStatus::unobservable;
  }

  Sketch sketch_;
  grid::ModelPtr model_;
  BranchMemory memory_;
};

TEST_F(SilentBreaker, IsRememberedUntilItsStationSaysOtherwise) {
  EXPECT_FALSE(is_withheld_in_silence(0s));
  EXPECT_LT(error_at(solve(1s, BreakerReading::open), sketch_, 1), 1e-6);
  solve(2s, BreakerReading::unknown, {});  // By a solver that hadn't heard.
  EXPECT_TRUE(is_withheld_in_silence(3s));
  solve(4s, BreakerReading::closed);
  solve(4020ms, BreakerReading::unknown, {.breakers = {0}});  // Likewise.
  EXPECT_FALSE(is_withheld_in_silence(4040ms));
  // Corrections go by what was so at their own time.
  EXPECT_TRUE(is_withheld_in_silence(2s));
  EXPECT_FALSE(is_withheld_in_silence(0s));
  EXPECT_FALSE(is_withheld_in_silence(6s));
}

TEST_F(SilentBreaker, IsLearntFromAnEstimateThatRemembersIt) {
  solve(1s, BreakerReading::unknown, {.breakers = {0}});
  EXPECT_TRUE(is_withheld_in_silence(2s));
}

TEST_F(SilentBreaker, IsDoubtedByASolverThatMayHaveForgottenButNotForGood) {
  EXPECT_EQ(solve(1s, BreakerReading::unknown, {.may_lack_some = true}).buses[1].status,
            BusStatus::unobservable);
  EXPECT_FALSE(is_withheld_in_silence(2s));
}

TEST_F(SilentBreaker, ContestsItsBusWhileItsLastWordIsUnreadButNotForGood) {
  const auto flags_a_balance = [](const State& state) {
    return std::ranges::count(state.findings, Subject::zero_injection, &Finding::subject) > 0;
  };
  const State unread = solve(1s, BreakerReading::unknown, {.unread = {1}});
  EXPECT_EQ(unread.buses[1].status, BusStatus::contested);
  EXPECT_TRUE(flags_a_balance(unread));
  EXPECT_FALSE(flags_a_balance(solve(2s, BreakerReading::unknown)));
}

TEST_F(SilentBreaker, OutlastsAModelChangeUnlessThatSwitchesItsBranch) {
  solve(1s, BreakerReading::open);
  auto& branches = sketch_.draft.network.branches;
  std::swap(branches[0], branches[1]);
  sketch_.draft.breakers[0].branch = 0;
  model_ = grid::seal(sketch_.draft);
  EXPECT_TRUE(is_withheld_in_silence(2s));
  branches[0].in_service = false;
  model_ = grid::seal(sketch_.draft);
  EXPECT_LT(error_at(solve(3s, BreakerReading::unknown), sketch_, 1), 1e-6);
  EXPECT_TRUE(memory_.standing().empty());
}

TEST(Topology, ATripThatOnlyAMeterSawIsKnownToAFreshSolverAndOutlastsTheMeter) {
  Sketch sketch({1, at_degrees(-2)});
  sketch.draft.network.branches[sketch.line(0, 1)].charging_pu = 0.1;
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, 0);
  const auto model = grid::seal(sketch.draft);
  StateEstimator witness(model, {});
  witness.estimate(sketch.read(*model));
  BranchMemory memory;
  memory.learn(*model, Instant{20ms}, witness.estimate(sketch.read(*model, 20ms, 0)).findings);

  const Remembered remembered = memory.recall(*model, Instant{40ms});
  StateEstimator fresh(model, {});
  for (const Duration at : {40ms, 60ms})
    EXPECT_TRUE(fresh.conclude(sketch.read(*model, at, 0), &remembered)->buses[1].dead);
  EXPECT_TRUE(
      has_finding(witness.estimate(Readings(*model, Instant{1s})), Subject::branch, 0, Verdict::flagged));
  EXPECT_FALSE(has_finding(witness.estimate(sketch.read(*model, 2s)), Subject::branch, 0, Verdict::flagged));
  EXPECT_EQ(witness.estimate(Readings(*model, Instant{3s})).findings.size(), 1U);
}

// Bus 1 has no load, and bus 2 hangs on it. The station at those two lies, and is the only one to measure the
// line from bus 1 to bus 3. If that line were open, the zero injection would give bus 2 a value.
TEST(Topology, ABranchIsNotOpenOnTheWordOfAnExcludedStation) {
  for (const bool by_bit : {false, true}) {
    SCOPED_TRACE(by_bit ? "by its bit" : "by its current");
    Sketch sketch({1, at_degrees(-2), at_degrees(-3), at_degrees(-3), at_degrees(-1)});
    sketch.draft.network.buses[1].load_pu = 0;
    sketch.draft.network.buses[1].zero_injection = true;
    std::erase_if(sketch.draft.network.generators, [](const auto& machine) { return machine.bus == 1; });
    const grid::BranchIndex feeder = sketch.line(0, 1);
    const grid::BranchIndex spur = sketch.line(1, 2);
    const grid::BranchIndex line = sketch.line(1, 3);
    const grid::BranchIndex first = sketch.line(0, 4);
    const grid::BranchIndex second = sketch.line(4, 3);
    sketch.voltages_pu[2] = 3.0 * sketch.voltages_pu[1] - sketch.voltages_pu[0] - sketch.voltages_pu[3];
    sketch.station();
    sketch.voltage(1);
    sketch.current(1, feeder);
    sketch.current(1, spur);
    if (by_bit) {
      sketch.breaker(1, line);
    } else {
      sketch.current(1, line);
    }
    sketch.station(grid::Signing::ed25519);
    sketch.voltage(0);
    sketch.current(0, feeder);
    sketch.current(0, first);
    sketch.station();
    sketch.voltage(4);
    sketch.current(4, first);
    sketch.current(4, second);
    const auto model = grid::seal(sketch.draft);

    StateEstimator estimator(model, testing::steady);
    estimator.estimate(sketch.read(*model));
    for (const Duration at : {20ms, 40ms, 60ms}) {
      Readings readings = sketch.read(*model, at, line);
      for (int channel = 0; channel < 3; ++channel) readings.values_pu[channel] *= at_degrees(10);
      std::ranges::fill(readings.breakers, BreakerReading::open);
      const State state = estimator.estimate(readings);
      ASSERT_TRUE(has_finding(state, Subject::station, 0, Verdict::excluded));
      EXPECT_TRUE(std::ranges::none_of(state.findings, [](const Finding& finding) {
        return finding.subject == Subject::branch && finding.reason != Reason::branch_in_doubt;
      }));
      EXPECT_EQ(state.buses[2].status, BusStatus::unobservable);
      testing::expect_same_buses(state,
                                 StateEstimator(model, testing::steady).recompute(readings, state.findings));
    }
  }
}

// The model has the line open. Its only meter is flagged by the test of polarity, which comes after the
// solves.
TEST(Topology, ABranchIsNotClosedOnTheWordOfAMeterThatTheLastTestsFlag) {
  Sketch sketch({1, at_degrees(-2)});
  sketch.line(0, 1);
  sketch.station(grid::Signing::ed25519);
  sketch.voltage(0);
  sketch.current(0, 0);
  const auto real = grid::seal(sketch.draft);
  sketch.draft.network.branches[0].in_service = false;
  solve_case(sketch);
  const auto model = grid::seal(sketch.draft);
  for (const auto& [degrees, reason] : {std::pair{-2, Reason::branch_closed}, {2, Reason::branch_in_doubt}}) {
    sketch.voltages_pu[1] = at_degrees(degrees);
    const Readings readings = sketch.read(*real);
    StateEstimator estimator(model, testing::steady);
    estimator.solve_ahead(readings);
    const State state = estimator.estimate(readings);
    EXPECT_EQ(std::ranges::count(state.findings, Finding{Subject::branch, 0, Verdict::flagged, reason}), 1);
    testing::expect_same_buses(state,
                               StateEstimator(model, testing::steady).recompute(readings, state.findings));
  }
}

}  // namespace
}  // namespace meridian::estimation
