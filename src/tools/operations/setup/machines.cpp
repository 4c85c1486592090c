#include "operations/setup/machines.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <regex>

#include "grid/cell_model.hpp"
#include "grid/placement.hpp"
#include "operations/models/shared_streams.hpp"
#include "operations/setup/cell_layout.hpp"
#include "operations/setup/free_ports.hpp"
#include "site/rules.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::operations {
namespace {

constexpr std::size_t machines_max = 10'000;
constexpr std::size_t roles_text_max = 1'000;
constexpr std::size_t partners_least = 3;

// "store estimator concentrator*4", or "none".
std::vector<Role> read_roles(const tables::CsvReader& table, tables::Column column) {
  static const std::regex entry(R"(([^\s,;+|*]+?)s?(?:\s*\*\s*(\d{1,3}))?(?:[\s,;+|]+|$))");
  std::string rest = table.keyword(column);
  if (rest.size() > roles_text_max) table.fail("roles is longer than {} characters", roles_text_max);
  std::vector<Role> roles;
  if (rest == "none") return roles;
  for (std::smatch match; !rest.empty(); rest = match.suffix()) {
    const bool found = std::regex_search(rest, match, entry, std::regex_constants::match_continuous);
    const auto role = found ? parse_role(match.str(1)) : std::nullopt;
    if (!role || !is_node(*role)) {
      table.fail("roles has '{}'; write concentrator, store, estimator, gateway or none, and *N for several",
                 rest);
    }
    roles.insert(roles.end(), match[2].matched ? std::stoi(match.str(2)) : 1, *role);
  }
  return roles;
}

// The open machine with the fewest nodes of this role, then in the zone with the fewest, then the least
// busy. A zone's balance comes before a machine's load because losing a zone is the larger failure.
std::optional<std::size_t> best_machine(const std::vector<Machine>& machines,
                                        const std::vector<std::vector<Role>>& placed, Role role) {
  std::map<std::string_view, std::ptrdiff_t> in_zone;
  for (std::size_t i = 0; i < machines.size(); ++i)
    in_zone[machines[i].zone] += std::ranges::count(placed[i], role);
  const auto cost = [&](std::size_t i) {
    const bool shares_machine = !placed[i].empty() && !(role == Role::estimator || role == Role::store);
    return std::tuple{std::ranges::count(placed[i], role), shares_machine, in_zone[machines[i].zone],
                      placed[i].size()};
  };
  std::optional<std::size_t> best;
  for (std::size_t i = 0; i < machines.size(); ++i) {
    if (!machines[i].roles && (!best || cost(i) < cost(*best))) best = i;
  }
  return best;
}

// Estimators that share a machine or a zone stand in a row, and are dealt to the cells in turn. So each cell
// gets as few of any machine's or zone's as can be. They are then named cell by cell.
void deal_into_cells(std::vector<site::NodeSpec>& nodes, int cells) {
  if (cells == 1) return;
  const auto end =
      std::ranges::find_if(nodes, [](const site::NodeSpec& node) { return node.role != Role::estimator; });
  const std::span estimators(nodes.begin(), end);
  std::ranges::stable_sort(estimators, {}, &site::NodeSpec::zone);
  for (std::size_t i = 0; i < estimators.size(); ++i) estimators[i].cell = i % cells + 1;
  std::ranges::stable_sort(estimators, {}, &site::NodeSpec::cell);
  for (int number = 1; site::NodeSpec & node : estimators) {
    node.id = static_cast<NodeId>(number);
    node.name = site::node_name(Role::estimator, number++);
  }
}

using Row = std::vector<const site::NodeSpec*>;

// A station's second path and spares go to the concentrators beside its first in this order. So neighbours
// are in other zones and on other machines, as far as the layout allows.
std::vector<std::string> interleaved_names(const Row& concentrators) {
  const auto interleave = [](const Row& nodes, std::string site::NodeSpec::* group) {
    std::map<std::string, double> size;
    std::map<std::string, double> seen;
    for (const site::NodeSpec* node : nodes) ++size[node->*group];
    std::multimap<double, const site::NodeSpec*> by_place;
    for (const site::NodeSpec* node : nodes)
      by_place.emplace((seen[node->*group]++ + 0.5) / size[node->*group], node);
    Row mixed;
    for (const auto& [place, node] : by_place) mixed.push_back(node);
    return mixed;
  };
  std::vector<std::string> names;
  for (const auto* node :
       interleave(interleave(concentrators, &site::NodeSpec::machine), &site::NodeSpec::zone))
    names.push_back(node->name);
  return names;
}

// The stations in other cells' halos get concentrators of their own, if the cell has enough for two pools.
// Otherwise their second paths would have nearly all of the cell's feed each neighbour.
int count_for_border(const grid::Model& model, const std::vector<CellId>& homes, CellId cell,
                     std::size_t concentrators) {
  const auto count = static_cast<int>(concentrators);
  if (count < 2 * concentrators_per_cell_least) return 0;
  int all = 0, shared = 0;
  for (std::size_t i = 0; i < homes.size(); ++i) {
    all += homes[i] == cell ? 1 : 0;
    shared += homes[i] == cell && model.stations[i].cells.size() > 1 ? 1 : 0;
  }
  if (shared == 0) return 0;
  const int share = std::max((count * shared + all - 1) / all, concentrators_per_cell_least);
  return count - share >= concentrators_per_cell_least ? share : 0;
}

// A station whose list has begun stays in the pool of its first concentrator.
std::vector<grid::Pool> pools_of(const grid::Model& model, const site::Site& site) {
  std::map<CellId, Row> own = concentrators_by_cell(model, site);
  std::vector<CellId> homes = home_cells(model);
  const bool by_cell = !own.empty();
  if (!by_cell) {
    std::ranges::fill(homes, 1);
    for (const NodeId id : site.nodes_with(Role::concentrator)) own[1].push_back(site.find_node(id));
  }
  std::vector<grid::Pool> pools;
  std::map<std::string_view, std::size_t> pool_of;
  std::map<std::pair<CellId, bool>, std::size_t> pool_for;  // By home, and whether other cells use it too.
  for (const auto& [cell, nodes] : own) {
    std::vector<std::string> names = interleaved_names(nodes);
    const auto inner = names.begin() + (by_cell ? count_for_border(model, homes, cell, names.size()) : 0);
    // They send more, so each cell has them on other machines.
    std::ranges::rotate(names, names.begin() + (cell - 1) * (inner - names.begin()) % std::ssize(names));
    pool_for[{cell, true}] = pools.size();
    if (inner != names.begin()) pools.push_back({{names.begin(), inner}, {}});
    pool_for[{cell, false}] = pools.size();
    pools.push_back({{inner, names.end()}, {}});
  }
  for (std::size_t pool = 0; pool < pools.size(); ++pool) {
    for (const std::string& name : pools[pool].concentrators) pool_of[name] = pool;
  }
  for (grid::StationIndex i = 0; i < std::ssize(homes); ++i) {
    const std::vector<std::string>& list = model.stations[i].concentrators;
    const bool has_begun = !list.empty() && pool_of.contains(list.front());
    pools[has_begun ? pool_of[list.front()] : pool_for.at({homes[i], model.stations[i].cells.size() > 1})]
        .stations.push_back(i);
  }
  return pools;
}

}  // namespace

std::vector<Machine> read_machines(const std::filesystem::path& file) {
  tables::CsvReader table(file, {"name", "host"});
  const tables::Column zone = table.column("zone") ? table.column("zone") : table.column("site");
  const tables::Column roles = table.column("roles");
  const tables::Column first_port = table.column("first_port");
  std::vector<Machine> machines;
  while (table.next()) {
    if (machines.size() == machines_max) table.fail("a site has at most {} machines", machines_max);
    Machine machine{.name = std::string(table.text(table.column("name"))),
                    .host = table.keyword(table.column("host")),
                    .zone = table.has(zone) ? table.keyword(zone) : "main"};
    for (const site::Fault& fault :
         {site::fault_in_name("machine name", machine.name), site::fault_in_name("zone", machine.zone),
          site::fault_in_host(machine.host)}) {
      if (fault) table.fail("{}", *fault);
    }
    for (const Machine& other : machines) {
      if (other.name == machine.name) table.fail("a second machine is named {}", machine.name);
      if (other.host == machine.host) {
        table.fail("{} has the host of {}, and one machine can't count as two", machine.name, other.name);
      }
    }
    if (table.has(roles)) machine.roles = read_roles(table, roles);
    if (table.has(first_port))
      machine.first_port = static_cast<std::uint16_t>(table.integer(first_port, 1024, 65000));
    machines.push_back(std::move(machine));
  }
  return machines;
}

std::vector<site::NodeSpec> place_nodes(const std::vector<Machine>& machines,
                                        const site::NodeCounts& counts) {
  std::vector<std::vector<Role>> placed;
  std::vector<int> next_port;
  for (const Machine& machine : machines) {
    placed.push_back(machine.roles.value_or(std::vector<Role>{}));
    next_port.push_back(machine.first_port);
  }
  std::vector<site::NodeSpec> nodes;
  for (const auto& [role, wanted] : counts.by_role()) {
    std::ptrdiff_t count = 0;
    for (const auto& roles : placed) count += std::ranges::count(roles, role);
    for (; count < wanted; ++count) {
      if (const auto machine = best_machine(machines, placed, role)) placed[*machine].push_back(role);
    }
    int number = 0;
    for (std::size_t i = 0; i < machines.size(); ++i) {
      for (auto left = std::ranges::count(placed[i], role); left > 0; --left) {
        site::NodeSpec node{.id = static_cast<NodeId>(nodes.size() + 1),
                            .name = site::node_name(role, ++number),
                            .role = role,
                            .machine = machines[i].name,
                            .zone = machines[i].zone,
                            .host = machines[i].host};
        if (next_port[i] + ports_of(role) > 65536) throw Error("the ports of {} pass 65535", node.machine);
        assign_ports(node, [&] { return static_cast<std::uint16_t>(next_port[i]++); });
        nodes.push_back(std::move(node));
      }
    }
  }
  deal_into_cells(nodes, counts.cells);
  return nodes;
}

void assign_paths(grid::Model& model, const site::Site& site, bool may_reorder) {
  std::map<std::string, const site::NodeSpec*> nodes;
  for (const site::NodeSpec& node : site.nodes) nodes[node.name] = &node;
  if (!site.grouping.groups.empty()) {
    model.cells = grid::CellMap(model.network);
    grid::note_cells_of_stations(model);
  }
  const std::vector<grid::Pool> pools = pools_of(model, site);
  std::vector<const grid::Pool*> pool_of(model.stations.size());
  for (const grid::Pool& pool : pools) {
    for (const grid::StationIndex station : pool.stations) pool_of[station] = &pool;
  }
  // Those of a stream follow the one with the longest list, unless theirs says otherwise.
  std::vector<std::pair<grid::Station*, const grid::Station*>> followers;
  for (const std::vector<grid::Station*>& stream : shared_streams(model)) {
    const grid::Station* leader = std::ranges::max(stream, {}, [](const grid::Station* station) {
      return std::pair{station->concentrators.size(), station->paths};
    });
    for (grid::Station* station : stream) {
      if (std::ranges::mismatch(station->concentrators, leader->concentrators).in1 ==
          station->concentrators.end())
        followers.emplace_back(station, leader);
    }
  }
  std::vector<std::size_t> chosen_by_user;
  chosen_by_user.reserve(model.stations.size());
  for (const grid::Station& station : model.stations) chosen_by_user.push_back(station.concentrators.size());
  grid::assign_within_pools(model, pools, site.settings.seed);
  std::map<std::string, std::set<std::string>> partners;
  for (std::size_t i = 0; i < model.stations.size(); ++i) {
    std::vector<std::string>& list = model.stations[i].concentrators;
    const std::vector<std::string>& names = pool_of[i]->concentrators;
    std::vector<std::string> candidates = list;
    for (std::size_t step = 0; step < names.size(); ++step)
      candidates.push_back(names[(i + step) % names.size()]);
    const auto put = [&](const std::string& name, std::ptrdiff_t place) {
      // Only a spare that was added just now makes way, as the station may be sending to any other.
      if (std::erase(list, name) == 0 && list.size() > chosen_by_user[i]) list.pop_back();
      list.insert(list.begin() + std::min(place, std::ssize(list)), name);
    };
    const site::NodeSpec& first = *nodes.at(list.front());
    const auto distance = [&](const std::string& name) {
      const bool other_zone = nodes.at(name)->zone != first.zone;
      // A cell has few concentrators, so the zones could leave one with a single partner.
      const std::set<std::string>& so_far = partners[first.name];
      const bool is_needed = pools.size() > 1 && so_far.size() < partners_least && !so_far.contains(name);
      return std::tuple{nodes.at(name)->machine != first.machine, other_zone, is_needed,
                        other_zone && std::ranges::count(list, name) > 0};
    };
    if ((chosen_by_user[i] < 2 || may_reorder) && list.size() >= 2) {
      const std::string second = *std::ranges::max_element(candidates, {}, distance);
      if (std::get<0>(distance(second))) put(second, 1);
      partners[first.name].insert(list[1]);
    }
    // So that it outlives two machines.
    if (!may_reorder && list.size() == chosen_by_user[i]) continue;
    std::set<std::string_view> machines;
    for (const std::string& name : list) machines.insert(nodes.at(name)->machine);
    const auto third = std::ranges::find_if(
        candidates, [&](const std::string& name) { return !machines.contains(nodes.at(name)->machine); });
    if (machines.size() < 3 && third != candidates.end())
      put(*third, std::max<std::ptrdiff_t>(model.stations[i].paths, 2));
  }
  for (const auto& [station, leader] : followers) {
    if (std::ssize(leader->concentrators) >= station->paths) station->concentrators = leader->concentrators;
  }
}

std::vector<std::string> layout_warnings(const site::Site& site) {
  std::map<std::string, std::map<Role, std::size_t>> in_zone;
  for (const site::NodeSpec& node : site.nodes) ++in_zone[node.zone][node.role];
  std::vector<std::string> warnings;
  std::set<std::string> gateways_machines;
  for (const site::NodeSpec& node : site.nodes) {
    if (node.role == Role::gateway && !node.relay) gateways_machines.insert(node.machine);
  }
  if (!site.trial && std::ssize(gateways_machines) < gateways_to_outlive_two) {
    warnings.push_back(fmt::format("losing the machines {} would stop estimates: no other has a gateway",
                                   fmt::join(gateways_machines, " and ")));
  }
  if (in_zone.size() < 2) return warnings;
  for (auto& [zone, count] : in_zone) {
    std::map<CellId, int> in_cell;
    for (const site::NodeSpec& node : site.nodes)
      in_cell[node.cell] += node.role == Role::estimator && node.zone == zone ? 1 : 0;
    if (std::ranges::max(in_cell | std::views::values) > site::estimator_count / 2 ||
        count[Role::gateway] == site.nodes_with(Role::gateway).size()) {
      warnings.push_back(fmt::format("losing the zone {} would stop estimates", zone));
    }
    const std::string& name = zone;
    const auto mostly_here = [&](const site::Shard& shard) {
      return std::ranges::count_if(
                 shard.stores, [&](NodeId id) { return site.find_node(id)->zone == name; }) >= site::copies;
    };
    if (std::ranges::any_of(site.shards, mostly_here)) {
      warnings.push_back(
          fmt::format("losing the zone {} would stop acknowledgements, and could lose saved frames", zone));
    }
  }
  return warnings;
}

}  // namespace meridian::operations
