#include "site/cell_view.hpp"

#include <algorithm>
#include <unordered_map>

#include "grid/cell_model.hpp"
#include "site/groups.hpp"

namespace meridian::site {
namespace {

bool belongs(const Site& site, const NodeSpec& node, CellId cell) {
  if (node.role == Role::estimator) return node.cell == cell;
  if (node.role == Role::gateway) return serves(site, node, cell);
  if (node.role == Role::concentrator) return site.feeds(node.id, cell);
  return !site.grouping.keeps_links_apart() ||
         std::ranges::count(groups_of(site, node), site.grouping.group_of(cell)) > 0;
}

std::shared_ptr<Site> keep_nodes_of(Site view, const Site& site, CellId cell) {
  std::erase_if(view.nodes, [&](const NodeSpec& node) { return !belongs(site, node, cell); });
  return std::make_shared<Site>(std::move(view));
}

grid::ModelPtr model_of_cell(const grid::ModelPtr& whole, CellId cell, const Site* before) {
  if (before != nullptr) {
    for (const ModelVersion& known : before->models) {
      if (&grid::whole_of(*known.model) == whole.get()) return known.model;
    }
  }
  return grid::make_cell_model(whole, cell);
}

}  // namespace

SitePtr roster_of_cell(const Site& site, CellId cell) {
  return keep_nodes_of({.folder = site.folder,
                        .trial = site.trial,
                        .settings = site.settings,
                        .release = site.release,
                        .nodes = site.nodes,
                        .shards = site.shards,
                        .grouping = site.grouping},
                       site, cell);
}

SitePtr view_of_cell(const Site& site, CellId cell, const Site* before) {
  const std::shared_ptr<Site> view = keep_nodes_of(site, site, cell);
  std::vector<ModelVersion> versions;
  for (const ModelVersion& version : site.models) {
    if (version.model->cells.count() < cell) continue;
    versions.push_back({version.from_slot, model_of_cell(version.model, cell, before)});
  }
  // The cut that was to bring this cell has been overruled, and its replicas have started.
  if (versions.empty() && before != nullptr && !before->models.empty())
    versions.push_back({std::numeric_limits<Slot>::max(), before->models.front().model});
  view->models = Timetable(std::move(versions));
  view->outlets.clear();
  return view;
}

std::map<NodeId, Outlets> find_outlets(const Site& site) {
  if (site.cell_count() == 1 && site.station_shards.empty()) return {};
  struct Sets {
    std::set<CellId> cells;
    std::set<std::uint16_t> shards;
  };
  std::unordered_map<std::string_view, Sets> by_name;
  for (const ModelVersion& version : site.models) {
    for (const grid::Station& station : version.model->stations) {
      for (const std::string& name : station.concentrators) {
        Sets& sets = by_name[name];
        sets.cells.insert(station.cells.begin(), station.cells.end());
        if (station.cells.empty()) sets.cells.insert(1);
        sets.shards.insert(static_cast<std::uint16_t>(site.shard_of(station.id)));
      }
    }
  }
  std::map<NodeId, Outlets> outlets;
  for (const NodeSpec& node : site.nodes) {
    if (node.role != Role::concentrator) continue;
    // One that no station lists yet still needs estimators' clocks, and the site's changes.
    const Sets& sets = by_name.try_emplace(node.name, Sets{{1}, {0}}).first->second;
    outlets[node.id] = {{sets.cells.begin(), sets.cells.end()}, {sets.shards.begin(), sets.shards.end()}};
  }
  return outlets;
}

bool have_business(const Site& site, const NodeSpec& one, const NodeSpec& other) {
  if ((one.relay && other.role == Role::estimator) || (other.relay && one.role == Role::estimator))
    return false;
  if (one.role == Role::estimator) return belongs(site, other, one.cell);
  if (other.role == Role::estimator) return belongs(site, one, other.cell);
  const auto [writer, store] = one.role == Role::store ? std::pair{&other, &one} : std::pair{&one, &other};
  if (store->role != Role::store) return true;
  if (site.grouping.keeps_links_apart())
    return share_a_group(site, one, other) ||
           (one.role == other.role && (was_regrouped(site) || are_joined_in_ring(site, one, other)));
  const auto outlets = site.outlets.find(writer->id);
  if (outlets == site.outlets.end()) return true;
  return std::ranges::any_of(outlets->second.shards, [&, id = store->id](std::size_t shard) {
    return std::ranges::count(site.shards[shard].stores, id) > 0;
  });
}

}  // namespace meridian::site
