#include <gtest/gtest.h>

#include "base/disk.hpp"
#include "grid/cell_table.hpp"
#include "grid/channel_sums.hpp"
#include "grid/cim_sample.hpp"
#include "grid/model_tables.hpp"
#include "grid/power_flow.hpp"
#include "grid/samples.hpp"
#include "support/files.hpp"
#include "tables/refusal.hpp"

namespace meridian::grid {
namespace {

ModelPtr with_channels(const Network& network, const std::string& rows) {
  return seal(parse_model(network, {"station\n1", "station,channel,kind,equipment,end,bus,sum\n" + rows}));
}

// The mRIDs of what each channel reads.
std::string places_of(const Model& model) {
  const Equipment& equipment = *model.network.equipment;
  std::string text;
  for (const Channel& channel : model.channels) {
    const NodeIndex node = channel.branch >= 0 ? equipment.branches[channel.branch].at(channel.end)
                                               : std::max(channel.node, channel.bus);
    text += fmt::format("{}@{} ", channel.branch >= 0 ? equipment.branches[channel.branch].label.id : "",
                        equipment.nodes[node].label.id);
  }
  return text;
}

void expect_same_after_saving(const Model& model) {
  EXPECT_EQ(
      seal(parse_model(parse_case(format_case(model.network), "grid.m").network, format_tables(model)))->hash,
      model.hash);
}

constexpr const char* named_rows =
    "1,a,V,BAR-B\n1,b,V,LINE2,south\n1,c,I,_line2,1,,CT1 - (IA + IB + IC)\n1,d,I,line2,,NORTH/BAR-A\n"
    "1,e,I,TOWN\n1,f,I,T,,LOW\n1,g,V,,,NORTH/BAR-A\n1,h,I,G\n1,i,I,TOWN\n";

TEST(NamedTables, ANewExportKeepsTheMapping) {
  const ModelPtr model = with_channels(testing::two_substations().read().network, named_rows);
  EXPECT_EQ(places_of(*model), "@nb @s2 line2@n2 line2@n2 town@low t@low @na g@na town@low ");
  expect_same_after_saving(*model);

  testing::Cim later = testing::two_substations();
  later.set("Breaker", "coupler", {{"Switch.open", "true"}});
  later.yard("alpha", 400, {"new"});
  later.line("line0", "nb", "sa");
  later.line("line3", "new", "sa");
  std::ranges::reverse(later.eq);
  const Network network = later.read().network;
  EXPECT_EQ(places_of(*with_channels(network, named_rows)), places_of(*model));
  EXPECT_EQ(places_of(*seal(parse_model(network, format_tables(*model)))), places_of(*model));
  EXPECT_EQ(with_channels(model->network, named_rows)->hash, model->hash);
}

TEST(NamedTables, ABitMayNameTheBreakerThatAloneConnectsABranch) {
  testing::Cim cim = testing::two_substations();
  const auto with_bit = [&](const std::string& place) {
    return seal(parse_model(cim.read().network, {"station\n1", "station,channel,kind,equipment\n1,a,V,BAR-B",
                                                 "station,bit,equipment,end\n1,Q," + place}));
  };
  EXPECT_EQ(with_bit("NORTH/Q2")->hash, with_bit("line2,1")->hash);
  EXPECT_EQ(with_bit("_q3")->hash, with_bit("line2,2")->hash);
  cim.connect("ConformLoad", "works", {"nb"});
  EXPECT_REFUSED(with_bit("coupler"), "breakers.csv:2: opening \"coupler\" alone");
  cim.connect("Disconnector", "bypass", {"na", "n2"}, {{"Switch.open", "true"}});
  EXPECT_REFUSED(with_bit("q2"), "breakers.csv:2: opening \"q2\" alone");
}

TEST(NamedTables, CellsGoByNamesToo) {
  Network network = testing::two_substations().read().network;
  const testing::ScratchFolder folder;
  const auto read = [&](const std::string& rows) {
    write_file(folder.path() / "cells.csv", "bus,cell\n" + rows);
    read_cells(network, folder.path() / "cells.csv");
  };
  read("NORTH/BAR-B,2\n_sa,1\n7,3\n");
  for (const Bus& bus : network.buses) EXPECT_EQ(bus.cell, bus.name.starts_with("NORTH") ? 2 : 1);
  EXPECT_THROW(read("NORTH/BAR-X,2\n"), Error);
}

TEST(NamedTables, WhatIsUnclearIsRefused) {
  testing::Cim cim = testing::two_substations();
  cim.connect("ConformLoad", "other", {"sa"}, {{"IdentifiedObject.name", "TOWN"}});
  const Network network = cim.read().network;
  EXPECT_REFUSED(with_channels(network, "1,a,I,LINE1"), "channels.csv:2: say which end");
  EXPECT_REFUSED(with_channels(network, "1,a,I,LINE9,1"), "channels.csv:2: the case has no \"LINE9\"");
  EXPECT_REFUSED(with_channels(network, "1,a,I,LINE1,3"), "channels.csv:2: end is \"3\"");
  EXPECT_REFUSED(with_channels(network, "1,a,I,LINE1,2,BAR-A"),
                 "channels.csv:2: that end of \"LINE1\" isn't in");
  EXPECT_REFUSED(with_channels(network, "1,a,I,T,south"), "channels.csv:2: 2 branch ends fit");
  EXPECT_REFUSED(with_channels(network, "1,a,I,SOUTH/TOWN"), "channels.csv:2: 2 pieces of equipment");
  EXPECT_REFUSED(with_channels(network, "1,a,I,LINE1,1,,CT1+CT2"), "channels.csv:2: sum is");
}

TEST(NamedTables, AFeederCarriesItsEquipmentsCurrent) {
  const std::string rows = "1,a,I,load,,30\n1,b,I,Generator,,10\n";
  const ModelPtr model = with_channels(testing::four_buses(), rows);
  const Network& network = model->network;
  const std::vector<Complex> voltages = PowerFlow().solve(network).voltages_pu;
  const Channel& feeder = model->channels[0];
  const Complex current = current_into(network.branches[feeder.branch], feeder.end, voltages);
  EXPECT_LT(std::abs(voltages[feeder.bus] * std::conj(current) - Complex{0.4, 0.1}), 1e-5);
  EXPECT_LT(std::abs(voltages[3] - PowerFlow().solve(testing::four_buses()).voltages_pu[3]), 1e-4);
  EXPECT_FALSE(network.buses[0].zero_injection);  // A load may be idle beside its generator.
  EXPECT_TRUE(network.buses[2].zero_injection);
  expect_same_after_saving(*model);
  EXPECT_EQ(seal(parse_model(testing::four_buses(), format_tables(*model)))->hash, model->hash);
  TableTexts confirmed = format_tables(*model);
  confirmed.limits = "bus,p_min,p_max,q_min,q_max\n10,0,0,0,0\n";
  EXPECT_TRUE(parse_model(testing::four_buses(), confirmed).network.buses[0].zero_injection_confirmed);
  EXPECT_REFUSED(with_channels(testing::four_buses(), "1,a,I,load,,20"),
                 "channels.csv:2: equipment is \"load\"");
}

TEST(NamedTables, FeedersLeaveNoRoundingErrorAsLoad) {
  testing::Cim cim = testing::two_substations();
  cim.connect("ConformLoad", "mill", {"low"},
              {{"EnergyConsumer.p", "131.191"}, {"EnergyConsumer.q", "12.1726"}});
  expect_same_after_saving(*with_channels(cim.read().network, "1,a,I,TOWN\n1,b,I,MILL"));
}

TEST(NamedTables, SumsReadBack) {
  const std::vector<Term> terms{{"CB-1", true}, {"IA + IB + IC"}, {"L (2)", true}, {"Bay 3"}};
  EXPECT_EQ(parse_sum("-CB-1 + (IA + IB + IC) - L (2)  +  Bay 3"), terms);
  EXPECT_EQ(parse_sum(format_sum(terms)), terms);
  for (const char* text : {"A", "A + A", "A + (B", "A + () + B"})
    EXPECT_TRUE(parse_sum(text).empty()) << text;
}

}  // namespace
}  // namespace meridian::grid
