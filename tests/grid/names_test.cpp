#include <gtest/gtest.h>

#include <regex>

#include "grid/cim_sample.hpp"
#include "grid/finder.hpp"
#include "grid/generator.hpp"
#include "grid/model_tables.hpp"
#include "grid/samples.hpp"

namespace meridian::grid {
namespace {

std::string refusal_of_bus(const Finder& finder, std::string_view word) {
  try {
    return std::to_string(only_match(finder.buses(word), "bus", word));
  } catch (const Error& error) {
    return error.what();
  }
}

TEST(Names, EveryBusAndBranchIsFoundByWhatATextCallsIt) {
  const Model model{.network = testing::two_substations().read().network};
  const Network& network = model.network;
  const Finder finder(model);
  const std::regex made_up(R"(\d{9})");
  for (BusIndex index = 0; index < std::ssize(network.buses); ++index) {
    const Bus& bus = network.buses[index];
    const std::string caption = finder.captions().bus(bus.number);
    EXPECT_FALSE(std::regex_search(caption, made_up)) << caption;
    for (const std::string& word : {caption, bus.name, " " + plain_name(bus.name), std::to_string(bus.number),
                                    "_" + network.equipment->nodes[index].lasting_id()})
      EXPECT_EQ(only_match(finder.buses(word), "bus", word), bus.number) << word;
  }
  for (BranchIndex branch = 0; branch < std::ssize(network.branches); ++branch) {
    EXPECT_FALSE(std::regex_search(finder.captions().branch(branch), made_up));
    const Label& label = network.equipment->branches[branch].label;
    for (const std::string& word : {key_of(network, branch), label.id, label.name})
      EXPECT_EQ(only_match(finder.branches(word), "branch", word), branch) << word;
  }
  EXPECT_EQ(finder.captions().branch(testing::index_of(network, "line1")), "LINE1 (NORTH to SOUTH, 400 kV)");
  EXPECT_EQ(finder.captions().branch(testing::index_of(network, "t")), "T (SOUTH, 400/100 kV)");
  // The coupler is closed.
  EXPECT_EQ(refusal_of_bus(finder, "north/bar-b"), refusal_of_bus(finder, "bar-a"));
}

TEST(Names, ANameNeverGivesAnotherBus) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Model model{.network = generate_network(300, seed)};
    const Finder finder(model);
    for (const Bus& bus : model.network.buses) {
      const auto matches = finder.buses(fmt::format("{} {:g} kV", bus.name, bus.base_kv));
      ASSERT_EQ(std::ranges::count(matches, bus.number, &Finder::Match::number), 1) << bus.name;
      EXPECT_EQ(std::ssize(matches), std::ranges::count_if(model.network.buses, [&](const Bus& other) {
                  return other.name == bus.name && other.base_kv == bus.base_kv;
                }));
    }
  }
}

TEST(Names, ATablesCellIsANameBeforeItIsASpreadsheetsNumber) {
  Network network = testing::four_buses();
  const std::string like_first = fmt::format("{}e0", network.buses[0].number);
  const auto bus_read = [&] {
    return parse_model(network, {"station\n1", "station,channel,kind,bus\n1,V,V," + like_first})
        .channels[0]
        .bus;
  };
  EXPECT_EQ(bus_read(), 0);
  network.buses[2].name = like_first;
  EXPECT_EQ(bus_read(), 2);
}

TEST(Names, NamesakesAreListedAndToldApartByVoltage) {
  Model model{.network = testing::four_buses()};
  std::vector<Bus>& buses = model.network.buses;
  std::tie(buses[0].name, buses[0].base_kv) = std::pair("FORKS   HV", 345.0);
  std::tie(buses[1].name, buses[1].base_kv) = std::pair("Forks HV", 138.0);
  std::tie(buses[2].name, buses[3].name) = std::pair(std::to_string(buses[3].number), "");
  const Finder finder(model);
  EXPECT_EQ(
      refusal_of_bus(finder, "forks hv"),
      fmt::format(R"("forks hv" can mean more than one bus: {} (FORKS   HV, 345 kV); {} (Forks HV, 138 kV))",
                  buses[0].number, buses[1].number));
  EXPECT_EQ(refusal_of_bus(finder, "forks hv 138kV"), std::to_string(buses[1].number));
  EXPECT_EQ(refusal_of_bus(finder, buses[2].name), std::to_string(buses[3].number));
  EXPECT_EQ(finder.captions().bus(buses[3].number), std::to_string(buses[3].number));
  for (const char* word : {"", "kV", "138 kV", "forks hv 220 kV", "forks", "-1", "1.5", "1e0", "+1", "(kV)"})
    EXPECT_TRUE(refusal_of_bus(finder, word).starts_with("the model has no bus")) << word;
}

}  // namespace
}  // namespace meridian::grid
