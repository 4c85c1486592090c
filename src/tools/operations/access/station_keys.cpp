#include "operations/access/station_keys.hpp"

#include <algorithm>
#include <thread>

#include "archive/reader/frame_checker.hpp"
#include "archive/reader/reader.hpp"
#include "operations/access/access.hpp"
#include "operations/access/bundles.hpp"
#include "operations/access/lost_secrets.hpp"
#include "site/folder.hpp"

namespace meridian::operations {
namespace {

constexpr Duration evidence_span = 1s;
// Nobody tells them of a new key. They ask a second after their last answer, which may take one too.
constexpr Duration notice_for_forwarders = 3s;

auto keys_of(const site::Site& site, StationId station) {
  return std::ranges::equal_range(site.station_keys, station, {}, &site::StationKey::station);
}

// As a model of today or one to come has it, or else by the kind of its newest key.
grid::Station signer_of(const site::Site& site, StationId id) {
  const grid::Station* station = site.models.station_from(id, site.slot_at(wall_clock()));
  if (station != nullptr && station->is_signed()) return *station;
  return {
      .id = id,
      .signing = keys_of(site, id).back().public_key.empty() ? grid::Signing::mac : grid::Signing::ed25519};
}

// Today or in a model to come.
std::map<StationId, grid::Station> signed_stations(const site::Site& site) {
  std::map<StationId, grid::Station> by_id;
  for (const site::ModelVersion& version : site.models.from(site::slot_for_commands(site, wall_clock()))) {
    for (const grid::Station& station : version.model->stations) {
      if (station.is_signed()) by_id[station.id] = station;
    }
  }
  return by_id;
}

// Those too that only a staged or former model has, since an activation would put their keys to work.
std::vector<grid::Station> key_holders(const site::Site& site, const std::vector<StationId>& ids) {
  std::map<StationId, grid::Station> by_id = signed_stations(site);
  for (const site::StationKey& key : site.station_keys) {
    if (key.until_slot == site::StationKey{}.until_slot && !by_id.contains(key.station))
      by_id[key.station] = signer_of(site, key.station);
  }
  for (const StationId id : ids) {
    if (!by_id.contains(id)) throw Error("the model has no signed station {}", id);
  }
  std::vector<grid::Station> stations;
  for (const auto& [id, station] : by_id) {
    if (ids.empty() || std::ranges::count(ids, id) > 0) stations.push_back(station);
  }
  if (stations.empty()) throw Error("the model has no signed station");
  return stations;
}

// Silence proves nothing: a station that is cut off may be spooling frames under its old key.
std::set<StationId> seen_with_newest_key(archive::ArchiveReader& reader,
                                         const std::vector<StationId>& stations) {
  const site::Site& site = *reader.site();
  const Instant until = wall_clock() - site.settings.deadline;
  const archive::SlotRange range = archive::slots_between(site.settings.rate, until - evidence_span, until);
  archive::FrameChecker checker(reader.site(), archive::Proofs::all);
  const grid::ModelPtr model = site.model_at(range.until);
  std::set<StationId> seen;
  reader.read_frames(range, stations, [&](std::span<const archive::Block> blocks) {
    for (const archive::Block& block : blocks) {
      const std::size_t end = block.lower_bound(range.until);
      if (end == block.lower_bound(range.from)) continue;
      const auto station = static_cast<StationId>(block.key().stream);
      std::size_t index = block.lower_bound(block.slot_at(end - 1));
      for (const archive::CheckedFrame& frame : checker.check_slot(block, index, model)) {
        if (frame.judgement != archive::Judgement::verified) continue;
        if (Reader(frame.item.proof).read<std::uint16_t>() == keys_of(site, station).back().key_id)
          seen.insert(station);
      }
    }
  });
  return seen;
}

// Waits a while for the stations to take up their new keys, and returns those that haven't.
std::vector<StationId> wait_for_new_keys(const site::SitePtr& site, std::vector<StationId> stations,
                                         Duration patience) {
  archive::ArchiveReader reader(site, archive::dial_with(site, site::user_credential(*site)));
  const auto limit = std::chrono::steady_clock::now() + patience;
  while (!stations.empty() && std::chrono::steady_clock::now() < limit) {
    std::this_thread::sleep_for(evidence_span);
    const std::set<StationId> seen = seen_with_newest_key(reader, stations);
    std::erase_if(stations, [&](StationId station) { return seen.contains(station); });
  }
  return stations;
}

// Only the folder that makes keys can tell.
void require_newest_key_kept(const site::Site& site, StationId station) {
  if (!std::filesystem::exists(site.folder / site::authority_key_name)) return;
  const site::StationKey held = site::public_part(station, site::station_secret(site, station));
  const site::StationKey& newest = keys_of(site, station).back();
  if (held.key_id == newest.key_id && held.public_key == newest.public_key) return;
  throw Error(
      "nothing was changed: {} isn't the station's newest key, so it might be left with none: run `meridian "
      "key rotate` first",
      site::station_secret_file(site.folder, station).string());
}

// The lost site may have used the next numbers after its backup, and so may an earlier restore of that
// backup. A frame under such a key must not pass for a forgery under a new one. The gap is small, as the high
// byte of a MAC key's number is taken. Each new MAC secret begins its numbers anew, and so needs a gap too.
int key_ids_to_skip(const site::Site& site, StationId station, int next_id) {
  constexpr int skipped_least = 16;
  constexpr int skipped_spread = 32;
  const std::optional<Instant> restored = site::restored_at(site);
  const auto is_its_key = [&](const site::Action& action) {
    const auto* addition = std::get_if<site::AddStationKey>(&action);
    return addition != nullptr && addition->key.station == station &&
           site::MacSecrets::generation_of(addition->key.key_id) == site::MacSecrets::generation_of(next_id);
  };
  const auto has_skipped = [&](const site::ChangePtr& change) {
    return change->by.issued >= restored && std::ranges::any_of(change->actions, is_its_key);
  };
  if (!restored || std::ranges::any_of(site.history->changes, has_skipped)) return 0;
  return skipped_least + trust::random_secret().front() % skipped_spread;
}

site::MacSecrets issuers_secrets(const site::Site& site) {
  if (auto secrets = site::estimators_secret(site)) return std::move(*secrets);
  throw Error("{} is missing: keys are made in the folder that `meridian init` made",
              site::mac_secrets_file(site.folder, Role::estimator).string());
}

}  // namespace

grid::Signing kind_of_key(const site::Site& site, const grid::Station& station) {
  const auto wants_ed25519 = [&](const site::ModelVersion& version) {
    const grid::StationIndex index = version.model->find_station(station.id);
    return index >= 0 && version.model->stations[index].signing == grid::Signing::ed25519;
  };
  const auto versions = site.models.from(site::default_effective_slot(site, wall_clock()));
  return std::ranges::any_of(versions, wants_ed25519) ? grid::Signing::ed25519 : station.signing;
}

void next_key_into(changes::Draft& draft, const site::Site& site, const grid::Station& station) {
  const auto keys = keys_of(site, station.id);
  const site::MacSecrets estimators = issuers_secrets(site);
  int key_id = keys.empty() ? 1 : keys.back().key_id + 1;
  const grid::Signing kind = kind_of_key(site, station);
  if (kind == grid::Signing::mac) key_id = std::max(key_id, estimators.first_key_id_of_newest());
  key_id += key_ids_to_skip(site, station.id, key_id);
  if (key_id > 0xFFFF) throw Error("station {} has used all its key ids", station.id);
  const auto secret = site::make_station_secret(station.id, kind, static_cast<std::uint16_t>(key_id),
                                                estimators, trust::random_secret());
  draft.actions.emplace_back(site::AddStationKey{site::public_part(station.id, secret)});
  draft.secrets[site::station_secret_file(site.folder, station.id)] = site::format_station_secret(secret);
}

void replace_key_into(changes::Draft& draft, const site::Site& site, StationId station) {
  next_key_into(draft, site, signer_of(site, station));
}

void replace_lost_keys_into(changes::Draft& draft, const site::Site& site) {
  for (const StationId id : find_lost_secrets(site).stations) replace_key_into(draft, site, id);
}

void require_newest_secret_at_nodes(const changes::ChangeClient& change_client, const changes::Draft& draft) {
  const auto adds_mac_key = [](const site::Action& action) {
    const auto* addition = std::get_if<site::AddStationKey>(&action);
    return addition != nullptr && addition->key.public_key.empty();
  };
  if (std::ranges::none_of(draft.actions, adds_mac_key)) return;
  require_same_at_nodes(change_client, "mac_secret",
                        site::mac_secrets_fingerprint(*change_client.site(), Role::estimator),
                        "another MAC secret");
}

void renew_mac_secret(changes::ChangeClient& change_client, const std::string& note) {
  const site::SitePtr site = change_client.site();
  site::MacSecrets secrets = issuers_secrets(*site);
  // A folder from an old backup lacks generations that are in use, and must not give their numbers again.
  if (const site::Fault fault = fault_in_mac_secret(*site)) throw Error("{}", *fault);
  const std::size_t generation = secrets.generations.size();
  if (generation == site::MacSecrets::generations_max)
    throw Error("a site has at most {} MAC secrets", site::MacSecrets::generations_max);
  secrets.generations.push_back(trust::random_secret());
  change_client.commit({.actions = {site::NoteMacSecret{static_cast<std::uint8_t>(generation)}},
                        .note = note,
                        .secrets = site::format_mac_secrets(site->folder, secrets)});
  refresh_bundles(*change_client.site());
}

std::size_t rotate_keys(changes::ChangeClient& change_client, const std::vector<StationId>& stations,
                        const std::string& note) {
  // A station that signs with a key which an estimator lacks has its frames left out there.
  const auto give_notice = [&] {
    wait_or_warn_until_spread(change_client);
    std::this_thread::sleep_for(notice_for_forwarders);
  };
  changes::Draft draft{.note = note, .before_secrets = give_notice};
  for (const grid::Station& station : key_holders(*change_client.site(), stations))
    next_key_into(draft, *change_client.site(), station);
  require_newest_secret_at_nodes(change_client, draft);
  change_client.commit(draft);
  refresh_bundles(*change_client.site());
  return draft.secrets.size();
}

std::size_t retire_keys(changes::ChangeClient& change_client, const std::vector<StationId>& stations,
                        std::optional<Instant> from, Duration patience, const std::string& note) {
  const site::SitePtr site = change_client.site();
  std::vector<site::EndStationKey> endings;
  std::vector<StationId> affected;
  for (const grid::Station& station : key_holders(*site, stations)) {
    const auto keys = keys_of(*site, station.id);
    for (const site::StationKey& key : keys) {
      const bool open = key.until_slot > site->settings.rate.at_or_after(from.value_or(wall_clock()));
      if (key.key_id == keys.back().key_id || !open) continue;
      endings.push_back({station.id, key.key_id});
      if (affected.empty() || affected.back() != station.id) affected.push_back(station.id);
    }
  }
  if (endings.empty()) return 0;
  for (const StationId station : affected) require_newest_key_kept(*site, station);
  // The others sign nothing, so there is nothing to wait for.
  std::erase_if(affected, [signing = signed_stations(*site)](StationId id) { return !signing.contains(id); });
  const std::vector<StationId> lagging =
      from ? std::vector<StationId>{} : wait_for_new_keys(site, affected, patience);
  std::erase_if(endings, [&](const site::EndStationKey& ending) {
    return std::ranges::count(lagging, ending.station) > 0;
  });
  changes::Draft draft{.note = note};
  const Instant end = from ? *from : cluster_time(change_client);
  for (site::EndStationKey& ending : endings) {
    ending.until_slot = site->settings.rate.at_or_after(end);
    draft.actions.emplace_back(ending);
  }
  if (!endings.empty()) change_client.commit(draft);
  refresh_bundles(*change_client.site());  // The command that rotated them may have been interrupted.
  if (!lagging.empty()) {
    throw Error(
        "ended {} keys, but kept those of {} stations, {} among them, that aren't seen to sign with a new "
        "one: "
        "copy their key files over, or use --from",
        endings.size(), lagging.size(), lagging.front());
  }
  return endings.size();
}

}  // namespace meridian::operations
