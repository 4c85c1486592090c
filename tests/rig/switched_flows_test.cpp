#include <gtest/gtest.h>

#include "client/derived.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "gateway/delivery.hpp"
#include "grid/power_flow.hpp"
#include "grid/synthetic/substations.hpp"
#include "simulation/script.hpp"
#include "simulation/world/scada.hpp"

namespace meridian::bench {
namespace {

class SwitchedFlows : public ::testing::Test {
 protected:
  static constexpr Slot slot = testing::trial_start + 330;

  [[nodiscard]] simulation::World world_with(const std::string& events) const {
    return {model,
            simulation::parse_scenario("event = [" + events + "]", "test"),
            {.seed = 3, .start = testing::trial_start}};
  }

  [[nodiscard]] client::Estimate publish(const simulation::World& world,
                                         const grid::SwitchingState& switching) const {
    estimation::Readings readings = take_snapshot(world, slot).readings;
    const grid::ArrangementPtr arrangement = readings.arrangement = arrange(*model, switching);
    estimation::State state = estimation::StateEstimator(model, {}, arrangement).estimate(readings);
    const wire::EstimateRecord label{
        .format = wire::extended_format,
        .switched = wire::describe_switched(*model, switching, *arrangement, state)};
    wire::restate_for_model(*model, *arrangement, state);
    Team alone(1);
    const Bytes record =
        wire::EstimateEncoder(model).encode(label, state, alone, [] { return wire::Frequencies{}; });
    return gateway::make_delivery(wire::decode_estimate(record, *model), {}, *model, {});
  }

  // Expects each trusted flow to be right, and counts them.
  [[nodiscard]] int trusted_flows(const simulation::World& world, const client::Estimate& estimate) const {
    const client::FlowColumns flows = client::FlowCalculator(model).flows(estimate);
    const simulation::Moment moment = world.at(slot);
    const std::vector<Complex> truth_pu = moment.voltages_pu();
    int count = 0;
    for (std::size_t row = 0; row < flows.status.size(); ++row) {
      if (static_cast<estimation::BusStatus>(flows.status[row] & ~client::FlowColumns::open_bit) >=
          estimation::BusStatus::contested)
        continue;
      const grid::Branch& branch = moment.flow->network.branches[row];
      const Complex power_pu =
          truth_pu.at(branch.from) * std::conj(current_into(branch, grid::End::from, truth_pu));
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
