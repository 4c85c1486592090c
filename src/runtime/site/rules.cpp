#include "site/rules.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "site/groups.hpp"
#include "site/roster.hpp"

namespace meridian::site {
namespace {

bool is_spelt_with(std::string_view text, std::string_view punctuation, std::size_t size_max) {
  return !text.empty() && text.size() <= size_max && std::ranges::all_of(text, [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || punctuation.find(static_cast<char>(letter)) != std::string_view::npos;
  });
}

std::size_t machines_of(const Site& site, const std::vector<NodeId>& nodes) {
  std::set<std::string_view> machines;
  for (const NodeId id : nodes) machines.insert(site.find_node(id)->machine);
  return machines.size();
}

}  // namespace

Fault fault_in_name(std::string_view what, std::string_view name) {
  if (is_spelt_with(name, "-_.@", 64) && std::isalnum(static_cast<unsigned char>(name.front())) != 0)
    return {};
  return fmt::format(
      "the {} '{}' must be 1 to 64 of a-z, A-Z, 0-9 and -_.@, and start with a letter or digit", what, name);
}

Fault fault_in_host(std::string_view host) {
  const bool has_port = std::ranges::count(host, ':') == 1;
  if (is_spelt_with(host, "-_.:", 253) && !has_port) return {};
  return fmt::format("the host '{}' must be a name or an IP address, with no port", host);
}

Fault fault_in(const Settings& settings) {
  // One silent station makes every timestamp wait to the end. Frames, proposal and votes then each cross
  // once, the solve takes 10 ms, and a gateway gives up 25 ms before the deadline.
  const Duration needed = settings.wait + 3 * settings.hop + 35ms;
  if (needed <= settings.deadline) return {};
  return fmt::format(
      "wait_ms, three times hop_ms and 35 ms leave no time before deadline_ms: they make {:g} ms",
      to_milliseconds(needed));
}

Fault fault_in(const NodeSpec& node, const Site& site) {
  for (const Fault& fault :
       {fault_in_name("node name", node.name), fault_in_name("machine name", node.machine),
        fault_in_name("zone", node.zone), fault_in_host(node.host)}) {
    if (fault) return fault;
  }
  if (node.id == 0 || !is_node(node.role)) return fmt::format("{} has no valid id and role", node.name);
  if (node.cell < 1 || node.cell > (node.role == Role::estimator ? grid::cells_max : 1))
    return fmt::format("{} is in cell {}; only estimators have one, from 1 to {}", node.name, node.cell,
                       grid::cells_max);
  if (node.relay && (node.role != Role::gateway || !site.allows(Release::v0_2)))
    return fmt::format("{} can't be a relay: only a gateway can, once the site's upgrade is finished",
                       node.name);
  if (site.trial && !node.host.starts_with("127.")) {
    return fmt::format("{} is at {}, but a trial site stays on loopback", node.name, node.host);
  }
  const std::array ports{node.link_port, node.http_port, node.c37118_port};
  if (ports[0] == ports[1] || ports[0] == ports[2] || ports[1] == ports[2]) {
    return fmt::format("{} uses one port twice", node.name);
  }
  for (const NodeSpec& other : site.nodes) {
    if (other.id == node.id) return fmt::format("{} has the id of {}", node.name, other.name);
    if (other.name == node.name) return fmt::format("two nodes are named {}", node.name);
    if (other.machine == node.machine && other.host != node.host) {
      return fmt::format("the machine {} is at both {} and {}", node.machine, other.host, node.host);
    }
    if (other.host != node.host) continue;
    if (!site.trial && other.machine != node.machine) {
      return fmt::format("{} and {} are both at {}, so they are one machine", other.machine, node.machine,
                         node.host);
    }
    for (const std::uint16_t port : {other.link_port, other.http_port, other.c37118_port}) {
      if (port != 0 && std::ranges::count(ports, port) > 0) {
        return fmt::format("{} and {} both use port {}", other.name, node.name, port);
      }
    }
  }
  return {};
}

Fault fault_in(const Shard& shard, const Site& site) {
  std::set<std::string> machines;
  for (const NodeId id : shard.stores) {
    const NodeSpec* store = site.find_node(id);
    if (store == nullptr || store->role != Role::store) return "a shard names a node that is not a store";
    machines.insert(store->machine);
  }
  if (shard.stores.size() == stores_per_shard && machines.size() == stores_per_shard) return {};
  return fmt::format(
      "a shard needs {0} stores on {0} machines, to keep three copies with two machines lost; "
      "this has {1} on {2}",
      stores_per_shard, shard.stores.size(), machines.size());
}

Fault fault_in_layout(const Site& site) {
  const CellId cells = site.cell_count();
  for (CellId cell = 1; cell <= cells; ++cell) {
    const std::vector<NodeId> estimators = site.estimators_of(cell);
    if (estimators.size() == estimator_count && machines_of(site, estimators) == estimator_count) continue;
    return fmt::format(
        "{3} needs {0} estimators on {0} machines, to keep a majority with two machines lost; "
        "this has {1} on {2}",
        estimator_count, estimators.size(), machines_of(site, estimators),
        cells == 1 ? "a site" : fmt::format("cell {}", cell));
  }
  if (cells > 1 && !site.allows(Release::v0_2))
    return "a site can't have several cells until its upgrade is finished";
  std::vector<NodeId> direct = site.nodes_with(Role::gateway);
  if (std::erase_if(direct, [&](NodeId id) { return site.find_node(id)->relay; }) > 0 &&
      machines_of(site, direct) < 2)
    return "a site needs gateways that aren't relays on at least two machines";
  for (const Role role : {Role::gateway, Role::concentrator}) {
    if (machines_of(site, site.nodes_with(role)) >= 2) continue;
    return fmt::format("a site needs {}s on at least two machines, to go on with one lost", to_string(role));
  }
  if (site.shards.empty()) return "a site needs at least one shard";
  for (const Shard& shard : site.shards) {
    if (auto fault = fault_in(shard, site)) return fault;
  }
  return fault_in_groups(site);
}

Fault fault_in(const grid::Model& model, const Site& site) {
  if (model.cells.count() > site.cell_count())
    return fmt::format("the model is cut into {} cells, and the site has estimators for {}",
                       model.cells.count(), site.cell_count());
  std::map<std::string_view, const NodeSpec*> concentrators;
  for (const NodeSpec& node : site.nodes) {
    if (node.role == Role::concentrator) concentrators[node.name] = &node;
  }
  const int site_rate = site.settings.rate.per_second;
  for (const grid::Station& station : model.stations) {
    if (station.rate != 0 && site_rate % station.rate != 0 && station.rate % site_rate != 0) {
      return fmt::format(
          "station {} sends {} frames a second, which is neither a divisor nor a multiple of the site's {}",
          station.id, station.rate, site_rate);
    }
    if (std::ssize(station.concentrators) < station.paths) {
      return fmt::format("station {} has {} paths but {} concentrators", station.id, station.paths,
                         station.concentrators.size());
    }
    std::set<std::string_view> machines;
    for (const std::string& name : station.concentrators) {
      if (!concentrators.contains(name)) {
        return fmt::format("station {} names {}, which is not a concentrator of this site", station.id, name);
      }
      if (std::ssize(machines) < station.paths && !machines.insert(concentrators[name]->machine).second) {
        return fmt::format("two paths of station {} end on the machine {}", station.id,
                           concentrators[name]->machine);
      }
    }
  }
  return {};
}

}  // namespace meridian::site
