#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

using testing::Sketch;

// A second of these readings, and then the state that the next ones get.
State after_calm(StateEstimator& estimator, Readings calm, Readings next) {
  for (calm.time = {}; calm.time < Instant{1s}; calm.time += 50ms) {
    EXPECT_TRUE(estimator.estimate(calm).findings.empty());
  }
  next.time = calm.time;
  return estimator.estimate(next);
}

TEST(CutOff, APlantThatIsIdleInTheCaseIsMissedWhenItsFlowStops) {
  Sketch sketch({1.0, std::polar(1.0, 0.07)});
  for (grid::Bus& bus : sketch.draft.network.buses) bus.load_pu = 0;
  sketch.draft.network.generators[1] = {.bus = 1, .power_max_pu = 2};
  const grid::BranchIndex line = sketch.line(0, 1);
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, line);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, {});
  const State state = after_calm(estimator, sketch.read(*model), sketch.read(*model, {}, line));
  EXPECT_EQ(state.buses[1].status, BusStatus::unobservable);

  // So it is by a solver that didn't see that, such as a correction's.
  const Remembered remembered{.branches = {line}, .opened = {line}};
  StateEstimator other(model, {});
  EXPECT_EQ(other.conclude(sketch.read(*model, 2s, line), &remembered)->buses[1].status,
            BusStatus::unobservable);
}

// For a new solver, of the last bus of a chain that is too long to count as a pocket. Its line is idle in
// the case, and reads as nothing.
constexpr grid::BranchIndex idle_line = 78;
BusStatus status_behind_an_idle_line(const Remembered& remembered, bool has_plant = false) {
  Sketch sketch(std::vector<Complex>(80, 1.0));
  for (grid::BusIndex bus = 1; bus < 80; ++bus) sketch.line(bus - 1, bus);
  sketch.draft.network.generators.resize(1);
  if (has_plant) sketch.draft.network.generators.push_back({.bus = 79, .power_max_pu = 2});
  for (grid::Bus& bus : sketch.draft.network.buses) bus.load_pu = 0;
  sketch.station();
  sketch.voltage(78);
  sketch.current(78, idle_line);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, {});
  const auto status_at = [&](Duration time) {
    return estimator.conclude(sketch.read(*model, time, idle_line), &remembered)->buses[79].status;
  };
  const BusStatus first = status_at(2s);
  for (Duration time = 2100ms; time < 3s; time += 100ms) EXPECT_EQ(status_at(time), first);
  return first;
}

TEST(CutOff, ALoadThatIsIdleInTheCaseStaysOutForASolverThatDidNotSeeItTrip) {
  const std::vector line{idle_line};
  EXPECT_EQ(status_behind_an_idle_line({.branches = line, .opened = line}), BusStatus::unobservable);
}

// Another's doubt may have come from a trip beside the line, and must end with that.
TEST(CutOff, ABusBehindAnIdleLineIsContestedWhetherOrNotItWasDoubted) {
  for (const bool has_plant : {false, true}) {
    EXPECT_EQ(status_behind_an_idle_line({}, has_plant), BusStatus::contested);
    EXPECT_EQ(status_behind_an_idle_line({.branches = {idle_line}}, has_plant), BusStatus::contested);
  }
}

TEST(CutOff, AStationWithOnlyBreakerBitsIsNamedWhenItsFrameIsMissingOrUnfit) {
  Sketch sketch({1.0, std::polar(1.0, -0.07)});
  const grid::BranchIndex line = sketch.line(0, 1);
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, line);
  sketch.station();
  sketch.breaker(1, line);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  Readings readings = sketch.read(*model);
  EXPECT_TRUE(StateEstimator(model, {}).estimate(readings).findings.empty());
  for (const Finding& expected : {Finding{Subject::station, 1, Verdict::missing, Reason::no_frame},
                                  Finding{Subject::station, 1, Verdict::excluded, Reason::bad_signature}}) {
    readings.stations[1].unusable = expected.reason;
    EXPECT_EQ(std::ranges::count(StateEstimator(model, {}).estimate(readings).findings, expected), 1);
  }
}

// Bus 0 is the plant, 1 is its empty switchyard, and 2 begins a long chain that nothing else sees.
TEST(CutOff, APlantsSwitchyardGivesTheGridNoValueOnceItsLineCarriesNothing) {
  std::vector<Complex> voltages_pu(80, std::polar(1.0, -0.2));
  voltages_pu[0] = 1;
  voltages_pu[1] = (voltages_pu[0] + voltages_pu[2]) / 2.0;
  Sketch sketch(voltages_pu);
  for (grid::BusIndex bus = 1; bus < std::ssize(voltages_pu); ++bus) sketch.line(bus - 1, bus);
  sketch.draft.network.buses[1].load_pu = 0;
  sketch.draft.network.buses[1].zero_injection = true;
  sketch.draft.network.generators.erase(sketch.draft.network.generators.begin() + 1);
  sketch.station();
  sketch.voltage(1);
  sketch.current(1, 0);
  sketch.current(1, 1);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  const Readings calm = sketch.read(*model);
  sketch.voltages_pu[0] = sketch.voltages_pu[1] = std::polar(1.0, 0.5);
  StateEstimator estimator(model, {});
  EXPECT_EQ(after_calm(estimator, calm, sketch.read(*model, {}, 1)).buses[2].status, BusStatus::unobservable);
}

TEST(CutOff, ADeadStationGivesItsLiveNeighbourNoValue) {
  Sketch sketch({1.0, 0.0});
  const grid::BranchIndex line = sketch.line(0, 1);
  sketch.station();
  sketch.voltage(1);
  sketch.current(1, line);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  const State state = StateEstimator(model, {}).estimate(sketch.read(*model, {}, line));
  EXPECT_EQ(state.buses[0].status, BusStatus::unobservable);
  EXPECT_FALSE(state.buses[0].dead);
}

TEST(CutOff, AnIdleSpursLooseBoundReachesToNothing) {
  for (const bool is_idle : {true, false}) {
    Sketch sketch({1.0, is_idle ? 1.0 : 0.995});
    sketch.draft.network.generators.resize(1);
    const grid::BranchIndex line = sketch.line(0, 1);
    sketch.station(grid::Signing::ed25519);
    sketch.voltage(0);
    sketch.station();
    sketch.voltage(0);
    sketch.current(0, line);
    const grid::ModelPtr model = grid::seal(sketch.draft);
    const BusState spur = StateEstimator(model, {}).estimate(sketch.read(*model)).buses[1];
    EXPECT_EQ(spur.status, is_idle ? BusStatus::contested : BusStatus::unchecked);
    EXPECT_EQ(spur.loose_bound_pu >= std::abs(spur.voltage_pu), is_idle);
  }
}

// Its line is in no equation, and the loads at its ends are not known.
TEST(CutOff, ALineWithNoMeterIsNamedWhileItsEndsSlip) {
  Sketch sketch({1.0, 1.0, 1.0});
  const grid::BranchIndex line = sketch.line(0, 1);
  sketch.line(1, 2);
  for (const grid::BusIndex bus : {0, 1}) {
    sketch.station();
    sketch.voltage(bus);
  }
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, {});
  const auto is_named = [&](Duration at, double angle_deg) {
    sketch.voltages_pu[1] = std::polar(1.0, to_radians(angle_deg));
    return testing::has_finding(estimator.estimate(sketch.read(*model, at)), Subject::branch, line,
                                Verdict::flagged);
  };
  for (Duration at{}; at < 8s; at += 100ms) EXPECT_EQ(is_named(at, 108 * to_seconds(at)), at > 500ms);
  for (Duration at = 8s; at < 19s; at += 100ms) is_named(at, 0);
  EXPECT_FALSE(is_named(19s, 0));
  // At 0.01 Hz, the ends stay within 60° of each other for half a minute of each turn.
  for (Duration at{}; at < 150s; at += 1s) EXPECT_EQ(is_named(20s + at, 3.6 * to_seconds(at)), at > 16s);
}

TEST(CutOff, ABusIsNotDeadIfItsPlantMayHaveBeenStarted) {
  for (const double rating_pu : {0.0, 2.0}) {
    Sketch sketch({1.0, 0.96});
    sketch.draft.network.generators[1].power_max_pu = rating_pu;
    const grid::BranchIndex line = sketch.line(0, 1);
    sketch.station();
    sketch.voltage(0);
    sketch.breaker(0, line);
    const grid::ModelPtr model = grid::seal(sketch.draft);
    Readings readings = sketch.read(*model);
    readings.breakers[0] = BreakerReading::open;
    EXPECT_EQ(StateEstimator(model, {}).estimate(readings).buses[1].dead, rating_pu == 0);
  }
}

}  // namespace
}  // namespace meridian::estimation
