#include "operations/model_changes.hpp"

#include <algorithm>

#include "cells/cut.hpp"
#include "grid/cell_table.hpp"
#include "grid/model_codec.hpp"
#include "operations/access.hpp"
#include "operations/base_voltages.hpp"
#include "operations/bundles.hpp"
#include "operations/channel_checks.hpp"
#include "operations/cluster_watch.hpp"
#include "operations/machines.hpp"
#include "operations/plain_devices.hpp"
#include "operations/station_keys.hpp"
#include "site/folder.hpp"

namespace meridian::operations {
namespace {

constexpr std::size_t hash_digits_least = 6;

Slot soon(const site::Site& site, Duration notice = 0s) {
  const Instant now = wall_clock();
  return std::max(site::slot_for_commands(site, now), site.settings.rate.at_or_after(now + notice));
}

// An Ed25519 key fits any model, so that only `key rotate` takes a station to the MAC.
bool has_fitting_key(const site::Site& site, const grid::Station& station) {
  const auto keys = std::ranges::equal_range(site.station_keys, station.id, {}, &site::StationKey::station);
  return !keys.empty() && keys.back().until_slot == site::StationKey{}.until_slot &&
         (!keys.back().public_key.empty() || kind_of_key(site, station) == grid::Signing::mac);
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
};

std::vector<Need> needs_of(const site::Site& site, const StationsById& stations) {
  const Slot present = soon(site);
  std::set<std::string> certified;
  for (const auto& facts : live_certificates(site)) certified.insert(holder_name(facts.identity));
  std::vector<Need> needs;
  for (const auto& [id, station] : stations) {
    // A station of the site's that has no certificate had it revoked, and must not get one in passing.
    const Need need{station,
                    site.models.station_from(id, present) == nullptr &&
                        !certified.contains(fmt::format("station-{}", id)),
                    station->is_signed() && !has_fitting_key(site, *station)};
    if (need.certificate || need.key) needs.push_back(need);
  }
  return needs;
}

// Since a model was staged, its stations may have been removed, or have been given MAC keys. Those that the
// site already has in the same way are left alone, so that their state never keeps out a rollback.
std::vector<Need> needs_at_activation(const site::Site& site, const grid::Model& model) {
  const grid::ModelPtr active = active_model(site);
  std::vector<Need> needs = needs_of(site, stations_of(model));
  std::erase_if(needs, [&](const Need& need) {
    const grid::StationIndex index = active->find_station(need.station->id);
    return index >= 0 && active->stations[index].signing == need.station->signing;
  });
  return needs;
}

// Commands that follow an edit within its notice share its slot. Each still counts as a step of its own,
// unlike a waiting model that was replaced before its time.
std::vector<site::ActivateModel> activations_in_turn(const site::Site& site) {
  std::map<Slot, std::vector<site::ActivateModel>> at_edits;
  for (const site::ChangePtr& change : site.history->changes) {
    if (site.history->void_changes.contains(change->id)) continue;
    bool stages = false;
    std::optional<site::ActivateModel> own;
    for (const site::Action& action : change->actions) {
      stages |= std::holds_alternative<site::StageModel>(action);
      const auto* activation = std::get_if<site::ActivateModel>(&action);
      if (activation != nullptr && (!own || activation->from_slot == own->from_slot)) own = *activation;
    }
    if (own && (stages || at_edits.contains(own->from_slot))) at_edits[own->from_slot].push_back(*own);
  }
  std::vector<site::ActivateModel> activations;
  for (const site::ActivateModel& last : site.history->models->activations_from(0)) {
    std::ranges::copy(at_edits[last.from_slot], std::back_inserter(activations));
    activations.push_back(last);
  }
  return activations;
}

// Such a device may have been pointed at them, and can neither be told nor resend. Others are dialled, or
// go on to the next on their list.
void require_no_listeners_undone(const grid::Model& then, const grid::Model& now, const grid::Model& model) {
  const auto lists = [](const grid::Model& one, StationId id, const std::string& name) {
    const grid::StationIndex index = one.find_station(id);
    return index >= 0 && std::ranges::count(one.stations[index].concentrators, name) > 0;
  };
  for (const grid::Station& station : model.stations) {
    const grid::StationIndex index = now.find_station(station.id);
    if (index < 0 || !station.address.starts_with("push://")) continue;
    for (const std::string& name : now.stations[index].concentrators) {
      if (lists(then, station.id, name) || lists(model, station.id, name)) continue;
      throw Error(
          "nothing was changed: {} was put on the list of station {} since that model was staged, and it "
          "would undo that. Export the active model, make the edits there, and stage that",
          name, station.id);
    }
  }
}

// A waiting model is cancelled by activating the one before it for the same time. Returns those times, from
// the slot until the next real change of model.
std::vector<Slot> cancellations_after(const site::Site& site, Slot slot) {
  std::set<Slot> taken;
  std::map<Slot, bool> is_cancelled;
  std::map<Slot, Digest> timetable{{0, site.history->models->staged().front().hash}};  // As it then stood.
  for (const site::ChangePtr& change : site.history->changes) {
    if (site.history->void_changes.contains(change->id)) continue;
    bool stages = false;
    for (const site::Action& action : change->actions) {
      stages |= std::holds_alternative<site::StageModel>(action);
      const auto* activation = std::get_if<site::ActivateModel>(&action);
      if (activation == nullptr) continue;
      const auto entry = timetable.insert_or_assign(activation->from_slot, activation->hash).first;
      if (!stages && !taken.insert(entry->first).second && entry != timetable.begin())
        is_cancelled[entry->first] = std::prev(entry)->second == entry->second;
    }
  }
  const std::vector<site::ActivateModel> activations = site.history->models->activations_from(slot);
  std::vector<Slot> slots;
  for (const site::ActivateModel& waiting : std::span(activations).subspan(1)) {
    if (waiting.hash != activations.front().hash || !is_cancelled[waiting.from_slot]) break;
    slots.push_back(waiting.from_slot);
  }
  return slots;
}

bool has_been_active(const site::Site& site, const Digest& hash) {
  return std::ranges::any_of(activations_in_turn(site), [&](const auto& activation) {
    return activation.hash == hash && activation.from_slot <= soon(site);
  });
}

// A model that is neither active nor waiting isn't edited along with the others, so it would undo a later
// `station add` or `remove`, or a change of the concentrators.
void require_no_stations_undone(const site::Site& site, const grid::Model& model, Slot from_slot) {
  const site::ModelHistory& models = *site.history->models;
  site::ActivateModel latest{0, models.staged().front().hash};
  Digest staged_against = latest.hash;
  bool is_edited_since = false;
  std::set<std::string> removed_since;
  std::map<Slot, Digest> whole_since;
  const auto count_from = [&](const Digest& hash) {
    whole_since.clear();
    staged_against = hash;
    is_edited_since = false;
    removed_since.clear();
  };
  for (const site::ChangePtr& change : site.history->changes) {
    if (site.history->void_changes.contains(change->id)) continue;
    const bool stages = std::ranges::any_of(
        change->actions, [](const auto& action) { return std::holds_alternative<site::StageModel>(action); });
    for (const site::Action& action : change->actions) {
      if (const auto* stage = std::get_if<site::StageModel>(&action);
          stage != nullptr && stage->hash == model.hash) {
        count_from(latest.hash);
      } else if (const auto* activation = std::get_if<site::ActivateModel>(&action)) {
        // What whole models changed before the first edit is no edit.
        if (stages && !std::exchange(is_edited_since, true)) {
          const auto later = whole_since.upper_bound(activation->from_slot);
          if (later != whole_since.begin()) staged_against = std::prev(later)->second;
        }
        if (!stages) whole_since[activation->from_slot] = activation->hash;
        if (activation->from_slot >= latest.from_slot && activation->from_slot <= from_slot)
          latest = *activation;
        if (activation->hash == model.hash && activation->from_slot <= soon(site)) count_from(model.hash);
      } else if (const auto* revocation = std::get_if<site::RevokeCertificate>(&action);
                 revocation != nullptr && stages) {
        removed_since.insert(holder_name(revocation->holder));
      }
    }
  }
  if (!is_edited_since) return;
  const grid::ModelPtr then = models.staged_model(staged_against), now = models.staged_model(latest.hash);
  for (const grid::Model* either : {then.get(), now.get()}) {
    for (const grid::Station& station : either->stations) {
      const auto is_in = [&](const grid::Model& one) { return one.find_station(station.id) >= 0; };
      const bool is_exchanged =
          is_in(*then) && is_in(*now) && removed_since.contains(fmt::format("station-{}", station.id));
      if (!is_exchanged && (is_in(*then) == is_in(*now) || is_in(model) == is_in(*now))) continue;
      throw Error(
          "nothing was changed: station {} was {} since that model was staged, and it would undo that. "
          "Export the "
          "active model, make the edits there, and stage that",
          station.id, is_in(*now) ? "added" : "removed");
    }
  }
  require_no_listeners_undone(*then, *now, model);
}

void commit_with_credentials(changes::Desk& desk, changes::Draft draft, const std::vector<Need>& needs) {
  const site::SitePtr site = desk.site();
  std::vector<Applicant> applicants;
  for (const auto& [station, certificate, key] : needs) {
    if (certificate) applicants.push_back(applicant_for(station->id));
    if (key) next_key_into(draft, *site, *station);
  }
  issue_into(draft, *site, applicants);
  require_newest_secret_at_nodes(desk, draft);
  desk.commit(draft);
  refresh_bundles(*desk.site());
}

bool needs_second_release(const grid::Model& model) {
  return !model.limits.empty() || model.cells.count() > 1;
}

void require_stageable(const site::Site& site, const grid::Model& model) {
  if (needs_second_release(model) && !site.allows(site::Release::v0_2))
    throw Error("nodes of release 0.1 can't read a model with limits.csv or cells; finish the upgrade first");
  if (grid::needs_format_3(model.network) && !site.allows(site::Release::v0_4)) {
    throw Error(
        "nodes of release 0.3 can't use a model with ranges of taps or shunts, or with confirmed zero "
        "injections; finish the upgrade first");
  }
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

// Release 0.1's subscribers and simulator stop at a model that they can't read, but pass over a change with
// an action that they don't know. This one changes nothing, since only an upgraded site takes such a model.
void hide_from_first_release(changes::Draft& draft, const grid::Model& model) {
  if (!needs_second_release(model)) return;
  draft.actions.emplace_back(site::FinishUpgrade{"0.2.x"});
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
  grid::Model model = site::read_model_files(folder);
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

void stage_model(changes::Desk& desk, const grid::Model& model, const std::string& name,
                 const std::string& note) {
  require_stageable(*desk.site(), model);
  const Bytes packed = site::pack_model(model);
  changes::Draft draft{{site::StageModel{name, model.hash, packed}}, note};
  hide_from_first_release(draft, model);
  commit_with_credentials(desk, std::move(draft), needs_of(*desk.site(), stations_of(model)));
}

Slot edit_models(changes::Desk& desk, const ModelEdit& edit, changes::Draft draft) {
  const site::SitePtr site = desk.site();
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
  // Only now, as the edits may have taken a while.
  const Slot from_slot = std::max(present, site->settings.rate.at_or_after(wall_clock() + edit.notice));
  for (std::size_t i = 0; i < models.size(); ++i) {
    const std::string name = fmt::format("{}-{}{}", edit.purpose, site->history->next_sequence(),
                                         i == 0 ? "" : fmt::format("-{}", i + 1));
    draft.actions.emplace_back(site::StageModel{name, models[i]->hash, packed[i]});
    draft.actions.emplace_back(
        site::ActivateModel{std::max(activations[i].from_slot, from_slot), models[i]->hash});
    hide_from_first_release(draft, *models[i]);
    for (const grid::Station& station : models[i]->stations) {
      if (site->models.station_from(station.id, present) == nullptr) newcomers.emplace(station.id, &station);
    }
  }
  commit_with_credentials(desk, std::move(draft), needs_of(*site, newcomers));
  return from_slot;
}

Slot activate_model(changes::Desk& desk, const Digest& hash, std::optional<Instant> at,
                    const std::string& note, bool is_rollback) {
  const site::SitePtr site = desk.site();
  const grid::ModelPtr model = site->history->models->staged_model(hash);
  // To undo the last change is just what a rollback asks for.
  if (!is_rollback || !has_been_active(*site, hash))
    require_no_stations_undone(*site, *model, at ? site->settings.rate.at_or_after(*at) : soon(*site));
  std::vector<Need> needs = needs_at_activation(*site, *model);
  if (desk.identity().role != Role::administrator ||
      !std::filesystem::exists(site->folder / site::authority_key_name)) {
    // A plain device shows no credential.
    std::erase_if(needs, [](const Need& need) { return !need.key && !need.station->address.empty(); });
    if (!needs.empty()) {
      throw Error(
          "nothing was changed: {} of that model's stations, {} among them, need new credentials, as after a "
          "removal or a `key rotate`. An administrator must run this in the folder that `meridian init` made",
          needs.size(), needs.front().station->id);
    }
  }
  const Slot from_slot = at ? site->settings.rate.at_or_after(*at) : soon(*site);
  changes::Draft draft{{site::ActivateModel{from_slot, hash}}, note};
  for (const Slot slot : cancellations_after(*site, from_slot))
    draft.actions.emplace_back(site::ActivateModel{slot, hash});
  commit_with_credentials(desk, std::move(draft), needs);
  if (!needs.empty()) {
    fmt::print(
        stderr,
        "Note: {} stations, {} among them, have new credentials: copy their bundles over. A removed one has "
        "left any bundle that it shared, so make that again with `meridian bundle --stations`.\n",
        needs.size(), needs.front().station->id);
  }
  return from_slot;
}

Digest previous_model(const site::Site& site, std::optional<Instant> at) {
  const Slot slot = at ? site.settings.rate.at_or_after(*at) : soon(site);
  const site::ModelHistory& history = *site.history->models;
  const Digest in_force = history.activations_from(slot).front().hash;
  const std::vector<site::ActivateModel> activations = activations_in_turn(site);
  for (auto earlier = activations.rbegin(); earlier != activations.rend(); ++earlier) {
    if (earlier->from_slot <= slot && earlier->hash != in_force) return earlier->hash;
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
  // Models that wait take the active one's cut, so that no bus changes cells when they come.
  std::optional<grid::Network> cut;
  const auto apply = [&](grid::Model& model) {
    if (cut) return grid::inherit_cells(model.network, *cut);
    cells::cut_into_cells(model.network, site->cell_count());
    cut = model.network;
  };
  // A new cell's replicas start once they know of the model, and concentrators must then link to them.
  return edit_models(desk, {.purpose = "recut", .apply = apply, .notice = site::own_notice_max},
                     {.note = note});
}

Slot add_stations(changes::Desk& desk, const grid::TableFiles& tables, const std::string& note) {
  bool is_active = true;
  const auto apply = [&](grid::Model& model) {
    const grid::Model added = grid::read_model(model.network, tables);
    std::vector<std::pair<const grid::Model*, grid::StationIndex>> chosen;
    chosen.reserve(model.stations.size() + added.stations.size());
    for (grid::StationIndex i = 0; i < std::ssize(model.stations); ++i) chosen.emplace_back(&model, i);
    for (grid::StationIndex i = 0; i < std::ssize(added.stations); ++i) {
      // A waiting model that has the station already keeps its own rows.
      if (is_active || model.find_station(added.stations[i].id) < 0) chosen.emplace_back(&added, i);
    }
    model = gather_stations(model, chosen);
    is_active = false;
  };
  return edit_models(desk, {"add-stations", apply}, {.note = note});
}

Slot remove_stations(changes::Desk& desk, const std::vector<StationId>& stations, const std::string& note) {
  const site::SitePtr site = desk.site();
  const std::set<StationId> leaving(stations.begin(), stations.end());
  const ModelEdit edit{"remove-stations", [&](grid::Model& model) {
                         std::vector<std::pair<const grid::Model*, grid::StationIndex>> chosen;
                         for (grid::StationIndex i = 0; i < std::ssize(model.stations); ++i) {
                           if (!leaving.contains(model.stations[i].id)) chosen.emplace_back(&model, i);
                         }
                         model = gather_stations(model, chosen);
                       }};
  changes::Draft draft{.note = note};
  for (const StationId id : leaving) {
    if (site->models.station_from(id, soon(*site)) == nullptr) throw Error("the model has no station {}", id);
    for (const site::StationKey& key :
         std::ranges::equal_range(site->station_keys, id, {}, &site::StationKey::station)) {
      draft.actions.emplace_back(site::EndStationKey{id, key.key_id, soon(*site, edit.notice)});
    }
    std::ranges::move(revocations_for(*site, fmt::format("station-{}", id)),
                      std::back_inserter(draft.actions));
  }
  return edit_models(desk, edit, std::move(draft));
}

}  // namespace meridian::operations
