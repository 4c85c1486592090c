#include "grid/formats/raw_substations.hpp"

#include "grid/disjoint_sets.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

constexpr int substation_node_max = 9999;

// Nothing for a DC line or other device, whose load follows from the file's voltages.
std::optional<RawSubstations::Terminal> terminal_in(const RawRecord& record) {
  const auto type = static_cast<char>(std::toupper(static_cast<unsigned char>(record.text(3, "?").front())));
  const double bus = record.number(1);
  if (type == 'B' || type == '2') return {{type, bus, record.text(5, "1"), record.number(4)}};
  if (type == '3') return {{type, bus, record.text(6, "1"), record.number(4), record.number(5)}};
  if (std::string_view("LFMS").find(type) == std::string_view::npos) return std::nullopt;
  return {{type, bus, record.text(4, "1")}};
}

bool carries_power(const std::vector<RawSubstations::Terminal>& section) {
  return section.size() > 1 &&
         std::ranges::any_of(section, [](const auto& one) { return one.far_buses.second != 0; });
}

}  // namespace

RawSubstations::Terminal::Terminal(char letter, double at, const std::string& name, double far_bus,
                                   double third_bus)
    : type(letter),
      bus(std::abs(at)),
      id(tables::lower_case(name)),
      far_buses(std::minmax({std::abs(far_bus), std::abs(third_bus)})) {}

bool RawSubstations::connects(const Terminal& terminal, bool in_service) {
  in_service_[terminal] |= in_service;
  if (!in_service || !cut_off_.contains(terminal)) return in_service;
  builder_.note("open switches in a substation cut this equipment off, so it is out of service");
  return false;
}

bool RawSubstations::connects_both_ends(char letter, const RawRecord& record, const std::string& circuit,
                                        bool in_service) {
  const bool at_from = connects({letter, record.number(1), circuit, record.number(2)}, in_service);
  return connects({letter, record.number(2), circuit, record.number(1)}, in_service) && at_from;
}

void RawSubstations::read(RawLines& lines) {
  while (const auto heading = lines.next_in("substation")) read_substation(*heading, lines);
}

void RawSubstations::read_substation(const RawRecord& heading, RawLines& lines) {
  const auto node_in = [](const RawRecord& record, std::size_t field) {
    return record.code(field, "a node", 1, substation_node_max, 0);
  };
  std::map<int, BusIndex> buses;  // Of the nodes in service.
  while (const auto node = lines.next_in("substation node")) {
    if (node->in_service(4)) buses[node_in(*node, 1)] = node->bus(3);
  }
  DisjointSets joined(buses.empty() ? 0 : buses.rbegin()->first + 1);
  while (const auto device = lines.next_in("substation switching device")) {
    const auto one = buses.find(node_in(*device, 1));
    const auto other = buses.find(node_in(*device, 2));
    if (device->code(6, "the status", 0, 2, 1) == 0 || one == buses.end() || other == buses.end()) continue;
    joined.join(one->first, other->first);
    if (one->second == other->second) continue;
    builder_.add_branch(
        {.from = one->second, .to = other->second, .circuit = "", .impedance_pu = {0, least_impedance_pu}});
    builder_.note("a closed switch between two buses of a substation became a branch");
  }
  std::map<double, std::map<int, Section>> by_bus;
  while (const auto record = lines.next_in("substation terminal")) {
    const std::optional<Terminal> terminal = terminal_in(*record);
    if (!terminal || (in_service_.contains(*terminal) && !in_service_.at(*terminal))) continue;
    const int node = node_in(*record, 2);
    buses.contains(node) ? by_bus[terminal->bus][joined.find(node)].push_back(*terminal)
                         : void(cut_off_.insert(*terminal));
  }
  std::ignore = heading.number(1);  // For its line.
  std::map<int, int> node_counts;
  for (const auto& [node, bus] : buses) ++node_counts[joined.find(node)];
  for (const auto& [bus, sections] : by_bus) keep_bus_bar(sections, node_counts);
}

// The bus stands for the section that carries power, or else for that with the most nodes.
void RawSubstations::keep_bus_bar(const std::map<int, Section>& sections,
                                  const std::map<int, int>& node_counts) {
  const auto bar = std::ranges::max_element(sections, {}, [&](const auto& entry) {
    return std::pair(carries_power(entry.second), node_counts.at(entry.first));
  });
  for (const auto& [node, section] : sections) {
    if (node == bar->first) continue;
    if (carries_power(section)) {
      builder_.fail(
          "open switches in this substation split bus {} into sections that each carry power; give each "
          "section a bus number of its own, and save the case again",
          section.front().bus);
    }
    for (const Terminal& terminal : section) {
      if (!in_service_.contains(terminal)) {
        builder_.fail(
            "open switches in this substation cut off terminal {} {} of bus {}, which fits no equipment",
            terminal.type, tables::excerpt(terminal.id), terminal.bus);
      }
      cut_off_.insert(terminal);
    }
  }
}

}  // namespace meridian::grid
