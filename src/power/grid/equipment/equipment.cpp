#include "grid/equipment/equipment.hpp"

#include "grid/equipment/directory.hpp"

namespace meridian::grid {
namespace {

template <class Item>
void check_each(const std::vector<Item>& items, std::string_view kind, const auto& fits) {
  std::unordered_set<std::string_view> ids(items.size());
  for (const Item& item : items) {
    if (!ids.insert(item.label.id).second) throw Error("{} {} is listed twice", kind, item.label.id);
    if (!fits(item, &item - items.data()))
      throw Error("{} {} ({}) doesn't fit the network", kind, item.label.id, item.label.name);
  }
}

bool is_finite_admittance(Complex value) { return std::isfinite(std::norm(value)); }

bool is_sound_step(const TapStep& step) {
  return step.tap > 0 && std::norm(step.impedance_pu) > 0 &&
         std::isfinite(step.tap + step.shift_rad + std::norm(step.impedance_pu));
}

}  // namespace

Label winding_label(const Label& unit, std::size_t winding) {
  return {fmt::format("{}-{}", unit.id, winding),
          unit.name.empty() ? "" : fmt::format("{} winding {}", unit.name, winding)};
}

std::int32_t NodeNumbers::take(std::string_view id) {
  const Digest digest = sha256(as_bytes(id));
  auto number =
      static_cast<std::int32_t>(made_up_number_least + Reader(digest).read<std::uint64_t>() % 899'000'000);
  while (!taken_.insert(number).second) ++number;
  return number;
}

Range susceptances_of(const Shunt& shunt) {
  Range range;
  for (const Complex value : shunt.sections.values)
    range = {std::min(range.least, value.imag()), std::max(range.most, value.imag())};
  return range;
}

// Several tap changers on one branch each reach out from its settings at import.
void widen_ranges(Branch& branch, const Tap& tap) {
  const auto [least, most] = std::ranges::minmax(tap.steps.values, {}, &TapStep::tap);
  if (least.tap < most.tap) {
    const Range so_far = branch.tap_range.value_or(Range::around(branch.tap, 0));
    branch.tap_range = {so_far.least * least.tap / branch.tap, so_far.most * most.tap / branch.tap};
  }
  const auto [first, last] = std::ranges::minmax(tap.steps.values, {}, &TapStep::shift_rad);
  if (first.shift_rad < last.shift_rad) {
    const Range so_far = branch.shift_range_rad.value_or(Range::around(branch.shift_rad, 0));
    branch.shift_range_rad = {so_far.least + first.shift_rad - branch.shift_rad,
                              so_far.most + last.shift_rad - branch.shift_rad};
  }
}

void widen_range(Bus& bus, const Shunt& shunt) {
  const Range own = susceptances_of(shunt);
  const Range so_far = bus.shunt_range_pu.value_or(Range{});
  bus.shunt_range_pu = {so_far.least + own.least, so_far.most + own.most};
}

void move_tap(Branch& branch, const Tap& tap, std::int32_t step) {
  if (step == tap.steps.position) return;
  const TapStep& was = tap.steps.at(tap.steps.position);
  const TapStep& now = tap.steps.at(step);
  branch.tap *= now.tap / was.tap;
  branch.shift_rad += now.shift_rad - was.shift_rad;
  branch.impedance_pu *= now.impedance_pu / was.impedance_pu;
}

void check_equipment(const Equipment& equipment, const Network& network) {
  const std::vector<Node>& nodes = equipment.nodes;
  if (nodes.size() < network.buses.size() || equipment.branches.size() != network.branches.size() ||
      equipment.generators.size() != network.generators.size()) {
    throw Error("a network with nodes needs the nodes of every bus, branch and generator");
  }
  std::unordered_set<std::int32_t> numbers(nodes.size());
  check_each(nodes, "node", [&](const Node& node, auto index) {
    if (index < std::ssize(network.buses) &&
        (node.bus != index || node.number != network.buses[index].number))
      return false;
    return node.bus >= 0 && node.bus < std::ssize(network.buses) && node.substation >= 0 &&
           node.substation < std::ssize(equipment.substations) && numbers.insert(node.number).second;
  });
  const auto bus_of = [&](NodeIndex node) {
    return node >= 0 && node < std::ssize(nodes) ? nodes[node].bus : -1;
  };
  check_each(equipment.switches, "switch", [&](const Switch& device, auto) {
    if (bus_of(device.from) < 0 || bus_of(device.to) < 0 || device.kind > SwitchKind::terminal) return false;
    const Bus& from = network.buses[bus_of(device.from)];
    const Bus& to = network.buses[bus_of(device.to)];
    return from.base_kv == to.base_kv && from.substation == to.substation;
  });
  check_each(equipment.branches, "branch", [&](const BranchNodes& ends, auto index) {
    return bus_of(ends.from) == network.branches[index].from && bus_of(ends.to) == network.branches[index].to;
  });
  check_each(equipment.generators, "generator", [&](const GeneratorNode& generator, auto index) {
    return bus_of(generator.node) == network.generators[index].bus;
  });
  check_each(equipment.loads, "load", [&](const Load& load, auto) {
    return bus_of(load.node) >= 0 && std::isfinite(std::norm(load.power_pu));
  });
  check_each(equipment.shunts, "shunt", [&](const Shunt& shunt, auto) {
    return bus_of(shunt.node) >= 0 && shunt.sections.has(shunt.sections.position) &&
           std::ranges::all_of(shunt.sections.values, is_finite_admittance);
  });
  check_each(equipment.taps, "tap changer", [&](const Tap& tap, auto) {
    return tap.branch >= 0 && tap.branch < std::ssize(network.branches) &&
           tap.steps.has(tap.steps.position) && std::ranges::all_of(tap.steps.values, is_sound_step);
  });
}

}  // namespace meridian::grid
