#include "grid/power_flow.hpp"

#include <gtest/gtest.h>

#include "grid/generator.hpp"
#include "grid/samples.hpp"

namespace meridian::grid {
namespace {

Network two_buses(double load_pu) {
  return {.buses = {{.number = 1, .type = BusType::reference}, {.number = 2, .load_pu = load_pu}},
          .branches = {{.from = 0, .to = 1, .impedance_pu = {0, 0.5}}},
          .generators = {{.bus = 0}}};
}

// With no reactive load, V = cos(angle) and P = sin(2 angle) / 2x.
TEST(PowerFlow, MatchesTheClosedFormAndAdmitsCollapse) {
  const PowerFlowResult result = PowerFlow().solve(two_buses(0.5));
  ASSERT_TRUE(result.converged);
  EXPECT_LT(std::abs(result.voltages_pu[1] - std::polar(std::cos(to_radians(15)), to_radians(-15))), 1e-9);
  EXPECT_FALSE(PowerFlow().solve(two_buses(1.01)).converged);
}

TEST(PowerFlow, EachIslandHasItsOwnSlackOrIsDead) {
  Network network = testing::four_buses();
  PowerFlow flow;
  const PowerFlowResult whole = flow.solve(network);
  network.branches[2].in_service = false;
  const PowerFlowResult cut = flow.solve(network, whole.voltages_pu);
  EXPECT_TRUE(cut.converged);
  EXPECT_EQ(cut.voltages_pu[3], Complex());

  network.generators.push_back({.bus = 2, .voltage_setpoint_pu = 1.04});
  const PowerFlowResult revived = flow.solve(network, cut.voltages_pu);
  EXPECT_TRUE(revived.converged);
  EXPECT_NEAR(std::abs(revived.voltages_pu[2]), 1.04, 1e-12);
  EXPECT_LT(std::abs(injections_at(network, revived.voltages_pu)[3] + network.buses[3].load_pu), 1e-8);
}

TEST(PowerFlow, GeneratorsShareAnImbalanceByTheirSize) {
  Network network = generate_network(300, 1);
  for (Bus& bus : network.buses) bus.load_pu *= 1.05;
  const PowerFlowResult result = PowerFlow().solve(network);
  const std::vector<Complex> injections = injections_at(network, result.voltages_pu);
  std::vector<double> shares;
  for (const Generator& generator : network.generators) {
    if (!generator.in_service || generator.power_max_pu == 0) continue;
    shares.push_back((injections[generator.bus] - generator.power_pu).real() / generator.power_max_pu);
  }
  EXPECT_GT(shares.front(), 0.01);
  for (const double share : shares) EXPECT_NEAR(share, shares.front(), 1e-6);
}

}  // namespace
}  // namespace meridian::grid
