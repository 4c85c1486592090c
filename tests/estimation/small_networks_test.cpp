#include "estimation/fixtures.hpp"
#include "estimation/memory/frozen_memory.hpp"

namespace meridian::estimation {
namespace {

using testing::has_finding;
using testing::Sketch;
constexpr auto signing = grid::Signing::ed25519;

std::vector<Complex> sloping(int buses) {
  std::vector<Complex> voltages(buses);
  for (int bus = 0; bus < buses; ++bus) voltages[bus] = std::polar(1 - 0.004 * bus, -0.03 * bus);
  return voltages;
}

TEST(SmallNetwork, AVoltageDoesNotLinkBuses) {
  Sketch sketch(sloping(4));
  for (int bus = 0; bus < 3; ++bus) sketch.line(bus, bus + 1);
  sketch.station();
  sketch.voltage(0);
  sketch.voltage(1);
  sketch.current(2, 2);
  const auto model = grid::seal(sketch.draft);
  const State state = StateEstimator(model, testing::steady).estimate(sketch.read(*model));
  EXPECT_NEAR(std::abs(state.buses[1].voltage_pu - sketch.voltages_pu[1]), 0, 1e-9);
  for (const int bus : {2, 3}) {
    EXPECT_EQ(state.buses[bus].status, BusStatus::unobservable);
    EXPECT_FALSE(state.buses[bus].dead);
    EXPECT_TRUE(std::isnan(state.buses[bus].voltage_pu.real()));
  }
}

TEST(SmallNetwork, TheFeederOfAGeneratorThatIsOffRaisesNoFinding) {
  Sketch sketch({1, 0.0005, 0.0005});
  sketch.line(0, 1);
  sketch.line(1, 2);
  grid::Network& network = sketch.draft.network;
  network.branches[0].in_service = false;
  network.branches[1] = {.from = 1, .to = 2, .circuit = "generator", .impedance_pu = {0, 1e-5}};
  network.buses[1].zero_injection = true;
  network.generators = {{.bus = 0}, {.bus = 2, .power_max_pu = 1, .in_service = false}};
  sketch.station();
  sketch.voltage(0);
  sketch.voltage(1);
  sketch.current(1, 1);
  const auto model = grid::seal(sketch.draft);
  EXPECT_TRUE(StateEstimator(model, testing::steady).estimate(sketch.read(*model)).findings.empty());
}

TEST(SmallNetwork, WithNoReadingsEverythingIsMissingAndUnobservable) {
  const auto& model = testing::trial_grid();
  const State state = StateEstimator(model, testing::steady).estimate(Readings(*model));
  EXPECT_EQ(std::ranges::count(state.buses, BusStatus::unobservable, &BusState::status),
            std::ssize(state.buses));
  EXPECT_EQ(state.findings.size(), model->stations.size());
}

// Its zero injection holds as well if the line is open and the bus is dead.
TEST(SmallNetwork, AShuntAtTheEndOfAnUnmeteredLineIsNotAnchored) {
  Sketch sketch(sloping(2));
  sketch.line(0, 1);
  sketch.draft.network.buses[1] = {.number = 2, .shunt_pu = {0, 0.5}, .zero_injection = true};
  sketch.station(signing);
  sketch.voltage(0);
  const auto model = grid::seal(sketch.draft);
  const State state = StateEstimator(model, testing::steady).estimate(sketch.read(*model));
  EXPECT_EQ(state.buses[1].status, BusStatus::contested);
}

// If the short line opens, the bus between goes from one end's voltage to the other's, and no reading shows
// it.
TEST(SmallNetwork, ABusBetweenAShortAndALongUnmeteredLineKeepsItsBoundIfTheShortOneOpens) {
  Sketch sketch({1, std::polar(1.0, -0.1), std::polar(1.0, -0.1)});
  sketch.line(0, 1);
  sketch.line(1, 2);
  sketch.draft.network.branches[0].impedance_pu /= 10;
  sketch.draft.network.buses[1] = {.number = 2, .zero_injection = true};
  sketch.station(signing);
  sketch.voltage(0);
  sketch.voltage(2);
  const auto model = grid::seal(sketch.draft);
  const BusState bus = StateEstimator(model, testing::steady).estimate(sketch.read(*model)).buses[1];
  ASSERT_GT(std::abs(bus.voltage_pu - sketch.voltages_pu[1]), 0.05);
  EXPECT_FALSE(std::abs(bus.voltage_pu - sketch.voltages_pu[1]) > bus.bound_pu);
}

// A signed station at bus 0 sees bus 1 across line 0. Bus 1 is also fed from bus 2.
class Triangle : public ::testing::Test {
 protected:
  Triangle() : sketch_(sloping(3)) {
    sketch_.line(0, 1);
    sketch_.line(0, 2);
    sketch_.line(1, 2);
    sketch_.station(signing);
    sketch_.voltage(0);
    sketch_.current(0, 0);
    sketch_.current(0, 1);
    sketch_.station();
    sketch_.voltage(1);
    sketch_.current(1, 2);
    sketch_.breaker(1, 0);
    model_ = grid::seal(sketch_.draft);
  }

  // No short circuit can hide along that, so the signed station anchors bus 1 by itself.
  void make_the_first_branch_a_transformer() {
    sketch_.make_fixed_transformer(0);
    model_ = grid::seal(sketch_.draft);
  }

  Sketch sketch_;
  grid::ModelPtr model_;
};

TEST_F(Triangle, AnOpenBranchCarriesNoAnchorAndIsNamed) {
  make_the_first_branch_a_transformer();
  StateEstimator estimator(model_, testing::steady);
  EXPECT_EQ(estimator.estimate(sketch_.read(*model_)).buses[1].status, BusStatus::anchored);
  const State state = estimator.estimate(sketch_.read(*model_, 1s, 0));
  EXPECT_EQ(state.buses[1].status, BusStatus::unchecked);
  EXPECT_NEAR(std::abs(state.buses[1].voltage_pu - sketch_.voltages_pu[1]), 0, 1e-9);
  EXPECT_TRUE(has_finding(state, Subject::branch, 0, Verdict::flagged));
}

TEST_F(Triangle, AnUnsignedBitDoesNotOpenABranchThatSignedDataShowsClosed) {
  make_the_first_branch_a_transformer();
  Readings readings = sketch_.read(*model_);
  readings.breakers[0] = BreakerReading::open;
  const State state = StateEstimator(model_, testing::steady).estimate(readings);
  EXPECT_EQ(state.buses[1].status, BusStatus::anchored);
  EXPECT_EQ(state.findings,
            (std::vector<Finding>{{Subject::breaker, 0, Verdict::excluded, Reason::current_flows}}));
}

TEST_F(Triangle, ALoneSignedStationThatAllContradictKeepsItsValueButIsContested) {
  Readings readings = sketch_.read(*model_);
  for (int channel = 0; channel < 3; ++channel) readings.values_pu[channel] *= std::polar(1.0, to_radians(3));
  const State state = StateEstimator(model_, testing::steady).estimate(readings);
  EXPECT_TRUE(has_finding(state, Subject::station, 0, Verdict::flagged));
  EXPECT_EQ(state.buses[0].status, BusStatus::contested);
  EXPECT_NEAR(std::abs(state.buses[0].voltage_pu - readings.values_pu[0]), 0, 1e-9);
  EXPECT_GT(state.buses[0].bound_pu, 0);
}

TEST_F(Triangle, ARefusedForgeryDoesNotCountAgainstTheGenuineFrame) {
  Readings readings = sketch_.read(*model_);
  readings.remarks.push_back({Subject::station, 0, Verdict::flagged, Reason::bad_signature});
  const State state = StateEstimator(model_, testing::steady).estimate(readings);
  EXPECT_EQ(state.findings, readings.remarks);
  EXPECT_EQ(state.buses[0].status, BusStatus::anchored);
}

TEST_F(Triangle, NeighboursSettleCopiesThatDiffer) {
  Readings readings = sketch_.read(*model_);
  readings.stations[1].via = 7;
  readings.rivals.push_back({1, 8, {readings.values_pu[3], readings.values_pu[4]}});
  for (const int channel : {3, 4}) readings.values_pu[channel] *= std::polar(1.0, to_radians(3));
  const State state = StateEstimator(model_, testing::steady).estimate(readings);
  EXPECT_TRUE(has_finding(state, Subject::station, 1, Verdict::flagged));
  EXPECT_TRUE(has_finding(state, Subject::concentrator, 7, Verdict::flagged));
  EXPECT_FALSE(has_finding(state, Subject::concentrator, 8, Verdict::flagged));
  EXPECT_NEAR(std::abs(state.buses[1].voltage_pu - sketch_.voltages_pu[1]), 0, 1e-9);
}

// The neighbours' second copies are late, so all that is known of them comes through the liar.
TEST_F(Triangle, NoConcentratorIsAccusedOnItsOpponentsWord) {
  sketch_.draft.stations[0].signing = grid::Signing::none;
  model_ = grid::seal(sketch_.draft);
  Readings readings = sketch_.read(*model_);
  readings.rivals.push_back({1, 8, {readings.values_pu[3], readings.values_pu[4]}});
  for (StationReading& station : readings.stations) station.via = 7;
  for (Complex& value : readings.values_pu) value *= std::polar(1.0, to_radians(3));
  const State state = StateEstimator(model_, {}).estimate(readings);
  for (const Finding& finding : {Finding{Subject::station, 1, Verdict::excluded, Reason::copies_differ},
                                 {Subject::concentrator, 7, Verdict::flagged, Reason::copies_differ},
                                 {Subject::concentrator, 8, Verdict::flagged, Reason::copies_differ}})
    EXPECT_EQ(std::ranges::count(state.findings, finding), 1);
  EXPECT_EQ(std::ranges::count(state.findings, Reason::concentrator_disagrees, &Finding::reason), 0);
}

TEST_F(Triangle, TheCopyThatIsSettledForBringsItsOwnBits) {
  const grid::StationIndex station = model_->breakers[0].station;
  const auto first = std::next(model_->stations.begin(), station)->first_channel;
  for (const bool honest_came_first : {false, true}) {
    Readings readings = sketch_.read(*model_);
    const auto values = std::span(readings.values_pu).subspan(first, model_->stations[station].channel_count);
    RivalCopy& rival = readings.rivals.emplace_back(RivalCopy{station, 8, {values.begin(), values.end()}});
    for (Complex& value : honest_came_first ? std::span(rival.values_pu) : values)
      value *= std::polar(1.0, to_radians(3));
    readings.breakers[0] = honest_came_first ? BreakerReading::open : BreakerReading::closed;
    rival.breakers = {{0, honest_came_first ? BreakerReading::closed : BreakerReading::open}};
    EXPECT_TRUE(has_finding(StateEstimator(model_, testing::steady).estimate(readings), Subject::breaker, 0,
                            Verdict::excluded));
  }
}

TEST_F(Triangle, AFrozenReadingStaysFlaggedForASolverThatHasNotWatchedIt) {
  StateEstimator live(model_, {});
  FrozenMemory memory;
  const auto solve = [&](StateEstimator& estimator, Duration at, bool is_frozen) {
    Readings readings = sketch_.read(*model_, at);
    const Complex stuck_pu = readings.values_pu[3];
    for (Complex& value : readings.values_pu) value *= 1 + 1e-6 * to_seconds(at);
    if (is_frozen) readings.values_pu[3] = stuck_pu;
    const Remembered remembered{.frozen = memory.recall(*model_, readings.time)};
    const StatePtr state = estimator.conclude(readings, &remembered);
    memory.learn(*model_, readings.time, state->findings);
    return has_finding(*state, Subject::channel, 3, Verdict::flagged);
  };
  for (Duration at = 100ms; at <= 2s; at += 100ms) EXPECT_EQ(solve(live, at, true), at >= 400ms);
  StateEstimator corrections(model_, {});
  EXPECT_TRUE(solve(corrections, 1500ms, true));
  StateEstimator next_model(model_, {});
  EXPECT_TRUE(solve(next_model, 2100ms, true));
  EXPECT_TRUE(solve(next_model, 2200ms, true));
  EXPECT_FALSE(solve(next_model, 2300ms, false));
  EXPECT_TRUE(solve(corrections, 2200ms, true));
  EXPECT_FALSE(solve(corrections, 3s, false));

  // At one frame a second, no solver has read it a moment ago.
  StateEstimator slow(model_, {});
  for (Duration at = 10s; at < 16s; at += 1s) EXPECT_EQ(solve(slow, at, at < 13s), at > 10s && at < 13s);
}

TEST_F(Triangle, NeitherCopyIsUsedIfNothingTellsThemApart) {
  Readings readings = sketch_.read(*model_);
  readings.rivals.push_back({1, 8, {readings.values_pu[3] * 1.0001, readings.values_pu[4]}});
  EXPECT_TRUE(has_finding(StateEstimator(model_, testing::steady).estimate(readings), Subject::station, 1,
                          Verdict::excluded));
}

TEST(SmallNetwork, SignedStationsOutvoteOneOfTheirOwn) {
  Sketch sketch(sloping(3));
  for (int bus = 0; bus < 3; ++bus) sketch.line(bus, (bus + 1) % 3);
  for (int bus = 0; bus < 3; ++bus) {
    sketch.station(signing);
    sketch.voltage(bus);
    sketch.current(bus, bus);
    sketch.current(bus, (bus + 2) % 3);
  }
  const auto model = grid::seal(sketch.draft);
  Readings readings = sketch.read(*model);
  for (const int channel : {3, 4, 5}) readings.values_pu[channel] *= std::polar(1.0, to_radians(3));
  const State state = StateEstimator(model, testing::steady).estimate(readings);
  EXPECT_EQ(state.findings,
            (std::vector<Finding>{{Subject::station, 1, Verdict::excluded, Reason::outvoted_by_signed}}));
  EXPECT_EQ(state.buses[1].status, BusStatus::anchored);
  EXPECT_NEAR(std::abs(state.buses[1].voltage_pu - sketch.voltages_pu[1]), 0, 1e-9);
}

TEST(SmallNetwork, WithNoSignedStationTheLargerSideStaysFlagged) {
  Sketch sketch(sloping(5));
  for (int bus = 0; bus < 4; ++bus) sketch.line(bus, bus + 1);
  for (int bus = 0; bus < 5; ++bus) {
    sketch.station();
    sketch.voltage(bus);
    sketch.current(bus, std::min(bus, 3));
  }
  const auto model = grid::seal(sketch.draft);
  Readings readings = sketch.read(*model);
  for (int channel = 6; channel < 10; ++channel)
    readings.values_pu[channel] *= std::polar(1.0, to_radians(5));
  const State state = StateEstimator(model, testing::steady).estimate(readings);
  for (int station = 0; station < 5; ++station) {
    EXPECT_TRUE(
        has_finding(state, Subject::station, station, station < 3 ? Verdict::flagged : Verdict::excluded))
        << station;
  }
  EXPECT_EQ(state.buses[0].status, BusStatus::contested);
}

TEST(SmallNetwork, ABusBehindAnOpenBreakerIsDeadUntilItsStationFallsSilent) {
  Sketch sketch(sloping(2));
  sketch.line(0, 1);
  sketch.station();
  sketch.voltage(0);
  sketch.breaker(0, 0);
  const auto model = grid::seal(sketch.draft);
  StateEstimator estimator(model, testing::steady);
  Readings readings = sketch.read(*model);
  readings.breakers[0] = BreakerReading::open;
  EXPECT_TRUE(estimator.estimate(readings).buses[1].dead);

  const State silent = estimator.estimate(Readings(*model, Instant{1s}));
  EXPECT_FALSE(silent.buses[1].dead);
  EXPECT_EQ(silent.findings.back(),
            (Finding{Subject::breaker, 0, Verdict::missing, Reason::branch_in_doubt}));
  EXPECT_TRUE(has_finding(silent, Subject::branch, 0, Verdict::flagged));
  EXPECT_TRUE(estimator.estimate(sketch.read(*model, 2s)).findings.empty());
}

// One station sees bus 1 across the only line to it, so no residual can show that the line has opened.
class Spur : public ::testing::Test {
 protected:
  Spur() : sketch_(sloping(2)) {
    sketch_.line(0, 1);
    sketch_.station();
    sketch_.voltage(0);
    sketch_.current(0, 0);
  }

  // Some seconds later, when the jump itself is no longer flagged.
  State after_losing_the_flow(int steps) {
    const auto model = grid::seal(sketch_.draft);
    StateEstimator estimator(model, testing::steady);
    State state;
    for (int step = 0; step < 200; ++step) {
      Readings readings = sketch_.read(*model, step * 20ms);
      readings.values_pu[1] *= std::max(0.0, 1 - static_cast<double>(step) / steps);
      state = estimator.estimate(readings);
    }
    return state;
  }

  Sketch sketch_;
};

TEST_F(Spur, ALoadThatVanishesAtOnceIsCutOffIfTheChargingGoesToo) {
  sketch_.draft.network.branches[0].charging_pu = 0.1;
  const State state = after_losing_the_flow(1);
  EXPECT_EQ(state.findings.front(), (Finding{Subject::branch, 0, Verdict::flagged, Reason::branch_open}));
  EXPECT_TRUE(state.buses[1].dead);
}

TEST_F(Spur, ALoadMayHaveBeenSwitchedOffInPlaceOfItsLine) {
  const State state = after_losing_the_flow(1);
  EXPECT_EQ(state.findings.front(), (Finding{Subject::branch, 0, Verdict::flagged, Reason::branch_in_doubt}));
  EXPECT_EQ(state.buses[1].status, BusStatus::unobservable);
  EXPECT_FALSE(state.buses[1].dead);
}

TEST_F(Spur, AFlowThatFadesIsNoTrip) { EXPECT_TRUE(after_losing_the_flow(20).findings.empty()); }

TEST_F(Spur, AGeneratorMayHaveTrippedInPlaceOfItsLine) {
  sketch_.draft.network.generators.push_back({.bus = 1});
  const State state = after_losing_the_flow(1);
  EXPECT_EQ(state.findings,
            (std::vector<Finding>{{Subject::branch, 0, Verdict::flagged, Reason::branch_in_doubt},
                                  {Subject::channel, 1, Verdict::excluded, Reason::branch_in_doubt}}));
  EXPECT_EQ(state.buses[1].status, BusStatus::unobservable);
  EXPECT_FALSE(state.buses[1].dead);
}

TEST(SmallNetwork, ABusIsNotCheckedIfOneConcentratorCarriesAllItsWitnesses) {
  Sketch sketch(sloping(2));
  sketch.line(0, 1);
  for (int bus = 0; bus < 2; ++bus) {
    sketch.station();
    sketch.voltage(bus);
    sketch.current(bus, 0);
  }
  const auto model = grid::seal(sketch.draft);
  StateEstimator estimator(model, testing::steady);
  Readings readings = sketch.read(*model);
  readings.stations[0].via = readings.stations[1].via = 3;
  EXPECT_EQ(estimator.estimate(readings).buses[0].status, BusStatus::unchecked);
  readings.stations[1].also_via = 4;
  EXPECT_EQ(estimator.estimate(readings).buses[0].status, BusStatus::checked);
}

}  // namespace
}  // namespace meridian::estimation
