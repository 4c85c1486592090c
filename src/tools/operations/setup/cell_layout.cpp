#include "operations/setup/cell_layout.hpp"

#include <algorithm>
#include <ranges>

#include "grid/geography.hpp"
#include "site/groups.hpp"

namespace meridian::operations {
namespace {

using Row = std::vector<const site::NodeSpec*>;

// Those that share a zone or a machine stand together. So dealing them out in turn gives each taker as few of
// any zone's or machine's as can be.
Row row_of(const site::Site& site, Role role) {
  Row row;
  for (const site::NodeSpec& node : site.nodes) {
    if (node.role == role && !node.relay) row.push_back(&node);
  }
  if (!site.trial)
    std::ranges::stable_sort(row, {}, [](const auto* node) { return std::tie(node->zone, node->machine); });
  return row;
}

// The takers in the order of their turns. Each one's are spread evenly over the whole.
template <class Taker>
std::vector<Taker> turns_for(const std::map<Taker, int>& shares) {
  std::multimap<double, Taker> by_place;
  for (const auto& [taker, share] : shares) {
    for (int turn = 0; turn < share; ++turn) by_place.emplace((turn + 0.5) / share, taker);
  }
  const auto takers = by_place | std::views::values;
  return {takers.begin(), takers.end()};
}

std::size_t count_places(const Row& nodes, std::string site::NodeSpec::* place) {
  std::set<std::string_view> places;
  for (const site::NodeSpec* node : nodes) places.insert(node->*place);
  return places.size();
}

}  // namespace

int usual_group_count(int cells) { return std::max(1, (cells + 1) / site::cells_per_group); }

std::vector<CellId> home_cells(const grid::Model& model) {
  std::vector<CellId> cells(model.stations.size(), 1);
  for (const grid::Channel& channel : model.channels | std::views::reverse)
    cells[channel.station] = model.network.buses[channel.bus].cell;
  return cells;
}

std::vector<site::Group> group_cells(const grid::Network& network, int count) {
  const std::vector<grid::MapPoint> buses = grid::map_positions(network);
  std::vector<grid::MapPoint> centres(grid::CellMap(network).count());
  std::vector<double> sizes(centres.size());
  for (std::size_t bus = 0; bus < buses.size(); ++bus) {
    const std::size_t cell = network.buses[bus].cell - 1;
    centres[cell] += (buses[bus] - centres[cell]) / ++sizes[cell];
  }
  std::vector<site::Group> groups(count);
  std::vector<double> shares(count);
  for (std::size_t cell = 0; cell < centres.size(); ++cell) ++shares[cell % count];
  for (CellId cell = 1; const int region : grid::split_into_regions(centres, shares))
    groups[region].cells.push_back(cell++);
  return groups;
}

void deal_stores(site::Site& site) {
  std::vector<site::Group>& groups = site.grouping.groups;
  const Row row = row_of(site, Role::store);
  site.shards.clear();
  for (std::size_t group = 0; group < groups.size(); ++group) {
    std::vector<site::NodeSpec> stores;
    for (std::size_t i = group; i < row.size(); i += groups.size()) stores.push_back(*row[i]);
    for (site::Shard& shard : site::make_shards(stores)) {
      groups[group].shards.push_back(static_cast<std::uint16_t>(site.shards.size()));
      site.shards.push_back(std::move(shard));
    }
  }
}

std::map<NodeId, site::GroupId> deal_gateways(const site::Site& site, std::size_t groups) {
  const Row row = row_of(site, Role::gateway);
  if (groups < 2 || row.size() / (groups + 1) < 2) return {};
  const auto each =
      static_cast<int>(std::max(row.size() / (groups + 1), (row.size() - gateways_for_whole_grid) / groups));
  std::map<site::GroupId, int> shares{{0, static_cast<int>(row.size() - groups * each)}};
  for (std::size_t group = 1; group <= groups; ++group) shares[group] = each;
  std::map<NodeId, site::GroupId> dealt;
  for (auto gateway = row.begin(); const site::GroupId group : turns_for(shares)) {
    if (const NodeId id = (*gateway++)->id; group != 0) dealt[id] = group;
  }
  return dealt;
}

std::map<CellId, Row> concentrators_by_cell(const grid::Model& model, const site::Site& site) {
  const std::vector<CellId> homes = home_cells(model);
  std::map<CellId, double> stations;
  std::map<std::string_view, std::map<CellId, int>> paths;
  for (std::size_t i = 0; i < homes.size(); ++i) {
    ++stations[homes[i]];
    for (const std::string& name :
         model.stations[i].concentrators | std::views::take(model.stations[i].paths))
      ++paths[name][homes[i]];
  }
  if (stations.empty() || site.grouping.groups.empty()) return {};
  const Row all = row_of(site, Role::concentrator);
  std::map<CellId, Row> own;
  Row unused;
  for (const site::NodeSpec* node : all) {
    const std::map<CellId, int>& counts = paths[node->name];
    const auto most = std::ranges::max_element(counts, {}, [](const auto& count) { return count.second; });
    (counts.empty() ? unused : own[most->first]).push_back(node);
  }
  std::map<CellId, int> shares;
  const auto need = [&](CellId cell) {
    const auto count = static_cast<int>(own[cell].size()) + shares[cell];
    return std::pair{count < concentrators_per_cell_least, stations[cell] / (count + 0.5)};
  };
  for (std::size_t left = unused.size(); left > 0; --left)
    ++shares[std::ranges::max(stations | std::views::keys, {}, need)];
  for (auto node = unused.begin(); const CellId cell : turns_for(shares)) own[cell].push_back(*node++);

  // A station's list must outlive two machines and a zone, if the site's concentrators as a whole can.
  const auto suffices = [&](CellId cell) {
    const auto is_spread = [&](std::string site::NodeSpec::* place, std::size_t wanted) {
      return count_places(own[cell], place) >= std::min(wanted, count_places(all, place));
    };
    return std::ssize(own[cell]) >= concentrators_per_cell_least && is_spread(&site::NodeSpec::machine, 3) &&
           is_spread(&site::NodeSpec::zone, 2);
  };
  return std::ranges::all_of(stations | std::views::keys, suffices) ? own : std::map<CellId, Row>{};
}

std::vector<std::uint16_t> shards_by_region(const grid::Model& model, const site::Site& site) {
  const std::vector<CellId> homes = home_cells(model);
  std::map<site::GroupId, std::set<std::pair<std::string_view, StationId>>> rows;
  for (std::size_t i = 0; i < homes.size(); ++i)
    rows[site.grouping.group_of(homes[i])].emplace(model.stations[i].concentrators.front(),
                                                   model.stations[i].id);
  std::vector<std::uint16_t> shards(model.by_id.size(), site::ShardMap::unlisted);
  for (const auto& [group, row] : rows) {
    const std::vector<std::uint16_t>& own = site.grouping.groups.at(group - 1).shards;
    for (std::size_t place = 0; const auto& [region, station] : row)
      shards[station] = own[place++ * own.size() / row.size()];
  }
  return shards;
}

}  // namespace meridian::operations
