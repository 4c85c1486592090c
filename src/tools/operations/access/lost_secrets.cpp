#include "operations/access/lost_secrets.hpp"

#include <algorithm>

#include "operations/access/access.hpp"
#include "operations/access/authority.hpp"
#include "site/history/history.hpp"
#include "site/secrets.hpp"

namespace meridian::operations {

namespace {

// A file that is damaged is as good as lost, and so is a missing one that bundles need.
bool is_lost(const std::filesystem::path& file, bool is_needed, const std::function<bool()>& has_been_ended) {
  try {
    return std::filesystem::exists(file) ? has_been_ended() : is_needed;
  } catch (const Error&) {
    return true;
  }
}

// A command may have put a change's keys in place, having reached the one node that had it, before it was
// overruled.
bool is_void_key(const site::Site& site, StationId station) {
  if (site.history->overruled.empty()) return false;
  const site::StationKey held = site::public_part(station, site::station_secret(site, station));
  return std::ranges::none_of(
      std::ranges::equal_range(site.station_keys, station, {}, &site::StationKey::station),
      [&](const site::StationKey& key) {
        return key.key_id == held.key_id && key.public_key == held.public_key;
      });
}

}  // namespace

NeededSecrets find_needed_secrets(const site::Site& site) {
  NeededSecrets needed;
  for (const site::NodeSpec& node : site.nodes) needed.holders.insert(node.name);
  for (const site::ModelVersion& version : site.models.from(site::slot_for_commands(site, wall_clock()))) {
    for (const grid::Station& station : version.model->stations) {
      needed.holders.insert(fmt::format("station-{}", station.id));
      if (station.is_signed()) needed.signers.insert(station.id);
    }
  }
  return needed;
}

std::size_t mac_generations_in_use(const site::Site& site) {
  std::size_t count = 1;
  for (const site::ChangePtr& change : site.history->changes) {
    for (const site::Action& action : change->actions) {
      if (const auto* renewal = std::get_if<site::NoteMacSecret>(&action))
        count = std::max<std::size_t>(count, renewal->generation + 1);
    }
  }
  return count;
}

LostSecrets find_lost_secrets(const site::Site& site) {
  LostSecrets lost;
  const auto [needed, signers] = find_needed_secrets(site);
  // Only what was issued after the site was made can be missing from a backup.
  std::set<std::string> renewed;
  for (const site::NoteCertificate& noted : site.history->certificates) {
    if (!site::is_revoked(site, noted.holder.serial)) renewed.insert(holder_name(noted.holder));
  }
  for (const std::string& holder : renewed) {
    const std::filesystem::path file = site.credential_of(holder).holder_file;
    if (is_lost(file, needed.contains(holder),
                [&] { return site::is_revoked(site, load_holder(file).facts().identity.serial); }))
      lost.holders.push_back(holder);
  }
  const auto has_end = [](const site::StationKey& key) {
    return key.until_slot != site::StationKey{}.until_slot;
  };
  for (const site::StationKey& key : site.station_keys) {
    const auto keys =
        std::ranges::equal_range(site.station_keys, key.station, {}, &site::StationKey::station);
    if (has_end(keys.back()) || (!lost.stations.empty() && lost.stations.back() == key.station)) continue;
    const bool is_later =
        key.key_id > 1 || !std::ranges::binary_search(site.history->origin->station_keys, key.station, {},
                                                      &site::StationKey::station);
    if (is_lost(site::station_secret_file(site.folder, key.station),
                is_later && signers.contains(key.station), [&] {
                  return (has_end(key) && site::station_secret(site, key.station).key_id == key.key_id) ||
                         is_void_key(site, key.station);
                }))
      lost.stations.push_back(key.station);
  }
  return lost;
}

site::Fault fault_in_mac_secret(const site::Site& site) {
  const std::optional<site::MacSecrets> held = site::estimators_secret(site);
  if (!held || held->generations.size() >= mac_generations_in_use(site)) return {};
  return fmt::format("{} is older than the keys in use: copy it back from an estimator's machine",
                     site::mac_secrets_file(site.folder, Role::estimator).string());
}

site::Fault fault_in_secrets(const site::Site& site) {
  if (site::Fault fault = fault_in_authorities(site)) return fault;
  if (site::Fault fault = fault_in_mac_secret(site)) return fault;
  const auto [holders, stations] = find_lost_secrets(site);
  if (holders.empty() && stations.empty()) return {};
  const std::string first = holders.empty() ? fmt::format("station-{}", stations.front()) : holders.front();
  return fmt::format(
      "{} certificates and {} stations' keys in this folder are missing, or have been replaced and ended "
      "since, as in a backup. "
      "`meridian credential renew {} {}` issues them all anew",
      holders.size(), stations.size(), site.folder.string(), first);
}

}  // namespace meridian::operations
