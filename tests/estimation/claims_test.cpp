// A status, a bound or a branch's state claims only what readings show.

#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

// A plant at bus 0, and a row of lines through empty buses to a load. Only the first line has a meter.
class RowOfLines {
 public:
  RowOfLines(int buses, double case_load_pu) : sketch(std::vector<Complex>(buses)) {
    grid::Network& network = sketch.draft.network;
    network.generators.resize(1);
    network.generators[0].power_pu = case_load_pu;
    for (grid::BusIndex bus = 0; bus < buses; ++bus) {
      if (bus > 0) sketch.line(bus - 1, bus);
      network.buses[bus].voltage_pu = voltage_at(bus, case_load_pu);
      network.buses[bus].load_pu = bus == buses - 1 ? case_load_pu : 0;
      network.buses[bus].zero_injection = bus > 0 && bus < buses - 1;
    }
    sketch.station();
    sketch.voltage(0);
    sketch.current(0, 0);
  }

  // The state after each of these currents has flowed for a second.
  State after(std::initializer_list<double> currents_pu) {
    const grid::ModelPtr model = grid::seal(sketch.draft);
    StateEstimator estimator(model, testing::steady);
    State state;
    Duration at{};
    for (const double current_pu : currents_pu) {
      sketch.voltages_pu[0] = 1;
      sketch.voltages_pu[1] = voltage_at(1, current_pu);
      for (int frame = 0; frame < 20; ++frame) state = estimator.estimate(sketch.read(*model, at += 50ms));
    }
    return state;
  }

  testing::Sketch sketch;

 private:
  static Complex voltage_at(int bus, double current_pu) {
    return 1.0 - Complex{0.005, 0.05} * (current_pu * bus);
  }
};

std::optional<Reason> first_branch_in(const State& state) {
  const auto finding = std::ranges::find(state.findings, Subject::branch, &Finding::subject);
  return finding == state.findings.end() ? std::nullopt : std::optional(finding->reason);
}

TEST(Claims, ALineIsDoubtedOnlyIfItsFlowWasSeenToFall) {
  EXPECT_EQ(first_branch_in(RowOfLines(2, 0.3).after({0.3, 0})), Reason::branch_in_doubt);
  const State never_flowed = RowOfLines(2, 0.3).after({0, 0});
  EXPECT_EQ(first_branch_in(never_flowed), Reason::model_mismatch);
  EXPECT_EQ(never_flowed.buses[1].status, BusStatus::contested);
}

TEST(Claims, APlantThatIsOffTodayRaisesNoFinding) {
  RowOfLines row(2, -0.5);
  const State state = row.after({0});
  EXPECT_EQ(state.findings, std::vector<Finding>{});
  EXPECT_EQ(state.buses[1].status, BusStatus::contested);
  EXPECT_EQ(first_branch_in(row.after({-0.5, 0})), Reason::branch_in_doubt);
}

TEST(Claims, ACurrentThatBearsOutTheModelsOpenBranchIsNotNamed) {
  RowOfLines row(2, 0);
  row.sketch.draft.network.branches[0].in_service = false;
  EXPECT_EQ(row.after({0}).findings, std::vector<Finding>{});
}

TEST(Claims, ASmallLoadThatIsOffTodayRaisesNoFindingAndIsContested) {
  const State state = RowOfLines(2, 0.07).after({0});
  EXPECT_EQ(state.findings, std::vector<Finding>{});
  EXPECT_EQ(state.buses[1].status, BusStatus::contested);
  EXPECT_GT(state.buses[1].loose_bound_pu, 1);
  EXPECT_EQ(RowOfLines(2, 0.07).after({0.07, 0}).buses[1].status, BusStatus::unobservable);
}

TEST(Claims, ZeroInjectionsShowABusConnectedOnlyByACurrentThatIsMoreThanNoise) {
  for (const int buses : {3, 5}) {
    EXPECT_EQ(RowOfLines(buses, 0.001).after({0.02}).buses.back().status, BusStatus::unchecked);
    EXPECT_EQ(RowOfLines(buses, 0.001).after({0.002}).buses.back().status, BusStatus::contested);
  }
}

TEST(Claims, ACircleCrossesOnlyAConfirmedZeroInjection) {
  for (const bool is_confirmed : {false, true}) {
    RowOfLines row(3, 0.2);
    row.sketch.draft.stations[0].signing = grid::Signing::ed25519;
    row.sketch.draft.network.buses[1].zero_injection_confirmed = is_confirmed;
    const State state = row.after({0.2});
    EXPECT_EQ(state.buses[1].status, BusStatus::anchored);
    EXPECT_EQ(state.buses[2].status, is_confirmed ? BusStatus::anchored : BusStatus::unchecked);
  }
}

TEST(Claims, AnUnsignedCurrentThatMirrorsTheCaseContestsItsBus) {
  const State state = RowOfLines(2, 0.4).after({-0.4});
  EXPECT_EQ(state.findings.front(), (Finding{Subject::channel, 1, Verdict::flagged, Reason::looks_reversed}));
  EXPECT_EQ(state.buses[1].status, BusStatus::contested);
}

TEST(Claims, NoBoundRestsOnOnePhase) {
  RowOfLines row(2, 0.2);
  row.sketch.draft.stations[0].signing = grid::Signing::ed25519;
  ASSERT_EQ(row.after({0.2}).buses[0].status, BusStatus::anchored);
  const grid::ModelPtr model = grid::seal(row.sketch.draft);
  Readings readings = row.sketch.read(*model);
  readings.remarks = {{Subject::channel, 0, Verdict::flagged, Reason::one_phase}};
  const State state = StateEstimator(model, testing::steady).estimate(readings);
  EXPECT_EQ(state.findings, readings.remarks);
  for (const BusState& bus : state.buses)
    EXPECT_TRUE(bus.status == BusStatus::contested && std::isnan(bus.bound_pu));
  testing::expect_same_buses(state, StateEstimator(model, {}).recompute(readings, state.findings));
}

}  // namespace
}  // namespace meridian::estimation
