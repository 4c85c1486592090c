#include "operations/models/prepare_readers.hpp"

#include <list>
#include <thread>

#include "devices/address.hpp"
#include "node/session.hpp"
#include "operations/models/model_changes.hpp"
#include "wire/model_preparation.hpp"

namespace meridian::operations {
namespace {

std::set<std::string> new_readers_in(const grid::Model& model, const site::Site& site) {
  const grid::ModelPtr active = site.model_at(site::slot_for_commands(site, wall_clock()));
  const grid::Model& today = *active;
  std::set<std::string> names;
  const auto path_of = [](const grid::Station& one) {
    return std::tie(one.address, one.concentrators, one.paths);
  };
  for (const grid::Station& station : model.stations) {
    const grid::StationIndex index = today.find_station(station.id);
    if ((index < 0 || path_of(today.stations[index]) != path_of(station)) &&
        devices::publisher_at(station.address))
      names.insert(station.concentrators.begin(), station.concentrators.end());
  }
  return names;
}

bool is_done(node::Session& session, const std::string& name) {
  try {
    session.send(wire::PrepareModel{name});
    return decode<wire::ModelPrepared>(session.receive()).is_done;
  } catch (const Error&) {
    return true;  // One that is down mustn't keep a model out.
  }
}

}  // namespace

bool must_prepare_readers(const site::Site& site, const grid::Model& model, Slot from_slot) {
  const Duration notice = site.settings.rate.time_of(from_slot) - wall_clock();
  return notice > 0s && notice < wire::PrepareModel::patience && !new_readers_in(model, site).empty();
}

void prepare_readers(const changes::ChangeClient& change_client, const grid::Model& model, Slot from_slot) {
  const site::Site& site = *change_client.site();
  std::list<node::Session> sessions;
  for (const std::string& name : new_readers_in(model, site)) {
    if (const site::NodeSpec* node = site.find_node(name))
      sessions.emplace_back(site, *node, change_client.tls());
  }
  Duration patience = wire::PrepareModel::patience;
  // A model that is scheduled must still come after this one, or be overruled by it.
  const Slot before = std::max(from_slot - 1, site::slot_for_commands(site, wall_clock()));
  if (const auto coming = site.history->models->activations_from(before); coming.size() > 1) {
    patience = std::min(
        patience, site.settings.rate.time_of(coming[1].from_slot) - site::own_notice_max - wall_clock());
  }
  const std::string staged_as = find_staged(site, to_hex(model.hash)).name;
  const auto end = std::chrono::steady_clock::now() + patience;
  while (!sessions.empty()) {
    sessions.remove_if([&](node::Session& session) {
      return std::chrono::steady_clock::now() > end || is_done(session, staged_as);
    });
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace meridian::operations
