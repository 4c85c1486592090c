#include "cases/solved_case.hpp"

#include <map>

#include "base/disk.hpp"
#include "grid/case_file.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"
#include "tables/text.hpp"

namespace meridian::cases {
namespace {

using grid::BusIndex;
using grid::BusType;

// A plant that gives less than both of these can't be told from one that is off.
constexpr double running_min_mva = 1, running_share_min = 0.02;

void take_network(const Snapshot& snapshot, SolvedCase& solved) {
  grid::Network& network = solved.network = snapshot.model.network;
  std::vector<bool> is_live(network.buses.size());
  for (grid::BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
    grid::Branch& branch = network.branches[index] = snapshot.branch_as_set(index);
    branch.tap_range = branch.shift_range_rad = std::nullopt;
    const Complex from_shunt_pu = std::exchange(branch.from_shunt_pu, {});
    const Complex to_shunt_pu = std::exchange(branch.to_shunt_pu, {});
    branch.in_service &= snapshot.has_value(branch.from) && snapshot.has_value(branch.to);
    if (!branch.in_service) continue;
    is_live[branch.from] = is_live[branch.to] = true;
    network.buses[branch.from].shunt_pu += from_shunt_pu;
    network.buses[branch.to].shunt_pu += to_shunt_pu;
    if (std::isnan(snapshot.tap_moves[index].real())) solved.unshown_taps.push_back(index);
  }
  for (BusIndex index = 0; grid::Bus & bus : network.buses) {
    bus.shunt_range_pu.reset();
    bus.zero_injection_confirmed = false;
    bus.voltage_pu = snapshot.has_value(index) ? snapshot.buses[index].voltage_pu : 1;
    if (!is_live[index++]) {
      bus.type = BusType::isolated;
    } else if (bus.type == BusType::isolated) {
      bus.type = BusType::load;
    }
  }
}

// Shares `power_pu` among one bus's generators by their size, and returns what is left for the bus's load.
// A plant that has stopped must not hold its voltage in a contingency, and one that has started should.
Complex dispatch(std::span<grid::Generator* const> plant, Complex power_pu, bool has_load, double base_mva) {
  if (plant.empty()) return power_pu;
  const auto size_of = [](const grid::Generator* unit) { return std::max(unit->power_max_pu, 1e-3); };
  const bool was_off = std::ranges::none_of(plant, &grid::Generator::in_service);
  double size_pu = 0;
  for (const grid::Generator* unit : plant) size_pu += unit->in_service || was_off ? size_of(unit) : 0;
  const double least_pu = std::max(running_min_mva / base_mva, running_share_min * std::min(size_pu, 10.0));
  const bool runs = was_off ? !has_load && power_pu.real() > least_pu : std::abs(power_pu) > least_pu;
  for (grid::Generator* unit : plant) {
    unit->in_service = runs && (unit->in_service || was_off);
    unit->power_pu = unit->in_service ? power_pu * size_of(unit) / size_pu : 0;
  }
  return runs ? 0 : power_pu;
}

void take_injections(SolvedCase& solved) {
  grid::Network& network = solved.network;
  std::vector<Complex> voltages_pu;
  voltages_pu.reserve(network.buses.size());
  for (const grid::Bus& bus : network.buses) voltages_pu.push_back(bus.voltage_pu);
  const std::vector<Complex> injections_pu = grid::injections_at(network, voltages_pu);
  std::vector<std::vector<grid::Generator*>> plants(network.buses.size());
  for (grid::Generator& unit : network.generators) {
    plants[unit.bus].push_back(&unit);
    unit.voltage_setpoint_pu = std::abs(voltages_pu[unit.bus]);
  }
  std::vector<bool> is_at_edge(network.buses.size()), is_dark(network.buses.size());
  for (const BusIndex bus : solved.dark_buses) is_dark[bus] = true;
  for (const grid::Branch& branch : network.branches) {
    if (is_dark[branch.from] || is_dark[branch.to]) is_at_edge[branch.from] = is_at_edge[branch.to] = true;
  }
  for (BusIndex index = 0; index < std::ssize(network.buses); ++index) {
    grid::Bus& bus = network.buses[index];
    const bool is_live = bus.type != BusType::isolated;
    const Complex power_pu = is_live ? injections_pu[index] : 0;
    if (!is_live) bus.load_pu = 0;
    // Voltages show only a bus's net injection, so a load beside a running plant stays as the model has it.
    bus.load_pu -= dispatch(plants[index], power_pu + bus.load_pu, bus.load_pu != 0.0 || is_at_edge[index],
                            network.base_mva);
    if (!std::exchange(bus.zero_injection, false) || !is_live || is_at_edge[index]) continue;
    if (bus.shunt_pu.imag() != 0) {  // Only its shunt can have changed.
      bus.shunt_pu -= Complex{0, bus.load_pu.imag() / std::norm(bus.voltage_pu)};
      bus.load_pu.imag(0);
    }
    if (std::abs(bus.load_pu) * network.base_mva <= solved.stray_mva) continue;
    solved.stray_mva = std::abs(bus.load_pu) * network.base_mva;
    solved.stray_bus = index;
  }
}

// Each island needs one reference bus, with a generator in service.
void choose_bus_types(grid::Network& network) {
  std::vector<double> sizes_pu(network.buses.size(), -1);
  for (const grid::Generator& unit : network.generators) {
    if (unit.in_service) sizes_pu[unit.bus] = std::max(sizes_pu[unit.bus], 0.0) + std::abs(unit.power_max_pu);
  }
  const auto claim_of = [&](BusIndex index) {
    const grid::Bus& bus = network.buses[index];
    return std::tuple(sizes_pu[index] >= 0, bus.type == BusType::reference, sizes_pu[index],
                      -bus.load_pu.real());
  };
  const std::vector<std::int32_t> islands = grid::find_islands(network);
  std::map<std::int32_t, BusIndex> references;
  for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    if (network.buses[bus].type == BusType::isolated) continue;
    BusIndex& best = references.emplace(islands[bus], bus).first->second;
    if (claim_of(bus) > claim_of(best)) best = bus;
  }
  for (BusIndex index = 0; grid::Bus & bus : network.buses) {
    const bool has_plant = sizes_pu[index++] >= 0;
    if (bus.type == BusType::reference || bus.type == BusType::generator)
      bus.type = has_plant ? BusType::generator : BusType::load;
  }
  for (const auto& [island, index] : references) {
    grid::Bus& bus = network.buses[index];
    bus.type = BusType::reference;
    if (sizes_pu[index] >= 0) continue;
    const Complex power_pu = -std::exchange(bus.load_pu, {});
    network.generators.push_back({index, power_pu, std::abs(power_pu), std::abs(bus.voltage_pu)});
  }
}

std::string ending_of(const std::filesystem::path& file) {
  return tables::lower_case(file.extension().string());
}

}  // namespace

SolvedCase solve_case(const Snapshot& snapshot) {
  SolvedCase solved{.time = snapshot.time, .dark_buses = snapshot.dark_buses()};
  take_network(snapshot, solved);
  take_injections(solved);
  choose_bus_types(solved.network);
  if (const auto& equipment = snapshot.whole->network.equipment) {
    for (const auto& branch : equipment->branches) solved.branch_labels.push_back(branch.label);
    for (const auto& generator : equipment->generators) solved.generator_labels.push_back(generator.label);
  }
  solved.branch_labels.resize(solved.network.branches.size());
  solved.generator_labels.resize(solved.network.generators.size());
  return solved;
}

grid::Network without_transformer_charging(grid::Network network) {
  for (grid::Branch& branch : network.branches) {
    if (!branch.transformer) continue;
    const Complex half_pu{0, std::exchange(branch.charging_pu, 0) / 2};
    if (!branch.in_service) continue;
    network.buses[branch.from].shunt_pu += half_pu / (branch.tap * branch.tap);
    network.buses[branch.to].shunt_pu += half_pu;
  }
  return network;
}

void check_case_ending(const std::filesystem::path& file) {
  const std::string ending = ending_of(file);
  if (ending != ".m" && ending != ".raw" && ending != ".zip")
    throw Error("{}: a case's name should end in .m for MATPOWER, .raw for PSS/E or .zip for CGMES",
                file.string());
}

void write_solved_case(const std::filesystem::path& file, const SolvedCase& solved) {
  check_case_ending(file);
  const std::string ending = ending_of(file);
  write_file(file, ending == ".m"     ? grid::format_case(solved.network)
                   : ending == ".raw" ? format_raw(solved)
                                      : format_cgmes(solved));
}

}  // namespace meridian::cases
