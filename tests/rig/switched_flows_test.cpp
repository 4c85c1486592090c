#include <gtest/gtest.h>

#include "client/derived.hpp"
#include "client/piece_reader.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "gateway/catalogue.hpp"
#include "gateway/delivery.hpp"
#include "grid/power_flow.hpp"
#include "grid/synthetic/substations.hpp"
#include "simulation/script.hpp"
#include "simulation/world/scada.hpp"

namespace meridian::bench {
namespace {

Complex true_flow_pu(const simulation::Moment& moment, std::size_t row) {
  const grid::Branch& branch = moment.flow->network.branches[row];
  const std::vector<Complex> truth_pu = moment.voltages_pu();
  return truth_pu.at(branch.from) * std::conj(current_into(branch, grid::End::from, truth_pu));
}

class SwitchedFlows : public ::testing::Test {
 protected:
  static constexpr Slot slot = testing::trial_start + 330;

  [[nodiscard]] simulation::World world_with(const std::string& events, std::uint64_t seed = 3) const {
    return {model,
            simulation::parse_scenario("event = [" + events + "]", "test"),
            {.seed = seed, .start = testing::trial_start}};
  }

  [[nodiscard]] client::Estimate publish(const simulation::World& world,
                                         const grid::SwitchingState& switching,
                                         bool for_older_readers = false) const {
    estimation::Readings readings = take_snapshot(world, slot).readings;
    const grid::ArrangementPtr arrangement = readings.arrangement = arrange(*model, switching);
    estimation::State state = estimation::StateEstimator(model, {}, arrangement).estimate(readings);
    const wire::EstimateRecord label{.switched =
                                         wire::describe_switched(*model, switching, *arrangement, state)};
    wire::restate_for_model(*model, *arrangement, state);
    Team alone(1);
    const Bytes record =
        wire::EstimateEncoder(model).encode(label, state, alone, [] { return wire::Frequencies{}; });
    wire::EstimateRecord decoded = wire::decode_estimate(record, *model);
    decoded.findings.clear();
    for (const auto& finding :
         wire::decode_findings(wire::CompactRecord(record).split().front(), for_older_readers))
      decoded.findings.push_back({finding});
    return gateway::make_delivery(decoded, {}, *model, {});
  }

  // Expects each trusted flow to be right, and counts them.
  [[nodiscard]] int trusted_flows(const simulation::World& world, const client::Estimate& estimate) const {
    const client::FlowColumns flows = client::FlowCalculator(model).flows(estimate);
    const simulation::Moment moment = world.at(slot);
    int count = 0;
    for (std::size_t row = 0; row < flows.status.size(); ++row) {
      if (static_cast<estimation::BusStatus>(flows.status[row] & ~client::FlowColumns::open_bit) >=
          estimation::BusStatus::contested)
        continue;
      const grid::Branch& branch = moment.flow->network.branches[row];
      const Complex power_pu = true_flow_pu(moment, row);
      EXPECT_EQ(std::isnan(flows.mw[row]), !branch.in_service) << row;
      if (branch.in_service) {
        EXPECT_NEAR(flows.mw[row], 100 * power_pu.real(), 10 + 5 * std::abs(power_pu)) << row;
      }
      ++count;
    }
    return count;
  }

  grid::ModelPtr model = [] {
    grid::Network network = grid::generate_network(200, 3);
    grid::add_substations(network);
    return testing::trial_model(network, 3);
  }();
};

TEST_F(SwitchedFlows, ReadersThatKnowNoSectionsTrustFewerFlowsAndNoWrongOne) {
  const simulation::World world =
      world_with(R"({what = "bus-split"}, {what = "bus-split"}, {what = "bus-split"})");
  client::Estimate estimate = publish(world, reported_state(world, slot));
  ASSERT_FALSE(estimate.switched.sections.empty());
  const int with_sections = trusted_flows(world, estimate);
  estimate.switched = {};
  EXPECT_LT(trusted_flows(world, estimate), with_sections);
}

TEST_F(SwitchedFlows, ReadersThatTrustUnmeteredFlowsGetNoWrongOneBesideUnreportedSplits) {
  // Release 0.3 judges a flow as this one would if every branch had a sound meter.
  grid::Model metered = *model;
  metered.stations.emplace_back().id = std::numeric_limits<StationId>::max();
  for (grid::BranchIndex branch = 0; branch < std::ssize(metered.network.branches); ++branch)
    metered.channels.push_back(
        {.station = static_cast<grid::StationIndex>(model->stations.size()), .branch = branch});
  const client::FlowCalculator older(std::make_shared<const grid::Model>(std::move(metered)));

  int trusted = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const simulation::World world = world_with(R"({what = "bus-split", splits = 4, reported = false})", seed);
    client::Estimate estimate = publish(world, {}, true);
    estimate.taps = {};
    const client::FlowColumns flows = older.flows(estimate);
    const simulation::Moment moment = world.at(slot);
    for (std::size_t row = 0; row < flows.status.size(); ++row) {
      if (flows.status[row] >= static_cast<int>(estimation::BusStatus::contested)) continue;
      const Complex true_mva = 100.0 * true_flow_pu(moment, row);
      EXPECT_LT(std::abs(Complex(flows.mw[row], flows.mvar[row]) - true_mva), 25 + 0.18 * std::abs(true_mva))
          << "seed " << seed << ", branch " << row;
      ++trusted;
    }
    for (const wire::NamedFinding& finding : publish(world, {}).findings)
      EXPECT_NE(finding.reason, estimation::Reason::no_frame) << "this release's readers drop those";
  }
  EXPECT_GT(trusted, 12 * 100);
}

TEST_F(SwitchedFlows, RoundingSpoilsNoneOfAShortBranchThatHasMovedToAnotherBus) {
  const grid::Network& network = model->network;
  const auto impedance_of = [](const grid::Branch& branch) { return std::abs(branch.impedance_pu); };
  const auto shortest = std::ranges::min_element(network.branches, {}, impedance_of);
  const auto index = static_cast<grid::BranchIndex>(shortest - network.branches.begin());
  const estimation::State state = estimation::StateEstimator(model, {}).estimate(
      take_snapshot(world_with(R"({what = "swing"})"), slot).readings);
  client::PieceReader reader(false);
  const wire::Want all{{.all_buses = true, .findings = false}};
  reader.add(decode<wire::Plan>(*gateway::Catalogue(model).plan_for(all)->message));
  Team alone(1);

  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    grid::Arrangement arrangement;
    arrangement.structure.moves = {{grid::Structure::Item::to_end, index, shortest->to, bus}};
    const Bytes record = wire::EstimateEncoder(model).encode(
        {.switched = wire::describe_switched(*model, {}, arrangement, state)}, state, alone,
        [] { return wire::Frequencies{}; });
    const wire::EstimateRecord stored = wire::decode_estimate(record, *model);
    EXPECT_TRUE(stored.switched.sections.empty());
    Bytes piece;  // Without the findings.
    const wire::CompactRecord compact(record);
    Writer{piece}.raw(compact.head);
    Writer{piece}.raw(compact.rest.subspan(compact.sections.front().size));
    for (const wire::BusColumns& buses : {stored.buses, reader.read({.record = piece}).buses}) {
      const double error_pu = std::abs(buses.at(bus).voltage_pu - state.buses[bus].voltage_pu);
      ASSERT_LT(network.base_mva * error_pu / impedance_of(*shortest), 0.5) << "bus " << bus;
    }
  }
}

TEST_F(SwitchedFlows, FindingsAloneTellOfABranchThatTheOperatorOpened) {
  const simulation::World world = world_with(R"({what = "line-trip"})");
  const grid::BranchIndex branch = world.plots().front()->branches.front();
  client::Estimate estimate =
      publish(world, grid::SwitchingState({{grid::Device::branch, branch, 0, grid::Quality::good, true}}));
  estimate.switched = {};
  EXPECT_GT(trusted_flows(world, estimate), 100);
  EXPECT_NE(client::FlowCalculator(model).flows(estimate).status[branch] & client::FlowColumns::open_bit, 0);
}

}  // namespace
}  // namespace meridian::bench
