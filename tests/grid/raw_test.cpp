#include <fmt/format.h>

#include "grid/case_report.hpp"
#include "grid/equipment/equipment.hpp"
#include "grid/model.hpp"
#include "grid/power_flow.hpp"
#include "support/files.hpp"
#include "tables/refusal.hpp"

namespace meridian::grid {
namespace {

constexpr std::string_view three_buses =
    "1,'O'HARE, A/B',400,3,1,1,1,1.0,0\n2,'B',110,1,1,1,1,0.99,-2\n3 'C' 20\n";

std::string raw_text(int version, const std::map<std::string, std::string>& records) {
  std::string text = fmt::format("0, 100, {}, 0, 0, 50 / a comment\n\n0 is no end here\n{}{}0\n", version,
                                 version >= 34 ? "GENERAL, THRSHZ=0.0001\n0\n@! I, NAME\n" : "", three_buses);
  for (const std::string name :
       {"load", "shunt", "droop", "generator", "ratings", "branch", "switch", "transformer", "area", "dc",
        "vsc", "table", "mtdc", "sections", "zone", "transfer", "owner", "facts", "switched"}) {
    if ((name == "switch" && version < 34) || ((name == "droop" || name == "ratings") && version < 36))
      continue;
    text += (records.contains(name) ? records.at(name) + '\n' : "") + "0 / end\n";
  }
  return text;
}

Network raw(int version, const std::map<std::string, std::string>& records) {
  return parse_case(raw_text(version, records), "x.raw").network;
}

void expect_near(Complex actual, Complex expected) {
  EXPECT_LT(std::abs(actual - expected), 1e-9) << actual << expected;
}

TEST(Raw, FieldsMoveWithTheVersion) {
  const std::string ratings = ",0,0,0,0,0,0,0,0,0,0,0";
  const Network old = raw(32, {{"generator", "1,'1',50,5,,,1.01,0,,,,,,,0,,80"},
                               {"branch", "1,-2,'A',0.01,0.1,0.02,300,0,0,0,0.03,0,0.04,0"},
                               {"switched", "2,1,0,1,1.1,0.9,0,100,'',25"}});
  const Network recent =
      raw(35, {{"generator", "1,'1',50,5,,,1.01,0,0,,,,,,,0,,80"},
               {"branch", "1,2,'A',0.01,0.1,0.02,'Name',300" + ratings + ",0,0.03,0,0.04,0"},
               {"switched", "2,'1',1,0,1,1.1,0.9,0,0,100,'',25"}});
  EXPECT_TRUE(encode(old) == encode(recent));
  EXPECT_EQ(old.nominal_hz, 50);
  EXPECT_EQ(old.buses[0].name, "O'HARE, A/B");
  EXPECT_EQ(old.buses[1].shunt_pu, Complex(0, 0.25));
  EXPECT_EQ(old.branches[0].to_shunt_pu, Complex(0, 0.04));
  EXPECT_FALSE(old.branches[0].in_service || old.generators[0].in_service);
  EXPECT_EQ(old.generators[0].power_max_pu, 0.8);
}

TEST(Raw, OneTransformerInEverySystemOfUnits) {
  // 420/115.5 kV and 200 MVA, with 0.006 + j0.2 pu of impedance and 0.0006 - j0.0008 of magnetising on that
  // base.
  for (const std::string& unit : {
           fmt::format("1,2,0,'1',1,1,1,{},{}\n0.003,0.1\n1.05,0,30\n1.05", 0.0012 / 1.1025,
                       -0.0016 / 1.1025),
           std::string("1,2,0,'1',2,2,2,120000,0.001\n0.006,0.2,200\n420,420,30\n115.5"),
           fmt::format("1,2,0,'1',3,3,2,120000,0.001\n1.2e6,{},200\n1,420,30\n1,115.5",
                       std::hypot(0.006, 0.2)),
       }) {
    const Branch branch = raw(33, {{"transformer", unit}}).branches.at(0);
    EXPECT_NEAR(branch.tap, 1, 1e-12);
    EXPECT_NEAR(branch.shift_rad, to_radians(30), 1e-12);
    expect_near(branch.impedance_pu, Complex(0.003, 0.1) * 1.1025);
    expect_near(branch.from_shunt_pu, Complex(0.0012, -0.0016) / 1.1025);
  }
}

TEST(Raw, AThreeWindingStarKeepsEachPairsImpedance) {
  const auto with_status = [](int status) {
    return raw(33,
               {{"transformer",
                 fmt::format("1,2,3,'1',1,2,1,0,0,2,'',{}\n0,0.1,100,0,0.1,50,0,0.16,50\n1\n1\n1", status)}});
  };
  const std::vector<Branch> legs = with_status(1).branches;
  expect_near(legs[0].impedance_pu + legs[1].impedance_pu, {0, 0.1});
  expect_near(legs[1].impedance_pu + legs[2].impedance_pu, {0, 0.2});
  expect_near(legs[2].impedance_pu + legs[0].impedance_pu, {0, 0.32});
  EXPECT_TRUE(with_status(1).buses.at(3).zero_injection);
  for (const auto& [status, open] : {std::pair(2, 1), {3, 2}, {4, 0}}) {
    for (int leg = 0; leg < 3; ++leg) EXPECT_EQ(with_status(status).branches[leg].in_service, leg != open);
  }
}

TEST(Raw, CorrectionTablesScaleTheImpedance) {
  const Network old = raw(
      33, {{"transformer", "1,2,0,'1'\n0,0.1\n1,0,15,0,0,0,3,,,,,,,4\n1"}, {"table", "4,-30,2,0,1,30,2"}});
  const Network recent =
      raw(34, {{"transformer", "1,2,0,'1'\n0,0.1\n1,0,15,,,,,,,,,,,,,3,,,,,,,4\n1"},
               {"table", "4,-60,2,0,-50,2,0,-40,2,0,-30,2,0,-20,2,0,-10,2,0\n0,1,0,30,2,0,0,0,0"}});
  expect_near(old.branches.at(0).impedance_pu, {0, 0.15});
  expect_near(recent.branches.at(0).impedance_pu, {0, 0.15});
}

TEST(Raw, ATableInDegreesGoesByTheAngleWhateverTheControlMode) {
  const Network network = raw(
      33, {{"transformer", "1,2,0,'1'\n0,0.1\n1,0,15,0,0,0,0,,,,,,,4\n1"}, {"table", "4,-30,2,0,1,30,2"}});
  expect_near(network.branches.at(0).impedance_pu, {0, 0.15});
}

TEST(Raw, ACircuitThatIsNamedOnceKeepsItsName) {
  const Network network = raw(33, {{"branch", "1,2,'1',0,0.1\n1,2,'1',0,0.2\n2,1,'2',0,0.3"}});
  EXPECT_EQ(network.branches[1].circuit, "3");
  EXPECT_EQ(network.branches[2].circuit, "2");
}

TEST(Raw, ANameThatIsNotUtf8IsNoted) {
  const auto notes_for = [](const std::string& circuit) {
    return parse_case(raw_text(33, {{"branch", "1,2,'" + circuit + "',0,0.1"}}), "x.raw").notes;
  };
  EXPECT_NE(fmt::format("{}", fmt::join(notes_for("\xC9"), "")).find("isn't UTF-8"), std::string::npos);
  EXPECT_EQ(notes_for("\xC3\x89"), notes_for("E"));
}

TEST(Raw, ALineKeepsItsCircuitAndShuntsWhenItsRowInTheWrittenCaseIsTurned) {
  std::string text = format_case(raw(33, {{"branch", "1,2,'A',0.01,0.1,0.02,300,0,0,0,0.03,0,0.04"}}));
  text.replace(text.find("\t1\t2\t0.01"), 4, "\t2\t1");
  const Branch turned = parse_case(text, "x.m").network.branches[0];
  EXPECT_EQ(turned.circuit, "A");
  EXPECT_EQ(turned.to_shunt_pu, Complex(0, 0.03));
}

TEST(Raw, ARatioOfZeroIsOne) {
  for (const int units : {1, 2, 3})
    EXPECT_EQ(raw(33, {{"transformer", fmt::format("1,2,0,'1',{}\n0,0.1\n0\n0", units)}}).branches.at(0).tap,
              1);
}

TEST(Raw, CommentsMayFollowTheLastSection) {
  std::string text = raw_text(33, {});
  text.erase(std::min(text.rfind('Q'), text.size()));
  EXPECT_EQ(parse_case(text + "// Summer peak\n@! approved\n\x1A", "x.raw").network.buses.size(), 3U);
}

TEST(Raw, WhatMayInjectIsNeverAZeroInjection) {
  const Network network =
      raw(34, {{"load", "3,'1',0,1,1,10,2"}, {"dc", "'DC',1\n1,2\n2,2"}, {"switch", "1,2,'S',0"}});
  for (const Bus& bus : network.buses) EXPECT_FALSE(bus.zero_injection) << bus.number;
  EXPECT_EQ(network.buses[2].load_pu, Complex());
  EXPECT_EQ(network.branches.at(0).impedance_pu, Complex(0, 1e-5));
  EXPECT_FALSE(parse_case(format_case(network), "written").network.buses[2].zero_injection);
}

TEST(Raw, RefusesWithTheCause) {
  EXPECT_REFUSED(raw(30, {}), "x.raw:1: this is RAW version 30");
  EXPECT_REFUSED(raw(33, {{"load", "9,'1'"}}), "x.raw:8: bus 9 isn't in the table");
  EXPECT_REFUSED(raw(33, {{"load", "2,'1',1,1,1,ten"}}), "x.raw:8: field 6 is \"ten\"");
  const std::string whole = raw_text(33, {});
  EXPECT_REFUSED(parse_case(whole.substr(0, whole.find("0 / end")), "x.raw"),
                 "x.raw:7: the file is cut short");
  EXPECT_EQ(parse_case(whole.substr(0, whole.find("0 / end")) + "Q", "x.raw").network.buses.size(), 3U);
}

TEST(PublicCases, Ieee14HasOneStateFromRawAndMatpower) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  PowerFlow flow({.distributed_slack = false});
  const std::vector<Complex> expected =
      flow.solve(read_case(testing::outside_data() / "grids/case14.m")).voltages_pu;
  for (const char* name :
       {"IEEE_14_bus.raw", "IEEE_14_bus_rev35.raw", "IEEE_14_bus_whitespaceAsDelimiter.raw"}) {
    const Network network = read_case(testing::outside_data() / "psse" / name);
    EXPECT_LT(std::abs(ranked_mismatches(network).front().power_mva), 0.02);
    const std::vector<Complex> voltages = flow.solve(network).voltages_pu;
    for (std::size_t bus = 0; bus < expected.size(); ++bus) {
      expect_near(voltages.at(bus), expected[bus]);
      EXPECT_LT(std::abs(voltages[bus] - network.buses[bus].voltage_pu), 2e-5);  // The file's own solution.
    }
  }
}

TEST(Raw, RangesComeFromControlModesAndBlocksInEveryUnit) {
  for (const std::string unit : {"1,2,0,'1',1\n0,0.1\n1,0,0,0,0,0,-1,2,1.1,0.9\n1.25",
                                 "1,2,0,'1',2\n0,0.1\n400,0,0,0,0,0,2,2,440,360\n137.5",
                                 "1,2,0,'1',3\n0,0.1\n0.8,500,0,0,0,0,1,2,0.88,0.72\n1.25"}) {
    const Range range = raw(33, {{"transformer", unit}}).branches.at(0).tap_range.value();
    expect_near({range.least, range.most}, {0.72, 0.88});
  }
  // With no mode, and with per-unit limits among kilovolts.
  for (const std::string unit :
       {"1,2,0\n0,0.1\n1,0,0,0,0,0,0,0,1.1,0.9\n1", "1,2,0,'1',2\n0,0.1\n400,0,0,0,0,0,1,2,1.1,0.9\n110"})
    EXPECT_FALSE(raw(33, {{"transformer", unit}}).branches.at(0).tap_range);
  Network network = raw(35, {{"transformer",
                              "1,2,0,'A'\n0,0.1\n1,0,0,,,,,,,,,,,,,3,0,0,25,-20\n1\n"
                              "1,3,0\n0,0.1\n1,0,0,,,,,,,,,,,,,1,0,0,1.1,0.9\n1"},
                             {"shunt", "2,'1',1,0,10"},
                             {"switched", "2,'1',1,0,1,1.1,0.9,0,0,100,'',25,1,2,-15,1,3,25"}});
  EXPECT_EQ(network.branches.at(0).shift_range_rad, (Range{to_radians(-20), to_radians(25)}));
  EXPECT_EQ(network.buses[1].shunt_range_pu, (Range{-0.3, 0.95}));
  network.buses[2].zero_injection_confirmed = true;
  EXPECT_EQ(seal({parse_case(format_case(network), "x.m").network})->hash, seal({network})->hash);
}

TEST(Raw, DeadEquipmentAtADeletedBusIsLeftOutAndKeepsItsRow) {
  const Network network =
      raw(33, {{"load", "77,'1',0"},
               {"shunt", "77,'1',0"},
               {"switched", "77,1,0,0"},
               {"generator", "77,'1',,,,,,,,,,,,,0"},
               {"dc", "'D',0\n77\n1"},
               {"facts", "'F',77,0,0"},
               {"branch", "77,1,'1',0,0.1,,,,,,,,,0\n1,2,'1',0,0.1"},
               {"transformer",
                "1,77,0,'1',,,,,,,,0\n0,0.1\n1\n1\n1,2,77,'1',,,,,,,,3\n0,0.1,,0,0.1,,0,0.1\n1\n1\n1"}});
  EXPECT_EQ(network.branches.size(), 3);
  EXPECT_EQ(network.loops_before, (std::vector{0, 1, 3}));
  EXPECT_THROW(raw(33, {{"branch", "77,1,'1',0,0.1"}}), Error);
}

TEST(Raw, ATerminalBehindATieTakesWhatItsGroupLacks) {
  std::string text = raw_text(
      33, {{"load", "2,'1',1,1,1,10"}, {"facts", "'F',3"}, {"branch", "1,2,'1',0,0.1\n2,3,'1',0,0.0001"}});
  text.replace(text.find("'C' 20"), 6, "'C' 110 1 1 1 1 0.99 -2");
  const Network network = parse_case(text, "x.raw").network;
  EXPECT_NEAR(network.buses[2].load_pu.real(), 9.9 * std::sin(to_radians(2)) - 0.1, 1e-9);
  EXPECT_EQ(network.buses[1].load_pu.real(), 0.1);
}

// Bus 2 has two bars, nodes 1 and 2, with a line and a load on each.
Network with_open_switch(int open) {
  std::string text =
      raw_text(35, {{"load", "2,'1',1,1,1,10\n2,'2',1,1,1,20"}, {"branch", "1,2,'1',0,0.1\n2,3,'1',0,0.1"}}) +
      "0\n0\n1,'S'\n";
  for (int node = 1; node <= 6; ++node) text += fmt::format("{},'N',2,1\n", node);
  text += "0\n";
  for (int node = 2; node <= 6; ++node)
    text += fmt::format("{},{},'1','',2,{}\n", node < 5 ? 1 : 2, node, node == open ? 0 : 1);
  return parse_case(text + "0\n2,3,'B',1,'1'\n2,4,'L','1'\n2,5,'B',3,'1'\n2,6,'L','2'\n0\n0\nQ\n", "x.raw")
      .network;
}

TEST(Raw, Version36HasMoreSectionsAndShorterSwitchingDevices) {
  const std::map<std::string, std::string> records{
      {"droop", "'Plant',1,50,-50"},
      {"ratings", "'SF6',100"},
      {"generator", "1,'1',50,5,,,1.01,0,0,,,,,,,1,,80"},
      {"switch", "1,2,'*1',0.0001,'SF6',0,1,1,2,'Tie'"},
      {"switched", "2,'1',1,0,1,1.1,0.9,0,0,100,'',20,'Bank',1,3,10"}};
  const Network network =
      parse_case(raw_text(36, records) + "0\n0\n'RES'\n0\n0\n0\n1,'S',45,7\n1,'N',2,1\n0\n0\n0\n0\nQ\n",
                 "x.raw")
          .network;
  EXPECT_EQ(network.generators.at(0).power_max_pu, 0.8);
  EXPECT_FALSE(network.branches.at(0).in_service);
  EXPECT_EQ(network.equipment->branches[0].label.name, "Tie");
  EXPECT_EQ(network.buses[1].latitude_deg, 45);
  EXPECT_EQ(network.equipment->shunts.at(0).sections.position, 2);
  EXPECT_EQ(network.buses[1].shunt_range_pu, (Range{0, 0.3}));

  std::string mislabelled = raw_text(35, {{"generator", "1,'1',50"}});
  mislabelled.replace(mislabelled.find("35"), 2, "36");
  EXPECT_REFUSED(parse_case(mislabelled, "x.raw"), "x.raw:13: version 36 has a section here");
}

TEST(Raw, OpenSwitchesInASubstationTakeEquipmentOutOrSplitABus) {
  const auto state = [](const Network& network) {
    return std::tuple(network.branches[0].in_service, network.branches[1].in_service,
                      network.buses[1].load_pu.real());
  };
  EXPECT_EQ(state(with_open_switch(0)), std::tuple(true, true, 0.3));
  EXPECT_EQ(state(with_open_switch(3)), std::tuple(false, true, 0.3));
  EXPECT_EQ(state(with_open_switch(5)), std::tuple(true, false, 0.3));
  EXPECT_EQ(state(with_open_switch(6)), std::tuple(true, true, 0.1));
  EXPECT_TRUE(with_open_switch(3).equipment->branches[0].available);

  const Network split = with_open_switch(2);
  ASSERT_EQ(split.buses.size(), 4);
  EXPECT_EQ(std::pair(split.buses[1].number, split.buses[1].load_pu.real()), std::pair(2, 0.1));
  EXPECT_EQ(std::pair(split.buses[2].number, split.buses[2].load_pu.real()), std::pair(1'000'010'002, 0.2));
  EXPECT_EQ(std::pair(split.branches[0].to, split.branches[1].from), std::pair(1, 2));
  EXPECT_EQ(split.equipment->switches.size(), 5);
}

}  // namespace
}  // namespace meridian::grid
