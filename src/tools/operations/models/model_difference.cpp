#include "operations/models/model_difference.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "grid/channel_sums.hpp"
#include "grid/equipment/equipment.hpp"

namespace meridian::operations {
namespace {

using Fields = std::vector<std::pair<std::string_view, std::string>>;
// By table, then by a number that keeps a natural order, then by name.
using Things = std::map<std::tuple<int, std::int64_t, std::string>, Fields>;

std::string text(double number) { return fmt::format("{:.12g}", number); }
std::string text(Complex number) { return fmt::format("{:.12g}{:+.12g}j", number.real(), number.imag()); }
std::string text(const std::optional<grid::Range>& range, double unit) {
  return !range              ? "default"
         : range->is_fixed() ? "fixed"
                             : text(range->least * unit) + " to " + text(range->most * unit);
}
std::string yes_no(bool flag) { return flag ? "yes" : "no"; }

std::string branch_name(const grid::Network& network, grid::BranchIndex index) {
  const grid::Branch& branch = network.branches[index];
  return fmt::format("{}-{} circuit {}", network.buses[branch.from].number, network.buses[branch.to].number,
                     branch.circuit);
}

void add_equipment(Things& things, const grid::Network& network) {
  const grid::Equipment& equipment = *network.equipment;
  const auto node = [&](grid::NodeIndex index) { return text(equipment.nodes[index].number); };
  const auto steps = [](const auto& all) {
    return fmt::format("{} of table {}", all.position, to_hex(sha256(encode(all.values))).substr(0, 6));
  };
  const auto add = [&](std::string_view kind, const grid::Label& label, Things::mapped_type facts) {
    facts.insert(facts.end(), {"name", label.name});
    things[{7, 0, fmt::format("{} {}", kind, label.id)}] = std::move(facts);
  };
  for (const grid::Node& one : equipment.nodes)
    add("node", one.label, {{"number", text(one.number)}, {"bus", text(network.buses[one.bus].number)}});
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
  Things things;
  things[{0, 0, "grid"}] = {{"base MVA", text(network.base_mva)}, {"frequency", text(network.nominal_hz)}};
  std::map<std::int32_t, std::int32_t> substations;  // Their lowest buses, which outlast a new numbering.
  for (const grid::Bus& bus : network.buses) {
    std::int32_t& lowest = substations.try_emplace(bus.substation, bus.number).first->second;
    lowest = std::min(lowest, bus.number);
  }
  for (const grid::Bus& bus : network.buses) {
    things[{1, bus.number, fmt::format("bus {}", bus.number)}] = {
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
        {"substation of bus", text(substations.at(bus.substation))},
        {"cell", text(bus.cell)}};
  }
  std::map<std::int32_t, int> generators;  // By bus. A case gives them no names.
  for (const grid::Generator& generator : network.generators) {
    const std::int32_t bus = network.buses[generator.bus].number;
    things[{1, bus, fmt::format("generator {} at bus {}", ++generators[bus], bus)}] = {
        {"MVA", text(generator.power_pu * network.base_mva)},
        {"most MW", text(generator.power_max_pu * network.base_mva)},
        {"voltage", text(generator.voltage_setpoint_pu)},
        {"in service", yes_no(generator.in_service)}};
  }
  for (grid::BranchIndex i = 0; i < std::ssize(network.branches); ++i) {
    const grid::Branch& branch = network.branches[i];
    things[{2, network.buses[branch.from].number, "branch " + branch_name(network, i)}] = {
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
    things[{3, station.id, fmt::format("station {}", station.id)}] = {
        {"name", station.name},
        {"signed", signings.at(static_cast<std::size_t>(station.signing))},
        {"address", station.address},
        {"rate", text(station.rate)},
        {"paths", text(station.paths)},
        {"concentrators", fmt::to_string(fmt::join(station.concentrators, " "))}};
  }
  for (const grid::Channel& channel : model.channels) {
    const StationId station = model.stations[channel.station].id;
    things[{4, station, fmt::format("channel {} of station {}", channel.name, station)}] = {
        {"bus", text(network.buses[channel.bus].number)},
        {"measures", channel.branch < 0 ? "voltage" : "current in " + branch_name(network, channel.branch)},
        {"node", channel.node < 0 || !network.equipment
                     ? "the bus's"
                     : text(network.equipment->nodes[channel.node].number)},
        {"sum", grid::format_sum(channel.terms)},
        {"sigma", text(channel.sigma_pu)},
        {"sigma_rel", text(channel.sigma_rel)},
        {"correction", text(channel.correction)}};
  }
  for (const grid::Breaker& breaker : model.breakers) {
    const StationId station = model.stations[breaker.station].id;
    things[{5, station, fmt::format("breaker {} of station {}", breaker.bit_name, station)}] = {
        {"branch", branch_name(network, breaker.branch)},
        {"end", breaker.end == grid::End::from ? "from" : "to"},
        {"closed when", breaker.closed_when ? "1" : "0"}};
  }
  for (const grid::InjectionLimit& limit : model.limits) {
    const std::int32_t bus = network.buses[limit.bus].number;
    const auto side = [](double value) { return std::isnan(value) ? "default" : text(value); };
    things[{6, bus, fmt::format("limits of bus {}", bus)}] = {{"p_min", side(limit.p_min_mw)},
                                                              {"p_max", side(limit.p_max_mw)},
                                                              {"q_min", side(limit.q_min_mvar)},
                                                              {"q_max", side(limit.q_max_mvar)}};
  }
  if (network.equipment) add_equipment(things, network);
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
    const std::string& name = std::get<std::string>(key);
    if (!new_things.contains(key) || !old_things.contains(key)) {
      lines.push_back((new_things.contains(key) ? "+ " : "- ") + name);
      continue;
    }
    std::vector<std::string> changed;
    for (std::size_t i = 0; i < fields.size(); ++i) {
      const std::string& now = new_things.at(key)[i].second;
      if (now != fields[i].second)
        changed.push_back(fmt::format("{} {} -> {}", fields[i].first, fields[i].second, now));
    }
    if (!changed.empty()) lines.push_back(fmt::format("~ {}: {}", name, fmt::join(changed, ", ")));
  }
  return lines;
}

}  // namespace meridian::operations
