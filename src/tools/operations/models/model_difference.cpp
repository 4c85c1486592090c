#include "operations/models/model_difference.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "grid/captions.hpp"
#include "grid/channel_sums.hpp"
#include "grid/equipment/equipment.hpp"

namespace meridian::operations {
namespace {

// Two models are compared by `text`, so that a new name is one change, and not one in all that refers to it.
struct Words {
  Words(std::string plain) : text(plain), shown(std::move(plain)) {}  // NOLINT(google-explicit-constructor)
  Words(const char* plain) : Words(std::string(plain)) {}             // NOLINT(google-explicit-constructor)
  Words(std::string plain, std::string with_names) : text(std::move(plain)), shown(std::move(with_names)) {}
  bool operator<(const Words& other) const { return text < other.text; }

  std::string text, shown;
};

Words operator+(const std::string& lead, const Words& words) {
  return {lead + words.text, lead + words.shown};
}

using Fields = std::vector<std::pair<std::string_view, Words>>;
// By table, then by a number that keeps a natural order, then by name.
using Things = std::map<std::tuple<int, std::int64_t, Words>, Fields>;

std::string text(double number) { return fmt::format("{:.12g}", number); }
std::string text(Complex number) { return fmt::format("{:.12g}{:+.12g}j", number.real(), number.imag()); }
std::string text(const std::optional<grid::Range>& range, double unit) {
  return !range              ? "default"
         : range->is_fixed() ? "fixed"
                             : text(range->least * unit) + " to " + text(range->most * unit);
}
std::string yes_no(bool flag) { return flag ? "yes" : "no"; }

Words bus_words(const grid::Captions& captions, std::int32_t number) {
  return {std::to_string(number), captions.bus(number)};
}
Words station_words(const grid::Station& station) {
  return "station " + Words(std::to_string(station.id), grid::caption_of(station));
}

void add_equipment(Things& things, const grid::Network& network, const grid::Captions& captions) {
  const grid::Equipment& equipment = *network.equipment;
  const auto node = [&](grid::NodeIndex index) {
    const grid::Node& one = equipment.nodes[index];
    return Words(text(one.number), one.label.name.empty() ? one.label.id : one.label.name);
  };
  const auto steps = [](const auto& all) {
    return fmt::format("{} of table {}", all.position, to_hex(sha256(encode(all.values))).substr(0, 6));
  };
  const auto add = [&](std::string_view kind, const grid::Label& label, Things::mapped_type facts) {
    facts.insert(facts.end(), {"name", label.name});
    things[{
        7, 0,
        fmt::format("{} ", kind) +
            Words(label.id, label.name.empty() ? label.id : fmt::format("{} ({})", label.id, label.name))}] =
        std::move(facts);
  };
  for (const grid::Node& one : equipment.nodes)
    add("node", one.label,
        {{"number", text(one.number)}, {"bus", bus_words(captions, network.buses[one.bus].number)}});
  for (const grid::Switch& one : equipment.switches)
    add("switch", one.label,
        {{"from", node(one.from)}, {"to", node(one.to)}, {"closed", yes_no(one.closed)}});
  for (const grid::BranchNodes& one : equipment.branches)
    add("ends of", one.label, {{"from", node(one.from)}, {"to", node(one.to)}});
  for (const grid::GeneratorNode& one : equipment.generators)
    add("generator", one.label, {{"node", node(one.node)}});
  for (const grid::Load& one : equipment.loads) add("load", one.label, {{"node", node(one.node)}});
  for (const grid::Shunt& one : equipment.shunts)
    add("shunt", one.label, {{"node", node(one.node)}, {"sections", steps(one.sections)}});
  for (const grid::Tap& one : equipment.taps) add("tap changer", one.label, {{"step", steps(one.steps)}});
}

Things things_of(const grid::Model& model) {
  const grid::Network& network = model.network;
  const grid::Captions captions(network);
  const auto branch_words = [&](grid::BranchIndex index) {
    return Words(grid::key_of(network, index), captions.branch(index));
  };
  Things things;
  things[{0, 0, "grid"}] = {{"base MVA", text(network.base_mva)}, {"frequency", text(network.nominal_hz)}};
  std::map<std::int32_t, std::int32_t> substations;  // Their lowest buses, which outlast a new numbering.
  for (const grid::Bus& bus : network.buses) {
    std::int32_t& lowest = substations.try_emplace(bus.substation, bus.number).first->second;
    lowest = std::min(lowest, bus.number);
  }
  for (const grid::Bus& bus : network.buses) {
    things[{1, bus.number, "bus " + bus_words(captions, bus.number)}] = {
        {"name", bus.name},
        {"base kV", text(bus.base_kv)},
        {"type", text(static_cast<int>(bus.type))},
        {"load MVA", text(bus.load_pu * network.base_mva)},
        {"shunt", text(bus.shunt_pu)},
        {"shunt range", text(bus.shunt_range_pu, network.base_mva)},
        // Rounded, since a file's polar form doesn't come back to the last bit.
        {"voltage", text(std::round(std::abs(bus.voltage_pu) * 1e9) / 1e9)},
        {"angle", text(std::round(to_degrees(std::arg(bus.voltage_pu)) * 1e9) / 1e9 + 0.0)},
        {"zero injection", yes_no(bus.zero_injection)},
        {"area", text(bus.area)},
        {"latitude", text(bus.latitude_deg)},
        {"longitude", text(bus.longitude_deg)},
        {"substation of bus", bus_words(captions, substations.at(bus.substation))},
        {"cell", text(bus.cell)}};
  }
  std::map<std::int32_t, int> generators;  // By bus. A case gives them no names.
  for (const grid::Generator& generator : network.generators) {
    const std::int32_t bus = network.buses[generator.bus].number;
    things[{1, bus, fmt::format("generator {} at bus ", ++generators[bus]) + bus_words(captions, bus)}] = {
        {"MVA", text(generator.power_pu * network.base_mva)},
        {"most MW", text(generator.power_max_pu * network.base_mva)},
        {"voltage", text(generator.voltage_setpoint_pu)},
        {"in service", yes_no(generator.in_service)}};
  }
  for (grid::BranchIndex i = 0; i < std::ssize(network.branches); ++i) {
    const grid::Branch& branch = network.branches[i];
    things[{2, network.buses[branch.from].number, "branch " + branch_words(i)}] = {
        {"impedance", text(branch.impedance_pu)},
        {"charging", text(branch.charging_pu)},
        {"from shunt", text(branch.from_shunt_pu)},
        {"to shunt", text(branch.to_shunt_pu)},
        {"tap", text(branch.tap)},
        {"shift", text(to_degrees(branch.shift_rad))},
        {"tap range", text(branch.tap_range, 1)},
        {"shift range", text(branch.shift_range_rad, to_degrees(1))},
        {"transformer", yes_no(branch.transformer)},
        {"in service", yes_no(branch.in_service)},
        {"rating", text(branch.rating_mva)}};
  }
  for (const grid::Station& station : model.stations) {
    constexpr std::array signings{"no", "ed25519", "mac"};
    things[{3, station.id, station_words(station)}] = {
        {"name", station.name},
        {"signed", signings.at(static_cast<std::size_t>(station.signing))},
        {"address", station.address},
        {"rate", text(station.rate)},
        {"paths", text(station.paths)},
        {"concentrators", fmt::to_string(fmt::join(station.concentrators, " "))}};
  }
  for (const grid::Channel& channel : model.channels) {
    const grid::Station& station = model.stations[channel.station];
    things[{4, station.id, fmt::format("channel {} of ", channel.name) + station_words(station)}] = {
        {"bus", bus_words(captions, network.buses[channel.bus].number)},
        {"measures", channel.branch < 0 ? Words("voltage") : "current in " + branch_words(channel.branch)},
        {"node", channel.node < 0 || !network.equipment
                     ? Words("the bus's")
                     : bus_words(captions, network.equipment->nodes[channel.node].number)},
        {"sum", grid::format_sum(channel.terms)},
        {"sigma", text(channel.sigma_pu)},
        {"sigma_rel", text(channel.sigma_rel)},
        {"correction", text(channel.correction)}};
  }
  for (const grid::Breaker& breaker : model.breakers) {
    const grid::Station& station = model.stations[breaker.station];
    things[{5, station.id, fmt::format("breaker {} of ", breaker.bit_name) + station_words(station)}] = {
        {"branch", branch_words(breaker.branch)},
        {"end", breaker.end == grid::End::from ? "from" : "to"},
        {"closed when", breaker.closed_when ? "1" : "0"}};
  }
  for (const grid::InjectionLimit& limit : model.limits) {
    const std::int32_t bus = network.buses[limit.bus].number;
    const auto side = [](double value) { return std::isnan(value) ? "default" : text(value); };
    things[{6, bus, "limits of bus " + bus_words(captions, bus)}] = {{"p_min", side(limit.p_min_mw)},
                                                                     {"p_max", side(limit.p_max_mw)},
                                                                     {"q_min", side(limit.q_min_mvar)},
                                                                     {"q_max", side(limit.q_max_mvar)}};
  }
  if (network.equipment) add_equipment(things, network, captions);
  return things;
}

}  // namespace

std::vector<std::string> model_difference(const grid::Model& before, const grid::Model& after) {
  const Things old_things = things_of(before);
  const Things new_things = things_of(after);
  Things all = old_things;
  all.insert(new_things.begin(), new_things.end());
  std::vector<std::string> lines;
  for (const auto& [key, fields] : all) {
    const std::string& name = std::get<Words>(key).shown;
    if (!new_things.contains(key) || !old_things.contains(key)) {
      lines.push_back((new_things.contains(key) ? "+ " : "- ") + name);
      continue;
    }
    std::vector<std::string> changed;
    for (std::size_t i = 0; i < fields.size(); ++i) {
      const Words& now = new_things.at(key)[i].second;
      if (now.text != fields[i].second.text)
        changed.push_back(fmt::format("{} {} -> {}", fields[i].first, fields[i].second.shown, now.shown));
    }
    if (!changed.empty()) lines.push_back(fmt::format("~ {}: {}", name, fmt::join(changed, ", ")));
  }
  return lines;
}

}  // namespace meridian::operations
