// No claim rests on evidence that is about something else, or that is counted twice, or that was set aside.

#include <deque>

#include "estimation/fixtures.hpp"
#include "estimation/memory/memory.hpp"
#include "estimation/switching/yards.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {
namespace {

class PartialEvidence : public ::testing::Test {
 protected:
  static constexpr Complex impedance_pu{0.005, 0.05};  // Of Sketch's lines.

  static EstimatorOptions options() { return {.is_steady = true}; }
  static grid::BranchIndex tap_changer(testing::Sketch& sketch, grid::BusIndex from, grid::BusIndex to) {
    const grid::BranchIndex branch = sketch.line(from, to);
    sketch.draft.network.branches[branch].transformer = true;
    sketch.draft.network.branches[branch].tap_range = {0.9, 1.1};
    return branch;
  }
  static void make_empty(testing::Sketch& sketch, grid::BusIndex bus) {
    sketch.draft.network.buses[bus].load_pu = 0;
    sketch.draft.network.buses[bus].zero_injection = true;
    std::erase_if(sketch.draft.network.generators,
                  [&](const grid::Generator& one) { return one.bus == bus; });
  }
  static Readings read_with_taps_at(const testing::Sketch& sketch, grid::Model real, double tap) {
    for (grid::Branch& branch : real.network.branches) branch.tap = branch.transformer ? tap : 1;
    return sketch.read(real);
  }
  // Buses 0 to 7 are in a row, and each feeds a load's bus through a tap changer. All taps have followed a
  // sag.
  static std::pair<State, Complex> after_a_sag(bool is_read, bool share_a_bus) {
    constexpr int loads = 8;
    constexpr double tap = 0.9125;
    testing::Sketch sketch{std::vector<Complex>(2 * loads)};
    for (grid::BusIndex bus = 0; bus < loads; ++bus) {
      const grid::BusIndex feeder = share_a_bus ? 0 : bus;
      sketch.voltages_pu[bus] = std::polar(0.93, -0.01 * bus);
      sketch.voltages_pu[loads + bus] = sketch.voltages_pu[feeder] / tap - 0.1 * impedance_pu;
      sketch.station();
      sketch.voltage(loads + bus);
      sketch.current(loads + bus, tap_changer(sketch, feeder, loads + bus));
      if (bus > 0) sketch.current(bus, sketch.line(bus - 1, bus));
    }
    if (is_read) {
      sketch.station();
      sketch.voltage(0);
    }
    const grid::ModelPtr model = grid::seal(sketch.draft);
    return {StateEstimator(model, options()).estimate(read_with_taps_at(sketch, *model, tap)),
            sketch.voltages_pu[0]};
  }

  // Only the second station can contradict the last one, which is signed, and only through a zero injection.
  static testing::Sketch signed_station_behind_a_balance() {
    testing::Sketch sketch({1.04, 0, 0, 0, 0});
    for (grid::BusIndex bus = 0; const double current_pu : {0.4, 0.3, 0.3, 0.2}) {
      sketch.line(bus, bus + 1);
      sketch.voltages_pu[bus + 1] = sketch.voltages_pu[bus] - current_pu * impedance_pu;
      ++bus;
    }
    make_empty(sketch, 2);
    for (const grid::BusIndex bus : {0, 1, 4}) {
      sketch.station(bus == 4 ? grid::Signing::ed25519 : grid::Signing::none);
      if (bus > 0) sketch.current(bus, bus - 1);
      if (bus < 4) sketch.current(bus, bus);
      sketch.voltage(bus);
    }
    return sketch;
  }
};

TEST_F(PartialEvidence, ChargingIsNoFlowBesideADeadOrDetachedVoltage) {
  testing::Sketch sketch({1, 1});
  sketch.draft.network.branches[sketch.line(0, 1)].charging_pu = 0.1;
  sketch.station();
  sketch.voltage(0);
  sketch.voltage(0);
  sketch.current(0, 0);
  const Layout layout(grid::seal(sketch.draft));
  for (const Complex first_pu : {Complex{}, std::polar(1.0, 0.6)}) {
    const auto flow_of = [&](Complex current_pu) {
      return flow_at(layout, Selection(layout), std::vector<Complex>{first_pu, 1, current_pu}, 2);
    };
    EXPECT_EQ(flow_of({0, 0.1}), Flow::like_open);
    EXPECT_EQ(flow_of(0.1), Flow::flowing);
  }
}

TEST_F(PartialEvidence, AClosedBitOutweighsAGuessedTrip) {
  testing::Sketch sketch({1, 1.0 - 0.5 * impedance_pu});
  sketch.draft.network.generators.resize(1);
  sketch.draft.network.buses[1].load_pu = 0.5;
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, sketch.line(0, 1));
  sketch.breaker(0, 0);
  sketch.breaker(1, 0);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, options());
  State state;
  for (int frame = 0; frame < 60; ++frame) {
    if (frame == 30) sketch.voltages_pu[1] = 1;
    state = estimator.estimate(sketch.read(*model, frame * 20ms));
  }
  EXPECT_FALSE(state.buses[1].dead);
}

TEST_F(PartialEvidence, AnIdleLineTiesDownNoBusBehindATapChanger) {
  testing::Sketch sketch({1.04, 1.04 - 0.3 * impedance_pu, 1.01 - 0.3 * impedance_pu});
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, tap_changer(sketch, 0, 1));
  sketch.station();
  sketch.voltage(2);
  const grid::BranchIndex open = sketch.line(1, 2);
  sketch.current(2, open);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  const BusState bus = StateEstimator(model, options()).estimate(sketch.read(*model, {}, open)).buses[1];
  EXPECT_LT(std::abs(bus.voltage_pu - sketch.voltages_pu[1]), 5 * bus.sigma_pu);
}

TEST_F(PartialEvidence, ACurrentProvesOnlyItsOwnEndJoined) {
  for (const grid::BusIndex metered : {0, 1}) {
    testing::Sketch sketch({1, 1.0 + impedance_pu});
    sketch.draft.network.generators.resize(1);
    sketch.station();
    sketch.voltage(0);
    sketch.draft.channels[0].node = 2;  // On the line's side of its breaker.
    sketch.current(metered, sketch.line(0, 1));
    grid::Equipment equipment;
    equipment.substations.resize(1);
    equipment.nodes.resize(3);
    for (int at = 0; at < 3; ++at) {
      equipment.nodes[at].number = at + 1;
      equipment.nodes[at].label.id = std::to_string(at);
      equipment.nodes[at].bus = at % 2;
    }
    equipment.switches.emplace_back().to = 2;
    equipment.switches[0].closed = true;
    equipment.branches.push_back({.label = {}, .from = 2, .to = 1});
    equipment.generators.resize(1);
    sketch.draft.network.equipment = std::make_shared<grid::Equipment>(equipment);
    const grid::ModelPtr model = grid::seal(sketch.draft);
    const Layout layout(model);
    const Yards yards(layout, *model, {}, {}, false);
    EXPECT_EQ(yards.show(0, Selection(layout), sketch.read(*model).values_pu).reference == 0, metered == 0);
  }
}

TEST_F(PartialEvidence, AMovedTapFeedsNoDeadBus) {
  constexpr double tap = 0.95;
  constexpr double current_pu = 2.5;
  const Complex middle_pu = 1.04 - current_pu * impedance_pu;
  testing::Sketch sketch({1.04, middle_pu, middle_pu / tap - tap * current_pu * impedance_pu, 0});
  make_empty(sketch, 1);
  sketch.draft.network.buses[2].load_pu = current_pu;
  sketch.line(1, 3);
  sketch.station(grid::Signing::ed25519);
  sketch.voltage(0);
  sketch.current(0, sketch.line(0, 1));
  sketch.station(grid::Signing::ed25519);
  sketch.voltage(2);
  sketch.current(2, tap_changer(sketch, 1, 2));
  const grid::ModelPtr model = grid::seal(sketch.draft);
  const State state = StateEstimator(model, options()).estimate(read_with_taps_at(sketch, *model, tap));
  EXPECT_EQ(state.buses[3].status, BusStatus::contested);
  EXPECT_EQ(state.buses[2].status, BusStatus::anchored);
}

TEST_F(PartialEvidence, QuarantineClearsNoSignedStation) {
  testing::Sketch sketch = signed_station_behind_a_balance();
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, options());
  int outside = 0;
  for (int frame = 1; frame <= 20; ++frame) {
    Readings readings = sketch.read(*model, frame * 50ms);
    readings.values_pu.back() *= 0.9;
    const BusState bus = estimator.estimate(readings).buses[4];
    outside +=
        bus.status != BusStatus::contested || std::abs(bus.voltage_pu - sketch.voltages_pu[4]) > bus.bound_pu
            ? 1
            : 0;
  }
  EXPECT_EQ(outside, 0);
}

// Each frame has a new solver, which knows only the others' estimates.
TEST_F(PartialEvidence, AnOpponentsSilenceClearsNoSignedStation) {
  testing::Sketch sketch = signed_station_behind_a_balance();
  const grid::ModelPtr model = grid::seal(sketch.draft);
  Memory memory(3s);
  const auto estimate = [&](Duration time, double gain, std::optional<grid::StationIndex> silent = {}) {
    Readings readings = sketch.read(*model, time);
    readings.values_pu.back() *= gain;
    if (silent) readings.stations[*silent].unusable = Reason::no_frame;
    const Remembered remembered = memory.recall(*model, readings);
    const State state = *StateEstimator(model, options()).conclude(readings, &remembered);
    memory.learn(*model, readings.time, state.findings);
    return state.buses[4];
  };
  EXPECT_EQ(estimate(0s, 1, 1).status, BusStatus::anchored);
  EXPECT_EQ(estimate(1s, 0.9).status, BusStatus::contested);
  EXPECT_EQ(estimate(2s, 0.9, 2).status, BusStatus::unobservable);
  for (const Duration time : {3s, 4s, 30s}) {
    const BusState bus = estimate(time, 0.9, 1);
    EXPECT_EQ(bus.status, BusStatus::contested);
    EXPECT_LT(std::abs(bus.voltage_pu - sketch.voltages_pu[4]), bus.bound_pu);
  }
  EXPECT_EQ(estimate(31s, 1).status, BusStatus::anchored);
  EXPECT_EQ(estimate(32s, 1, 1).status, BusStatus::anchored);

  // A station that was silent all along was no opponent, and one that stays away clears nothing.
  EXPECT_EQ(estimate(33s, 0.9, 0).status, BusStatus::contested);
  EXPECT_EQ(estimate(34s, 1, 0).status, BusStatus::anchored);
  EXPECT_EQ(estimate(35s, 0.9).status, BusStatus::contested);
  EXPECT_EQ(estimate(96s, 1, 1).status, BusStatus::contested);
  EXPECT_EQ(estimate(99h, 0.9, 1).status, BusStatus::contested);
  EXPECT_EQ(estimate(100h, 1).status, BusStatus::anchored);
}

TEST_F(PartialEvidence, ADisputeReachesANewcomerAndEndsWithItsOpponentsReturn) {
  testing::Sketch sketch = signed_station_behind_a_balance();
  sketch.station();  // It never works, and so is no opponent.
  sketch.voltage(3);
  grid::ModelPtr model = grid::seal(sketch.draft);
  std::deque<Memory> replicas;
  const auto status_by = [&](Memory& solver, Duration time, double gain, bool is_opponent_heard) {
    Readings readings = sketch.read(*model, time);
    readings.values_pu[readings.values_pu.size() - 2] *= gain;
    readings.stations.back().unusable = Reason::no_frame;
    if (!is_opponent_heard) readings.stations[1].unusable = Reason::no_frame;
    const Remembered remembered = solver.recall(*model, readings);
    const State state = *StateEstimator(model, options()).conclude(readings, &remembered);
    for (Memory& replica : replicas) replica.learn(*model, readings.time, state.findings);
    return state.buses[4].status;
  };
  Memory& witness = replicas.emplace_back(3s);
  EXPECT_EQ(status_by(witness, 1s, 0.9, true), BusStatus::contested);
  Memory& newcomer = replicas.emplace_back(3s);
  status_by(witness, 2s, 0.9, false);
  EXPECT_EQ(status_by(newcomer, 3s, 0.9, false), BusStatus::contested);

  sketch.draft.network.buses[0].load_pu = 0.2;
  model = grid::seal(sketch.draft);
  EXPECT_EQ(status_by(witness, 4s, 0.9, false), BusStatus::contested);
  EXPECT_EQ(status_by(witness, 5s, 1, true), BusStatus::anchored);
  EXPECT_EQ(status_by(newcomer, 6s, 1, true), BusStatus::anchored);
}

TEST(StarPoint, ItsSigmaCoversAWindingsRatioWhileTheOtherWindingsSensorIsSilent) {
  constexpr grid::BusIndex high = 0, star = 1, middle = 2, low = 3;
  constexpr double ratio = 1.024;
  const Complex drop_pu = 0.1 * Complex{0.005, 0.05};
  testing::Sketch sketch({1.0 + drop_pu, 1, 1 / ratio - ratio * drop_pu, 1});
  grid::Network& network = sketch.draft.network;
  network.buses[star].base_kv = 1;
  network.buses[star].load_pu = 0;
  network.buses[star].zero_injection = true;
  std::erase_if(network.generators, [&](const grid::Generator& one) { return one.bus == star; });
  for (const grid::BusIndex bus : {high, middle, low}) {
    const grid::BranchIndex winding = sketch.line(star, bus);
    sketch.make_fixed_transformer(winding);
    sketch.station();
    sketch.voltage(bus);
    if (bus != low) sketch.current(bus, winding);
  }
  network.branches[0].tap_range = {0.9, 1.1};
  const grid::ModelPtr model = grid::seal(sketch.draft);
  grid::Model real = *model;
  real.network.branches[1].tap = ratio;
  Readings readings = sketch.read(real);
  readings.stations.back().unusable = Reason::no_frame;
  const BusState untested = StateEstimator(model, {}).estimate(readings).buses[star];
  EXPECT_LT(std::abs(untested.voltage_pu - 1.0), 5 * untested.sigma_pu);

  sketch.voltages_pu[middle] = 1.0 - drop_pu;
  EXPECT_LT(StateEstimator(model, {}).estimate(sketch.read(*model)).buses[star].sigma_pu, 0.004);
}

TEST_F(PartialEvidence, TapsThatMoveTogetherNarrowNoSigma) {
  for (const bool share_a_bus : {true, false}) {
    const auto [state, truth_pu] = after_a_sag(false, share_a_bus);
    EXPECT_LT(std::abs(state.buses[0].voltage_pu - truth_pu), 5 * state.buses[0].sigma_pu) << share_a_bus;
  }
}

TEST_F(PartialEvidence, TapsThatMoveTogetherOutvoteNoReading) {
  for (const bool share_a_bus : {true, false}) {
    const auto [state, truth_pu] = after_a_sag(true, share_a_bus);
    EXPECT_EQ(std::ranges::count(state.findings, Verdict::excluded, &Finding::verdict), 0);
    EXPECT_LT(std::abs(state.buses[0].voltage_pu - truth_pu), 0.01) << share_a_bus;
  }
}

}  // namespace
}  // namespace meridian::estimation
