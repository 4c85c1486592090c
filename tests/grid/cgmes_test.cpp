#include <zip.h>

#include "base/disk.hpp"
#include "grid/arrangement.hpp"
#include "grid/case_report.hpp"
#include "grid/cim_sample.hpp"
#include "grid/disjoint_sets.hpp"
#include "grid/equipment/anchors.hpp"
#include "grid/equipment/feeders.hpp"
#include "grid/formats/cgmes/objects.hpp"
#include "grid/model.hpp"
#include "grid/power_flow.hpp"
#include "support/files.hpp"
#include "tables/refusal.hpp"

namespace meridian::grid {
namespace {

using testing::Cim;
using testing::index_of;
using testing::two_substations;

Branch branch_named(const Cim& cim, std::string_view name) {
  const Network network = cim.read().network;
  return network.branches[index_of(network, name)];
}

Digest hash_of_network(const Network& network) { return seal({.network = network})->hash; }

Cim with_open(std::initializer_list<const char*> switches) {
  Cim cim = two_substations();
  for (const char* id : switches) cim.set("Switch", id, {{"Switch.open", "true"}});
  return cim;
}

std::string zip_of(const std::vector<cgmes::File>& files) {
  const testing::ScratchFolder folder;
  const std::filesystem::path path = folder.path() / "x.zip";
  zip_t* zip = zip_open(path.c_str(), ZIP_CREATE, nullptr);
  for (const auto& [name, content] : files)
    zip_file_add(zip, name.c_str(), zip_source_buffer(zip, content.data(), content.size(), 0), 0);
  zip_close(zip);
  return read_file(path);
}

TEST(Cgmes, SwitchesGiveTheBuses) {
  const Network whole = two_substations().read().network;
  ASSERT_EQ(whole.buses.size(), 3);
  EXPECT_EQ(whole.buses[0].name, "NORTH/BAR-A");
  EXPECT_EQ(whole.branches[0].impedance_pu, Complex(0.001, 0.01));
  EXPECT_DOUBLE_EQ(whole.branches[0].charging_pu, 0.16);
  EXPECT_EQ(whole.buses[2].load_pu, Complex(0.5, 0.1));
  EXPECT_TRUE(whole.buses[1].zero_injection);
  EXPECT_TRUE(PowerFlow().solve(whole).converged);

  const Network split = with_open({"coupler"}).read().network;
  ASSERT_EQ(split.buses.size(), 4);
  EXPECT_EQ(split.buses[0].number, whole.buses[0].number);
  EXPECT_EQ(split.buses[1].number,
            whole.equipment->nodes[index_of(whole, "bar-b", EquipmentKind::node)].number);
}

TEST(Cgmes, ABusKeepsItsNumberInAnExportThatHasItsFirstBarOut) {
  const Network before = two_substations().read().network;
  Cim cim = with_open({"coupler", "q1"});
  cim.connect("Breaker", "q4", {"nb", "n1"});
  cim.connect("ConformLoad", "works", {"nb"}, {{"EnergyConsumer.p", "5"}, {"EnergyConsumer.q", "1"}});
  Network network = cim.read().network;
  const std::int32_t second_bar = network.buses[0].number;
  ASSERT_NE(second_bar, before.buses[0].number);
  keep_anchors(network, before);
  EXPECT_EQ(network.buses[0].number, before.buses[0].number);
  EXPECT_EQ(network.buses[0].name, before.buses[0].name);
  Network again = parse_case(format_case(network), "grid.m").network;
  keep_anchors(again, network);
  EXPECT_EQ(hash_of_network(again), hash_of_network(network));

  // The bar returns by itself, with one line. The number is still that bar's.
  const auto at = [&](const char* name, double value) {
    return Position{Device::switch_, index_of(network, name, EquipmentKind::switching_device), value};
  };
  const auto split = arrange(*seal({.network = network}), SwitchingState({at("q1", 1), at("q4", 0)}));
  ASSERT_EQ(split->structure.sections.size(), 1);
  EXPECT_EQ(split->structure.sections[0].number, second_bar);

  add_feeders(network,
              std::array{Feeder{EquipmentKind::load, index_of(network, "works", EquipmentKind::load)}});
  EXPECT_TRUE(network.branches.back().in_service);
}

TEST(Cgmes, ABusKeepsItsNumberWhenItGainsABar) {
  const Network before = two_substations().read().network;
  Cim cim = two_substations();
  cim.connect("BusbarSection", "bar-0", {"n2"});
  Network network = cim.read().network;
  ASSERT_NE(network.buses[0].number, before.buses[0].number);
  keep_anchors(network, before);
  EXPECT_EQ(seal({.network = network})->network.buses[0].number, before.buses[0].number);
}

TEST(Cgmes, ALineOpenAtOneEndIsStillCharged) {
  EXPECT_EQ(with_open({"q2"}).read().network.buses.size(), 4);
  EXPECT_TRUE(branch_named(with_open({"q2"}), "line2").in_service);

  Cim dead = with_open({"q2"});
  dead.set("Equipment", "q3", {{"Equipment.inService", "false"}});
  const Network network = dead.read().network;
  EXPECT_EQ(network.buses.size(), 3);
  EXPECT_FALSE(branch_named(dead, "line2").in_service);
  EXPECT_TRUE(network.equipment->branches[index_of(network, "line2")].available);
}

TEST(Cgmes, ABusBranchExportsDisconnectedTerminalsAreOpenSwitches) {
  Cim cim = two_substations("TopologicalNode");
  for (const char* terminal : {"line1.1", "line1.2", "town.1"})
    cim.set("Terminal", terminal, {{"ACDCTerminal.connected", "false"}});
  const Network network = cim.read().network;
  ASSERT_EQ(network.buses.size(), 3);
  EXPECT_FALSE(branch_named(cim, "line1").in_service);
  EXPECT_EQ(network.buses[2].load_pu, Complex{});
  EXPECT_FALSE(network.buses[2].zero_injection);
  EXPECT_EQ(std::ranges::count(network.equipment->switches, SwitchKind::terminal, &Switch::kind), 3);
}

TEST(Cgmes, RetainedSwitchesAndBypassesBecomeBranches) {
  Cim retained = two_substations();
  retained.set("Breaker", "coupler", {{"Switch.retained", "true"}});
  EXPECT_EQ(retained.read().network.buses.size(), 4);
  EXPECT_EQ(branch_named(retained, "coupler").impedance_pu, Complex(0, 1e-5));

  Cim bypassed = two_substations();
  bypassed.connect("SeriesCompensator", "cap", {"sa", "s2"},
                   {{"SeriesCompensator.r", "0"}, {"SeriesCompensator.x", "-8"}});
  EXPECT_EQ(branch_named(bypassed, "cap").impedance_pu, Complex(0, -0.005));
  EXPECT_TRUE(branch_named(bypassed, "q3").in_service);
}

TEST(Cgmes, ALineBetweenBaseVoltagesCarriesTheSameAmperes) {
  Cim cim = two_substations();
  cim.yard("east", 380, {"e"});
  cim.line("tie", "sa", "e");
  const BranchAdmittance y = admittance_of(branch_named(cim, "tie"));
  const Complex from_kv = 405, to_kv{400, 10};
  const Complex expected_ka = (from_kv - to_kv) / Complex{1.6, 16} + from_kv * Complex{0, 5e-5};
  EXPECT_LT(std::abs((y.ff * from_kv / 400.0 + y.ft * to_kv / 380.0) * 100.0 / 400.0 - expected_ka), 1e-12);
}

TEST(Cgmes, TapChangersOfEveryKind) {
  const auto with = [](const std::string& type, const std::string& end, const Cim::Properties& properties) {
    Cim cim = two_substations();
    cim.changer(type, end, properties);
    for (int step = -2; step <= 2; ++step) {
      for (const std::string kind : {"Ratio", "Phase"}) {
        cim.add(kind + "TapChangerTablePoint", fmt::format("{}{}", kind, step),
                {{fmt::format("{0}TapChangerTablePoint.{0}TapChangerTable", kind), "#table"},
                 {"TapChangerTablePoint.step", std::to_string(step)},
                 {"TapChangerTablePoint.ratio", fmt::to_string(1 + 0.03 * step)},
                 {"TapChangerTablePoint.x", "10"},
                 {kind + "TapChangerTablePoint.angle", std::to_string(4 * step)}});
      }
    }
    return branch_named(cim, "t");
  };
  const auto expect = [](const Branch& branch, double ratio, double shift_deg, double reactance_factor) {
    EXPECT_NEAR(branch.tap, ratio / 1.1, 1e-9);
    EXPECT_NEAR(to_degrees(branch.shift_rad), shift_deg, 1e-4);
    EXPECT_NEAR(branch.impedance_pu.imag(), 0.121 * reactance_factor, 1e-5);
  };
  const Cim::Properties two_percent{{"RatioTapChanger.stepVoltageIncrement", "2"}};
  expect(with("RatioTapChanger", "t.end1", two_percent), 1.02, 0, 1);
  EXPECT_NEAR(with("RatioTapChanger", "t.end1", two_percent).tap_range.value_or(Range{}).least, 0.96 / 1.1,
              1e-9);
  expect(with("RatioTapChanger", "t.end2", two_percent), 1 / 1.02, 0, 1.02 * 1.02);
  expect(with("RatioTapChanger", "t.end1", {{"RatioTapChanger.RatioTapChangerTable", "#table"}}), 1.03, 0,
         1.1);
  expect(
      with("PhaseTapChangerTabular", "t.end1", {{"PhaseTapChangerTabular.PhaseTapChangerTable", "#table"}}),
      1.03, 4, 1.1);
  expect(with("PhaseTapChangerLinear", "t.end2", {{"PhaseTapChangerLinear.stepPhaseShiftIncrement", "3"}}), 1,
         -3, 1);
  expect(
      with("PhaseTapChangerSymmetrical", "t.end1", {{"PhaseTapChangerNonLinear.voltageStepIncrement", "10"}}),
      1, 5.7248, 1);
  expect(with("PhaseTapChangerAsymmetrical", "t.end1",
              {{"PhaseTapChangerNonLinear.voltageStepIncrement", "10"},
               {"PhaseTapChangerNonLinear.xMax", "320"},
               {"PhaseTapChangerAsymmetrical.windingConnectionAngle", "90"}}),
         std::sqrt(1.01), 5.7106, 1.25);
  expect(with("PhaseTapChangerSymmetrical", "t.end1",
              {{"PhaseTapChangerNonLinear.voltageStepIncrement", "10"},
               {"PhaseTapChangerNonLinear.xMin", "144"},
               {"PhaseTapChangerNonLinear.xMax", "176"}}),
         1, 5.7248, 1.05);
}

TEST(Cgmes, SolvedFlowsSettleAShuntsSectionsAndNameWhatTheyContradict) {
  const auto with_flows = [](const char* shunt_mvar, const char* line_mw) {
    Cim cim = two_substations("TopologicalNode");
    cim.connect("LinearShuntCompensator", "c", {"sa"},
                {{"LinearShuntCompensator.bPerSection", "1e-4"}, {"ShuntCompensator.maximumSections", "3"}});
    for (const std::string node : {"n1", "sa"})
      cim.add("SvVoltage", "v" + node,
              {{"SvVoltage.TopologicalNode", '#' + node}, {"SvVoltage.v", "400"}, {"SvVoltage.angle", "0"}});
    cim.add("SvPowerFlow", "f1",
            {{"SvPowerFlow.Terminal", "#c.1"}, {"SvPowerFlow.p", "0"}, {"SvPowerFlow.q", shunt_mvar}});
    cim.add("SvPowerFlow", "f2",
            {{"SvPowerFlow.Terminal", "#line1.1"}, {"SvPowerFlow.p", line_mw}, {"SvPowerFlow.q", "-8"}});
    const ImportedCase imported = cim.read();
    return fmt::format("{} on; {}", imported.network.equipment->shunts[0].sections.position,
                       fmt::join(imported.notes, "; "));
  };
  using ::testing::IsSubstring;
  EXPECT_PRED_FORMAT2(::testing::IsNotSubstring, "SV file's", with_flows("-16", "0"));
  EXPECT_PRED_FORMAT2(IsSubstring, "3 on; ", with_flows("-48", "0"));
  EXPECT_PRED_FORMAT2(IsSubstring, "C: the SV file's flow in this shunt", with_flows("-40", "0"));
  EXPECT_PRED_FORMAT2(IsSubstring, "LINE1: the SV file's flow in this line", with_flows("-16", "5"));
}

Cim with_every_table() {
  Cim cim = with_open({"q2", "q3"});
  cim.yard("south", 20, {"third"});
  cim.connect("PowerTransformer", "u", {"sa", "low", "third"});
  cim.winding("u", 1, 400, 160);
  cim.winding("u", 2, 110, 0);
  cim.winding("u", 3, 21, 0.882);
  cim.changer("RatioTapChanger", "u.end2", {{"RatioTapChanger.stepVoltageIncrement", "2"}});
  cim.connect("LinearShuntCompensator", "c", {"low"},
              {{"LinearShuntCompensator.bPerSection", "0.001"},
               {"ShuntCompensator.maximumSections", "3"},
               {"ShuntCompensator.sections", "2"}});
  cim.connect("NonlinearShuntCompensator", "r", {"low"}, {{"ShuntCompensator.sections", "2"}});
  for (const std::string section : {"1", "2"}) {
    cim.add("NonlinearShuntCompensatorPoint", "r" + section,
            {{"NonlinearShuntCompensatorPoint.NonlinearShuntCompensator", "#r"},
             {"NonlinearShuntCompensatorPoint.sectionNumber", section},
             {"NonlinearShuntCompensatorPoint.b", "-0.000" + section}});
  }
  return cim;
}

TEST(Cgmes, ThreeWindingsAndShunts) {
  const Network network = with_every_table().read().network;
  const Branch& third = network.branches[index_of(network, "U winding 3")];
  EXPECT_TRUE(network.buses[third.to].is_star());
  EXPECT_DOUBLE_EQ(third.tap, 1.05);
  EXPECT_DOUBLE_EQ(third.impedance_pu.imag(), 0.2);
  const Bus& low = network.buses[index_of(network, "low", EquipmentKind::node)];
  EXPECT_DOUBLE_EQ(low.shunt_pu.imag(), 0.17);
  EXPECT_EQ(low.shunt_range_pu, (Range{-0.03, 0.3}));
}

TEST(Cgmes, TheModelDependsNeitherOnOrderNorOnBeingSaved) {
  Cim cim = with_every_table();
  const Network network = cim.read().network;
  std::ranges::reverse(cim.eq);
  EXPECT_EQ(hash_of_network(cim.read().network), hash_of_network(network));
  std::string saved = format_case(network);
  EXPECT_EQ(hash_of_network(parse_case(saved, "grid.m").network), hash_of_network(network));

  saved.insert(saved.find("];"), "7 1 0 0 0 0 1 1 0 400 1 1.1 0.9;\n");
  saved.insert(saved.find("mpc.branch = [") + 14,
               fmt::format("7 {} 0 0.1 0 0 0 0 0 0 1 -360 360;", network.buses[0].number));
  const Network edited = parse_case(saved, "grid.m").network;
  EXPECT_EQ(index_of(edited, "line1"), index_of(network, "line1") + 1);
}

TEST(Cgmes, UnsupportedEquipmentIsNamedAndMayInject) {
  Cim cim = two_substations();
  cim.connect("FrequencyConverter", "rail", {"sa"});
  cim.line("tie", "sa", "border");
  const ImportedCase imported = cim.read();
  EXPECT_FALSE(imported.network.buses[index_of(imported.network, "sa", EquipmentKind::node)].zero_injection);
  EXPECT_EQ(imported.network.buses[index_of(imported.network, "border", EquipmentKind::node)].base_kv, 400);
  EXPECT_TRUE(
      imported.notes.at(0).starts_with("RAIL: equipment of type \"FrequencyConverter\" isn't supported"))
      << imported.notes[0];
  EXPECT_TRUE(imported.notes.at(1).starts_with("TIE: this ends at a node that no file describes"));
}

TEST(Cgmes, ZipsInZipsAndFoldersReadAlike) {
  const Cim cim = two_substations();
  const Digest hash = hash_of_network(cim.read().network);
  const std::vector<cgmes::File> files{{"EQ.ZIP", zip_of({cim.files()[0]})},
                                       cim.files()[1],
                                       {"._SSH.xml", "junk"},
                                       {"manifest.xml", "<files/>"},
                                       {"notes.txt", "<"}};
  EXPECT_EQ(hash_of_network(parse_case(zip_of(files), "x.zip").network), hash);
  const testing::ScratchFolder folder;
  for (const auto& [name, content] : files) write_file(folder.path() / name, content);
  EXPECT_EQ(hash_of_network(read_case(folder.path())), hash);
}

TEST(Cgmes, DamageIsRefusedWithItsCause) {
  const auto read_one = [](const std::string& content) {
    return parse_case(zip_of({{"EQ.xml", content}}), "x.zip");
  };
  const std::string eq = two_substations().files()[0].content;
  EXPECT_REFUSED(read_one(eq.substr(0, 100)), "x.zip/EQ.xml:3: this XML is damaged");
  EXPECT_REFUSED(read_one("<!DOCTYPE a [<!ENTITY b \"c\">]><a>&b;</a>"), "x.zip/EQ.xml:1: a DOCTYPE");
  EXPECT_REFUSED(read_one(std::string(2'000'000, ' ')), "x.zip: \"EQ.xml\" unpacks to over 200 times");
  EXPECT_REFUSED(read_one(two_substations().files()[1].content),
                 "x.zip/EQ.xml:3: Terminal g.1: no file describes its equipment");
  EXPECT_REFUSED(parse_case(eq, "EQ.xml"), "EQ.xml:1: this is XML. A CGMES model is several files");

  std::string zip = zip_of(two_substations().files());
  EXPECT_REFUSED(parse_case(zip.substr(0, zip.size() / 2), "x.zip"), "x.zip: this zip is damaged");
  std::string nested = zip;
  for (int depth = 0; depth < 3; ++depth) nested = zip_of({{"a.zip", nested}});
  EXPECT_REFUSED(parse_case(nested, "x.zip"), "x.zip/a.zip/a.zip/a.zip: zips can be nested");
  zip[300] ^= 1;
  EXPECT_REFUSED(parse_case(zip, "x.zip"), "x.zip/EQ.xml: this file is ");

  Cim two_times = with_open({"q1"});
  two_times.set("Breaker", "q1", {{"Switch.open", "false"}});
  EXPECT_REFUSED(two_times.read(), "SSH.xml:5: Breaker q1 (Q1): Switch.open differs from that at SSH.xml:4");
  Cim comma = two_substations();
  comma.set("ACLineSegment", "line1", {{"ACLineSegment.gch", "0,1"}});
  EXPECT_REFUSED(comma.read(), "SSH.xml:4: ACLineSegment line1 (LINE1): ACLineSegment.gch is \"0,1\"");
}

TEST(Cgmes, SvedalaHasTheBusesOfItsTpFileAndBalances) {
  const std::filesystem::path path = testing::outside_data() / "cgmes/Svedala.zip";
  SKIP_WITHOUT_OUTSIDE_DATA();
  const std::vector<cgmes::File> files = cgmes::files_in_zip(read_file(path), "Svedala.zip");
  std::vector<cgmes::File> unsolved = files;
  EXPECT_EQ(2, std::erase_if(unsolved, [](const auto& file) {
              return file.name.ends_with("_TP_1.xml") || file.name.ends_with("_SV_1.xml");
            }));
  const Network network = cgmes::read_model(unsolved, "Svedala").network;
  const Equipment& equipment = *network.equipment;
  DisjointSets sections(equipment.nodes.size());
  for (const Switch& device : equipment.switches) {
    if (device.closed) sections.join(device.from, device.to);
  }
  const cgmes::Objects all(files, "Svedala");
  const cgmes::Backlinks voltages(all, {"SvVoltage"}, "SvVoltage.TopologicalNode");
  const Directory directory(network);
  std::map<const cgmes::Object*, NodeIndex> by_theirs;
  std::map<NodeIndex, const cgmes::Object*> by_ours;
  for (const cgmes::Object* terminal : all.of_type("Terminal")) {
    const cgmes::Object* theirs = terminal->link("Terminal.TopologicalNode");
    const NodeIndex ours = sections.find(
        directory.find(terminal->text("Terminal.ConnectivityNode"), {EquipmentKind::node}).index);
    EXPECT_EQ(by_theirs.emplace(theirs, ours).first->second, ours);
    EXPECT_EQ(by_ours.emplace(ours, theirs).first->second, theirs);
    EXPECT_TRUE(voltages.to(theirs).empty() || ours < std::ssize(network.buses));
  }
  EXPECT_LT(std::abs(ranked_mismatches(cgmes::read_model(files, "Svedala").network).front().power_mva), 1);
}

}  // namespace
}  // namespace meridian::grid
