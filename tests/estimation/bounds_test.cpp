#include "estimation/fixtures.hpp"
#include "estimation/memory/nearby_frames.hpp"
#include "estimation/moved_controls.hpp"
#include "grid/topology.hpp"
#include "support/known.hpp"

namespace meridian::estimation {
namespace {

using testing::EventGrid;
using testing::GridEvent;

using Events = std::vector<GridEvent>;

Events every_switching(const grid::Network& network) {
  Events events;
  for (grid::BranchIndex branch = 0; branch < std::ssize(network.branches); ++branch)
    events.push_back({fmt::format("branch {} switched", branch), {branch}});
  return events;
}

Events every_cleared_bus(const grid::Network& network) {
  const grid::Topology topology(network);
  Events events;
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    GridEvent& event = events.emplace_back(fmt::format("bus {} cleared", bus));
    for (const grid::BranchEnd& end : topology.ends_at(bus)) {
      if (network.branches[end.branch].in_service) event.switched.push_back(end.branch);
    }
  }
  return events;
}

Events every_short_circuit(const grid::Network& network) {
  Events events;
  for (const double resistance_pu : {0.002, 0.05, 0.3}) {
    for (grid::BranchIndex line = 0; line < std::ssize(network.branches); ++line) {
      if (network.branches[line].transformer || !network.branches[line].in_service) continue;
      for (const double along : {0.1, 0.5, 0.9}) {
        events.push_back({.name = fmt::format("line {} at {} through {} pu", line, along, resistance_pu),
                          .faulted_line = line,
                          .along = along,
                          .resistance_pu = resistance_pu});
      }
    }
    for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
      events.push_back({.name = fmt::format("bus {} through {} pu", bus, resistance_pu),
                        .faulted_bus = bus,
                        .resistance_pu = resistance_pu});
    }
  }
  return events;
}

Events every_half_cleared_line(const grid::Network& network) {
  Events events;
  for (GridEvent event : every_short_circuit(network)) {
    if (event.along != 0.5) continue;
    for (const grid::End end : {grid::End::from, grid::End::to}) {
      event.cleared_end = end;
      events.push_back(event);
    }
  }
  return events;
}

// The line is closed first if the model has it open. Then one end loses its other branches, one by one.
Events every_short_circuit_after_switching(const grid::Network& network) {
  const grid::Topology topology(network);
  Events events;
  for (grid::BranchIndex line = 0; line < std::ssize(network.branches); ++line) {
    const grid::Branch& branch = network.branches[line];
    if (branch.transformer) continue;
    for (const auto& [bus, along] : {std::pair{branch.from, 0.1}, {branch.to, 0.9}}) {
      GridEvent event{.faulted_line = line, .along = along, .resistance_pu = 0.3};
      const auto add = [&] {
        event.name = fmt::format("line {} at {} after {} switchings", line, along, event.switched.size());
        events.push_back(event);
      };
      if (!branch.in_service) {
        event.switched.push_back(line);
        add();
      }
      for (const grid::BranchEnd& end : topology.ends_at(bus)) {
        if (end.branch == line || !network.branches[end.branch].in_service) continue;
        event.switched.push_back(end.branch);
        add();
      }
    }
  }
  return events;
}

void solve_case(grid::Network& network) {
  const grid::PowerFlowResult flow = grid::PowerFlow().solve(network);
  ASSERT_TRUE(flow.converged);
  for (std::size_t bus = 0; bus < network.buses.size(); ++bus)
    network.buses[bus].voltage_pu = flow.voltages_pu[bus];
}

// Takes every so-manieth branch out of service, where the grid stays whole and has a power flow without it.
void open_some(grid::Network& network, int every) {
  for (grid::BranchIndex branch = 0; branch < std::ssize(network.branches); branch += every) {
    network.branches[branch].in_service = false;
    if (std::ranges::max(grid::find_islands(network)) > 0 || !grid::PowerFlow().solve(network).converged)
      network.branches[branch].in_service = true;
  }
  solve_case(network);
}

struct Layouts {
  std::uint64_t seed;
  bool whole_substations;
  double signed_share = 0.3;
  int anchored_min = 20;  // In calm, so that there are bounds to break.
  bool controls_move = false;

  friend void PrintTo(const Layouts& layout, std::ostream* out) { *out << layout.seed; }
};

// Today's loads and machines are not the case's, and no breaker reports anything.
class Bounds : public ::testing::TestWithParam<Layouts> {
 protected:
  static constexpr int buses = 100;

  static grid::ModelPtr model_of(const grid::Network& network) {
    const grid::ModelPtr model = testing::trial_model(network, GetParam().seed,
                                                      {.signed_share = GetParam().signed_share,
                                                       .breaker_share = 0,
                                                       .whole_substations = GetParam().whole_substations});
    return GetParam().controls_move ? model : testing::with_fixed_controls(*model);
  }

  void hold_through(grid::Network network, Events (*events_of)(const grid::Network&)) {
    for (grid::Bus& bus : network.buses) bus.zero_injection_confirmed = bus.zero_injection;
    const grid::ModelPtr model = model_of(network);
    if (GetParam().controls_move) network = testing::with_moved_controls(*model, {.tap = 0.07}, random_);
    for (grid::Bus& bus : network.buses) bus.load_pu *= between(0.6, 1.2);
    const EventGrid today(
        network, [&] { return weak_share_ > 0 && between(0, 1) < weak_share_ ? 100 : between(0.18, 0.35); });
    StateEstimator estimator(model, {.is_steady = true});
    const State calm = estimator.estimate(read_truth(*model, today.after({}), random_));
    EXPECT_GE(std::ranges::count(calm.buses, BusStatus::anchored, &BusState::status),
              GetParam().anchored_min);

    for (const GridEvent& event : events_of(network)) {
      const EventGrid::Truth truth = today.after(event);
      for (const double absent_share : {0.0, 0.4, 1.0}) {
        Readings readings = read_truth(*model, truth, random_);
        for (std::size_t station = 0; station < model->stations.size(); ++station) {
          if (!model->stations[station].is_signed() && between(0, 1) < absent_share)
            readings.stations[station].unusable = Reason::no_frame;
        }
        SCOPED_TRACE(fmt::format("{}, with {} of the unsigned stations absent", event.name, absent_share));
        expect_true_claims(estimator.estimate(readings), truth);
      }
    }
  }

  // Each frame is a mean of the calm grid and the event. A value may be of that mean, or of the frame's
  // instant.
  int count_broken_in_straddling_frames(const grid::Network& network, const Events& events, bool saw_calm) {
    const grid::ModelPtr model = model_of(network);
    const EventGrid today(network, [] { return 0.25; });
    const EventGrid::Truth before = today.after({});
    NearbyFrames frames(2s);
    const auto calm_at = [&](Duration at) {
      Readings calm = read_truth(*model, before, random_);
      calm.time = Instant{at};
      return calm;
    };
    for (Duration at = 0s; saw_calm && at <= 1s; at += 1s) frames.learn(*model, calm_at(at));
    const Remembered remembered{.nearby = frames.recall(*model, calm_at(1020ms))};
    StateEstimator estimator(model, {});
    int broken = 0;
    for (const GridEvent& event : events) {
      const EventGrid::Truth after = today.after(event);
      const double share = std::pow(between(0, 1), 2);
      Readings readings = read_truth(*model, before, random_);
      const Readings later = read_truth(*model, after, random_);
      for (std::size_t channel = 0; channel < later.values_pu.size(); ++channel)
        readings.values_pu[channel] += share * (later.values_pu[channel] - readings.values_pu[channel]);
      const StatePtr state = estimator.solve_ahead(readings, &remembered);
      for (std::size_t bus = 0; bus < state->buses.size(); ++bus) {
        const BusState& claim = state->buses[bus];
        const Complex mean_pu =
            before.voltages_pu[bus] + share * (after.voltages_pu[bus] - before.voltages_pu[bus]);
        const Complex instant_pu = (share > 0.5 ? after : before).voltages_pu[bus];
        broken += std::min(std::abs(claim.voltage_pu - mean_pu), std::abs(claim.voltage_pu - instant_pu)) >
                  claim.bound_pu;
      }
    }
    return broken;
  }

  static void expect_true_claims(const State& state, const EventGrid::Truth& truth) {
    for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
      const BusState& claim = state.buses[bus];
      const double error_pu = std::abs(claim.voltage_pu - truth.voltages_pu[bus]);
      EXPECT_FALSE(error_pu > claim.bound_pu ||
                   (claim.status == BusStatus::anchored && std::isnan(claim.bound_pu)))
          << "bus " << bus << " is " << error_pu << " pu off, with a bound of " << claim.bound_pu;
      EXPECT_FALSE(claim.status == BusStatus::checked && error_pu > std::max(0.02, 6 * claim.sigma_pu))
          << "bus " << bus << " is checked, and " << error_pu << " pu off";
    }
  }

  static grid::Network network() { return grid::generate_network(buses, GetParam().seed); }
  double between(double least, double most) {
    return std::uniform_real_distribution<double>(least, most)(random_);
  }

  std::mt19937_64 random_{GetParam().seed};
  double weak_share_ = 0;  // Of the machines.
};

TEST_P(Bounds, HoldThroughEveryTrip) { hold_through(network(), every_switching); }

TEST_P(Bounds, HoldThroughEveryClearedBus) { hold_through(network(), every_cleared_bus); }

TEST_P(Bounds, HoldThroughEveryShortCircuit) { hold_through(network(), every_short_circuit); }

TEST_P(Bounds, HoldWhileAShortCircuitIsFedFromOneEnd) { hold_through(network(), every_half_cleared_line); }

TEST_P(Bounds, HoldWhenBranchesThatTheModelHasOpenAreClosed) {
  grid::Network opened = network();
  open_some(opened, 5);
  hold_through(opened, every_switching);
}

TEST_P(Bounds, HoldThroughAShortCircuitAfterSwitching) {
  grid::Network opened = network();
  open_some(opened, 9);
  hold_through(opened, every_short_circuit_after_switching);
}

TEST_P(Bounds, HoldThroughAShortCircuitWhileHalfThePlantsFeedNextToNothing) {
  weak_share_ = 0.5;
  hold_through(network(), every_short_circuit);
}

// The solver has no history, as in a correction. Its replica may have solved the timestamp before.
TEST_P(Bounds, HoldInAFrameThatStraddlesAnEvent) {
  grid::Network opened = network();
  open_some(opened, 9);
  for (const auto events_of : {every_switching, every_cleared_bus, every_short_circuit}) {
    for (const bool saw_calm : {true, false})
      EXPECT_EQ(count_broken_in_straddling_frames(opened, events_of(opened), saw_calm), 0) << saw_calm;
  }
}

INSTANTIATE_TEST_SUITE_P(SmallGrids, Bounds,
                         ::testing::Values(Layouts{1, false}, Layouts{11, false}, Layouts{2, true}));
// No anchor crosses a tap changer, which costs stations that read one bus each.
INSTANTIATE_TEST_SUITE_P(MovedTaps, Bounds,
                         ::testing::Values(Layouts{1, false, 0.3, 15, true},
                                           Layouts{11, false, 0.3, 15, true},
                                           Layouts{2, true, 0.3, 20, true}));
// These anchor less than the promised share: see docs/known-issues.md. What they claim must hold too.
INSTANTIATE_TEST_SUITE_P(FewSigned, Bounds,
                         ::testing::Values(Layouts{1, false, 0.2, 10}, Layouts{11, false, 0.2, 10},
                                           Layouts{2, true, 0.2, 10}));

TEST(FewSigned, DISABLED_AFifthOfTheStationsAnchorAFifthOfASmallGrid) {
  for (const auto& [seed, whole_substations] : {std::pair{1, false}, {11, false}, {2, true}}) {
    const grid::Network network = grid::generate_network(100, seed);
    const grid::ModelPtr model =
        testing::trial_model(network, seed, {.signed_share = 0.2, .whole_substations = whole_substations});
    std::mt19937_64 random(1);
    const State calm =
        StateEstimator(model, {.is_steady = true})
            .estimate(read_truth(*model, EventGrid(network, [] { return 0.25; }).after({}), random));
    PROMISE();
    EXPECT_GE(std::ranges::count(calm.buses, BusStatus::anchored, &BusState::status), 20);
  }
}

// Every bus has a station, and only the one at the line's start is signed.
TEST(ShortCircuit, OnALineThatIsReadAtBothEndsBlamesNoStation) {
  const grid::Network network = grid::generate_network(100, 3);
  std::vector<std::vector<grid::BusIndex>> groups(network.buses.size());
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) groups[bus] = {bus};
  const EventGrid today(network, [] { return 0.25; });
  std::mt19937_64 random(1);
  for (grid::BranchIndex line = 0; line < std::ssize(network.branches); line += 3) {
    const grid::Branch& branch = network.branches[line];
    if (branch.transformer || std::abs(branch.impedance_pu) < 0.02) continue;
    grid::Model draft = grid::equip_stations(network, groups);
    draft.stations[branch.from].signing = grid::Signing::ed25519;
    const grid::ModelPtr model = grid::seal(std::move(draft));
    const auto truth = today.after({.faulted_line = line, .along = 0.4, .resistance_pu = 0.05});
    const State state = StateEstimator(model, {}).estimate(read_truth(*model, truth, random));
    SCOPED_TRACE(line);
    EXPECT_TRUE(testing::has_finding(state, Subject::branch, line, Verdict::flagged));
    for (const Finding& finding : state.findings)
      EXPECT_FALSE(finding.subject == Subject::station && finding.verdict == Verdict::excluded)
          << finding.index;
    EXPECT_LT(std::abs(state.buses[branch.to].voltage_pu - truth.voltages_pu[branch.to]), 0.01);
  }
}

// Each of these short circuits comes to a solver that has just seen the calm grid, or that has seen nothing.
int count_misleading(std::uint64_t seed, bool saw_calm,
                     const std::function<bool(const GridEvent&)>& is_wanted, bool by_loose_bounds = false) {
  const grid::Network network = grid::generate_network(100, seed);
  const grid::ModelPtr model = testing::trial_model(network, seed, {.whole_substations = false});
  const EventGrid today(network, [] { return 0.25; });
  const EventGrid::Truth calm = today.after({});
  std::mt19937_64 random(1);
  int misleading = 0;
  for (const GridEvent& event : every_short_circuit(network)) {
    if (!is_wanted(event)) continue;
    const EventGrid::Truth truth = today.after(event);
    StateEstimator estimator(model, {});
    if (saw_calm) estimator.estimate(read_truth(*model, calm, random));
    Readings readings = read_truth(*model, truth, random);
    readings.time += 20ms;
    const State state = estimator.estimate(readings);
    for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
      const BusState& claim = state.buses[bus];
      const double error_pu = std::abs(claim.voltage_pu - truth.voltages_pu[bus]);
      misleading += by_loose_bounds ? error_pu > claim.loose_bound_pu
                                    : claim.status == BusStatus::unchecked &&
                                          error_pu > std::max(0.02, 6 * claim.sigma_pu);
    }
  }
  return misleading;
}

TEST(ShortCircuit, InTheMiddleOfALineLeavesNoUncheckedBusWrongOnOneGrid) {
  const auto is_wanted = [](const GridEvent& event) {
    return event.along == 0.5 && event.resistance_pu == 0.05;
  };
  EXPECT_EQ(count_misleading(1, false, is_wanted), 0);
}

TEST(ShortCircuit, BreaksNoLooseBoundOnOneGrid) {
  EXPECT_EQ(
      count_misleading(7, true, [](const GridEvent& event) { return event.resistance_pu == 0.3; }, true), 0);
}

// Some of these get an honest voltage left out.
TEST(ShortCircuit, ThatIsTakenForSomethingElseLeavesNoUncheckedBusWrongOnOneGrid) {
  const auto is_wanted = [](const GridEvent& event) {
    return event.along >= 0.5 && event.resistance_pu == 0.002;
  };
  EXPECT_EQ(count_misleading(1, true, is_wanted), 0);
}

// Fed from a line's far end, one reads as a change in a plant's output. So only the loose bound can hold.
TEST(ShortCircuit, InTheFarHalfOfALineBreaksNoLooseBound) {
  EXPECT_EQ(count_misleading(1, true, [](const GridEvent& event) { return event.along >= 0.5; }, true), 0);
}

TEST(ShortCircuit, ThatIsTakenForATripOrABadReadingLeavesNoBusWrong) {
  EXPECT_EQ(count_misleading(3, true, [](const GridEvent& event) { return event.along >= 0.5; }), 0);
}

// A short circuit on its line would read the same, and this is all within the plant's limits.
TEST(ShortCircuit, IsSuspectedForTwoSecondsWhenAPlantBehindOneLineStepsDown) {
  testing::Sketch sketch({1, std::polar(1.0, 0.25)});
  sketch.line(0, 1);
  sketch.station();
  sketch.voltage(0);
  sketch.current(0, 0);
  const grid::ModelPtr model = grid::seal(sketch.draft);
  StateEstimator estimator(model, {});
  for (int step = 0; step < 50; ++step) {
    if (step == 10) sketch.voltages_pu[1] = std::polar(1.0, 0.1);
    const BusStatus status = estimator.estimate(sketch.read(*model, step * 100ms)).buses[1].status;
    EXPECT_EQ(status, step >= 10 && step < 30 ? BusStatus::unobservable : BusStatus::unchecked) << step;
  }
}

// Buses in a row, with a plant at the first and at the last. Only the second bus's station is signed.
grid::Network five_buses(const std::vector<Complex>& impedances_pu, double first_plant_pu,
                         double first_max_pu, double last_max_pu) {
  grid::Network network;
  for (const Complex load_pu : std::vector<Complex>{0, {0.1, 0.03}, {0.4, 0.1}, {0.2, 0.05}, {1, 0.2}})
    network.buses.push_back({.number = static_cast<int>(network.buses.size()) + 1, .load_pu = load_pu});
  network.buses.front().type = grid::BusType::generator;
  network.buses.back().type = grid::BusType::reference;
  network.generators = {
      {.bus = 0, .power_pu = first_plant_pu, .power_max_pu = first_max_pu, .voltage_setpoint_pu = 1.02},
      {.bus = 4, .power_max_pu = last_max_pu, .voltage_setpoint_pu = 1.02}};
  for (grid::BusIndex bus = 0; bus < 4; ++bus)
    network.branches.push_back({.from = bus, .to = bus + 1, .impedance_pu = impedances_pu[bus]});
  return network;
}

// By faults along the second line, after a switching.
int count_broken_bounds(grid::Network network, grid::BranchIndex switched) {
  solve_case(network);
  grid::Model draft = grid::equip_stations(network, {{0}, {1}, {4}});
  draft.stations[1].signing = grid::Signing::ed25519;
  draft.breakers = {{1, "behind", 0, grid::End::to}, {1, "faulted", 1, grid::End::from}};
  for (grid::Channel& channel : draft.channels) channel.sigma_rel = grid::calibrated_sigma_rel;
  const grid::ModelPtr model = grid::seal(std::move(draft));
  const EventGrid today(network, [] { return 0.25; });
  std::mt19937_64 random(1);
  const auto before = today.after({.switched = {switched}});
  int broken = 0;
  for (const double resistance_pu : {0.002, 0.1, 0.2, 0.3}) {
    for (const double along : {0.1, 0.5, 0.9}) {
      const auto truth = today.after(
          {.switched = {switched}, .faulted_line = 1, .along = along, .resistance_pu = resistance_pu});
      StateEstimator estimator(model, {});
      State state;
      for (int step = 0; step < 65; ++step) {
        Readings readings = read_truth(*model, step < 60 ? before : truth, random);
        readings.time += step * 16'667us;
        readings.breakers = {switched == 0 ? BreakerReading::open : BreakerReading::closed,
                             BreakerReading::closed};
        state = estimator.estimate(readings);
      }
      for (std::size_t bus = 0; bus < state.buses.size(); ++bus)
        broken += std::abs(state.buses[bus].voltage_pu - truth.voltages_pu[bus]) > state.buses[bus].bound_pu;
    }
  }
  return broken;
}

TEST(ShortCircuit, BreaksNoBoundAfterATripBehindTheSignedBus) {
  const int broken = count_broken_bounds(
      five_buses({{0.001, 0.01}, {0.003, 0.03}, {0.002, 0.015}, {0.002, 0.015}}, 0.35, 20, 10), 0);
  EXPECT_EQ(broken, 0);
}

TEST(ShortCircuit, BreaksNoBoundOnALineThatTheModelHasOpen) {
  grid::Network network = five_buses({{0.01, 0.1}, {0.002, 0.02}, {0.001, 0.01}, {0.001, 0.01}}, 0.55, 2, 20);
  network.branches.push_back({.from = 0, .to = 4, .impedance_pu = {0.02, 0.2}});
  network.branches[1].in_service = false;
  const auto powers = grid::injections_at(network, grid::PowerFlow().solve(network).voltages_pu);
  for (grid::Generator& plant : network.generators)
    plant.power_pu = powers[plant.bus] + network.buses[plant.bus].load_pu;
  const int broken = count_broken_bounds(network, 1);
  EXPECT_EQ(broken, 0);
}

// A plant, a signed bus, and a line to a ring of three loads.
TEST(SmallNetwork, OneSignedEndAnchorsASpurOnlyIfNothingThereCouldFeedAShortCircuit) {
  testing::Sketch sketch(
      {1.0, std::polar(1.0, -0.02), std::polar(1.0, -0.035), std::polar(1.0, -0.04), std::polar(1.0, -0.04)});
  sketch.draft.network.generators.resize(1);
  for (const auto& [from, to] : {std::pair{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 2}}) sketch.line(from, to);
  sketch.station(grid::Signing::ed25519);
  sketch.voltage(1);
  sketch.current(1, 0);
  sketch.current(1, 1);
  const auto is_anchored = [&](grid::BusIndex bus, const std::function<void(grid::Model&)>& edit) {
    grid::Model draft = sketch.draft;
    edit(draft);
    const grid::ModelPtr model = grid::seal(std::move(draft));
    return StateEstimator(model, {.is_steady = true}).estimate(sketch.read(*model)).buses[bus].status ==
           BusStatus::anchored;
  };
  EXPECT_TRUE(is_anchored(2, [](grid::Model&) {}));
  EXPECT_FALSE(is_anchored(0, [](grid::Model&) {}));
  EXPECT_FALSE(is_anchored(
      2, [](grid::Model& model) { model.network.generators.push_back({.bus = 4, .in_service = false}); }));
  EXPECT_FALSE(is_anchored(2, [](grid::Model& model) { model.limits = {grid::InjectionLimit::none(3)}; }));
  for (const grid::BusIndex from : {0, 1}) {
    EXPECT_FALSE(is_anchored(2, [&](grid::Model& model) {
      model.network.branches.push_back(
          {.from = from, .to = 2, .circuit = "2", .impedance_pu = {0, 0.1}, .in_service = false});
    }));
  }
}

// Two stations at each side give it witnesses enough, but it would read the same if it were dead.
TEST(SmallNetwork, ABusThatOnlyItsOwnZeroInjectionShowsIsNeitherAnchoredNorChecked) {
  testing::Sketch sketch({1.0, std::polar(1.0, -0.005), std::polar(1.0, -0.01)});
  sketch.line(0, 1);
  sketch.line(1, 2);
  sketch.draft.network.buses[1].load_pu = 0;
  sketch.draft.network.buses[1].zero_injection = true;
  std::erase_if(sketch.draft.network.generators, [](const auto& generator) { return generator.bus == 1; });
  for (const grid::BusIndex bus : {0, 0, 2, 2}) {
    sketch.station(grid::Signing::ed25519);
    sketch.voltage(bus);
  }
  const grid::ModelPtr model = grid::seal(sketch.draft);
  EXPECT_EQ(StateEstimator(model, {.is_steady = true}).estimate(sketch.read(*model)).buses[1].status,
            BusStatus::contested);
}

// A station with many channels has one clock, so averaging them doesn't lessen its error.
TEST(CommonErrors, OfTheStandardsOnePercentBreakNoBound) {
  constexpr int buses = 400;
  grid::Network network = grid::generate_network(buses, 5);
  std::vector<std::vector<grid::BusIndex>> groups(buses / 20);
  for (grid::BusIndex bus = 0; bus < buses; ++bus) groups[bus / 20].push_back(bus);
  grid::Model draft = grid::equip_stations(network, groups);
  for (std::size_t station = 0; station < groups.size(); station += 5)
    draft.stations[station].signing = grid::Signing::ed25519;
  const grid::ModelPtr model = grid::seal(std::move(draft));
  const EventGrid::Truth truth = EventGrid(network, [] { return 0.25; }).after({});
  StateEstimator estimator(model, {});
  std::mt19937_64 random(1);
  for (int draw = 0; draw < 20; ++draw) {
    Readings readings = read_truth(*model, truth, random, 0.05);
    for (std::size_t index = 0; index < model->stations.size(); ++index) {
      const grid::Station& station = model->stations[index];
      const Complex gain =
          1.0 + std::polar(0.0095, std::uniform_real_distribution<double>(-3.14, 3.14)(random));
      for (Complex& value :
           std::span(readings.values_pu).subspan(station.first_channel, station.channel_count))
        value *= gain;
      if (!station.is_signed()) readings.stations[index].unusable = Reason::no_frame;
    }
    const State state = estimator.estimate(readings);
    EXPECT_GT(std::ranges::count(state.buses, BusStatus::anchored, &BusState::status), buses / 10);
    for (std::size_t bus = 0; bus < state.buses.size(); ++bus)
      EXPECT_FALSE(std::abs(state.buses[bus].voltage_pu - truth.voltages_pu[bus]) > state.buses[bus].bound_pu)
          << "bus " << bus << " in draw " << draw;
  }
}

}  // namespace
}  // namespace meridian::estimation
