#include "analytics/wiring.hpp"

namespace meridian::analytics {

Wiring::Wiring(const History& history) : history_(history), bus_count_(history.equipment().bus_count()) {
  const grid::Topology& topology = history.equipment().topology;
  std::map<BusNumber, Node> nodes;
  for (const wire::BusSection& section : history.newest().sections) {
    const BusIndex bus = topology.find_bus(section.bus);
    if (bus < 0) continue;
    nodes[section.number] = node_count();
    sections_.emplace_back(bus, section.state().voltage_pu);
  }
  for (const auto& [branch, end, number] : history.newest().moved_ends) {
    const Node node = nodes.contains(number) ? nodes[number] : topology.find_bus(number);
    if (node >= 0)
      moved_.try_emplace(branch, ends_of(branch)).first->second.at(end == grid::End::from ? 0 : 1) = node;
  }
}

std::array<Wiring::Node, 2> Wiring::ends_of(BranchIndex branch) const {
  if (const auto moved = moved_.find(branch); moved != moved_.end()) return moved->second;
  const grid::Branch& modelled = history_.equipment().network.branches[branch];
  return {modelled.from, modelled.to};
}

std::array<std::complex<float>, 2> Wiring::voltages_pu(Node one, Node other) const {
  const Tick& tick = std::max(one, other) < bus_count_ ? history_.latest_at(one, other) : history_.newest();
  const auto voltage_at = [&](Node node) -> std::complex<float> {
    if (node >= bus_count_) return sections_[node - bus_count_].second;
    if ((tick.bus_flags[node] & bus_flag::dead) != 0) return 0;
    // A section's is of the last estimate, and a tick's mean has turned against that.
    if (const auto last = tick.split_voltages_pu.find(node);
        std::max(one, other) >= bus_count_ && last != tick.split_voltages_pu.end())
      return last->second;
    return tick.vm_pu[node] * std::complex(std::cos(tick.angle_rad[node]), std::sin(tick.angle_rad[node]));
  };
  return {voltage_at(one), voltage_at(other)};
}

Wiring::Tie Wiring::tie_between(Node one, Node other) const {
  const auto [here, there] = voltages_pu(one, other);
  const float apart_pu = std::abs(here - there);
  return std::isnan(apart_pu) ? Tie::unknown : apart_pu < one_voltage_within_pu ? Tie::together : Tie::apart;
}

}  // namespace meridian::analytics
