#include <gtest/gtest.h>

#include "grid/controls.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"
#include "simulation/script.hpp"
#include "simulation/world/snapshot.hpp"

namespace meridian::simulation {
namespace {

class OrdinaryGrid : public ::testing::Test {
 protected:
  static constexpr Slot first_slot = 1'800'000'000LL * 60;
  static constexpr Slot minute = 3600;

  [[nodiscard]] World world_with(const Scenario& scenario) const {
    return {placed, scenario, {.seed = 4, .start = first_slot, .grid = {.ordinary = true}}};
  }

  // How many taps, phase shifts and shunts differ.
  static std::array<int, 3> moves_between(const grid::Network& one, const grid::Network& other) {
    std::array<int, 3> moves{};
    for (std::size_t i = 0; i < one.branches.size(); ++i) {
      moves[0] += one.branches[i].tap != other.branches[i].tap ? 1 : 0;
      moves[1] += one.branches[i].shift_rad != other.branches[i].shift_rad ? 1 : 0;
    }
    for (std::size_t i = 0; i < one.buses.size(); ++i)
      moves[2] += one.buses[i].shunt_pu != other.buses[i].shunt_pu ? 1 : 0;
    return moves;
  }

  grid::ModelPtr placed = grid::seal(grid::place_stations(grid::generate_network(600, 4)));
  World world = world_with({});
};

TEST_F(OrdinaryGrid, DiffersFromItsCaseAndGoesOnMoving) {
  const grid::Network& modelled = placed->network;
  const FlowPtr now = world.at(first_slot).flow;
  EXPECT_GT(2 * moves_between(modelled, now->network)[0], std::ssize(placed->tap_changers));
  EXPECT_GT(std::ranges::min(moves_between(now->network, world.at(first_slot + 9 * minute).flow->network)),
            0);
  EXPECT_LT(10 * moves_between(now->network, world.at(first_slot + 120).flow->network)[0],
            std::ssize(placed->tap_changers));
  for (std::size_t i = 0; i < modelled.buses.size(); ++i)
    EXPECT_EQ(now->network.buses[i].load_pu == modelled.buses[i].load_pu, modelled.buses[i].load_pu == 0.0);
  EXPECT_NE(now->network.generators.front().power_pu, modelled.generators.front().power_pu);
}

TEST_F(OrdinaryGrid, KeepsWithinTheModelsRanges) {
  const auto holds = [](grid::Range range, double value) {
    return range.least <= value && value <= range.most;
  };
  for (Slot slot = first_slot; slot < first_slot + 60 * minute; slot += 2 * minute) {
    const FlowPtr flow = world.at(slot).flow;
    for (const grid::TapChanger& changer : placed->tap_changers) {
      const grid::Branch& branch = flow->network.branches[changer.branch];
      ASSERT_TRUE(holds(changer.tap, branch.tap) && holds(changer.shift_rad, branch.shift_rad));
    }
    for (std::size_t bus = 0; bus < flow->buses.size(); ++bus) {
      ASSERT_TRUE(
          holds(susceptance_range_pu(placed->network.buses[bus]), flow->network.buses[bus].shunt_pu.imag()));
      ASSERT_NEAR(std::abs(flow->voltages_pu[bus]), 1.02, 0.13);
    }
  }
}

TEST_F(OrdinaryGrid, IsAnExactSolutionOfItsNetworkAtEveryTimestamp) {
  for (const std::string name : {"honest-swing", "line-trip", "island", "imperfect-model"}) {
    const World disturbed = world_with(parse_scenario(scenario_text(name), name));
    for (Slot slot = first_slot; slot < first_slot + minute; slot += 173) {
      const Moment moment = disturbed.at(slot);
      const grid::Network& network = moment.flow->network;
      const std::vector<Complex> voltages_pu = moment.voltages_pu();
      const std::vector<Complex> injections_pu = injections_at(network, voltages_pu);
      for (std::size_t bus = 0; bus < injections_pu.size(); ++bus)
        ASSERT_TRUE(!network.buses[bus].zero_injection || std::abs(injections_pu[bus]) < 1e-5) << name;
      for (std::size_t i = 0; i < placed->channels.size(); ++i) {
        const grid::Channel& channel = placed->channels[i];
        const Complex exact_pu =
            channel.branch < 0 ? voltages_pu[channel.bus]
                               : current_into(network.branches[channel.branch], channel.end, voltages_pu);
        ASSERT_LT(std::abs(moment.value_of(moment.flow->channels[i]) - exact_pu), 1e-9) << name;
      }
    }
  }
}

TEST_F(OrdinaryGrid, IsTheSameWhateverWasAskedForBefore) {
  const Moment early = world.at(first_slot + 7);
  for (Slot slot = first_slot; slot < first_slot + 40 * minute; slot += minute) world.prepare(slot);
  EXPECT_EQ(early.voltages_pu(), world.at(first_slot + 7).voltages_pu());
  const Slot late = first_slot + 39 * minute + 77;
  EXPECT_EQ(take_snapshot(world, late).readings.values_pu,
            take_snapshot(world_with({}), late).readings.values_pu);
}

}  // namespace
}  // namespace meridian::simulation
