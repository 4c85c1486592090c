#include <cctype>
#include <cmath>
#include <map>

#include "grid/case_report.hpp"
#include "grid/controls.hpp"
#include "grid/file_precision.hpp"
#include "grid/formats/raw.hpp"
#include "grid/formats/raw_transformers.hpp"
#include "grid/formats/unread.hpp"

namespace meridian::grid {
namespace {

class RawReader {
 public:
  RawReader(std::string_view text, const std::string& name)
      : builder_(name), lines_(text, builder_), substations_(builder_) {}

  // Sections go by their order; the words after the 0 that ends each are only a comment.
  ImportedCase read() {
    read_heading();
    RawTransformers transformers(builder_, substations_, version_);
    section("bus", &RawReader::read_bus);
    section("load", &RawReader::read_load);
    section("fixed shunt", &RawReader::read_fixed_shunt);
    if (version_ >= 36) section("voltage droop control", &RawReader::pass_over_named);
    section("generator", &RawReader::read_generator);
    builder_.account_for_unlisted_generators();
    add_loads();
    if (version_ >= 36) section("switching device rating set", &RawReader::pass_over_named);
    section("branch", &RawReader::read_branch);
    if (version_ >= 34) section("switching device", &RawReader::read_switch);
    transformers.read_units(lines_);
    section("area", &RawReader::pass_over);
    section("two-terminal DC", &RawReader::read_dc_line);
    section("VSC DC", &RawReader::read_dc_line);
    transformers.read_correction_tables(lines_);
    section("multi-terminal DC", &RawReader::read_dc_network);
    for (const char* name : {"multi-section line", "zone", "transfer", "owner"})
      section(name, &RawReader::pass_over);
    section("FACTS", &RawReader::read_facts_device);
    section("switched shunt", &RawReader::read_switched_shunt);
    if (!lines_.at_end()) section("GNE", &RawReader::read_user_device);
    if (!lines_.at_end()) section("induction machine", &RawReader::read_induction_machine);
    for (const char* name : {"load type", "interface", "interface element"}) {
      if (version_ >= 36 && !lines_.at_end()) section(name, &RawReader::pass_over_named);
    }
    transformers.build();
    if (!lines_.at_end()) substations_.read(lines_, version_);
    while (!lines_.at_end()) section("last", &RawReader::read_unknown);
    add_switched_shunts();
    balance_terminals();
    return substations_.finish(fmt::format("PSS/E RAW v{}", version_));
  }

 private:
  struct ListedLoad {
    RawTerminal terminal;
    BusIndex bus = 0;
    Complex power_pu;
    Generator generation;  // Distributed, behind the same terminal.
  };
  struct SwitchedShunts {
    double initial_pu = 0;
    Range range_pu;
  };

  void section(std::string_view name, void (RawReader::*read_record)(const RawRecord&)) {
    while (const auto record = lines_.next_in(name)) {
      (this->*read_record)(*record);
    }
  }

  // Even records that don't matter are checked, or a damaged end of section would shift all that follow.
  void pass_over(const RawRecord& record) { static_cast<void>(record.number(1)); }
  // A file that calls itself version 36 and lacks its new sections would lose the ones that stand there.
  void pass_over_named(const RawRecord& record) {
    if (record.starts_with_number())
      builder_.fail(
          "version 36 has a section here whose records start with a name; is the file of version 35?");
  }
  void pass_over_setting(const RawRecord& record) {
    if (std::isalpha(static_cast<unsigned char>(record.text(1, "?").front())) == 0) {
      builder_.fail("this is neither a bus nor a system-wide setting such as GENERAL");
    }
  }

  Bus& bus_at(BusIndex bus) { return builder_.network().buses[bus]; }
  Complex per_unit(Complex power_mva) { return power_mva / builder_.network().base_mva; }

  // Of equipment whose bus and id are its first fields.
  static RawTerminal terminal_of(const RawRecord& record, char type) {
    return {type, record.number(1), record.text(2, "1")};
  }

  void read_heading() {
    const RawRecord heading = lines_.next("heading");
    if (heading.code(1, "IC", 0, 1, 0) == 1)
      builder_.note("the file is marked as changes to another case, and was read alone");
    Network& network = builder_.network();
    network.base_mva = heading.number(2, 100);
    if (network.base_mva <= 0) builder_.fail("the base power should be positive");
    if (heading.number(6) > 0) network.nominal_hz = heading.number(6);
    version_ = heading.code(3, "the version", 0, 1000, 0);
    lines_.skip_title();
    lines_.skip_title();

    const RawRecord first = RawLines(lines_).next("bus");
    const bool starts_with_bus = first.size() > 1 && tables::parse_number(first.text(1)).value_or(0) > 0;
    // Version 30 and older have no version field either, and their buses have 11 or 12 fields.
    const bool looks_like_33 = starts_with_bus && (first.size() <= 9 || first.size() == 13);
    const bool unstated = heading.text(3).empty();
    if (unstated && !looks_like_33)
      builder_.fail("field 3 should give the version; versions 32 to 36 are read");
    if (unstated) {
      version_ = 33;
      builder_.note("no version is given; the buses have the layout of version 33");
    }
    if (version_ < 32 || version_ > 36) {
      builder_.fail("this is RAW version {}; save it as one of versions 32 to 36", version_);
    }
    if (version_ >= 34 && !starts_with_bus) section("system-wide", &RawReader::pass_over_setting);
  }

  void read_bus(const RawRecord& record) {
    constexpr int most = std::numeric_limits<std::int32_t>::max();
    builder_.add_bus({.number = record.code(1, "the bus number", 1, most, 0),
                      .name = record.text(2),
                      .type = static_cast<BusType>(record.code(4, "the bus type", 1, 4, 1)),
                      .base_kv = record.number(3),
                      .voltage_pu = PolarDegrees{record.number(8, 1), record.number(9)}.value(),
                      .area = record.code(5, "the area", 0, most, 1)});
  }

  // The constant-admittance part stays load, not shunt: it changes from hour to hour like the rest.
  void read_load(const RawRecord& record) {
    if (!record.in_service(3) && record.is_stray({1})) return;
    const BusIndex bus = record.bus(1);
    const double magnitude = std::abs(bus_at(bus).voltage_pu);
    const Complex power =
        record.pair(6) + record.pair(8) * magnitude + std::conj(record.pair(10)) * magnitude * magnitude;
    if (record.pair(8) != Complex{} || record.pair(10) != Complex{}) {
      builder_.note("a load that depends on voltage became constant power, as at the file's voltage");
    }
    loads_.push_back({terminal_of(record, 'L'), bus, record.in_service(3) ? per_unit(power) : Complex{}});
    if (version_ < 34) return;
    loads_.back().generation = generator_of_unknown_size(bus, per_unit(record.pair(15)),
                                                         record.in_service(3) && record.number(17) == 1);
  }

  // After the generators, which so keep the file's order.
  void add_loads() {
    std::vector<PlacedLoad> placed;
    placed.reserve(loads_.size());
    for (const ListedLoad& load : loads_) placed.push_back({load.bus, load.power_pu});
    const std::vector<bool> sources = find_netted_sources(placed);
    for (std::size_t index = 0; const auto& [terminal, bus, power_pu, generation] : loads_) {
      if (sources[index++]) {
        substations_.add_generator(terminal, generator_of_unknown_size(bus, -power_pu));
      } else {
        substations_.add_load(terminal, bus, power_pu);
      }
      if (generation.power_pu != Complex{}) substations_.add_generation(terminal, generation);
    }
  }

  void read_fixed_shunt(const RawRecord& record) {
    if (!record.in_service(3) && record.is_stray({1})) return;
    Bus& bus = bus_at(record.bus(1));
    if (record.in_service(3)) bus.shunt_pu += per_unit(record.pair(4));
    substations_.list_shunt(terminal_of(record, 'F'),
                            {0, record.in_service(3) ? 1 : 0, {{}, per_unit(record.pair(4))}});
  }

  // An operator can switch a block whatever its mode and status, so all of them count towards the range.
  void read_switched_shunt(const RawRecord& record) {
    constexpr std::size_t blocks_max = 8;
    const bool in_service = record.in_service(version_ >= 35 ? 5 : 4);
    if (!in_service && record.is_stray({1})) return;
    const std::size_t initial = version_ >= 35 ? 12 : 10;
    const std::size_t stride = version_ >= 35 ? 3 : 2;
    const double base_mva = builder_.network().base_mva;
    const double initial_pu = record.number(initial) / base_mva;
    Range blocks_pu;
    std::vector<RawShuntBlock> blocks;
    for (std::size_t block = 1; block <= blocks_max; ++block) {
      const std::size_t last = initial + block * stride + (version_ >= 36 ? 1 : 0);  // Past its name.
      const double block_pu = record.number(last - 1) * record.number(last) / base_mva;
      (block_pu < 0 ? blocks_pu.least : blocks_pu.most) += block_pu;
      blocks.push_back({record.number(last - 1), record.number(last) / base_mva});
    }
    if (blocks_pu.is_fixed()) blocks_pu = susceptance_range_pu({.shunt_pu = {0, initial_pu}});
    SwitchedShunts& shunts = switched_[record.bus(1)];
    shunts.range_pu.least += std::min(blocks_pu.least, initial_pu);
    shunts.range_pu.most += std::max(blocks_pu.most, initial_pu);
    if (in_service) shunts.initial_pu += initial_pu;
    substations_.list_shunt({'S', record.number(1), version_ >= 35 ? record.text(2, "1") : "1"},
                            steps_of(blocks, in_service ? initial_pu : 0));
  }

  void add_switched_shunts() {
    for (const auto& [index, shunts] : switched_) {
      Bus& bus = bus_at(index);
      const Range fixed_pu = susceptance_range_pu(bus);
      bus.shunt_range_pu = {fixed_pu.least + shunts.range_pu.least, fixed_pu.most + shunts.range_pu.most};
      bus.shunt_pu += Complex{0, shunts.initial_pu};
    }
  }

  void read_generator(const RawRecord& record) {
    const std::size_t shift = version_ >= 35 ? 1 : 0;
    if (!record.in_service(15 + shift) && record.is_stray({1})) return;
    const BusIndex bus = record.bus(1);
    const bool regulates_elsewhere = record.number(8) != 0 && record.number(8) != bus_at(bus).number;
    substations_.add_generator(
        terminal_of(record, 'M'),
        {.bus = bus,
         .power_pu = per_unit(record.pair(3)),
         .power_max_pu = per_unit(record.number(17 + shift)).real(),
         .voltage_setpoint_pu = regulates_elsewhere ? std::abs(bus_at(bus).voltage_pu) : record.number(7, 1),
         .in_service = record.in_service(15 + shift)});
  }

  // Fills in its ends and circuit.
  void add_line(const RawRecord& record, const std::string& name, Branch branch) {
    if (!branch.in_service && record.is_stray({1, 2})) return builder_.pass_over_branch();
    branch.from = record.bus(1);
    branch.to = record.bus(2);
    branch.circuit = record.text(3, "1");
    substations_.add_branch('B', name, std::move(branch));
  }

  void read_branch(const RawRecord& record) {
    const std::size_t shunts = version_ >= 34 ? 20 : 10;
    if (version_ >= 36 && record.number(shunts + 5) != 0)
      builder_.note("a branch's bypass flag BP isn't supported, and the branch keeps its impedance");
    add_line(record, version_ >= 34 ? record.text(7) : "",
             {.impedance_pu = {record.number(4), record.number(5, std::nullopt)},
              .charging_pu = record.number(6),
              .from_shunt_pu = record.pair(shunts),
              .to_shunt_pu = record.pair(shunts + 2),
              .in_service = record.in_service(shunts + 4),
              .rating_mva = record.number(version_ >= 34 ? 8 : 7)});
  }

  void read_switch(const RawRecord& record) {
    const bool has_rating_set = version_ >= 36;  // Its name stands in place of the twelve ratings.
    const std::size_t status = has_rating_set ? 6 : 17;
    add_line(record, record.text(status + 4),
             {.impedance_pu = {0, record.number(4)},
              .in_service = record.code(status, "the status", 0, 2, 1) != 0,  // 2 is stuck closed.
              .rating_mva = has_rating_set ? 0 : record.number(5)});
  }

  // Current enters the network here from something that the model has no equation for.
  void add_terminal(const RawRecord& record, std::size_t field, bool in_service) {
    if (!in_service && record.is_stray({field})) return;
    terminals_[record.bus(field)] |= in_service;
    allow_any_current(bus_at(record.bus(field)));
    builder_.note(
        "a terminal of a DC line or other device became a load, which may carry any current. Its size is "
        "what the file's voltages imply");
  }

  void read_dc_line(const RawRecord& heading) {
    for (int end = 0; end < 2; ++end) add_terminal(lines_.next("DC line"), 1, heading.number(2, 1) != 0);
  }

  void read_dc_network(const RawRecord& heading) {
    const int converters = heading.code(2, "NCONV", 0, 1000, 0);
    const int others = heading.code(3, "NDCBS", 0, 1000, 0) + heading.code(4, "NDCLN", 0, 1000, 0);
    for (int i = 0; i < converters + others; ++i) {
      const RawRecord record = lines_.next("multi-terminal DC");
      if (i < converters) add_terminal(record, 1, heading.number(5) != 0);
    }
  }

  void read_facts_device(const RawRecord& record) {
    add_terminal(record, 2, record.number(4, 1) != 0);
    if (record.number(3) != 0) add_terminal(record, 3, record.number(4, 1) != 0);
  }

  // Its terminals and three counts, a line of status, then that many values of each kind, ten to a line.
  void read_user_device(const RawRecord& record) {
    const std::size_t terminals = record.code(3, "NTERM", 1, 100, 1);
    const bool in_service = lines_.next("GNE").number(1, 1) != 0;
    for (std::size_t i = 0; i < terminals; ++i) add_terminal(record, 4 + i, in_service);
    int more_lines = 0;
    for (std::size_t kind = 0; kind < 3; ++kind)
      more_lines += (record.code(4 + terminals + kind, "a count", 0, 10'000, 0) + 9) / 10;
    while (more_lines-- > 0) lines_.next("GNE");
  }

  void read_induction_machine(const RawRecord& record) { add_terminal(record, 1, record.number(3, 1) != 0); }

  // A later version's, or another writer's.
  void read_unknown(const RawRecord& record) {
    for (std::size_t field = 1; field <= record.size(); ++field) {
      const double number = std::abs(tables::parse_number(record.text(field)).value_or(no_value));
      if (number <= std::numeric_limits<std::int32_t>::max() && number == std::floor(number) &&
          builder_.has_bus(static_cast<std::int32_t>(number)))
        allow_any_current(bus_at(record.bus(field)));
    }
    builder_.note(
        "a record after the last section isn't read, so any current may flow at the buses that it may name");
  }

  // The file's voltages tell only what a group of tied buses takes as a whole. Its terminals share that.
  void balance_terminals() {
    if (terminals_.empty()) return;
    const std::vector<Complex> mismatches = mismatches_of_tied_groups(builder_.network());
    const std::vector<std::int32_t> groups = tied_groups(builder_.network());
    std::vector<double> sharers(groups.size());
    for (const auto& [bus, in_service] : terminals_) sharers[groups[bus]] += in_service ? 1 : 0;
    for (const auto& [bus, in_service] : terminals_) {
      substations_.add_load(RawTerminal::of_devices_at(bus_at(bus).number), bus,
                            in_service ? mismatches[bus] / sharers[groups[bus]] : Complex{});
      if (sharers[groups[bus]] > 1)
        builder_.note("terminals that ties without impedance join share their load equally");
    }
  }

  CaseBuilder builder_;
  RawLines lines_;
  int version_ = 0;
  RawSubstations substations_;
  std::vector<ListedLoad> loads_;
  std::map<BusIndex, bool> terminals_;  // And whether any device there is in service.
  std::map<BusIndex, SwitchedShunts> switched_;
};

}  // namespace

ImportedCase parse_raw(std::string_view text, const std::string& name) {
  return RawReader(text, name).read();
}

}  // namespace meridian::grid
