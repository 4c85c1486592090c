#include "grid/equipment/directory.hpp"

#include <fmt/format.h>

#include "tables/text.hpp"

namespace meridian::grid {

NodeIndex node_of(const Equipment& equipment, EquipmentRef ref) {
  switch (ref.kind) {
    case EquipmentKind::switching_device:
      return equipment.switches[ref.index].from;
    case EquipmentKind::branch:
      return equipment.branches[ref.index].from;
    case EquipmentKind::generator:
      return equipment.generators[ref.index].node;
    case EquipmentKind::load:
      return equipment.loads[ref.index].node;
    case EquipmentKind::shunt:
      return equipment.shunts[ref.index].node;
    case EquipmentKind::tap:
      return equipment.branches[equipment.taps[ref.index].branch].from;
    case EquipmentKind::node:
      break;
  }
  return ref.index;
}

std::string plain_id(std::string_view text) {
  std::string id = tables::lower_case(tables::trim(text));
  for (const std::string_view prefix : {"#", "urn:uuid:", "_"}) {
    if (id.starts_with(prefix)) id.erase(0, prefix.size());
  }
  return id;
}

std::string plain_name(std::string_view text) {
  std::string name = tables::lower_case(tables::trim(text));
  name.erase(std::ranges::unique(name, [](char one, char next) { return one == ' ' && next == ' '; }).begin(),
             name.end());
  return name;
}

Directory::Directory(const Network& network) {
  for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    if (!network.buses[bus].name.empty()) buses_.emplace(plain_name(network.buses[bus].name), bus);
    nodes_kv_.push_back(network.buses[bus].base_kv);
  }
  if (!network.equipment) return;
  const Equipment& equipment = *network.equipment;
  for (const Node& node : std::span(equipment.nodes).subspan(network.buses.size()))
    nodes_kv_.push_back(network.buses[node.bus].base_kv);
  const auto add = [&]<class Item>(EquipmentKind kind, const std::vector<Item>& items) {
    for (std::int32_t index = 0; index < std::ssize(items); ++index) {
      const Label& label = items[index].label;
      const EquipmentRef ref{kind, index};
      by_id_.emplace(plain_id(label.id), ref);
      if (label.name.empty()) continue;
      const Node& node = equipment.nodes[node_of(equipment, ref)];
      by_name_.emplace(tables::lower_case(label.name), ref);
      by_name_.emplace(tables::lower_case(equipment.substations[node.substation].name + '/' + label.name),
                       ref);
    }
  };
  add(EquipmentKind::node, equipment.nodes);
  for (NodeIndex index = 0; index < std::ssize(equipment.nodes); ++index) {
    if (const std::string& id = equipment.nodes[index].bus_bar_id; !id.empty())
      by_id_.emplace(plain_id(id), EquipmentRef{EquipmentKind::node, index});
  }
  add(EquipmentKind::switching_device, equipment.switches);
  add(EquipmentKind::branch, equipment.branches);
  add(EquipmentKind::generator, equipment.generators);
  add(EquipmentKind::load, equipment.loads);
  add(EquipmentKind::shunt, equipment.shunts);
  add(EquipmentKind::tap, equipment.taps);
}

std::vector<EquipmentRef> Directory::find_all(std::string_view text,
                                              std::initializer_list<EquipmentKind> kinds) const {
  std::vector<EquipmentRef> found;
  const auto take = [&](const auto& range) {
    for (auto entry = range.first; entry != range.second; ++entry) {
      if (std::ranges::count(kinds, entry->second.kind) > 0) found.push_back(entry->second);
    }
  };
  take(by_id_.equal_range(plain_id(text)));
  if (found.empty()) take(by_name_.equal_range(tables::lower_case(tables::trim(text))));
  return found;
}

std::vector<NodeIndex> Directory::nodes_named(std::string_view text) const {
  std::vector<NodeIndex> found;
  for (const EquipmentRef& ref : find_all(text, {EquipmentKind::node})) found.push_back(ref.index);
  if (!found.empty()) return found;
  for (auto [next, end] = buses_.equal_range(plain_name(text)); next != end; ++next)
    found.push_back(next->second);
  return found;
}

std::vector<NodeIndex> Directory::find_nodes(std::string_view text) const {
  std::vector<NodeIndex> found = nodes_named(text);
  std::string rest = tables::lower_case(tables::trim(text));
  if (rest.ends_with(')')) rest.pop_back();
  if (!found.empty() || !rest.ends_with("kv")) return found;
  rest = std::string(tables::trim(std::string_view(rest).substr(0, rest.size() - 2)));
  const std::size_t gap = rest.find_last_of(" (");
  const auto level_kv = gap == std::string::npos ? std::nullopt : tables::parse_number(rest.substr(gap + 1));
  if (!level_kv) return found;
  found = nodes_named(rest.substr(0, gap));
  std::erase_if(found, [&](NodeIndex node) { return !(std::abs(nodes_kv_[node] - *level_kv) < 0.001); });
  return found;
}

EquipmentRef Directory::find(std::string_view text, std::initializer_list<EquipmentKind> kinds) const {
  const std::vector<EquipmentRef> found = find_all(text, kinds);
  if (found.size() == 1) return found.front();
  if (!found.empty()) {
    throw Error("{} pieces of equipment are named {}; give an mRID, or SUBSTATION/NAME", found.size(),
                tables::excerpt(text));
  }
  constexpr std::array words{"node", "switch", "branch", "generator", "load", "shunt", "tap changer"};
  std::vector<std::string_view> wanted;
  for (const EquipmentKind kind : kinds) wanted.emplace_back(words.at(static_cast<std::size_t>(kind)));
  throw Error("no {} has the mRID or name {}", fmt::join(wanted, " or "), tables::excerpt(text));
}

}  // namespace meridian::grid
