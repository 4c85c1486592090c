#include "grid/formats/raw_substations.hpp"

#include <deque>

#include "grid/formats/unread.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

constexpr int substation_max = 99'999;
constexpr int substation_node_max = 9999;
constexpr std::int32_t first_node_number = 1'000'000'000;  // Then five digits of substation and four of node.
constexpr double positions_max = 200;                      // Of a tap changer, or of a shunt's block.

RawTerminal terminal_in(const RawRecord& record, int version) {
  const auto type = static_cast<char>(std::toupper(static_cast<unsigned char>(record.text(3, "?").front())));
  const double bus = record.number(1);
  if (type == 'B' || type == '2') return {type, bus, record.text(5, "1"), record.number(4)};
  if (type == '3') return {type, bus, record.text(6, "1"), record.number(4), record.number(5)};
  if (std::string_view("LFMS").find(type) == std::string_view::npos) return RawTerminal::of_devices_at(bus);
  // Before version 35 a bus has one switched shunt, whose record has no id.
  return {type, bus, type == 'S' && version < 35 ? "1" : record.text(4, "1")};
}

// Evenly spaced over the range that the file gives, from 1. The nearest to the branch's settings takes those.
std::optional<Steps<TapStep>> tap_steps_of(const Branch& branch, double positions) {
  const bool shifts = branch.shift_range_rad.has_value();
  const Range range = (shifts ? branch.shift_range_rad : branch.tap_range).value_or(Range{});
  if (range.is_fixed() || !(positions >= 2 && positions <= positions_max)) return std::nullopt;
  const TapStep present{branch.tap, branch.shift_rad, branch.impedance_pu};
  const auto setting = shifts ? &TapStep::shift_rad : &TapStep::tap;
  Steps<TapStep> steps{.lowest = 1, .values = std::vector(static_cast<std::size_t>(positions), present)};
  const auto last = static_cast<double>(steps.values.size() - 1);
  for (int step = 0; TapStep & value : steps.values)
    value.*setting = std::lerp(range.least, range.most, step++ / last);
  const auto nearest = std::ranges::min_element(
      steps.values, {}, [&](const TapStep& value) { return std::abs(value.*setting - present.*setting); });
  *nearest = present;
  steps.position = static_cast<std::int32_t>(nearest - steps.values.begin()) + 1;
  return steps;
}

}  // namespace

RawTerminal::RawTerminal(char letter, double at, const std::string& name, double far_bus, double third_bus)
    : type(letter),
      bus(std::abs(at)),
      id(tables::lower_case(name)),
      far_buses(std::minmax({std::abs(far_bus), std::abs(third_bus)})) {}

Steps<Complex> steps_of(const std::vector<RawShuntBlock>& blocks, double present_pu) {
  std::deque<Complex> values(1);
  std::int32_t lowest = 0;
  const auto add_step = [&](double step_pu) {
    if (step_pu > 0) values.push_back(values.back() + Complex{0, step_pu});
    if (step_pu >= 0) return;
    values.push_front(values.front() + Complex{0, step_pu});
    --lowest;
  };
  for (const RawShuntBlock& block : blocks) {
    for (int step = 0; step < std::min(block.steps, positions_max); ++step) add_step(block.step_pu);
  }
  if (values.size() == 1) add_step(present_pu);
  const auto nearest = std::ranges::min_element(
      values, {}, [&](Complex value) { return std::abs(value.imag() - present_pu); });
  *nearest = {0, present_pu};
  return {
      lowest, lowest + static_cast<std::int32_t>(nearest - values.begin()), {values.begin(), values.end()}};
}

void RawSubstations::add_load(const RawTerminal& terminal, BusIndex bus, Complex power_pu) {
  builder_.add_load(bus, power_pu);
  loads_.emplace_back(terminal, power_pu);
}

void RawSubstations::add_generator(const RawTerminal& terminal, const Generator& generator) {
  builder_.add_generator(generator);
  generators_.emplace_back(terminal, "");
}

void RawSubstations::add_generation(const RawTerminal& load, const Generator& generator) {
  builder_.add_generator(generator);
  generators_.emplace_back(load, generation_id_suffix);
}

void RawSubstations::add_branch(char letter, const std::string& name, Branch branch, double tap_positions) {
  const std::vector<Bus>& buses = builder_.network().buses;
  const RawTerminal terminal(letter, buses[branch.from].number, branch.circuit, buses[branch.to].number);
  add_winding(terminal, name, std::move(branch), tap_positions);
}

void RawSubstations::add_winding(const RawTerminal& terminal, const std::string& name, Branch branch,
                                 double tap_positions) {
  if (branch.from != branch.to) branches_.push_back({terminal, tables::printable(name), tap_positions});
  builder_.add_branch(std::move(branch));
}

void RawSubstations::list_shunt(const RawTerminal& terminal, Steps<Complex> sections) {
  shunts_.emplace_back(terminal, std::move(sections));
}

void RawSubstations::read(RawLines& lines, int version) {
  while (const auto heading = lines.next_in("substation")) read_substation(*heading, lines, version);
}

void RawSubstations::read_substation(const RawRecord& heading, RawLines& lines, int version) {
  const int substation = heading.code(1, "the substation", 1, substation_max, 0);
  const std::string id = fmt::format("substation-{}", substation);
  if (id_counts_[id]++ > 0) builder_.fail("substation {} is listed twice", substation);
  const auto row = static_cast<std::int32_t>(found_.substations.size());
  found_.substations.push_back({id, builder_.clean_name(heading.text(2))});
  const Complex place_deg = heading.pair(3);
  const auto node_in = [](const RawRecord& record, std::size_t field) {
    return record.code(field, "a node", 1, substation_node_max, 0);
  };

  std::map<int, Placed> nodes;
  while (const auto record = lines.next_in("substation node")) {
    if (!nodes.emplace(node_in(*record, 1), Placed{0, *record}).second)
      builder_.fail("this node is listed twice");
  }
  for (auto& [number, placed] : nodes) {
    Bus bus = builder_.network().buses[placed.record.bus(3)];
    if (place_deg != Complex{} && std::abs(place_deg.real()) <= 90 && std::abs(place_deg.imag()) <= 360) {
      bus.latitude_deg = place_deg.real();
      bus.longitude_deg = place_deg.imag();
    }
    placed.node = static_cast<NodeIndex>(found_.nodes.size());
    if (placed.record.in_service(4)) first_nodes_.emplace(bus.number, placed.node);
    found_.nodes.push_back({{.label = {fmt::format("node-{}-{}", substation, number),
                                       builder_.clean_name(placed.record.text(2))},
                             .number = first_node_number + substation * (substation_node_max + 1) + number,
                             .substation = row},
                            std::move(bus)});
  }
  const auto node_at = [&](const RawRecord& record, std::size_t field) -> const Placed& {
    const auto found = nodes.find(node_in(record, field));
    if (found == nodes.end()) builder_.fail("this substation has no node {}", node_in(record, field));
    return found->second;
  };

  while (const auto record = lines.next_in("substation switching device")) {
    constexpr std::array kinds{SwitchKind::other, SwitchKind::other, SwitchKind::breaker,
                               SwitchKind::disconnector};
    const Placed& from = node_at(*record, 1);
    const Placed& to = node_at(*record, 2);
    const auto [low, high] = std::minmax({node_in(*record, 1), node_in(*record, 2)});
    found_.switches.push_back({Switch{Label{fmt::format("switch-{}-{}-{}-{}", substation, low, high,
                                                        builder_.clean_name(record->text(3, "1"))),
                                            builder_.clean_name(record->text(4))},
                                      from.node, to.node, kinds.at(record->code(5, "the type", 0, 3, 1)),
                                      record->code(6, "the status", 0, 2, 1) != 0 &&
                                          from.record.in_service(4) && to.record.in_service(4)}});
  }
  while (const auto record = lines.next_in("substation terminal")) {
    const NodeIndex node = node_at(*record, 2).node;
    const auto [first, fresh] = terminals_.emplace(terminal_in(*record, version), Placed{node, *record});
    if (first->second.node != node) repeated_terminals_.emplace_back(first->first, node);
  }
}

void RawSubstations::add_nodes_of_plain_buses(const Network& plain) {
  // A bus that is switched off has no node in service.
  for (NodeIndex node = 0; node < std::ssize(found_.nodes); ++node)
    first_nodes_.emplace(found_.nodes[node].bus.number, node);
  for (const Bus& bus : plain.buses) {
    if (!first_nodes_.emplace(bus.number, found_.nodes.size()).second) continue;
    const Label label{fmt::format("bus-{}", bus.number), bus.name};
    found_.nodes.push_back({{.label = label,
                             .number = bus.number,
                             .substation = static_cast<std::int32_t>(found_.substations.size())},
                            bus});
    found_.substations.push_back(label);
  }
  std::set<std::int32_t> free_buses;
  for (const Bus& bus : plain.buses) {
    if (bus.injects_freely) free_buses.insert(bus.number);
  }
  for (NodeIndex node = 0; node < std::ssize(found_.nodes); ++node) {
    if (free_buses.contains(found_.nodes[node].bus.number)) found_.free_nodes.push_back(node);
  }
  for (auto& [node, bus] : found_.nodes) {
    bus.load_pu = bus.shunt_pu = {};
    bus.shunt_range_pu.reset();
    if (bus.type != BusType::isolated) bus.type = BusType::load;  // Until a generator is found on it.
  }
}

NodeIndex RawSubstations::node_of(const RawTerminal& terminal) {
  const auto found = terminals_.find(terminal);
  if (found == terminals_.end()) {
    with_unplaced_.insert(terminal.bus);
    return found_.guessed_nodes.emplace_back(first_nodes_.at(terminal.bus));
  }
  found->second.is_used = true;
  return found->second.node;
}

Label RawSubstations::label_of(const RawTerminal& terminal, std::string name, std::string_view id_suffix) {
  static const std::map<char, std::string_view> words{
      {'L', "load"},   {'F', "shunt"},  {'S', "switched-shunt"}, {'M', "generator"},
      {'B', "branch"}, {'2', "branch"}, {'3', "winding"},        {'D', "devices"}};
  std::string id = fmt::format("{}-{}", words.at(terminal.type), terminal.bus);
  for (const double far_bus : {terminal.far_buses.first, terminal.far_buses.second}) {
    if (far_bus != 0) id += fmt::format("-{}", far_bus);
  }
  id += fmt::format("-{}{}", tables::printable(terminal.id), id_suffix);
  if (const int count = ++id_counts_[id]; count > 1) id += fmt::format("({})", count);
  return {std::move(id), std::move(name)};
}

void RawSubstations::place_branches(Network& plain) {
  for (std::size_t index = 0; index < branches_.size(); ++index) {
    const auto& [from, name, tap_positions] = branches_[index];
    Branch& branch = plain.branches[index];
    const Label label = label_of(from, name);
    if (auto steps = tap_steps_of(branch, tap_positions)) {
      found_.taps.push_back({{"tap-" + label.id, name}, static_cast<BranchIndex>(index), std::move(*steps)});
      (branch.shift_range_rad ? branch.shift_range_rad : branch.tap_range).reset();  // Its steps give it.
    }
    branch.to = node_of(RawTerminal(from.type, plain.buses[branch.to].number, from.id, from.bus));
    branch.from = node_of(from);
    found_.branches.push_back({label, std::move(branch)});
  }
}

// Otherwise equipment whose terminal record has a slip would be at the wrong node without a word.
void RawSubstations::require_fitting_terminals() const {
  for (const auto& [terminal, placed] : terminals_) {
    std::ignore = placed.record.number(1);  // For its line.
    if (!placed.is_used && with_unplaced_.contains(terminal.bus))
      builder_.fail("this terminal fits no equipment, and some at bus {} has no terminal", terminal.bus);
    if (const std::int32_t bus = found_.nodes[placed.node].bus.number; bus != terminal.bus)
      builder_.fail("this terminal is of bus {}, and its node is of bus {}", terminal.bus, bus);
  }
}

// A terminal record shows that something is connected, although no other record says what.
void RawSubstations::add_spare_terminals() {
  const auto add = [&](const RawTerminal& terminal, NodeIndex node) {
    found_.loads.push_back({label_of(RawTerminal::of_devices_at(terminal.bus)), node});
    found_.free_nodes.push_back(node);
  };
  for (const auto& [terminal, node] : repeated_terminals_) add(terminal, node);
  for (const auto& [terminal, placed] : terminals_) {
    if (placed.is_used) continue;
    std::ignore = placed.record.number(1);  // For its line.
    builder_.note("a terminal fits no equipment, so any current may flow at its node");
    add(terminal, placed.node);
  }
}

ImportedCase RawSubstations::finish(std::string format) {
  if (found_.nodes.empty()) return builder_.finish(std::move(format));
  Network plain = builder_.restart();
  add_nodes_of_plain_buses(plain);
  place_branches(plain);
  for (std::size_t index = 0; index < generators_.size(); ++index) {
    Generator generator = plain.generators[index];
    const BusType type = plain.buses[generator.bus].type;
    const auto& [terminal, id_suffix] = generators_[index];
    generator.bus = node_of(terminal);
    found_.generators.push_back(
        {label_of(terminal, "", id_suffix), generator, terminal.type == 'M' ? type : BusType::load});
  }
  for (const auto& [terminal, power_pu] : loads_)
    found_.loads.push_back({label_of(terminal), node_of(terminal), power_pu});
  for (auto& [terminal, sections] : shunts_)
    found_.shunts.push_back({label_of(terminal), node_of(terminal), std::move(sections)});
  require_fitting_terminals();
  add_spare_terminals();
  return build_buses(std::move(found_), builder_, std::move(format));
}

}  // namespace meridian::grid
