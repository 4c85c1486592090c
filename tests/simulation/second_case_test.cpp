#include "simulation/world/second_case.hpp"

#include <gmock/gmock.h>

#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"
#include "simulation/world/world.hpp"

namespace meridian::simulation {
namespace {

// Two unlike transformers from bus 1 to 2, a coupler from 2 to 3, and a feeder from 2 to 4.
grid::Network two_bars() {
  return {.buses = {{.number = 1, .type = grid::BusType::reference},
                    {.number = 2, .zero_injection = true},
                    {.number = 3, .zero_injection = true},
                    {.number = 4, .load_pu = 0.5}},
          .branches = {{.from = 0, .to = 1, .impedance_pu = {0, 0.05}, .transformer = true},
                       {.from = 0, .to = 1, .circuit = "2", .impedance_pu = {0, 0.08}, .transformer = true},
                       {.from = 1, .to = 2, .impedance_pu = {0, 1e-4}},
                       {.from = 1, .to = 3, .impedance_pu = {0.01, 0.04}}},
          .generators = {{.bus = 0, .power_max_pu = 2}}};
}

TEST(SecondCase, BranchesAreMatchedInAnyOrderAndFromEitherEnd) {
  grid::Network other = two_bars();
  other.branches[0] = {.from = 0, .to = 1, .impedance_pu = {0, 0.08}, .tap = 1.05};
  other.branches[1] = {
      .from = 1, .to = 0, .circuit = "2", .impedance_pu = {0, 0.05}, .tap = 0.9, .shift_rad = 0.1};
  const SecondCase matched = match_case(two_bars(), other, false);
  EXPECT_EQ(matched.network.branches[1].tap, 1.05);
  const grid::BranchAdmittance listed = admittance_of(other.branches[1]);
  const grid::BranchAdmittance turned = admittance_of(matched.network.branches[0]);
  EXPECT_LT(
      std::abs(turned.ff - listed.tt) + std::abs(turned.ft - listed.tf) + std::abs(turned.tt - listed.ff),
      1e-12);
  EXPECT_EQ(matched.moved_branches + matched.switched_branches, 0);
}

TEST(SecondCase, ItsSwitchingIsCountedAndTakenOnlyOnRequest) {
  grid::Network other = two_bars();
  other.branches[3].from = 2;
  other.branches.erase(other.branches.begin());
  other.buses[2].load_pu = 0.1;
  for (const bool taken : {false, true}) {
    const SecondCase matched = match_case(two_bars(), other, taken);
    EXPECT_EQ(std::tie(matched.moved_branches, matched.switched_branches, matched.newly_loaded_buses),
              std::tuple(1, 1, 1));
    EXPECT_EQ(matched.network.branches[3].from, taken ? 2 : 1);
    EXPECT_EQ(matched.network.branches[0].in_service, !taken);
    EXPECT_EQ(matched.network.buses[2].load_pu, taken ? 0.1 : 0);
  }
}

TEST(SecondCase, OneOfAnotherGridIsRefused) {
  const auto expect_refusal = [](const grid::Network& other, const char* cause) {
    EXPECT_THAT([&] { match_case(two_bars(), other, false); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr(cause)));
  };
  grid::Network other = two_bars();
  other.branches.push_back({.from = 0, .to = 3, .impedance_pu = {0, 0.3}});
  expect_refusal(other, "branch 1-4");
  other.buses.push_back({.number = 9});
  expect_refusal(other, "bus 9 is not in the model");
  other.buses[3].number = 5;
  expect_refusal(other, "no bus 4");
}

TEST(SecondCase, IsTheTruthThatStationsRead) {
  const grid::ModelPtr placed = grid::seal(grid::place_stations(grid::generate_network(200, 1)));
  grid::Network other = placed->network;
  for (grid::Bus& bus : other.buses) bus.load_pu *= 0.6;
  other.branches[placed->tap_changers.front().branch].tap *= 1.05;
  const std::vector<Complex> solved_pu = grid::PowerFlow().solve(other).voltages_pu;
  const auto last = static_cast<grid::BusIndex>(other.buses.size()) - 1;
  std::ranges::reverse(other.buses);
  std::ranges::reverse(other.branches);
  for (grid::Branch& branch : other.branches)
    std::tie(branch.from, branch.to) = std::pair(last - branch.from, last - branch.to);
  for (grid::Generator& generator : other.generators) generator.bus = last - generator.bus;

  const World world(placed, {}, {.grid = {.second_case = match_case(placed->network, other, false).network}});
  for (std::size_t bus = 0; bus < solved_pu.size(); ++bus)
    ASSERT_LT(std::abs(world.at(0).flow->voltages_pu[bus] - solved_pu[bus]), 1e-7);
}

}  // namespace
}  // namespace meridian::simulation
