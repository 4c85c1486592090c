#include "operations/access/agents_site.hpp"

#include <algorithm>

#include "site/folder.hpp"
#include "site/history/history.hpp"

namespace meridian::operations {
namespace {

// A model needs a bus, and a station a channel. One that has been retired by `slot` keeps its row of `today`,
// and the concentrators turn it away.
grid::ModelPtr model_without_grid(const site::Site& site, const std::vector<StationId>& stations, Slot today,
                                  Slot slot) {
  grid::Model model;
  model.network.buses.push_back({.number = 1, .type = grid::BusType::reference});
  for (const StationId id : std::set(stations.begin(), stations.end())) {
    const grid::Station* then = site.models.station_from(id, slot);
    grid::Station station = *(then != nullptr ? then : site.models.station_from(id, today));
    station.first_channel = static_cast<grid::ChannelIndex>(model.channels.size());
    station.channel_count = 1;
    station.cells.clear();
    model.channels.push_back(
        {.station = static_cast<grid::StationIndex>(model.stations.size()), .name = "unused"});
    model.stations.push_back(std::move(station));
  }
  return grid::seal(std::move(model));
}

// What meridian.toml has no place for: the models to come, and whom to avoid. It is never sent to a node, so
// it needs no signature. A later one overrules any that a copy has left behind, and so has every version.
site::ChangePtr agents_change(const site::Site& site, const std::vector<StationId>& stations, Slot today) {
  std::vector<site::Action> actions;
  std::map<Digest, Bytes> packed;
  for (const site::ModelVersion& version : site.models.from(today)) {
    const grid::ModelPtr model = model_without_grid(site, stations, today, version.from_slot);
    if (const auto [entry, is_new] = packed.try_emplace(model->hash, site::pack_model(*model)); is_new)
      actions.emplace_back(site::StageModel{site::abbreviate(model->hash), model->hash, entry->second});
    actions.emplace_back(site::ActivateModel{version.from_slot, model->hash});
  }
  for (const site::NodeSpec& node : site.nodes) {
    if (node.role != Role::concentrator) continue;
    actions.emplace_back(site::SetBanned{node.name, node.banned});
    actions.emplace_back(site::SetDraining{node.name, node.draining});
  }
  for (const site::ChangePtr& change : site.history->changes) {
    for (const site::Action& action : change->actions) {
      const auto* revocation = std::get_if<site::RevokeCertificate>(&action);
      if (revocation == nullptr) continue;
      // An agent lets go of frames on the stores' signatures.
      if (revocation->holder.role == Role::concentrator || revocation->holder.role == Role::store)
        actions.push_back(action);
    }
  }
  site::Authorship by{.sequence = site.history->next_sequence()};
  if (site.history->epoch) {  // Those that the lost site left may revoke what is now in force.
    by.signer.role = Role::administrator;
    actions.push_back(site.history->epoch->actions.front());
  }
  return site::make_change(by, actions, nullptr);
}

}  // namespace

void write_agents_site(const site::Site& site, const std::vector<StationId>& stations,
                       const std::filesystem::path& folder) {
  const Slot today = site.slot_at(wall_clock());
  site::Site part{.folder = folder,
                  .trial = site.trial,
                  .settings = site.settings,
                  .release = site::Release::v0_5,
                  .shards = site.shards,
                  .models = {{0, model_without_grid(site, stations, today, today)}}};
  for (const site::NodeSpec& node : site.nodes) {
    if (node.cell != 1) continue;
    // An agent needs only the addresses, and one cell makes a valid layout.
    part.nodes.push_back({node.id, node.name, node.role, node.machine, node.zone, node.host, node.link_port,
                          node.http_port, node.c37118_port});
  }
  std::ranges::copy_if(
      site.station_keys, std::back_inserter(part.station_keys),
      [&](const site::StationKey& key) { return std::ranges::count(stations, key.station) > 0; });
  std::filesystem::create_directories(folder);
  site::write_site(part);
  site::write_change(*open_disk(folder / site::changes_name), *agents_change(site, stations, today));
}

}  // namespace meridian::operations
