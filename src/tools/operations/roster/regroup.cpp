#include "operations/roster/regroup.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "archive/block.hpp"
#include "node/status_links.hpp"
#include "operations/access/bundles.hpp"
#include "operations/models/model_changes.hpp"
#include "operations/models/system_edits.hpp"
#include "operations/roster/handover.hpp"
#include "operations/setup/cell_layout.hpp"
#include "operations/setup/machines.hpp"

namespace meridian::operations {
namespace {

constexpr Duration groups_notice = 5s;
constexpr Duration regrouping_patience = 2min;
constexpr std::size_t numbers_in_an_action = 25;  // Of cells, and of shards: see site::first_wrapped_kind.

// Shards with near numbers share their stores, so each group gets a run of them. Frames stay in their shards,
// so a run goes to the group with most stations in it.
void deal_shards(site::Site& site, const grid::Model& model) {
  std::vector<site::Group>& groups = site.grouping.groups;
  const auto run_of = [&](std::size_t shard) { return shard * groups.size() / site.shards.size(); };
  std::map<std::pair<std::size_t, std::size_t>, int> stations;  // By group and run.
  for (std::size_t pair = 0; pair < groups.size() * groups.size(); ++pair)
    stations[{pair / groups.size(), pair % groups.size()}] = 0;
  const std::vector<CellId> homes = home_cells(model);
  for (std::size_t i = 0; i < homes.size(); ++i)
    ++stations[{site.grouping.group_of(homes[i]) - 1, run_of(site.shard_of(model.stations[i].id))}];
  while (!stations.empty()) {
    const auto best =
        std::ranges::max_element(stations, {}, [](const auto& one) { return one.second; })->first;
    for (std::size_t shard = 0; shard < site.shards.size(); ++shard) {
      if (run_of(shard) == best.second)
        groups[best.first].shards.push_back(static_cast<std::uint16_t>(shard));
    }
    std::erase_if(stations, [&](const auto& one) {
      return one.first.first == best.first || one.first.second == best.second;
    });
  }
}

void found_groups(changes::ChangeClient& change_client, std::optional<int> asked, const std::string& note) {
  site::Site site = *change_client.site();
  const grid::ModelPtr model = active_model(site);
  const int cells = model->cells.count(), shards = static_cast<int>(site.shards.size());
  const int count = asked.value_or(std::clamp(shards / site::stores_per_shard, 1, usual_group_count(cells)));
  if (count > std::min(cells, shards))
    throw Error("{} groups need as many cells and shards, and the site has {} and {}", count, cells, shards);
  site.grouping.groups = group_cells(model->network, count);
  deal_shards(site, *model);
  changes::Draft draft{.note = note};
  for (site::GroupId id = 0; const site::Group& group : site.grouping.groups) {
    ++id;
    for (std::size_t from = 0; from < std::max(group.cells.size(), group.shards.size());
         from += numbers_in_an_action) {
      const auto part_of = [&](const std::vector<std::uint16_t>& all) {
        const auto part = all | std::views::drop(from) | std::views::take(numbers_in_an_action);
        return std::vector(part.begin(), part.end());
      };
      draft.actions.emplace_back(site::FoundGroup{id, {part_of(group.cells), part_of(group.shards)}});
    }
  }
  wait_until_no([&] { return lack_of_copies(change_client); }, regrouping_patience);
  const archive::Window last = archive::window_of(site.slot_at(cluster_time(change_client) + groups_notice));
  draft.actions.emplace_back(site::KeepByGroup{archive::first_slot_of(last + 1)});
  change_client.commit(draft);
}

using CellsByName = std::map<std::string, CellId>;

CellsByName cells_of_concentrators(const grid::Model& model, const site::Site& site) {
  CellsByName cells;
  for (const auto& [cell, own] : concentrators_by_cell(model, site)) {
    for (const site::NodeSpec* node : own) cells[node->name] = cell;
  }
  return cells;
}

// Nothing leaves a list: an agent with an older bundle, or a device that sends unasked, goes on as before.
// False if no list has changed.
bool put_own_concentrators_first(grid::Model& model, const site::Site& site) {
  const std::vector<grid::Station> before = model.stations;
  for (grid::Station& station : model.stations) station.concentrators.clear();
  if (concentrators_by_cell(model, site).empty()) {
    model.stations = before;
    return false;
  }
  assign_paths(model, site);
  for (std::size_t i = 0; i < before.size(); ++i) {
    std::vector<std::string>& list = model.stations[i].concentrators;
    std::ranges::copy_if(before[i].concentrators, std::back_inserter(list),
                         [&](const std::string& name) { return std::ranges::count(list, name) == 0; });
  }
  return !std::ranges::equal(before, model.stations, {}, &grid::Station::concentrators,
                             &grid::Station::concentrators);
}

void require_all_up(const changes::ChangeClient& change_client) {
  const site::Site& site = *change_client.site();
  const std::vector<nlohmann::json> answers = node::query_status(site, site.nodes, change_client.tls());
  std::vector<std::string> down;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].contains("error") && !site.nodes[i].banned) down.push_back(site.nodes[i].name);
  }
  if (!down.empty())
    throw Error("every node must be up for this, and these don't answer: {}", fmt::join(down, " "));
}

// Every node that can judge a change or save an estimate must be heard, as one that lacks the groups would go
// by the earlier rules.
site::Fault objection_to_parting(const changes::ChangeClient& change_client) {
  const site::Site& site = *change_client.site();
  std::vector<site::NodeSpec> nodes = site.nodes;
  std::erase_if(nodes, [](const site::NodeSpec& node) { return node.role == Role::concentrator; });
  const std::vector<nlohmann::json> answers = node::query_status(site, nodes, change_client.tls());
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const nlohmann::json changes = answers[i].value("site", nlohmann::json::object());
    if (changes.value("changes", std::size_t{0}) < site.history->changes.size() ||
        changes.value("unsaved", 0) > 0)
      return fmt::format("{} is down, or has yet to save the site's changes", nodes[i].name);
    if (answers[i].value("needs_other_groups", false))
      return fmt::format("{} has yet to save its earlier estimates", nodes[i].name);
  }
  return lack_of_copies(change_client);
}

// Of each station, the concentrators that hear it.
std::map<StationId, std::vector<std::string>> paths_in_use(const changes::ChangeClient& change_client) {
  std::vector<site::NodeSpec> nodes = change_client.site()->nodes;
  std::erase_if(nodes,
                [](const site::NodeSpec& node) { return node.role != Role::concentrator || node.banned; });
  std::vector<nlohmann::json> answers;
  // The stores take a station's frames only from the concentrators on its list.
  const auto objection = [&]() -> site::Fault {
    answers = node::query_status(*change_client.site(), nodes, change_client.tls());
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (answers[i].value("spooling", true) || answers[i].value("releasing", true))
        return fmt::format("{} is down, or has frames that the stores have yet to take", nodes[i].name);
    }
    return {};
  };
  wait_until_no(objection, regrouping_patience);
  std::map<StationId, std::vector<std::string>> paths;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    for (const nlohmann::json& station : answers[i]["station_ids"]) {
      if (station.is_number_unsigned()) paths[station].push_back(nodes[i].name);
    }
  }
  return paths;
}

}  // namespace

void regroup(changes::ChangeClient& change_client, std::optional<int> groups, const std::string& note,
             const Progress& progress) {
  if (active_model(*change_client.site())->cells.count() == 1)
    throw Error("a site of one cell has no groups");
  require_all_up(change_client);
  if (change_client.site()->grouping.groups.empty()) found_groups(change_client, groups, note);
  const site::SitePtr site = change_client.site();
  const auto count = static_cast<int>(site->grouping.groups.size());
  if (groups.value_or(count) != count) throw Error("the site has {} groups, and that can't change", count);

  grid::Model model = *active_model(*site);
  if (put_own_concentrators_first(model, *site)) {
    const auto apply = [&](grid::Model& each) { put_own_concentrators_first(each, *site); };
    const Slot from_slot = edit_models(change_client, {moving_paths, apply}, {.note = note});
    progress(fmt::format("Stations move to their own cells' concentrators from {}.",
                         format_time(site->settings.rate.time_of(from_slot))));
  } else if (concentrators_by_cell(model, *site).empty()) {
    progress(fmt::format(
        "Paths stay as they are: each cell would need {} concentrators of its own, on three machines.",
        concentrators_per_cell_least));
  }
  if (!site->grouping.is_apart) {
    const Instant moves_at = site->settings.rate.time_of(site->grouping.from_slot);
    progress(fmt::format(
        "Each group keeps its cells' estimates from {}. Waiting until the earlier ones are saved ...",
        format_time(moves_at)));
    wait_until_no([&] { return objection_to_parting(change_client); },
                  std::max<Duration>(moves_at - cluster_time(change_client), 0s) + regrouping_patience);
    // It must have, and they must show, whatever was saved by the earlier rule.
    change_client.refresh();
    wait_until_no([&] { return objection_to_parting(change_client); }, regrouping_patience);
    change_client.commit({{site::PartGroups{}}, note});
  }
  refresh_bundles(*change_client.site());
}

void drop_old_paths(changes::ChangeClient& change_client, const std::string& note, const Progress& progress) {
  const site::SitePtr site = change_client.site();
  const grid::ModelPtr active = active_model(*site);
  CellsByName cells = cells_of_concentrators(*active, *site);
  if (site->grouping.groups.empty() || cells.empty())
    throw Error("the cells have no concentrators of their own yet: run this without --drop-old-paths first");
  std::map<StationId, std::vector<std::string>> in_use = paths_in_use(change_client);
  std::map<StationId, CellId> moved;
  std::vector<StationId> lagging;
  for (const grid::Station& station : active->stations) {
    const CellId cell = cells[station.concentrators.front()];
    const auto is_own = [&](const std::string& name) { return cells[name] == cell; };
    if (std::ranges::all_of(station.concentrators, is_own)) continue;
    const std::vector<std::string>& used = in_use[station.id];
    // Silence proves nothing: a station that is cut off may know only its old paths.
    if (std::ssize(used) >= station.paths && std::ranges::all_of(used, is_own) &&
        std::ranges::count_if(station.concentrators, is_own) > station.paths) {
      moved[station.id] = cell;
    } else {
      lagging.push_back(station.id);
    }
  }
  const auto apply = [&](grid::Model& model) {
    for (grid::Station& station : model.stations) {
      if (const auto found = moved.find(station.id); found != moved.end())
        std::erase_if(station.concentrators,
                      [&](const std::string& name) { return cells[name] != found->second; });
    }
  };
  if (!moved.empty()) edit_models(change_client, {dropping_old_paths, apply}, {.note = note});
  progress(fmt::format("Dropped the old paths of {} stations.", moved.size()));
  if (!lagging.empty()) {
    progress(fmt::format("{} keep theirs, as they are silent or still use one. The first are {}.",
                         lagging.size(), fmt::join(lagging | std::views::take(20), ", ")));
  }
}

}  // namespace meridian::operations
