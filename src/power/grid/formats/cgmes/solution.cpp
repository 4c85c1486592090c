#include "grid/formats/cgmes/solution.hpp"

#include "grid/case_report.hpp"
#include "grid/equipment/anchors.hpp"
#include "grid/formats/unread.hpp"
#include "grid/topology.hpp"

namespace meridian::grid::cgmes {

std::map<std::string, double> imbalances_beside_equipment(const Network& network) {
  const Equipment& equipment = *network.equipment;
  const std::vector<Complex> mismatches_pu = mismatches_of_tied_groups(network);
  std::map<std::string, double> imbalances_mva;
  const auto add = [&](const Label& label, NodeIndex node) {
    imbalances_mva[label.id] += std::abs(mismatches_pu[equipment.nodes[node].bus]) * network.base_mva;
  };
  for (const Load& load : equipment.loads) add(load.label, load.node);
  for (const GeneratorNode& generator : equipment.generators) add(generator.label, generator.node);
  for (const Shunt& shunt : equipment.shunts) add(shunt.label, shunt.node);
  for (const Tap& tap : equipment.taps) {
    for (const End end : {End::from, End::to}) add(tap.label, equipment.branches[tap.branch].at(end));
  }
  return imbalances_mva;
}

// An SV file has no voltage for a star or for the open end of a branch, and an old one lacks new buses.
// Sweeps of Gauss and Seidel's method find those from their neighbours'.
void complete_voltages(ImportedCase& imported) {
  constexpr int sweeps = 100;
  Network& network = imported.network;
  std::map<BusIndex, Complex> injections_pu;
  for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    if (network.buses[bus].voltage_pu == Complex{}) injections_pu[bus] = -network.buses[bus].load_pu;
  }
  for (const Generator& generator : network.generators) {
    if (generator.in_service && injections_pu.contains(generator.bus))
      injections_pu[generator.bus] += generator.power_pu;
  }
  const Topology topology(network);
  for (int sweep = 0; sweep < sweeps; ++sweep) {
    for (const auto& [index, power_pu] : injections_pu) {
      Bus& bus = network.buses[index];
      Complex own = bus.shunt_pu;
      Complex driven = std::abs(bus.voltage_pu) > 0.5 ? std::conj(power_pu / bus.voltage_pu) : Complex{};
      for (const BranchEnd& end : topology.ends_at(index)) {
        if (!network.branches[end.branch].in_service || network.buses[end.far_bus].voltage_pu == Complex{})
          continue;
        const BranchAdmittance y = admittance_of(network.branches[end.branch]);
        own += end.end == End::from ? y.ff : y.tt;
        driven -= (end.end == End::from ? y.ft : y.tf) * network.buses[end.far_bus].voltage_pu;
      }
      if (std::abs(driven / own) < 2) bus.voltage_pu = driven / own;
    }
  }
  std::vector<std::string_view> lacking;
  for (const auto& [index, power_pu] : injections_pu) {
    Bus& bus = network.buses[index];
    if (bus.voltage_pu == Complex{}) {
      bus.voltage_pu = 1;
    } else if (power_pu != Complex{}) {
      lacking.push_back(bus.name);
    }
  }
  if (lacking.empty()) return;
  imported.notes.push_back(
      fmt::format("the SV file lacks {} live buses, such as {}; it may be older than the EQ file",
                  lacking.size(), lacking.front()));
}

void size_from_voltages(ImportedCase& imported, const Ids& converters, const Ids& idle) {
  constexpr double shown_min_mva = 10;  // An idle load's range allows as much.
  Network& network = imported.network;
  Equipment equipment = *network.equipment;
  const std::vector<Complex> mismatches_pu = mismatches_of_tied_groups(network);
  const std::vector<std::int32_t> groups = tied_groups(network);
  const std::vector<bool> is_on_bus = nodes_on_their_buses(network);
  std::set<std::int32_t> balanced;
  std::vector<std::string_view> sized;
  const auto takes_the_rest = [&](const Label& label, BusIndex bus) {
    if (!idle.contains(label.id) || std::abs(mismatches_pu[bus]) * network.base_mva < shown_min_mva ||
        !balanced.insert(groups[bus]).second)
      return false;
    allow_any_current(network.buses[bus]);
    sized.emplace_back(label.name.empty() ? label.id : label.name);
    return true;
  };

  std::map<std::int32_t, std::vector<Generator*>> converters_by_group;
  for (std::size_t index = 0; Generator & generator : network.generators) {
    if (converters.contains(equipment.generators[index++].label.id) && generator.in_service)
      converters_by_group[groups[generator.bus]].push_back(&generator);
  }
  for (const auto& [group, sharers] : converters_by_group) {
    balanced.insert(group);
    for (Generator* converter : sharers)
      converter->power_pu -= mismatches_pu[converter->bus] / static_cast<double>(sharers.size());
  }
  for (Load& load : equipment.loads) {
    const BusIndex bus = equipment.nodes[load.node].bus;
    if (!is_on_bus[load.node] || !takes_the_rest(load.label, bus)) continue;
    load.power_pu = mismatches_pu[bus];
    network.buses[bus].load_pu += load.power_pu;
  }
  for (std::size_t index = 0; Generator & generator : network.generators) {
    const Label& label = equipment.generators[index++].label;
    if (generator.in_service && takes_the_rest(label, generator.bus))
      generator.power_pu = -mismatches_pu[generator.bus];
  }
  if (sized.empty()) return;
  imported.notes.push_back(
      fmt::format("{}{}: the files give this no power, and the voltages show some; it has what they imply, "
                  "and may carry any current",
                  sized.front(), sized.size() > 1 ? fmt::format(" and {} more", sized.size() - 1) : ""));
  network.equipment = std::make_shared<const Equipment>(std::move(equipment));
}

}  // namespace meridian::grid::cgmes
