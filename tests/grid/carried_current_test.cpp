// Whatever a file has that may carry current is read, or else named, and the model allows its bus that
// current. Each seed plants equipment of random kinds at random buses of a chain, in one of the formats.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "grid/case_report.hpp"
#include "grid/cim_sample.hpp"
#include "grid/equipment/feeders.hpp"
#include "grid/injection_ranges.hpp"

namespace meridian::grid {
namespace {

using testing::Cim;

constexpr int chain_seeds = 400;
constexpr int chain_length = 8;

// Buses are named N0 to N7, or are in the substations S0- to S7-. They are numbered from 7001, far from any
// other value in the files.
int number_in_chain(int place) { return 7001 + place; }

class Planting {
 public:
  explicit Planting(int seed) : dice_(seed), free_(chain_length - 2) {
    std::iota(free_.begin(), free_.end(), 1);
    std::ranges::shuffle(free_, dice_);
  }

  int draw(int least, int most) { return std::uniform_int_distribution(least, most)(dice_); }
  // One that has nothing yet. The chain's ends have its generator and its load.
  int place() {
    const int taken = free_.back();
    free_.pop_back();
    return taken;
  }
  void may_inject(int place, std::vector<Complex> mva) { injections_mva_[place] = std::move(mva); }
  void is_unknown(int place, const std::string& word) {
    may_inject(place, {{900, 400}, {-900, -400}});
    words_.push_back(word);
  }

  // What is wrong with the model, as read and as a site saves it.
  [[nodiscard]] std::string fault_in(const ImportedCase& imported) const {
    const std::string notes = fmt::to_string(fmt::join(imported.notes, "; "));
    for (const std::string& word : words_) {
      if (notes.find(word) == std::string::npos) return fmt::format("no note names {}: {}", word, notes);
    }
    const ModelPtr model = seal({imported.network});
    if (seal({parse_case(format_case(imported.network), "saved.m").network})->hash != model->hash)
      return "the saved case differs";
    const std::vector<InjectionRange> ranges = injection_ranges(*model);
    for (int place = 1; place + 1 < chain_length; ++place) {
      const std::vector<Bus>& buses = model->network.buses;
      const auto bus = std::ranges::find_if(buses, [&](const Bus& one) {
        return one.name == fmt::format("N{}", place) || one.name.starts_with(fmt::format("S{}-/", place));
      });
      const auto planted = injections_mva_.find(place);
      if (bus->zero_injection != (planted == injections_mva_.end()))
        return fmt::format("N{} is {} zero injection", place, bus->zero_injection ? "a" : "no");
      if (bus->zero_injection) continue;
      for (const Complex mva : planted->second) {
        if (std::abs(ranges[bus - buses.begin()].nearest_to(mva / 100.0) - mva / 100.0) > 1e-6)
          return fmt::format("N{} may not inject {} MW and {} Mvar", place, mva.real(), mva.imag());
      }
    }
    return "";
  }

 private:
  std::mt19937 dice_;
  std::vector<int> free_;
  std::map<int, std::vector<Complex>> injections_mva_;
  std::vector<std::string> words_;
};

void expect_no_faults(const std::function<ImportedCase(Planting&)>& write_and_read) {
  std::vector<std::string> faults;
  for (int seed = 0; seed < chain_seeds; ++seed) {
    Planting planting(seed);
    try {
      if (const std::string fault = planting.fault_in(write_and_read(planting)); !fault.empty())
        faults.push_back(fmt::format("seed {}: {}", seed, fault));
    } catch (const Error& error) {
      faults.push_back(fmt::format("seed {}: {}", seed, error.what()));
    }
  }
  EXPECT_EQ(faults.size(), 0) << faults.front() << '\n' << faults.back();
}

std::string planted_table(Planting& planting, int kind) {
  const int place = planting.place(), bus = number_in_chain(place);
  if (kind <= 1) {
    const int other = planting.place();
    planting.is_unknown(place, kind == 0 ? "mpc.switch" : "DC line");
    planting.is_unknown(other, "");
    return fmt::format(kind == 0 ? fmt::runtime("mpc.switch = [{} {} 0 0 1 500 1];\n")
                                 : fmt::runtime("mpc.dcline = [{} {} 1 60 58 0 0];\n"),
                       bus, number_in_chain(other));
  }
  // The converter's rating and the store's energy happen to be the number of a bus with nothing.
  const std::array<std::pair<std::string, std::string>, 3> known{
      {{"convdc", fmt::format("1 {} 1 1 -60 0 7002 7003", bus)},
       {"storage", fmt::format("{} 0 0 7002 7003", bus)},
       {"busdc", fmt::format("1 {} 1 0 1 345 1.1 0.9 0", bus)}}};
  std::vector<std::string> cells(planting.draw(1, 6), "0.25");
  cells[planting.draw(0, static_cast<int>(cells.size()) - 1)] =
      std::array{fmt::to_string(bus), fmt::format("'N{}'", place)}.at(planting.draw(0, 1));
  const auto [name, row] =
      kind < 5 ? known.at(kind - 2)
               : std::pair(fmt::format(kind == 5 ? fmt::runtime("table{}") : fmt::runtime("tool.table{}"),
                                       planting.draw(0, 999)),
                           fmt::to_string(fmt::join(cells, " ")));
  planting.is_unknown(place, "mpc." + name);
  return fmt::format("mpc.{} = {{{}}};\n", name, row);
}

// One bus in a few chains has a generator's type, and no generator.
std::vector<int> planted_bus_types(Planting& planting) {
  std::vector<int> types(chain_length, 1);
  types.front() = 3;
  if (planting.draw(0, 3) > 0) return types;
  const int place = planting.place();
  types[place] = planting.draw(2, 3);
  planting.is_unknown(place, "has no generator");
  return types;
}

TEST(CarriedCurrent, InEveryTableOfAMatpowerCase) {
  expect_no_faults([](Planting& planting) {
    std::string buses, names, branches;
    const std::vector<int> types = planted_bus_types(planting);
    for (int place = 0; place < chain_length; ++place) {
      const int bus = number_in_chain(place);
      buses += fmt::format("{} {} {} 0 0 0 1 1 0 220;", bus, types[place], place == 7 ? 30 : 0);
      names += fmt::format("'N{}';", place);
      if (place > 0) branches += fmt::format("{} {} 0.01 0.1 0 0 0 0 0 0 1;", bus - 1, bus);
    }
    std::string text = fmt::format(
        "function mpc = chain\nmpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [{}];\nmpc.bus_name = "
        "{{{}}};\nmpc.branch = [{}];\nmpc.gen = [7001 30 0 9 -9 1 100 1 90];\n"
        "mpc.gencost = [2 0 0 2 7003 0];\nmpc.areas = [1 7004];\nmpc.reserves.req = 7005;\n",
        buses, names, branches);
    if (planting.draw(0, 3) == 0) {  // It is as long as mpc.gen.
      const int place = planting.place();
      planting.is_unknown(place, "mpc.gen_wind");
      text += fmt::format("mpc.gen_wind = [{} 40.5];\nmpc.gen_age = [12];\n", number_in_chain(place));
    }
    const int kind = planting.draw(0, 6);
    text += planted_table(planting, kind);
    return parse_case(text + planted_table(planting, (kind + planting.draw(1, 6)) % 7), "chain.m");
  });
}

struct RawChain {
  std::map<std::string, std::string> records;
  std::map<int, std::string> terminals;  // By bus, at a second node of its substation.

  void plant(Planting& planting, int version, bool has_nodes) {
    const int place = planting.place(), bus = number_in_chain(place), mw = planting.draw(40, 200);
    const int given_mw = mw - planting.draw(0, 9), is_on = planting.draw(0, 1);
    const auto unknown = [&](const std::string& section, const std::string& record, const char* word) {
      records[section] += record + '\n';
      planting.is_unknown(place, word);
    };
    switch (planting.draw(version >= 34 ? 0 : 1, has_nodes ? 8 : 7)) {
      case 0:
        records["load"] += fmt::format("{},'1',1,1,1,{},8,0,0,0,0,1,1,0,{},0,{}\n", bus, mw, given_mw, is_on);
        return planting.may_inject(place, {{-1.0 * mw, -8}, {1.0 * given_mw, 0}});
      case 1:
        records["load"] += fmt::format("{0},'1',1,1,1,{1},8\n{0},'2',1,1,1,-{2},0\n", bus, mw, given_mw);
        return planting.may_inject(place, {{-1.0 * mw, -8}, {1.0 * given_mw, 0}});
      case 2:
        records["load"] += fmt::format("{0},'1',1,1,1,20,{1}\n{0},'2',1,1,1,0,-{2}\n", bus, mw, given_mw);
        return planting.may_inject(place, {{-20, -1.0 * mw}, {0, 1.0 * given_mw}});
      case 3:
        return unknown("facts", fmt::format("'F',{},0,{}", bus, is_on), "other device");
      case 4:
        return unknown(is_on == 1 ? "dc" : "vsc", fmt::format("'D',1\n{},2\n7001,2", bus), "DC line");
      case 5:
        return unknown("mtdc", fmt::format("'M',1,0,0,{}\n{},2", is_on, bus), "DC line");
      case 6:
        return is_on == 1 ? unknown("gne", fmt::format("'G','X',1,{},0,0,0\n1", bus), "other device")
                          : unknown("induction", fmt::format("{},'1',1", bus), "other device");
      case 7:
        return unknown("after", fmt::format("'NEW',0.5,{},12.5", bus), "last section");
      default:
        terminals[bus] = fmt::format("{},2,'{}','9'\n", bus, "LMAX"[planting.draw(0, 3)]);
        return planting.is_unknown(place, "fits no equipment");
    }
  }
};

TEST(CarriedCurrent, InEveryRecordOfARawFile) {
  expect_no_faults([](Planting& planting) {
    const int version = planting.draw(33, 35);
    const bool has_nodes = version == 35 && planting.draw(0, 1) == 1;
    RawChain chain{{{"load", "7008,'1',1,1,1,30\n"}, {"generator", "7001,'1',30\n"}}};
    for (int count = 0; count < 2; ++count) chain.plant(planting, version, has_nodes);
    const std::vector<int> types = planted_bus_types(planting);
    for (int place = 0; place < chain_length; ++place) {
      const int bus = number_in_chain(place);
      chain.records["bus"] += fmt::format("{},'N{}',220,{}\n", bus, place, types[place]);
      if (place > 0) chain.records["branch"] += fmt::format("{},{},'1',0.01,0.1\n", bus - 1, bus);
      if (!has_nodes || place == 0 || place == 7 || !chain.terminals.contains(bus)) continue;
      chain.records["substation"] += fmt::format(
          "{0},'S'\n1,'A',{0},1\n2,'B',{0},1\n0\n1,2,'1','',2,1\n0\n{0},1,'B',{1},'1'\n"
          "{0},1,'B',{2},'1'\n{3}0\n",
          bus, bus - 1, bus + 1, chain.terminals[bus]);
    }
    std::string text = fmt::format("0,100,{},0,0,50\n\n\n", version);
    for (const std::string name :
         {"bus",   "load",     "shunt", "generator", "branch",     "switch", "transformer", "area",
          "dc",    "vsc",      "table", "mtdc",      "sections",   "zone",   "transfer",    "owner",
          "facts", "switched", "gne",   "induction", "substation", "after"}) {
      if (name != "switch" || version >= 34) text += chain.records[name] + "0\n";
    }
    return parse_case(text + "Q\n", "chain.raw");
  });
}

std::string chain_node(int place) { return fmt::format("n{}", place); }

Cim cim_chain(std::string node_type = "ConnectivityNode") {
  Cim cim{std::move(node_type)};
  for (int place = 0; place < chain_length; ++place) {
    cim.yard(fmt::format("s{}-", place), 220, {chain_node(place)});
    if (place > 0) cim.line(fmt::format("line{}", place), chain_node(place - 1), chain_node(place));
  }
  cim.connect("SynchronousMachine", "g", {"n0"}, {{"RotatingMachine.p", "-30"}});
  cim.connect("ConformLoad", "town", {"n7"}, {{"EnergyConsumer.p", "30"}});
  return cim;
}

void plant_in_cim(Planting& planting, Cim& cim) {
  const int place = planting.place(), mw = planting.draw(40, 200), given_mw = mw - planting.draw(0, 9);
  const std::string node = chain_node(place), id = "x" + node, name = fmt::format("XN{}", place);
  const auto is_unknown_at_two = [&](const std::string& type) {
    const int other = planting.place();
    cim.connect(type, id, {node, chain_node(other)});
    planting.is_unknown(place, type);
    planting.is_unknown(other, type);
  };
  switch (planting.draw(0, 7)) {
    case 0:
      cim.connect(fmt::format("Device{}", place), id, {node});
      return planting.is_unknown(place, name);
    case 1:
      cim.connect(std::array{"VsConverter", "CsConverter", "StaticVarCompensator"}.at(planting.draw(0, 2)),
                  id, {node});
      return planting.is_unknown(place, "");
    case 2:
      cim.connect("ConformLoad", id, {node}, {{"EnergyConsumer.p", fmt::to_string(mw)}});
      cim.connect("NonConformLoad", id + "pv", {node}, {{"EnergyConsumer.p", fmt::to_string(-given_mw)}});
      return planting.may_inject(place, {-1.0 * mw, 1.0 * given_mw});
    case 3:
      return is_unknown_at_two(std::array{"Junction", "BusbarSection"}.at(planting.draw(0, 1)));
    case 4:
      return is_unknown_at_two("EnergyConsumer");
    case 5:
      cim.add("EnergyConsumer", id, {{"Equipment.EquipmentContainer", fmt::format("#s{}-220", place)}});
      return planting.is_unknown(place, "no terminal");
    case 6:
      cim.set("ConnectivityNode", node, {{"ConnectivityNode.boundaryPoint", "false"}});
      cim.connect("Junction", id, {node});
      return cim.connect("GroundDisconnector", id + "earth", {node, node + "earth"});
    default:
      cim.connect("PowerTransformer", id, {"n0", "n7", node});
      for (const int winding : {1, 2}) cim.winding(id, winding, 220, 100);
      return planting.is_unknown(place, "PowerTransformer");
  }
}

TEST(CarriedCurrent, InEveryClassOfACgmesModel) {
  expect_no_faults([](Planting& planting) {
    Cim cim = cim_chain();
    for (int count = 0; count < 2; ++count) plant_in_cim(planting, cim);
    return cim.read();
  });
}

TEST(CarriedCurrent, AVaguerClassReplacesNoneInAnyOrderOfFiles) {
  Cim cim = testing::two_substations();
  cim.changer("RatioTapChanger", "t.end1", {{"RatioTapChanger.stepVoltageIncrement", "2"}});
  cim.connect("GroundDisconnector", "earth", {"sa", "ground"});
  const Digest hash = seal({cim.read().network})->hash;
  const std::vector<std::pair<std::string, std::string>> vaguer{
      {"t", "Equipment"},           {"line1", "Conductor"},       {"q1", "Switch"},
      {"earth", "Switch"},          {"g", "EnergyConnection"},    {"town", "PowerSystemResource"},
      {"town.1", "ACDCTerminal"},   {"t.end1", "TransformerEnd"}, {"RatioTapChanger", "TapChanger"},
      {"bar-a", "VendorsOwnClass"}, {"town.1", "VendorsOwnClass"}};
  std::mt19937 dice(1);
  int differing = 0;
  for (int seed = 0; seed < chain_seeds; ++seed) {
    Cim restated = cim;
    const auto& [id, type] = vaguer[dice() % vaguer.size()];
    restated.ssh.push_back(
        fmt::format("<cim:{} rdf:{}_{}\"/>", type, dice() % 2 == 0 ? "ID=\"" : "about=\"#", id));
    std::vector<cgmes::File> files = restated.files();
    std::ranges::shuffle(files, dice);
    try {
      differing += seal({cgmes::read_model(files, "model").network})->hash != hash ? 1 : 0;
    } catch (const Error&) {
      ++differing;
    }
  }
  EXPECT_EQ(differing, 0);
}

// A source feeds a transformer with a tap changer, and behind that a load and a capacitor.
TEST(CarriedCurrent, AZeroInTheSvFileIsBelievedOnlyIfTheVoltagesAgree) {
  int wrong = 0;
  for (int seed = 0; seed < chain_seeds; ++seed) {
    Planting dice(seed);
    // The SV file has a zero for one of the three, which is true or stands for "unknown".
    const int zeroed = dice.draw(0, 2);
    const bool is_true = dice.draw(0, 1) == 1;
    const std::array scheduled{dice.draw(30, 120), dice.draw(0, 1) == 0 ? -2 : 2, dice.draw(1, 3)};
    std::array truth = scheduled, solved = scheduled;
    solved.at(zeroed) = 0;
    if (is_true) truth = solved;

    Cim cim{"TopologicalNode"};
    cim.yard("a", 220, {"high"});
    cim.yard("b", 110, {"low"});
    cim.connect("PowerTransformer", "t", {"high", "low"});
    cim.winding("t", 1, 220, 48.4);
    cim.winding("t", 2, 110, 0);
    cim.add("RatioTapChanger", "tap",
            {{"RatioTapChanger.TransformerEnd", "#t.end1"},
             {"RatioTapChanger.stepVoltageIncrement", "2"},
             {"TapChanger.lowStep", "-2"},
             {"TapChanger.highStep", "2"},
             {"TapChanger.neutralStep", "0"},
             {"TapChanger.step", fmt::to_string(scheduled[1])}});
    const bool has_no_schedule = zeroed == 0 && dice.draw(0, 2) == 0;
    cim.connect("ConformLoad", "town", {"low"},
                {{"EnergyConsumer.p", fmt::to_string(has_no_schedule ? 0 : scheduled[0])}});
    cim.connect("LinearShuntCompensator", "c", {"low"},
                {{"LinearShuntCompensator.bPerSection", "0.001"},
                 {"ShuntCompensator.maximumSections", "3"},
                 {"ShuntCompensator.sections", fmt::to_string(scheduled[2])}});
    cim.connect("SynchronousMachine", "g", {"high"});
    const double ratio = 1 + 0.02 * truth[1];
    const Complex current_pu{truth[0] / 100.0, 0.121 * truth[2]};  // At 1 pu on the low side.
    const Complex high_pu = ratio * (1.0 + Complex{0, 0.1} * current_pu);
    const Complex source_mva = -100.0 * high_pu * std::conj(current_pu) / ratio;
    for (const auto& [node, kv] : {std::pair("high", 220.0 * high_pu), {"low", 110}}) {
      cim.add("SvVoltage", fmt::format("v{}", node),
              {{"SvVoltage.TopologicalNode", fmt::format("#{}", node)},
               {"SvVoltage.v", fmt::to_string(std::abs(kv))},
               {"SvVoltage.angle", fmt::to_string(to_degrees(std::arg(kv)))}});
    }
    for (const auto& [terminal, mva] : {std::pair("g.1", source_mva), {"town.1", solved[0]}}) {
      cim.add("SvPowerFlow", fmt::format("f{}", terminal),
              {{"SvPowerFlow.Terminal", fmt::format("#{}", terminal)},
               {"SvPowerFlow.p", fmt::to_string(mva.real())},
               {"SvPowerFlow.q", fmt::to_string(mva.imag())}});
    }
    cim.add("SvTapStep", "step",
            {{"SvTapStep.TapChanger", "#tap"}, {"SvTapStep.position", fmt::to_string(solved[1])}});
    cim.add("SvShuntCompensatorSections", "sections",
            {{"SvShuntCompensatorSections.ShuntCompensator", "#c"},
             {"SvShuntCompensatorSections.sections", fmt::to_string(solved[2])}});
    const Network network = cim.read().network;
    const Equipment& read = *network.equipment;
    const std::array found{static_cast<int>(std::lround(100 * read.loads.at(0).power_pu.real())),
                           read.taps.at(0).steps.position, read.shunts.at(0).sections.position};
    wrong += found != truth ? 1 : 0;
  }
  EXPECT_EQ(wrong, 0);
}

TEST(CarriedCurrent, ALineThatLeavesTheModelEndsAtNoZeroInjection) {
  Cim cim = cim_chain();
  cim.line("abroad", "n3", "border");
  const Network network = cim.read().network;
  EXPECT_FALSE(network.buses[testing::index_of(network, "border", EquipmentKind::node)].zero_injection);
}

TEST(CarriedCurrent, OnItsWayAlongALine) {
  for (const std::string type : {"Clamp", "Cut"}) {
    Cim cim = cim_chain();
    cim.yard("tee", 220, {"spur"});
    cim.connect("ConformLoad", "mine", {"spur"}, {{"EnergyConsumer.p", "20"}});
    cim.connect(type, "x", type == "Clamp" ? std::vector<std::string>{"spur"} : std::vector<std::string>{},
                {{type + ".ACLineSegment", "#line3"}});
    Planting planting(0);
    for (const int place : {2, 3}) planting.is_unknown(place, "LINE3");
    EXPECT_EQ(planting.fault_in(cim.read()), "");
  }
}

TEST(CarriedCurrent, AnyEquipmentThatIsSaidToBeOpenIsOpen) {
  Cim cim = testing::two_substations();
  cim.set("ACLineSegment", "line2", {{"Switch.open", "true"}});
  const Network network = cim.read().network;
  EXPECT_FALSE(network.branches[testing::index_of(network, "line2")].in_service);
}

// Buses and branches don't say whether a load is idle beside a generator.
TEST(CarriedCurrent, AFeederLeavesAZeroInjectionOnlyWhereAllTheLoadHasOne) {
  using enum EquipmentKind;
  const auto is_zero_after = [](const std::vector<std::vector<Feeder>>& rounds,
                                const std::string& more = "") {
    Network network = parse_case(
                          "mpc.baseMVA = 100; mpc.bus = [1 3 0 0 0 0 1 1 0 220; 2 1 9 0 0 0 1 1 0 220];"
                          "mpc.gen = [1 9 0 9 -9 1 100 1 90]; mpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1];" +
                              more,
                          "two.m")
                          .network;
    for (const std::vector<Feeder>& feeders : rounds) add_feeders(network, feeders);
    return network.buses[rounds.front().front().index].zero_injection;
  };
  EXPECT_FALSE(is_zero_after({{{generator, 0}}}));
  EXPECT_FALSE(is_zero_after({{{load, 0}}}));
  EXPECT_TRUE(is_zero_after({{{load, 0}}, {{generator, 0}}}));
  EXPECT_TRUE(is_zero_after({{{load, 1}}}));
  EXPECT_FALSE(is_zero_after({{{load, 1}}}, "mpc.storage = [2 0 0];"));
}

}  // namespace
}  // namespace meridian::grid
