#include "operations/models/model_changes.hpp"

#include <algorithm>
#include <ranges>

#include "cells/cut.hpp"
#include "grid/cell_table.hpp"
#include "operations/access/access.hpp"
#include "operations/access/bundles.hpp"
#include "operations/access/station_keys.hpp"
#include "operations/access/station_lives.hpp"
#include "operations/models/base_voltages.hpp"
#include "operations/models/channel_checks.hpp"
#include "operations/models/model_edits.hpp"
#include "operations/models/model_plan.hpp"
#include "operations/models/plain_devices.hpp"
#include "operations/models/prepare_readers.hpp"
#include "operations/roster/cluster_watch.hpp"
#include "operations/setup/machines.hpp"
#include "site/folder.hpp"
#include "site/history/orders.hpp"

namespace meridian::operations {
namespace {

constexpr std::size_t hash_digits_least = 6;

Slot soon(const site::Site& site, Duration notice = 0s) {
  const Instant now = wall_clock();
  return std::max(site::slot_for_commands(site, now), site.settings.rate.at_or_after(now + notice));
}

Slot slot_for(const site::Site& site, std::optional<Instant> at) {
  return at ? site::slot_with_notice(site, *at, wall_clock()) : soon(site);
}

// A time that passes meanwhile is put off, like any that gives too little notice.
void await_readers(const changes::ChangeClient& change_client, const grid::Model& model, Slot from_slot,
                   std::optional<Instant>& at) {
  prepare_readers(change_client, model, from_slot);
  if (at) at = std::max(*at, wall_clock());
}

// An Ed25519 key fits any model, so that only `key rotate` takes a station to the MAC.
bool has_fitting_key(const site::Site& site, const grid::Station& station) {
  const auto keys = std::ranges::equal_range(site.station_keys, station.id, {}, &site::StationKey::station);
  return !keys.empty() && keys.back().until_slot == site::StationKey{}.until_slot &&
         (!keys.back().public_key.empty() || kind_of_key(site, station) == grid::Signing::mac);
}

grid::ModelPtr finish_candidate(const site::Site& site, grid::Model model) {
  assign_paths(model, site);
  grid::ModelPtr sealed = grid::seal(std::move(model));
  if (const auto fault = site::fault_in(*sealed, site)) throw Error("{}", *fault);
  return sealed;
}

using StationsById = std::map<StationId, const grid::Station*>;

StationsById stations_of(const grid::Model& model) {
  StationsById stations;
  for (const grid::Station& station : model.stations) stations[station.id] = &station;
  return stations;
}

struct Need {
  const grid::Station* station = nullptr;
  bool certificate = false;
  bool key = false;
  bool takes_over = false;  // Any credentials that its number has are another station's.
};

std::vector<Need> needs_of(const site::Site& site, const StationsById& stations,
                           const std::set<StationId>& taking_over = {}) {
  const Slot present = soon(site);
  std::set<std::string> certified;
  for (const auto& facts : live_certificates(site)) certified.insert(holder_name(facts.identity));
  std::vector<Need> needs;
  for (const auto& [id, station] : stations) {
    const bool takes_over = taking_over.contains(id);
    // A station of the site's that has no certificate had it revoked, and must not get one in passing.
    const Need need{station,
                    takes_over || (site.models.station_from(id, present) == nullptr &&
                                   !certified.contains(fmt::format("station-{}", id))),
                    station->is_signed() && (takes_over || !has_fitting_key(site, *station)), takes_over};
    if (need.certificate || need.key) needs.push_back(need);
  }
  return needs;
}

// Since a model was staged, its stations may have been removed, or have been given MAC keys. Those that the
// site already has in the same way are left alone, so that their state never keeps out a rollback.
std::vector<Need> needs_at_activation(const site::Site& site, const std::vector<grid::ModelPtr>& models,
                                      std::set<StationId> returning) {
  const grid::ModelPtr active = active_model(site);
  std::erase_if(returning, [&](StationId id) { return active->find_station(id) >= 0; });
  StationsById stations;
  for (const grid::ModelPtr& model : models) {
    for (const grid::Station& station : model->stations) {
      const grid::StationIndex index = active->find_station(station.id);
      if (index >= 0 && active->stations[index].signing == station.signing) continue;
      const grid::Station*& chosen = stations[station.id];
      if (chosen == nullptr || !chosen->is_signed() || station.signing == grid::Signing::ed25519)
        chosen = &station;
    }
  }
  return needs_of(site, stations, returning);
}

void end_credentials_into(changes::Draft& draft, const site::Site& site, const std::set<StationId>& stations,
                          Slot slot) {
  for (const site::StationKey& key : site.station_keys) {
    if (stations.contains(key.station) && key.until_slot > slot)
      draft.actions.emplace_back(site::EndStationKey{key.station, key.key_id, slot});
  }
  for (const auto& [identity, expires] : live_certificates(site)) {
    if (identity.role == Role::station && stations.contains(std::stoi(identity.name)))
      draft.actions.emplace_back(site::RevokeCertificate{identity});
  }
}

void commit_with_credentials(changes::ChangeClient& change_client, changes::Draft draft,
                             const std::vector<Need>& needs) {
  const site::SitePtr site = change_client.site();
  std::vector<Applicant> applicants;
  std::set<StationId> taken_over;
  for (const auto& [station, certificate, key, takes_over] : needs) {
    if (takes_over) taken_over.insert(station->id);
    if (certificate) applicants.push_back(applicant_for(station->id));
    if (key) next_key_into(draft, *site, *station);
  }
  end_credentials_into(draft, *site, taken_over, soon(*site));
  issue_into(draft, *site, applicants);
  require_newest_secret_at_nodes(change_client, draft);
  change_client.commit(draft);
  refresh_bundles(*change_client.site());
}

void require_stageable(const site::Site& site, const grid::Model& model) {
  const Slot present = soon(site);
  const grid::ModelPtr active = active_model(site);
  require_no_sums(model, *active);
  require_same_stars(model, *active);
  require_base_voltages(model, [&](const grid::Station& station) {
    return site.models.station_from(station.id, present) == nullptr &&
           (!site.trial || !station.address.empty());
  });
  for (const grid::Station& station : model.stations) {
    // One that an older release let in must not hold up other changes.
    const grid::Station* today = site.models.station_from(station.id, present);
    if (today == nullptr || !today->is_signed() || today->address.empty()) require_able_to_sign(station);
  }
}

// "add-stations-17" for a change's first model, and "add-stations-17-2" for its second.
std::string name_of_model(const site::Site& site, std::string_view purpose, std::size_t index) {
  return fmt::format("{}-{}{}", purpose, static_cast<std::uint32_t>(site.history->next_sequence()),
                     index == 0 ? "" : fmt::format("-{}", index + 1));
}

// It may be from before a concentrator was removed.
grid::ModelPtr fit_to_roster(const site::Site& site, grid::Model model) {
  std::size_t gone = 0;
  for (grid::Station& station : model.stations)
    gone += std::erase_if(station.concentrators,
                          [&](const auto& name) { return site.find_node(name) == nullptr; });
  if (gone > 0) assign_paths(model, site, true);
  return finish_candidate(site, std::move(model));
}

grid::ModelPtr model_of(const site::Site& site, ModelPlan::Step step) {
  if (const Digest* hash = std::get_if<Digest>(&step.model)) return site.history->models->staged_model(*hash);
  return fit_to_roster(site, std::get<grid::Model>(std::move(step.model)));
}

bool is_staged(const site::Site& site, const grid::Model& model) {
  return std::ranges::count(site.history->models->staged(), model.hash, &site::StageModel::hash) > 0;
}

void stage_into(changes::Draft& draft, const changes::ChangeClient& change_client, const grid::Model& model,
                ByteView packed, Slot from_slot, std::size_t index) {
  const site::Site& site = *change_client.site();
  if (change_client.identity().role != Role::administrator) {
    throw Error(
        "nothing was changed: the model for {} must be staged anew, with the stations and concentrators "
        "that the site will have. An administrator must run this",
        format_time(site.settings.rate.time_of(from_slot)));
  }
  require_stageable(site, model);
  draft.actions.emplace_back(site::StageModel{name_of_model(site, "rollback", index), model.hash, packed});
}

// Tells the nodes these steps of a plan. The `returning` stations' removal is undone by them.
void commit_steps(changes::ChangeClient& change_client, changes::Draft draft,
                  std::vector<ModelPlan::Step> steps, const std::set<StationId>& returning) {
  const site::SitePtr site = change_client.site();
  const bool is_administrator = change_client.identity().role == Role::administrator;
  std::vector<grid::ModelPtr> models;
  std::map<Digest, Bytes> packed;
  for (ModelPlan::Step& step : steps) {
    const Slot from_slot = step.from_slot;
    const grid::Model& model = *models.emplace_back(model_of(*site, std::move(step)));
    site::require_no_order_dropped(*site, model, from_slot);
    if (!is_staged(*site, model) && !packed.contains(model.hash)) {
      const Bytes& bytes = packed[model.hash] = site::pack_model(model);
      stage_into(draft, change_client, model, bytes, from_slot, packed.size() - 1);
    }
    draft.actions.emplace_back(site::ActivateModel{from_slot, model.hash});
  }
  std::vector<Need> needs = needs_at_activation(*site, models, returning);
  if (!is_administrator || !std::filesystem::exists(site->folder / site::authority_key_name)) {
    // A plain device shows no credential.
    std::erase_if(needs, [](const Need& need) { return !need.key && !need.station->address.empty(); });
    if (!needs.empty()) {
      throw Error(
          "nothing was changed: {} of that model's stations, {} among them, need new credentials, as after a "
          "removal or a `key rotate`. An administrator must run this in the folder that `meridian init` made",
          needs.size(), needs.front().station->id);
    }
  }
  commit_with_credentials(change_client, std::move(draft), needs);
  if (!needs.empty()) {
    fmt::print(stderr, "Note: {} stations, {} among them, have new credentials: copy their bundles over.{}\n",
               needs.size(), needs.front().station->id,
               returning.empty() ? " For a removed one, first run `meridian bundle --stations` again." : "");
  }
}

}  // namespace

grid::ModelPtr staged_at(const site::Site& site, Slot slot) {
  return site.history->models->staged_model(site.history->models->activations_from(slot).front().hash);
}

grid::ModelPtr active_model(const site::Site& site) { return staged_at(site, soon(site)); }

site::StageModel find_staged(const site::Site& site, const std::string& name) {
  for (const site::StageModel& staged : site.history->models->staged()) {
    if (staged.name == name || (name.size() >= hash_digits_least && to_hex(staged.hash).starts_with(name)))
      return staged;
  }
  throw Error("no model is staged as {}; `meridian model list` shows those that are", name);
}

grid::ModelPtr read_candidate(const site::Site& site, const std::filesystem::path& folder) {
  std::vector cases{site::case_name, "grid.zip", "grid.raw"};
  std::erase_if(cases, [&](const char* name) { return !std::filesystem::exists(folder / name); });
  if (cases.size() > 1) throw Error("{} has both {} and {}; remove one", folder.string(), cases[0], cases[1]);
  grid::Model model = site::read_model_files(folder, cases.empty() ? site::case_name : cases.front(),
                                             active_model(site)->network);
  if (!std::filesystem::exists(folder / site::cells_name))
    grid::inherit_cells(model.network, active_model(site)->network);
  // Their agents' bundles name those.
  const Slot present = soon(site);
  for (grid::Station& station : model.stations) {
    const grid::Station* known = site.models.station_from(station.id, present);
    if (known != nullptr && station.concentrators.empty()) station.concentrators = known->concentrators;
  }
  return finish_candidate(site, std::move(model));
}

void stage_model(changes::ChangeClient& change_client, const grid::Model& model, const std::string& name,
                 const std::string& note) {
  require_stageable(*change_client.site(), model);
  const Bytes packed = site::pack_model(model);
  changes::Draft draft{{site::StageModel{name, model.hash, packed}}, note};
  commit_with_credentials(change_client, std::move(draft),
                          needs_of(*change_client.site(), stations_of(model)));
}

Slot edit_models(changes::ChangeClient& change_client, const ModelEdit& edit, changes::Draft draft) {
  const site::SitePtr site = change_client.site();
  const site::ModelHistory& history = *site->history->models;
  const Slot present = soon(*site);
  std::vector<site::ActivateModel> activations = history.activations_from(present);
  std::vector<grid::ModelPtr> models;
  std::vector<Bytes> packed;
  StationsById newcomers;
  for (const site::ActivateModel& activation : activations) {
    grid::Model model = *history.staged_model(activation.hash);
    try {
      edit.apply(model);
      models.push_back(finish_candidate(edit.roster != nullptr ? *edit.roster : *site, std::move(model)));
      require_stageable(*site, *models.back());
    } catch (const Error& error) {
      if (activation.from_slot <= present) throw;
      throw Error("nothing was changed, as this doesn't fit the model that waits for {}: {}",
                  format_time(site->settings.rate.time_of(activation.from_slot)), error.what());
    }
    packed.push_back(site::pack_model(*models.back()));
  }
  if (!edit.force && replaces_all_readers(*site, *models.front())) {
    // Concentrators dial only for a staged model.
    if (!is_staged(*site, *models.front())) {
      const site::StageModel staging{name_of_model(*site, "readers-" + edit.purpose, 0), models.front()->hash,
                                     packed.front()};
      change_client.commit({{staging}, draft.note});
    }
    prepare_readers(change_client, *models.front(), present);
  }
  // Only now, as the edits may have taken a while.
  const Slot from_slot = std::max(present, site->settings.rate.at_or_after(wall_clock() + edit.notice));
  for (std::size_t i = 0; i < models.size(); ++i) {
    draft.actions.emplace_back(
        site::StageModel{name_of_model(*site, edit.purpose, i), models[i]->hash, packed[i]});
    draft.actions.emplace_back(
        site::ActivateModel{std::max(activations[i].from_slot, from_slot), models[i]->hash});
    for (const grid::Station& station : models[i]->stations) {
      if (site->models.station_from(station.id, present) == nullptr) newcomers.emplace(station.id, &station);
    }
  }
  const auto ids = std::views::keys(newcomers);
  commit_with_credentials(change_client, std::move(draft),
                          needs_of(*site, newcomers, {ids.begin(), ids.end()}));
  return from_slot;
}

Slot activate_model(changes::ChangeClient& change_client, const Digest& hash, std::optional<Instant> at,
                    const std::string& note, bool force) {
  const site::SitePtr site = change_client.site();
  ModelPlan plan(*site);
  const grid::ModelPtr model = site->history->models->staged_model(hash);
  plan.require_no_edit_undone(*model, slot_for(*site, at), soon(*site));
  if (const Slot asked_for = slot_for(*site, at); !force && must_prepare_readers(*site, *model, asked_for))
    await_readers(change_client, *model, asked_for, at);
  const Slot from_slot = slot_for(*site, at);  // Anew, as that may have taken a while.
  plan.activate({from_slot, hash});
  commit_steps(change_client, {.note = note}, plan.steps_from(from_slot), {});
  return from_slot;
}

Slot roll_back(changes::ChangeClient& change_client, const std::optional<Digest>& model,
               std::optional<Instant> at, const std::string& note, const Progress& tell, bool force) {
  const site::SitePtr site = change_client.site();
  const Slot asked_for = slot_for(*site, at);
  ModelPlan plan(*site);
  if (at && !model && plan.has_undoing_at(asked_for))
    throw Error(
        "nothing was changed, as a rollback is set for that time already. To undo more, name the model");
  ModelPlan trial = plan;
  const auto undo_from = [&](ModelPlan& in, Slot slot) {
    return model ? std::vector{in.undo(*model, slot)} : in.undo_latest(slot, asked_for);
  };
  const Slot begins = undo_from(trial, asked_for).front().from_slot;
  const std::optional<Digest> staged = trial.staged_for(begins);
  const grid::ModelPtr next = model_of(*site, std::move(trial.steps_from(begins).front()));
  if (!force && must_prepare_readers(*site, *next, begins)) {
    // Concentrators dial only for a staged model, so it can't wait for the rollback's own change.
    if (!is_staged(*site, *next)) {
      site::require_no_order_dropped(*site, *next, begins);
      const Bytes packed = site::pack_model(*next);
      changes::Draft staging{.note = note};
      stage_into(staging, change_client, *next, packed, begins, 0);
      change_client.commit(staging);
    }
    await_readers(change_client, *next, begins, at);
  }
  const std::vector<ModelPlan::Undoing> undoings =
      undo_from(plan, !staged && !at ? soon(*site, staging_notice) : slot_for(*site, at));
  changes::Draft draft{.note = note};
  std::set<StationId> returning;
  for (const site::EndModelChange& undoing : undoings) {
    draft.actions.emplace_back(undoing);
    for (const Identity& station : stations_removed_by(*site, undoing.change))
      returning.insert(std::stoi(station.name));
  }
  commit_steps(change_client, std::move(draft), plan.steps_from(undoings.front().from_slot), returning);
  for (const ModelPlan::Undoing& undoing : undoings) {
    tell(fmt::format("This undoes the change {}, which brought the model {}.",
                     site::abbreviate(undoing.change), find_staged(*site, to_hex(undoing.model)).name));
  }
  return undoings.front().from_slot;
}

std::vector<std::string> describe_waiting_models(const site::Site& site, Slot after) {
  const std::vector<site::ActivateModel> steps = site.history->models->activations_from(after);
  std::vector<std::string> lines;
  for (std::size_t i = 1; i < steps.size(); ++i) {
    if (steps[i].hash == steps[i - 1].hash) continue;
    lines.push_back(fmt::format("The model {} is set to come at {}.",
                                find_staged(site, to_hex(steps[i].hash)).name,
                                format_time(site.settings.rate.time_of(steps[i].from_slot))));
  }
  return lines;
}

Slot recut(changes::ChangeClient& change_client, const std::string& note) {
  const site::SitePtr site = change_client.site();
  for (const NodeId id : site->nodes_with(Role::estimator)) {
    const site::NodeSpec& node = *site->find_node(id);
    if (ask(change_client, node).contains("error"))
      throw Error("nothing was changed: {} of cell {} is down", node.name, node.cell);
  }
  // Models that wait take the active one's cut, so that no bus changes cells when they come.
  std::optional<grid::Network> cut;
  const auto apply = [&](grid::Model& model) {
    if (cut) return grid::inherit_cells(model.network, *cut);
    cells::cut_into_cells(model.network, site->cell_count());
    cut = model.network;
  };
  // A new cell's replicas start once they know of the model, and concentrators must then link to them.
  return edit_models(change_client, {.purpose = "recut", .apply = apply, .notice = site::own_notice_max},
                     {.note = note});
}

Slot add_stations(changes::ChangeClient& change_client, const grid::TableFiles& tables,
                  const std::string& note) {
  bool is_active = true;
  const auto apply = [&](grid::Model& model) {
    const grid::Model added = grid::read_model(model.network, tables);
    for (const grid::Station& station : added.stations) {
      if (is_active && model.find_station(station.id) >= 0)
        throw Error("the model already has a station {}", station.id);
    }
    require_same_stations(model, added);
    copy_stations(model, added, stations_only_in(added, model));
    is_active = false;
  };
  return edit_models(change_client, {"add-stations", apply}, {.note = note});
}

Slot remove_stations(changes::ChangeClient& change_client, const std::vector<StationId>& stations,
                     const std::string& note) {
  const site::SitePtr site = change_client.site();
  const std::set<StationId> leaving(stations.begin(), stations.end());
  const ModelEdit edit{"remove-stations", [&](grid::Model& model) { drop_stations(model, leaving); }};
  changes::Draft draft{.note = note};
  for (const StationId id : leaving) {
    if (site->models.station_from(id, soon(*site)) == nullptr) throw Error("the model has no station {}", id);
    draft.actions.emplace_back(site::RemoveHolder{fmt::format("station-{}", id)});
  }
  end_credentials_into(draft, *site, leaving, soon(*site, edit.notice));
  return edit_models(change_client, edit, std::move(draft));
}

}  // namespace meridian::operations
