#include "grid/formats/case_builder.hpp"

#include <algorithm>
#include <cmath>

#include "grid/disjoint_sets.hpp"
#include "grid/file_precision.hpp"
#include "grid/formats/unread.hpp"
#include "tables/text.hpp"

namespace meridian::grid {

std::int32_t CaseBuilder::whole_number(double value, std::string_view what, std::int32_t least,
                                       std::int32_t most) const {
  if (!(value >= least && value <= most) || value != std::floor(value)) {
    fail("{} is {}; it should be a whole number from {} to {}", what, value, least, most);
  }
  return static_cast<std::int32_t>(value);
}

std::string CaseBuilder::clean_name(std::string_view name) {
  constexpr std::string_view replacement = "\uFFFD";
  const std::string clean = tables::printable(name);
  if (clean.find(replacement) != std::string::npos && name.find(replacement) == std::string_view::npos)
    note("a name isn't UTF-8, and has lost letters; save the case as UTF-8 to keep them");
  return std::string(tables::trim(clean));
}

BusIndex CaseBuilder::add_bus(Bus bus) {
  std::vector<Bus>& buses = network().buses;
  if (buses.size() == case_buses_max) fail("a case can have at most {} buses", case_buses_max);
  if (bus.base_kv < 0) fail("bus {} has a negative base voltage", bus.number);
  const auto index = static_cast<BusIndex>(buses.size());
  if (!by_number_.emplace(bus.number, index).second) fail("bus {} is listed twice", bus.number);
  bus.name = clean_name(bus.name);
  bus.zero_injection = true;
  bus.lists_load = bus.injects_freely = false;
  buses.push_back(std::move(bus));
  return index;
}

BusIndex CaseBuilder::bus_numbered(double number) const {
  const auto found = by_number_.find(whole_number(number, "a bus number", 0));
  if (found == by_number_.end()) fail("bus {} isn't in the table of buses", number);
  return found->second;
}

void CaseBuilder::add_load(BusIndex bus, Complex power_pu) {
  network().buses[bus].load_pu += power_pu;
  network().buses[bus].lists_load = true;
  network().buses[bus].zero_injection = false;
}

void CaseBuilder::add_generator(Generator generator) {
  Bus& bus = network().buses[generator.bus];
  bus.zero_injection = false;
  generator.in_service &= bus.type != BusType::isolated;
  network().generators.push_back(generator);
}

void CaseBuilder::account_for_unlisted_generators() {
  std::vector<bool> has_generator(network().buses.size());
  for (const Generator& generator : network().generators) has_generator[generator.bus] = true;
  for (std::size_t index = 0; Bus & bus : network().buses) {
    if (has_generator[index++] || (bus.type != BusType::generator && bus.type != BusType::reference))
      continue;
    allow_any_current(bus);
    set_subject({.name = fmt::format("bus {}", bus.number)});
    note("its type is that of a generator's bus and it has no generator, so any current may flow there");
  }
}

void CaseBuilder::add_branch(Branch branch) {
  const Bus& from = network().buses[branch.from];
  const Bus& to = network().buses[branch.to];
  if (!(branch.tap > 0)) fail("a transformer's ratio is {}; it should be positive", branch.tap);
  if (const Complex usable = usable_impedance(branch.impedance_pu); usable != branch.impedance_pu) {
    branch.impedance_pu = usable;
    note(fmt::format("a branch without impedance was given a reactance of {} pu", least_impedance_pu));
  }
  branch.in_service &= from.type != BusType::isolated && to.type != BusType::isolated;
  if (branch.from == branch.to) return add_loop(branch);
  branch.transformer |= branch.tap != 1 || branch.shift_rad != 0 || from.base_kv != to.base_kv;

  std::set<std::string>& taken = circuits_[std::minmax(branch.from, branch.to)];
  branch.circuit = clean_name(branch.circuit);
  if (!branch.circuit.empty() && !taken.insert(tables::lower_case(branch.circuit)).second) {
    note("a parallel branch repeats a circuit's name, and was given the next free number");
    branch.circuit.clear();
  }
  network().branches.push_back(std::move(branch));
}

void CaseBuilder::number_circuits() {
  std::map<std::pair<BusIndex, BusIndex>, int> counts;
  for (Branch& branch : network().branches) {
    const std::pair<BusIndex, BusIndex> ends = std::minmax(branch.from, branch.to);
    for (int number = ++counts[ends]; branch.circuit.empty(); ++number) {
      if (circuits_[ends].insert(std::to_string(number)).second) branch.circuit = std::to_string(number);
    }
  }
}

void CaseBuilder::pass_over_branch() {
  network().loops_before.push_back(static_cast<BranchIndex>(network().branches.size()));
}

void CaseBuilder::add_loop(const Branch& branch) {
  const BranchAdmittance y = admittance_of(branch);
  if (branch.in_service) network().buses[branch.from].shunt_pu += (y.ff + y.ft) + (y.tf + y.tt);
  pass_over_branch();
  note("a branch from a bus to itself became a shunt there");
}

void CaseBuilder::note(const std::string& text) {
  Note& seen = notes_[text];
  if (seen.count++ == 0) seen.first_place = subject_.empty() ? fmt::format("line {}", line_) : subject_;
}

void CaseBuilder::attach(Network& network, Equipment equipment) const {
  try {
    check_equipment(equipment, network);
  } catch (const Error& error) {
    throw Error("{}: {}", name_, error.what());
  }
  network.equipment = std::make_shared<const Equipment>(std::move(equipment));
}

Network CaseBuilder::restart() {
  number_circuits();
  by_number_.clear();
  circuits_.clear();
  const Network& built = network();
  return std::exchange(
      network(),
      {.base_mva = built.base_mva, .nominal_hz = built.nominal_hz, .loops_before = built.loops_before});
}

ImportedCase CaseBuilder::finish(std::string format) {
  number_circuits();
  Network& built = network();
  DisjointSets substations(built.buses.size());
  for (const Branch& branch : built.branches) {
    if (branch.transformer || branch.impedance_pu == Complex{0, least_impedance_pu}) {
      substations.join(branch.from, branch.to);
    }
  }
  const std::vector<std::int32_t> labels = substations.labels();
  for (std::size_t bus = 0; bus < labels.size(); ++bus) built.buses[bus].substation = labels[bus];
  round_to_file_precision(built);
  try {
    check_network(built);
  } catch (const Error& error) {
    throw Error("{}: {}", name_, error.what());
  }
  for (const auto& [text, seen] : notes_) {
    imported_.notes.push_back(fmt::format("{}{}: {}", seen.first_place,
                                          seen.count > 1 ? fmt::format(" and {} more", seen.count - 1) : "",
                                          text));
  }
  imported_.format = std::move(format);
  return std::move(imported_);
}

void round_ranges_to_file_precision(Network& network) {
  const auto round = [](std::optional<Range>& range, const auto& rounded) {
    if (range) range = {rounded(range->least), rounded(range->most)};
  };
  for (Bus& bus : network.buses)
    round(bus.shunt_range_pu,
          [&](double pu) { return to_file_precision(pu * network.base_mva) / network.base_mva; });
  for (Branch& branch : network.branches)
    round(branch.shift_range_rad,
          [](double radians) { return to_radians(to_file_precision(to_degrees(radians))); });
}

void round_to_file_precision(Network& network) {
  round_ranges_to_file_precision(network);
  const double base = network.base_mva;
  const auto round_power = [base](double& pu) { pu = to_file_precision(pu * base) / base; };
  const auto round_complex_power = [base](Complex& pu) {
    pu = {to_file_precision(pu.real() * base) / base, to_file_precision(pu.imag() * base) / base};
  };
  for (Bus& bus : network.buses) {
    round_complex_power(bus.load_pu);
    round_complex_power(bus.shunt_pu);
    bus.voltage_pu = to_file_polar(bus.voltage_pu).value();
  }
  for (Branch& branch : network.branches) {
    branch.shift_rad = to_radians(to_file_precision(to_degrees(branch.shift_rad)));
    // Adding zero turns minus zero into zero, which is what an end shunt that isn't written reads as.
    branch.from_shunt_pu += Complex{0, 0};
    branch.to_shunt_pu += Complex{0, 0};
  }
  for (Generator& generator : network.generators) {
    round_complex_power(generator.power_pu);
    round_power(generator.power_max_pu);
  }
}

}  // namespace meridian::grid
