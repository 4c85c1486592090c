#include "operations/model_changes.hpp"

#include <algorithm>

#include "cells/cut.hpp"
#include "grid/cell_table.hpp"
#include "operations/access.hpp"
#include "operations/base_voltages.hpp"
#include "operations/bundles.hpp"
#include "operations/cluster_watch.hpp"
#include "operations/machines.hpp"
#include "operations/station_keys.hpp"
#include "site/folder.hpp"

namespace meridian::operations {
namespace {

constexpr std::size_t hash_digits_least = 6;
// A model is megabytes, and has to reach every estimator before that can prepare for it.
constexpr Duration time_to_spread = 2s;
// A new cell's replicas start once they know of the model, and concentrators must then link to them.
constexpr Duration time_to_start_a_cell = 10s;

Slot soon(const site::Site& site, Duration extra = 0s) {
  return std::max(site::default_effective_slot(site, wall_clock() + extra),
                  site.history->models->activations().back().from_slot);
}

bool has_fitting_key(const site::Site& site, const grid::Station& station) {
  const auto keys = std::ranges::equal_range(site.station_keys, station.id, {}, &site::StationKey::station);
  return !keys.empty() && keys.back().until_slot == site::StationKey{}.until_slot &&
         keys.back().public_key.empty() == (station.signing == grid::Signing::mac);
}

// The chosen stations of several models on the network of `base`, as one model.
grid::Model gather_stations(const grid::Model& base,
                            const std::vector<std::pair<const grid::Model*, grid::StationIndex>>& chosen) {
  std::map<StationId, std::pair<const grid::Model*, grid::StationIndex>> by_id;
  for (const auto& source : chosen) {
    const StationId id = source.first->stations[source.second].id;
    if (!by_id.emplace(id, source).second) throw Error("the model already has a station {}", id);
  }
  grid::Model gathered{.network = base.network, .limits = base.limits};
  std::map<const grid::Model*, std::map<grid::StationIndex, grid::StationIndex>> new_index;
  for (const auto& [id, source] : by_id) {
    new_index[source.first][source.second] = static_cast<grid::StationIndex>(gathered.stations.size());
    gathered.stations.push_back(source.first->stations[source.second]);
  }
  const auto carry = [&]<class Row>(std::vector<Row> grid::Model::* table) {
    for (const auto& [model, indices] : new_index) {
      for (Row row : model->*table) {
        if (!indices.contains(row.station)) continue;
        row.station = indices.at(row.station);
        (gathered.*table).push_back(std::move(row));
      }
    }
    std::ranges::stable_sort(gathered.*table, {}, &Row::station);
  };
  carry(&grid::Model::channels);
  carry(&grid::Model::breakers);
  return gathered;
}

}  // namespace

std::string automatic_name(const site::Site& site, const std::string& purpose) {
  return fmt::format("{}-{}", purpose, site.history->next_sequence());
}

grid::ModelPtr active_model(const site::Site& site) {
  return site.history->models->staged_model(site.history->models->activations().back().hash);
}

site::StageModel find_staged(const site::Site& site, const std::string& name) {
  for (const site::StageModel& staged : site.history->models->staged()) {
    if (staged.name == name || (name.size() >= hash_digits_least && to_hex(staged.hash).starts_with(name)))
      return staged;
  }
  throw Error("no model is staged as {}; `meridian model list` shows those that are", name);
}

grid::ModelPtr finish_candidate(const site::Site& site, grid::Model model) {
  assign_paths(model, site);
  grid::ModelPtr sealed = grid::seal(std::move(model));
  if (const auto fault = site::fault_in(*sealed, site)) throw Error("{}", *fault);
  return sealed;
}

grid::ModelPtr read_candidate(const site::Site& site, const std::filesystem::path& folder) {
  grid::Model model = site::read_model_files(folder);
  if (!std::filesystem::exists(folder / site::cells_name))
    grid::inherit_cells(model.network, active_model(site)->network);
  return finish_candidate(site, std::move(model));
}

Slot stage_model(changes::Desk& desk, const grid::Model& model, const std::string& name, bool activate,
                 changes::Draft draft) {
  const site::SitePtr site = desk.site();
  if (!model.limits.empty() && !site->allows(site::Release::v0_2))
    throw Error("nodes of release 0.1 can't read a model with limits.csv; finish the upgrade first");
  std::set<std::string> certified;
  for (const auto& facts : live_certificates(*site)) certified.insert(holder_name(facts.identity));
  const grid::ModelPtr active = active_model(*site);
  require_base_voltages(model, [&](const grid::Station& station) {
    return active->find_station(station.id) < 0 && (!site->trial || !station.address.empty());
  });
  std::vector<Applicant> applicants;
  std::map<StationId, site::StationSecret> secrets;
  for (const grid::Station& station : model.stations) {
    // A station of the active model that has no certificate had it revoked, and must not get one in passing.
    const bool is_new = active->find_station(station.id) < 0;
    if (is_new && !certified.contains(fmt::format("station-{}", station.id)))
      applicants.push_back(applicant_for(station.id));
    if (station.is_signed() && !has_fitting_key(*site, station))
      secrets[station.id] = next_key_into(draft, *site, station);
  }
  const auto issued = issue_into(draft, *site, applicants);
  const Bytes packed = site::pack_model(model);
  draft.actions.emplace_back(site::StageModel{name, model.hash, packed});
  const Slot from_slot = soon(*site, time_to_spread);
  if (activate) draft.actions.emplace_back(site::ActivateModel{from_slot, model.hash});
  require_newest_secret_at_nodes(desk, draft);
  desk.commit(draft);
  for (const auto& credential : issued) save_credential(*site, credential);
  for (const auto& [station, secret] : secrets) site::write_station_secret(site->folder, station, secret);
  refresh_bundles(*desk.site());
  return from_slot;
}

Slot activate_model(changes::Desk& desk, const Digest& hash, std::optional<Instant> at,
                    const std::string& note) {
  const Slot from_slot = at ? desk.site()->settings.rate.at_or_after(*at) : soon(*desk.site());
  desk.commit({{site::ActivateModel{from_slot, hash}}, note});
  refresh_bundles(*desk.site());
  return from_slot;
}

Digest previous_model(const site::Site& site) {
  const std::vector<site::ActivateModel> activations = site.history->models->activations();
  for (auto earlier = activations.rbegin(); earlier != activations.rend(); ++earlier) {
    if (earlier->hash != activations.back().hash) return earlier->hash;
  }
  throw Error("the site has had only one model");
}

Slot recut(changes::Desk& desk, const std::string& note) {
  const site::SitePtr site = desk.site();
  for (const NodeId id : site->nodes_with(Role::estimator)) {
    const site::NodeSpec& node = *site->find_node(id);
    if (ask(desk, node).contains("error"))
      throw Error("nothing was changed: {} of cell {} is down", node.name, node.cell);
  }
  grid::Model model = *active_model(*site);
  cells::cut_into_cells(model.network, site->cell_count());
  const grid::ModelPtr cut = finish_candidate(*site, std::move(model));
  stage_model(desk, *cut, automatic_name(*site, "recut"), false, {.note = note});
  return activate_model(desk, cut->hash, wall_clock() + time_to_start_a_cell, note);
}

Slot add_stations(changes::Desk& desk, const grid::TableFiles& tables, const std::string& note) {
  const grid::ModelPtr active = active_model(*desk.site());
  const grid::Model added = grid::read_model(active->network, tables);
  std::vector<std::pair<const grid::Model*, grid::StationIndex>> chosen;
  for (const grid::Model* model : {active.get(), &added}) {
    for (grid::StationIndex i = 0; i < std::ssize(model->stations); ++i) chosen.emplace_back(model, i);
  }
  const grid::ModelPtr model = finish_candidate(*desk.site(), gather_stations(*active, chosen));
  return stage_model(desk, *model, automatic_name(*desk.site(), "add-stations"), true, {.note = note});
}

Slot remove_stations(changes::Desk& desk, const std::vector<StationId>& stations, const std::string& note) {
  const site::SitePtr site = desk.site();
  const grid::ModelPtr active = active_model(*site);
  const std::set<StationId> leaving(stations.begin(), stations.end());
  changes::Draft draft{.note = note};
  for (const StationId id : leaving) {
    if (active->find_station(id) < 0) throw Error("the model has no station {}", id);
    for (const site::StationKey& key :
         std::ranges::equal_range(site->station_keys, id, {}, &site::StationKey::station)) {
      draft.actions.emplace_back(site::EndStationKey{id, key.key_id, soon(*site, time_to_spread)});
    }
    std::ranges::move(revocations_for(*site, fmt::format("station-{}", id)),
                      std::back_inserter(draft.actions));
  }
  std::vector<std::pair<const grid::Model*, grid::StationIndex>> chosen;
  for (grid::StationIndex i = 0; i < std::ssize(active->stations); ++i) {
    if (!leaving.contains(active->stations[i].id)) chosen.emplace_back(active.get(), i);
  }
  const grid::ModelPtr model = finish_candidate(*site, gather_stations(*active, chosen));
  return stage_model(desk, *model, automatic_name(*site, "remove-stations"), true, std::move(draft));
}

}  // namespace meridian::operations
