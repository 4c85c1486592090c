#pragma once

// A new model is read from files, compared, staged on every node, and activated at a timestamp.
// Every function throws Error.

#include "grid/model_tables.hpp"
#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// The model in force at a slot, or at present, as it was staged: without the operators' switches and taps.
grid::ModelPtr staged_at(const site::Site& site, Slot slot);
grid::ModelPtr active_model(const site::Site& site);

// By name, or by the start of its hash.
site::StageModel find_staged(const site::Site& site, const std::string& name);

// From a folder as `meridian model export` writes it. Stations that name no concentrators keep their own, or
// get some.
grid::ModelPtr read_candidate(const site::Site& site, const std::filesystem::path& folder);

// Also makes credentials and keys for stations that lack them.
void stage_model(changes::ChangeClient& change_client, const grid::Model& model, const std::string& name,
                 const std::string& note);

// A model is megabytes, and has to reach every estimator before that can prepare.
constexpr Duration staging_notice = 5s;

struct ModelEdit {
  std::string purpose;  // The new models are named for it: "add-stations-17".
  std::function<void(grid::Model&)> apply;
  const site::Site* roster = nullptr;  // That the results must fit, if not the client's.
  Duration notice = staging_notice;
  bool force = false;  // It then waits for no STTP publisher to answer its new readers.
};

// Edits the active model and each that waits for its time, all in one change, so that nothing scheduled comes
// early and none of it undoes the edit. `draft` may bring other actions along. Returns the slot from which
// the edit holds.
Slot edit_models(changes::ChangeClient& change_client, const ModelEdit& edit, changes::Draft draft);

// Without a time, in a few seconds. Models that wait for a later time still follow. Stations that come back
// with it, or lack the kind of key that it asks for, get new credentials. `force` is as in an edit.
Slot activate_model(changes::ChangeClient& change_client, const Digest& hash, std::optional<Instant> at,
                    const std::string& note, bool force);

// Undoes the activation or edit that brought `model`, or else the latest by that time, also in the models
// that wait. It tells what it has undone.
Slot roll_back(changes::ChangeClient& change_client, const std::optional<Digest>& model,
               std::optional<Instant> at, const std::string& note, const Progress& tell, bool force);

// A line for each change of model after that slot.
std::vector<std::string> describe_waiting_models(const site::Site& site, Slot after);

// Cuts the grid anew, into as many cells as the site has estimators for.
Slot recut(changes::ChangeClient& change_client, const std::string& note);

// They get new credentials, even if their numbers have had some.
Slot add_stations(changes::ChangeClient& change_client, const grid::TableFiles& tables,
                  const std::string& note);

// Their certificates are revoked and their keys ended.
Slot remove_stations(changes::ChangeClient& change_client, const std::vector<StationId>& stations,
                     const std::string& note);

}  // namespace meridian::operations
