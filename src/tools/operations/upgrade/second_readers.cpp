#include "operations/upgrade/second_readers.hpp"

#include "operations/models/model_changes.hpp"

namespace meridian::operations {
namespace {

constexpr const char* second_paths_purpose = "second-readers-for-upgrade";

}  // namespace

std::pair<std::set<StationId>, Instant> give_second_paths(changes::ChangeClient& change_client,
                                                          const std::set<StationId>& stations) {
  const site::SitePtr site = change_client.site();
  const auto can_have_two = [&](const grid::Station& station) {
    return stations.contains(station.id) && station.paths == 1 && station.concentrators.size() > 1 &&
           !station.address.empty() && !station.address.starts_with("push:");
  };
  std::set<StationId> given;
  for (const grid::ModelPtr model = active_model(*site); const grid::Station& station : model->stations) {
    if (can_have_two(station)) given.insert(station.id);
  }
  if (given.empty()) return {};
  const auto apply = [&](grid::Model& model) {
    for (grid::Station& station : model.stations) station.paths = can_have_two(station) ? 2 : station.paths;
  };
  return {given, site->settings.rate.time_of(edit_models(change_client, {second_paths_purpose, apply}, {}))};
}

void take_back_second_paths(changes::ChangeClient& change_client, const Progress& progress) {
  const site::SitePtr site = change_client.site();
  // The edit, or its undoing, may hold only from a moment that is still ahead.
  const Digest model =
      site->history->models->activations_from(site->slot_at(wall_clock() + staging_notice)).front().hash;
  const auto is_the_edits = [&](const site::StageModel& staged) {
    return staged.hash == model && staged.name.starts_with(second_paths_purpose);
  };
  if (std::ranges::none_of(site->history->models->staged(), is_the_edits)) return;
  roll_back(change_client, model, std::nullopt, "", [](const std::string&) {}, true);
  progress("the stations that had one path go back to that");
}

}  // namespace meridian::operations
