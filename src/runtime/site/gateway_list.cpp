#include "site/gateway_list.hpp"

#include <nlohmann/json.hpp>

#include "site/groups.hpp"
#include "site/history/history.hpp"

namespace meridian::site {

GatewayList list_gateways(const Site& site) {
  GatewayList list;
  for (const NodeSpec& node : site.nodes) {
    if (node.role == Role::gateway && node.group == 0)
      list.gateways.push_back({node.name, node.host, node.link_port});
  }
  if (!site.history) return list;
  // A restored site may have fewer changes than its subscribers have seen the lost one make.
  list.changes = (std::uint64_t{site.revoked_serials.epoch} << 20U) + site.history->changes.size();
  list.revoked_serials = site.history->revoked_gateway_serials;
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

}  // namespace meridian::site
