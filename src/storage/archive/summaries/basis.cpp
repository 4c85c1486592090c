#include "archive/summaries/basis.hpp"

#include <numeric>

#include "site/history/history.hpp"
#include "site/history/model_history.hpp"

namespace meridian::archive {

std::map<Slot, Digest> models_of(const site::Site& site) {
  std::map<Slot, Digest> models{{0, {}}};
  if (site.history) {
    for (const site::ActivateModel& activation : site.history->models->activations_from(0))
      models[activation.from_slot] = activation.hash;
  } else {
    for (const site::ModelVersion& version : site.models) models[version.from_slot] = version.model->wiring;
  }
  return models;
}

Basis::Basis(const site::Site& site) {
  for (const auto& [slot, model] : models_of(site)) readings_[slot] += print_of(slot, model);
  for (const site::StationKey& key : site.station_keys) {
    const std::uint64_t print = print_of(key.station, key.key_id, key.public_key);
    refusals_[key.from_slot] += print;
    readings_[key.until_slot] += print;
  }
  readings_[0] += print_of(site.settings.wait);
  readings_[site::first_slot_under(site, site::Release::v0_4)] -= print_of(site.settings.wait);
  for (Steps* steps : {&readings_, &refusals_}) {
    std::uint64_t sum = 0;
    for (auto& [slot, print] : *steps) print = sum += print;
  }
  const std::vector<NodeId> banned = site::banned_nodes(site);
  std::set<NodeId> nodes(banned.begin(), banned.end());
  for (const NodeId node : site.nodes_with(Role::concentrator)) nodes.insert(node);
  if (site.history) {
    for (const auto& [node, name] : site.history->removed_nodes) nodes.insert(node);
  }
  for (const NodeId node : nodes)
    (std::ranges::count(banned, node) > 0 ? banned_ : trusted_).push_back(print_of(std::string("ban"), node));
}

std::uint64_t Basis::of_bans() const {
  return std::accumulate(banned_.begin(), banned_.end(), std::uint64_t{0});
}

std::uint64_t Basis::print_in(const Steps& steps, SlotRange range) {
  auto step = std::prev(steps.upper_bound(std::max<Slot>(range.from, 0)));
  std::uint64_t print = step->second;
  for (++step; step != steps.end() && step->first < range.until; ++step)
    print += print_of(step->first, step->second);
  return print;
}

}  // namespace meridian::archive
