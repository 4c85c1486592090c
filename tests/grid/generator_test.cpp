#include "grid/generator.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "grid/case_report.hpp"
#include "grid/coverage.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

TEST(Generator, GivesSolvedConnectedGridsOfTheSizeAsked) {
  for (int seed = 1; seed <= 20; ++seed) {
    const int size = 100 + (seed - 1) * 23;
    Network network = generate_network(size, seed);
    EXPECT_EQ(std::ssize(network.buses), size);
    EXPECT_EQ(std::ranges::max(find_islands(network)), 0);
    EXPECT_LT(std::abs(ranked_mismatches(network).front().power_mva), 1e-4);
    EXPECT_TRUE(encode(parse_case(format_case(network), "written").network) == encode(network));
    for (Bus& bus : network.buses) {
      EXPECT_NEAR(std::abs(bus.voltage_pu), 1.02, 0.06);
      bus.load_pu *= 1.2;
    }
    EXPECT_TRUE(PowerFlow().solve(network).converged) << seed;
  }
}

TEST(Generator, FollowsItsSeedAndItsLimits) {
  EXPECT_TRUE(encode(generate_network(200, 5)) == encode(generate_network(200, 5)));
  EXPECT_FALSE(encode(generate_network(200, 5)) == encode(generate_network(200, 6)));
  EXPECT_THROW(generate_network(99, 1), Error);
  EXPECT_THROW(generate_network(250'001, 1), Error);
}

TEST(Generator, HasARealGridsProportions) {
  const Network network = generate_network(3000, 1);
  EXPECT_NEAR(std::ranges::count_if(network.buses, &Bus::zero_injection), 0.41 * 3000, 60);
  EXPECT_NEAR(network.branches.size(), 1.27 * 3000, 150);
  const auto impedance = [](const Branch& branch) { return std::abs(branch.impedance_pu); };
  const auto [least, most] = std::ranges::minmax(network.branches, {}, impedance);
  EXPECT_GT(impedance(most) / impedance(least), 1e4);
}

TEST(Placement, ObservesEveryBusAndAnchorsTheBackbone) {
  const ModelPtr model = seal(place_stations(generate_network(1100, 2)));
  ASSERT_EQ(model->stations.size(), 320U);
  EXPECT_EQ(std::ranges::count_if(model->stations, &Station::is_signed), 32);
  Coverage all(model->network);
  Coverage signed_alone(model->network);
  const std::vector<BusSet> sights = sights_of_stations(*model);
  for (std::size_t station = 0; station < sights.size(); ++station) {
    all.add(sights[station]);
    if (model->stations[station].is_signed()) signed_alone.add(sights[station]);
  }
  for (BusIndex bus = 0; bus < 1100; ++bus) {
    EXPECT_TRUE(model->network.buses[bus].base_kv >= 345 ? signed_alone.known(bus) : all.known(bus)) << bus;
  }
  for (const Channel& channel : model->channels) EXPECT_LE(channel.name.size(), 16U);
}

TEST(Placement, SpreadsSecondPathsAndKeepsTheUsersChoice) {
  Model model = place_stations(generate_network(1100, 2));
  const std::vector<std::string> names{"a", "b", "c", "d", "e", "f", "g", "h"};
  model.stations[0].concentrators = {"h", "c"};
  assign_concentrators(model, names, 1);
  EXPECT_EQ(model.stations[0].concentrators[0] + model.stations[0].concentrators[1], "hc");
  std::map<std::string, std::set<std::string>> partners;
  for (const Station& station : model.stations) {
    EXPECT_EQ(std::set(station.concentrators.begin(), station.concentrators.end()).size(), 4U);
    partners[station.concentrators[0]].insert(station.concentrators[1]);
  }
  for (const std::string& name : names) EXPECT_GE(partners[name].size(), 6U);
  EXPECT_THROW(assign_concentrators(model, {"a"}, 1), Error);
}

TEST(Placement, GivesAHugeSubstationSeveralStations) {
  Network network = generate_network(1100, 2);
  for (Bus& bus : network.buses) bus.substation = 0;
  const Model model = place_stations(network);
  EXPECT_GT(model.channels.size(), 3000U);
  for (const Station& station : model.stations) EXPECT_LE(station.channel_count, 500);
}

}  // namespace
}  // namespace meridian::grid
