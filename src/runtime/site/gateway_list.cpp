#include "site/gateway_list.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "site/folder.hpp"
#include "site/groups.hpp"
#include "site/history/epoch.hpp"
#include "site/history/history.hpp"

namespace meridian::site {
namespace {

constexpr std::string_view all_before = "before-";
std::string all_before_epoch(std::uint32_t epoch) { return fmt::format("{}{:08X}", all_before, epoch); }

}  // namespace

bool is_listed_as_revoked(const std::set<std::string>& revoked_serials, const std::string& serial) {
  const auto later = revoked_serials.upper_bound(all_before_epoch(trust::epoch_of_node(serial)));
  return revoked_serials.contains(serial) ||
         (later != revoked_serials.end() && later->starts_with(all_before));
}

GatewayList list_gateways(const Site& site) {
  GatewayList list;
  for (const NodeSpec& node : site.nodes) {
    if (node.role == Role::gateway && node.group == 0)
      list.gateways.push_back({node.name, node.host, node.link_port});
  }
  if (!site.history) return list;
  list.changes =
      (std::uint64_t{site.revoked_serials.epoch} << GatewayList::count_bits) + site.history->changes.size();
  list.revoked_serials = site.history->revoked_gateway_serials;
  if (has_only_new_nodes(*site.history))
    list.revoked_serials.push_back(all_before_epoch(site.revoked_serials.epoch));
  return list;
}

GroupGateways list_group_gateways(const Site& site) {
  GroupGateways list;
  for (const NodeSpec& node : site.nodes) {
    if (node.group != 0)
      list.gateways.push_back({{node.name, node.host, node.link_port, cells_of(site, node.group)}});
  }
  return list;
}

std::string format_gateway_list(const Site& site) {
  const GatewayList list = list_gateways(site);
  nlohmann::json document{
      {"format", 1}, {"changes", list.changes}, {"revoked_serials", list.revoked_serials}};
  for (const auto& [name, host, port, cells] : list.gateways)
    document["gateways"].push_back(
        {{"name", name}, {"host", host}, {"port", port}, {"http_port", site.find_node(name)->http_port}});
  for (const GatewayAddress& one : list_group_gateways(site).gateways)
    document["group_gateways"].push_back(
        {{"name", one.name}, {"host", one.host}, {"port", one.port}, {"cells", one.cells}});
  return document.dump(2) + "\n";
}

std::pair<GatewayList, GroupGateways> read_gateway_lists(const std::filesystem::path& folder) {
  const auto address_of = [](const nlohmann::json& one) {
    GatewayAddress address;
    one.at("name").get_to(address.name);
    one.at("host").get_to(address.host);
    one.at("port").get_to(address.port);
    address.cells = one.value("cells", address.cells);
    return address;
  };
  try {
    auto document = nlohmann::json::parse(std::ifstream(folder / gateways_name));
    GatewayList list;
    GroupGateways of_groups;
    document.at("changes").get_to(list.changes);
    document.at("revoked_serials").get_to(list.revoked_serials);
    for (const nlohmann::json& one : document["gateways"]) list.gateways.push_back(address_of(one));
    for (const nlohmann::json& one : document["group_gateways"])
      of_groups.gateways.push_back({address_of(one)});
    if (document.at("format") != 1) return {};
    return {list, of_groups};
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace meridian::site
