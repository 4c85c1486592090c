#include "agent/channel_places.hpp"

#include <gtest/gtest.h>

#include <random>

#include "grid/base_values.hpp"
#include "grid/case_file.hpp"
#include "grid/cim_sample.hpp"
#include "grid/generator.hpp"
#include "grid/power_flow.hpp"
#include "support/files.hpp"

namespace meridian::agent {
namespace {

struct PlacingTally {
  int rows = 0, sure = 0, right = 0, sure_and_wrong = 0;
};

// A device in each substation, on a day when the loads differ from the case's. Of its currents, some are
// labelled by the line's own name, some by the far end, and some by nothing that the model knows.
PlacingTally place_a_fleet(const grid::Network& network, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  grid::Network today = network;
  for (grid::Bus& bus : today.buses) bus.load_pu *= std::uniform_real_distribution(0.7, 1.05)(random);
  const grid::PowerFlowResult flow = grid::PowerFlow().solve(today);
  EXPECT_TRUE(flow.converged);
  const grid::Topology topology(network);
  const ChannelPlacer placer(network);
  const auto yard_name = [&](grid::BusIndex bus) {
    return network.buses[bus].name.substr(0, network.buses[bus].name.find('/'));
  };
  PlacingTally tally;
  for (const std::vector<grid::BusIndex>& buses : grid::buses_by_substation(network)) {
    const Complex turn = std::polar(1.0, std::uniform_real_distribution(0.0, 6.0)(random));
    std::vector<DraftChannel> channels;
    std::vector<ChannelPlace> truths;
    for (const grid::BusIndex bus : buses) {
      if (network.buses[bus].is_star() || std::abs(flow.voltages_pu[bus]) == 0) continue;
      const grid::BaseValues base = grid::base_values_of(network, bus);
      const std::string number = std::to_string(network.buses[bus].number);
      channels.push_back({fmt::format("BUS {:g}kV V1", network.buses[bus].base_kv), false,
                          flow.voltages_pu[bus] * turn * base.volts});
      truths.push_back({.bus = number});
      for (const grid::BranchEnd& end : topology.ends_at(bus)) {
        const grid::Branch& branch = network.branches[end.branch];
        const grid::Label own =
            network.equipment ? network.equipment->branches[end.branch].label : grid::Label{};
        const std::array labels{own.name.empty() ? yard_name(end.far_bus) : own.name, yard_name(end.far_bus),
                                fmt::format("BAY{} I1", random() % 9)};
        channels.push_back({labels.at(random() % 3).substr(0, 16), true,
                            grid::current_into(branch, end.end, flow.voltages_pu) * turn * base.amperes});
        truths.push_back(
            network.equipment
                ? ChannelPlace{.bus = number, .equipment = own.id}
                : ChannelPlace{number, std::to_string(network.buses[end.far_bus].number), branch.circuit});
      }
    }
    const std::vector<ChannelPlace> places = placer.place(yard_name(buses.front()).substr(0, 16), channels);
    for (std::size_t row = 0; row < places.size(); ++row) {
      const auto cells = [](const ChannelPlace& one) {
        return std::tie(one.bus, one.to_bus, one.circuit, one.equipment);
      };
      const bool is_right = cells(places[row]) == cells(truths[row]), is_sure = places[row].doubt.empty();
      EXPECT_TRUE(is_right || !is_sure)
          << yard_name(buses.front()) << ", " << channels[row].name << ": " << places[row].caption;
      tally = {tally.rows + 1, tally.sure + is_sure, tally.right + is_right,
               tally.sure_and_wrong + (is_sure && !is_right)};
    }
  }
  fmt::print("{} rows: {} right, {} with no doubt, {} of those wrong\n", tally.rows, tally.right, tally.sure,
             tally.sure_and_wrong);
  return tally;
}

TEST(ChannelPlaces, ARowWithNoDoubtIsRightAndMostOthersAreToo) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const PlacingTally tally = place_a_fleet(grid::generate_network(300, seed), seed);
    EXPECT_GT(tally.right, 0.8 * tally.rows);
    EXPECT_GT(tally.sure, 0.3 * tally.rows);
  }
}

TEST(ChannelPlaces, TheSameHoldsOnPublishedModels) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  for (const char* file : {"cgmes/Svedala.zip", "grids/case_ACTIVSg2000.m", "grids/case118.m"}) {
    const PlacingTally tally = place_a_fleet(grid::read_case(testing::outside_data() / file), 1);
    EXPECT_GT(tally.right, 0.7 * tally.rows) << file;
  }
}

TEST(ChannelPlaces, DoubtsAReversedCurrentAndAnUnknownDevice) {
  const grid::Network network = testing::two_substations().read().network;
  const ChannelPlacer placer(network);
  const std::vector<DraftChannel> channels{{"V1", false, 57'000}, {"TOWN", true, -290}};
  const std::vector<ChannelPlace> places = placer.place("SOUTH", channels);
  EXPECT_EQ(places[0].doubt, "");
  EXPECT_EQ(places[1].equipment, "town");
  EXPECT_EQ(places[1].doubt, "it flows opposite to the case's, so check its polarity");
  EXPECT_EQ(placer.place("RELAY 9", channels)[1].doubt, "the device's name doesn't settle the substation");
  EXPECT_EQ(placer.place("RELAY 9", std::span(channels).first(1))[0].bus, "");
}

}  // namespace
}  // namespace meridian::agent
