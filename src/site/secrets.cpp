#include "site/secrets.hpp"

#include <sstream>

#include "base/disk.hpp"
#include "trust/hex.hpp"

namespace meridian::site {
namespace {

namespace fs = std::filesystem;

// A key file is one line: this tag, the key's kind, its id, and the secret in hexadecimal.
constexpr std::string_view key_file_tag = "meridian-key-1";

void write_key_file(const fs::path& file, const StationSecret& key) {
  const char* kind = key.signing == grid::Signing::mac ? "mac" : "ed25519";
  write_secret(file, fmt::format("{} {} {} {}\n", key_file_tag, kind, key.key_id, to_hex(key.secret)));
}

StationSecret read_key_file(const fs::path& file) {
  std::istringstream line(read_file(file));
  std::string tag;
  std::string kind;
  std::string hex;
  std::uint16_t key_id = 0;
  line >> tag >> kind >> key_id >> hex;
  const auto secret = trust::parse_key(hex);
  if (tag != key_file_tag || !secret || (kind != "mac" && kind != "ed25519")) {
    throw Error("{}:1: not a Meridian key file", file.string());
  }
  return {kind == "mac" ? grid::Signing::mac : grid::Signing::ed25519, key_id, *secret};
}

}  // namespace

void write_secret(const fs::path& file, std::string_view content) {
  const fs::path draft = file.string() + ".draft";
  write_file(draft, content, true);
  if (!fs::exists(file)) return fs::rename(draft, file);
  const auto folder = open_disk(fs::absolute(file).parent_path());
  folder->open(draft.filename())->sync();
  folder->rename(draft.filename(), file.filename());
  folder->sync_names();
}

fs::path station_secret_file(const fs::path& folder, StationId station) {
  return folder / "credentials" / fmt::format("station-{}.key", station);
}

fs::path estimators_secret_file(const fs::path& folder) { return folder / "credentials" / "estimators.key"; }

StationSecret station_secret(const Site& site, StationId station) {
  if (!site.secrets) return read_key_file(station_secret_file(site.folder, station));
  const auto found = site.secrets->stations.find(station);
  if (found == site.secrets->stations.end()) throw Error("station {} has no key", station);
  return found->second;
}

std::optional<trust::Secret> estimators_secret(const Site& site) {
  if (site.secrets) return site.secrets->estimators;
  const fs::path file = estimators_secret_file(site.folder);
  if (!fs::exists(file)) return std::nullopt;
  return read_key_file(file).secret;
}

StationKey public_part(StationId station, const StationSecret& secret) {
  StationKey key{.station = station, .key_id = secret.key_id};
  if (secret.signing == grid::Signing::ed25519) {
    const trust::PublicKey public_key = trust::SigningKey(secret.secret).public_key();
    key.public_key.assign(public_key.begin(), public_key.end());
  }
  return key;
}

StationSecret make_station_secret(StationId station, grid::Signing signing, std::uint16_t key_id,
                                  const trust::Secret& estimators, const trust::Secret& fresh) {
  const bool derived = signing == grid::Signing::mac;
  return {signing, key_id, derived ? trust::derive_mac_key(estimators, station, key_id) : fresh};
}

void write_station_secret(const fs::path& folder, StationId station, const StationSecret& secret) {
  write_key_file(station_secret_file(folder, station), secret);
}

void write_estimators_secret(const fs::path& folder, const trust::Secret& secret) {
  write_key_file(estimators_secret_file(folder), {grid::Signing::mac, 0, secret});
}

}  // namespace meridian::site
