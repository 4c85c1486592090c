#include "grid/captions.hpp"

#include <fmt/format.h>

#include <charconv>

#include "grid/equipment/directory.hpp"

namespace meridian::grid {
namespace {

bool is_made_up(const Network& network, std::int32_t number) {
  return network.equipment && number >= made_up_number_least;
}

// The parts that aren't empty, in brackets.
std::string with_details(std::string_view subject, std::vector<std::string> details) {
  std::erase(details, "");
  return details.empty() ? std::string(subject) : fmt::format("{} ({})", subject, fmt::join(details, ", "));
}

std::string voltages_of(const Bus& from, const Bus& to) {
  std::vector<double> levels_kv;
  for (const Bus* bus : {&from, &to}) {
    if (bus->base_kv > 0 && !bus->is_star() && std::ranges::count(levels_kv, bus->base_kv) == 0)
      levels_kv.push_back(bus->base_kv);
  }
  return levels_kv.empty() ? "" : fmt::format("{:g} kV", fmt::join(levels_kv, "/"));
}

}  // namespace

std::string key_of(const Network& network, BranchIndex branch) {
  const Branch& one = network.branches[branch];
  return fmt::format("{}-{}/{}", network.buses[one.from].number, network.buses[one.to].number, one.circuit);
}

std::string caption_of(const Station& station) {
  return with_details(std::to_string(station.id), {station.name});
}

std::pair<BusIndex, std::string_view> Captions::find_named(std::int32_t number) const {
  if (const BusIndex bus = topology_.find_bus(number); bus >= 0) return {bus, network_.buses[bus].name};
  if (!network_.equipment) return {-1, ""};
  const std::vector<Node>& nodes = network_.equipment->nodes;
  const auto node = std::ranges::find(nodes, number, &Node::number);
  if (node == nodes.end()) return {-1, ""};
  return {node->bus, node->label.name};
}

std::string_view Captions::bus_name(std::int32_t number) const { return find_named(number).second; }

std::string Captions::bus(std::int32_t number) const {
  const auto [bus, name] = find_named(number);
  if (name.empty()) return std::to_string(number);
  const std::string voltage = voltages_of(network_.buses[bus], network_.buses[bus]);
  return is_made_up(network_, number) ? with_details(name, {voltage})
                                      : with_details(std::to_string(number), {std::string(name), voltage});
}

std::optional<BranchEnd> Captions::find_end(std::string_view key) const {
  const char *const start = std::to_address(key.begin()), *const end = std::to_address(key.end());
  std::int32_t near = 0, far = 0;
  const auto [dash, near_error] = std::from_chars(start, end, near);
  if (near_error != std::errc{} || dash == end || *dash != '-') return std::nullopt;
  const auto [slash, far_error] = std::from_chars(dash + 1, end, far);
  if (far_error != std::errc{} || (slash != end && *slash != '/')) return std::nullopt;
  const BusIndex bus = topology_.find_bus(near), far_bus = topology_.find_bus(far);
  if (bus < 0 || far_bus < 0) return std::nullopt;
  return topology_.find_end(bus, far_bus,
                            slash == end ? std::string_view() : std::string_view(slash + 1, end));
}

std::string Captions::route_of(BranchIndex branch) const {
  const auto place_of = [&](End end) -> const std::string& {
    const Bus& bus = network_.buses[bus_at(network_.branches[branch], end)];
    if (!is_made_up(network_, bus.number)) return bus.name;
    const Equipment& equipment = *network_.equipment;
    return equipment.substations[equipment.nodes[equipment.branches[branch].at(end)].substation].name;
  };
  const std::string &from = place_of(End::from), &to = place_of(End::to);
  if (from.empty() || to.empty()) return "";
  return from == to ? from : fmt::format("{} to {}", from, to);
}

std::string Captions::branch_name(BranchIndex branch) const {
  const bool has_own = network_.equipment && !network_.equipment->branches[branch].label.name.empty();
  return has_own ? network_.equipment->branches[branch].label.name : route_of(branch);
}

std::string Captions::branch_name(std::string_view key) const {
  const auto end = find_end(key);
  return end ? branch_name(end->branch) : "";
}

std::string Captions::caption(BranchIndex branch, std::string_view key) const {
  const std::string name = branch_name(branch), route = route_of(branch);
  if (name.empty()) return std::string(key);
  const Bus& from = network_.buses[network_.branches[branch].from];
  const Bus& to = network_.buses[network_.branches[branch].to];
  std::vector<std::string> details{name, route == name ? "" : route, voltages_of(from, to)};
  if (!is_made_up(network_, from.number) && !is_made_up(network_, to.number))
    return with_details(key, std::move(details));
  details.front().clear();
  return with_details(name, std::move(details));
}

std::string Captions::branch(std::string_view key) const {
  const auto end = find_end(key);
  return end ? caption(end->branch, key) : std::string(key);
}

}  // namespace meridian::grid
