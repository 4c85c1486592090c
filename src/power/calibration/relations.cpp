#include "calibration/relations.hpp"

#include <map>

#include "grid/topology.hpp"

namespace meridian::calibration {
namespace {

constexpr double live_voltage_pu = 0.7;
constexpr double flowing_current_pu = 0.02;
constexpr double charging_error_max = 0.3;  // As a share.

bool is_plain_line(const grid::Network& network, const grid::Branch& branch) {
  return !branch.transformer && branch.tap == 1 && branch.shift_rad == 0 &&
         network.buses[branch.from].base_kv == network.buses[branch.to].base_kv;
}

Relation relate(const grid::Model& model, Relation::Kind kind, std::vector<ChannelIndex> channels,
                const std::vector<Sight>& sights) {
  Relation relation{kind, std::move(channels), sights};
  for (const Sight& sight : sights) {
    if (std::ranges::count(relation.channels, sight.voltage) == 0) relation.channels.push_back(sight.voltage);
    if (sight.current < 0) continue;
    relation.channels.push_back(sight.current);
    relation.lines.push_back(model.channels[sight.current].branch);
  }
  return relation;
}

// With `from` standing for that end.
grid::BranchAdmittance admittance_from(const grid::Branch& line, grid::End end) {
  const grid::BranchAdmittance y = admittance_of(line);
  return end == grid::End::from ? y : grid::BranchAdmittance{y.tt, y.tf, y.ft, y.ff};
}

}  // namespace

std::vector<Relation> find_relations(const grid::Model& model, const std::vector<bool>& usable) {
  using enum Relation::Kind;
  const grid::Network& network = model.network;
  std::vector<Relation> relations;
  std::vector<std::vector<Sight>> sights(network.buses.size());  // A channel's own come first.
  std::map<std::pair<BranchIndex, grid::End>, ChannelIndex> currents;
  for (ChannelIndex index = 0; index < std::ssize(model.channels); ++index) {
    const grid::Channel& channel = model.channels[index];
    // Each CT of a sum has an error of its own, which no one factor corrects.
    if (!usable[index] || channel.terms.size() > 1) continue;
    if (channel.kind == grid::ChannelKind::voltage) {
      sights[channel.bus].push_back({index});
    } else if (const auto [first, is_new] = currents.try_emplace({channel.branch, channel.end}, index);
               !is_new) {
      relations.push_back({same_current, {first->second, index}});
    }
  }
  const auto current_at = [&](BranchIndex branch, grid::End end) {
    const auto found = currents.find({branch, end});
    return found == currents.end() ? -1 : found->second;
  };

  for (BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
    const grid::Branch& line = network.branches[index];
    if (!is_plain_line(network, line)) continue;
    for (const grid::End end : {grid::End::from, grid::End::to}) {
      const std::vector<Sight>& near = sights[bus_at(line, end)];
      if (current_at(index, end) < 0 || near.empty() || near.front().current >= 0) continue;
      const Sight along{near.front().voltage, current_at(index, end)};
      sights[bus_at(line, opposite(end))].push_back(along);
      if (const ChannelIndex far = current_at(index, opposite(end)); far >= 0)
        relations.push_back(relate(model, far_current, {far}, {along}));
      break;
    }
  }

  const grid::Topology topology(network);
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    for (std::size_t at = 1; at < sights[bus].size(); ++at)
      relations.push_back(relate(model, same_voltage, {}, {sights[bus].front(), sights[bus][at]}));
    const grid::Bus& own = network.buses[bus];
    if (!own.zero_injection || own.shunt_pu != 0.0 || (own.shunt_range_pu && !own.shunt_range_pu->is_fixed()))
      continue;
    std::vector<ChannelIndex> legs;
    for (const grid::BranchEnd& end : topology.ends_at(bus)) {
      const ChannelIndex current = current_at(end.branch, end.end);
      if (current >= 0 || network.branches[end.branch].in_service) legs.push_back(current);
    }
    if (legs.size() > 1 && std::ranges::count(legs, -1) == 0) relations.push_back({balance, std::move(legs)});
  }
  return relations;
}

std::vector<grid::Branch> lines_of(const Relation& relation, const grid::Model& model) {
  std::vector<grid::Branch> lines;
  lines.reserve(relation.lines.size());
  for (const BranchIndex line : relation.lines) lines.push_back(model.network.branches[line]);
  return lines;
}

std::vector<Complex> coefficients_of(const Relation& relation, const grid::Model& model,
                                     std::span<const grid::Branch> lines) {
  if (relation.kind == Relation::Kind::same_current) return {1, -1};
  std::vector<Complex> coefficients(relation.channels.size(),
                                    relation.kind == Relation::Kind::balance ? 1 : 0);
  const auto add = [&](ChannelIndex channel, Complex value) {
    coefficients[std::ranges::find(relation.channels, channel) - relation.channels.begin()] += value;
  };
  Complex factor = 1;
  std::size_t line = 0;
  for (const Sight& sight : relation.sights) {
    if (sight.current < 0) {
      add(sight.voltage, factor);
    } else {
      const grid::BranchAdmittance y = admittance_from(lines[line++], model.channels[sight.current].end);
      if (relation.kind == Relation::Kind::far_current) {
        coefficients.front() = -1;
        add(sight.voltage, y.tf);
        factor = y.tt;
      }
      add(sight.current, factor / y.ft);
      add(sight.voltage, -factor * y.ff / y.ft);
    }
    factor = -1;
  }
  return coefficients;
}

bool applies_to(const Relation& relation, const grid::Model& model, std::span<const Complex> values_pu) {
  const auto is_read = [&](ChannelIndex channel) { return std::norm(values_pu[channel]) < 1e12; };
  const auto is_closed = [&](const Sight& sight) {
    const Complex voltage = values_pu[sight.voltage];
    if (std::norm(voltage) < live_voltage_pu * live_voltage_pu) return false;
    if (sight.current < 0) return true;
    // A line that is open at the near end has no current, and one that is open at the far end only charges.
    const grid::Branch& line = model.network.branches[model.channels[sight.current].branch];
    const Complex charging = (Complex{0, line.charging_pu} + line.from_shunt_pu + line.to_shunt_pu) * voltage;
    const Complex current = values_pu[sight.current];
    return std::abs(current) > flowing_current_pu &&
           std::abs(current - charging) > flowing_current_pu + charging_error_max * std::abs(charging);
  };
  const auto flows = [&](ChannelIndex channel) { return std::abs(values_pu[channel]) > flowing_current_pu; };
  return std::ranges::all_of(relation.channels, is_read) && std::ranges::any_of(relation.channels, flows) &&
         std::ranges::all_of(relation.sights, is_closed);
}

}  // namespace meridian::calibration
