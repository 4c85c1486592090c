#include "simulation/world/unshown_buses.hpp"

#include <gmock/gmock.h>

#include "grid/generator.hpp"
#include "simulation/world/world.hpp"

namespace meridian::simulation {
namespace {

using ::testing::ElementsAre;

// A station at bus 1 reads a line to the load at 4 by way of the empty buses 2 and 3, and a long idle line
// to 5.
class Unshown : public ::testing::Test {
 protected:
  [[nodiscard]] std::vector<int> unshown_with(const std::vector<bool>& honest) const {
    const World world(grid::seal(feeder), {}, {});
    const std::vector<bool> unshown = UnshownBuses(world.model()).find(world.at(0), honest);
    std::vector<int> numbers;
    for (int bus = 0; bus < std::ssize(unshown); ++bus) {
      if (unshown[bus]) numbers.push_back(bus + 1);
    }
    return numbers;
  }

  static constexpr auto current = grid::ChannelKind::current;
  grid::Model feeder{
      .network = {.buses = {{.number = 1, .type = grid::BusType::reference},
                            {.number = 2, .zero_injection = true},
                            {.number = 3, .zero_injection = true},
                            {.number = 4, .load_pu = 1},
                            {.number = 5, .zero_injection = true}},
                  .branches = {{.from = 0, .to = 1, .impedance_pu = {0, 0.05}},
                               {.from = 1, .to = 2, .impedance_pu = {0, 0.05}},
                               {.from = 2, .to = 3, .impedance_pu = {0, 0.05}},
                               {.from = 0, .to = 4, .impedance_pu = {0, 0.05}, .charging_pu = 0.3}},
                  .generators = {{.bus = 0, .power_max_pu = 3}}},
      .stations = {{.id = 1}},
      .channels = {{.name = "V"},
                   {.name = "I2", .kind = current, .branch = 0},
                   {.name = "I5", .kind = current, .branch = 3}}};
};

TEST_F(Unshown, AChargingCurrentShowsNothingAndZeroInjectionsPassAFlowOn) {
  EXPECT_THAT(unshown_with({true, true, true}), ElementsAre(5));
}

TEST_F(Unshown, OnlyHonestChannelsCount) {
  feeder.channels.push_back({.name = "V4", .bus = 3});
  EXPECT_THAT(unshown_with({true, false, true, true}), ElementsAre(2, 3, 5));
  EXPECT_THAT(unshown_with({true, false, true, false}), ElementsAre(5)) << "the others have no value";
}

TEST_F(Unshown, TwoVoltagesShowNoCurrent) {
  feeder.network.buses.push_back({.number = 6, .load_pu = 0.2});
  feeder.network.branches.push_back({.from = 2, .to = 5, .impedance_pu = {0, 0.05}});
  feeder.channels.push_back({.name = "V6", .bus = 5});
  EXPECT_THAT(unshown_with({true, true, true, true}), ElementsAre(4, 5));
}

TEST_F(Unshown, ABalanceThatOtherReadingsCheckShowsItsFlows) {
  feeder.network.branches.push_back({.from = 1, .to = 3, .impedance_pu = {0, 0.2}});
  feeder.network.buses[3].load_pu = 2;
  feeder.channels.push_back({.name = "V4", .bus = 3});
  EXPECT_THAT(unshown_with({true, true, true, false}), ElementsAre(3, 4, 5));
  EXPECT_THAT(unshown_with({true, true, true, true}), ElementsAre(5));
}

TEST_F(Unshown, AGeneratedGridMayHaveFewer) {
  EXPECT_EQ(unshown_share_max(grid::generate_network(100, 1)), 0.04);
  EXPECT_EQ(unshown_share_max(feeder.network), 0.08);
}

}  // namespace
}  // namespace meridian::simulation
