#include "site/secrets.hpp"

#include <algorithm>
#include <sstream>

#include "base/file_system_sync.hpp"
#include "trust/hex.hpp"

namespace meridian::site {
namespace {

namespace fs = std::filesystem;

// A key file is one line: this tag, the key's kind, its id, and secrets in hexadecimal. An Ed25519 key has
// one, a MAC key one for each role in mac_roles, and a role's file, whose id is 0, one for each generation.
constexpr std::string_view key_file_tag = "meridian-key-2";

struct KeyFile {
  std::string kind;
  std::uint16_t key_id = 0;
  std::vector<trust::Secret> secrets;
};

std::string format_key_file(const KeyFile& key) {
  std::string line = fmt::format("{} {} {}", key_file_tag, key.kind, key.key_id);
  for (const trust::Secret& secret : key.secrets) line += " " + to_hex(secret);
  return line + "\n";
}

[[noreturn]] void refuse(const fs::path& file) {
  throw Error("{}:1: not a Meridian key file of the right kind", file.string());
}

KeyFile parse_key_file(const std::string& text, const fs::path& file) {
  std::istringstream line(text);
  std::string tag;
  KeyFile key;
  line >> tag >> key.kind >> key.key_id;
  for (std::string hex; line >> hex;) {
    const auto secret = trust::parse_key(hex);
    if (!secret) refuse(file);
    key.secrets.push_back(*secret);
  }
  if (tag != key_file_tag || key.secrets.empty()) refuse(file);
  return key;
}

std::optional<MacSecrets> own_mac_secrets(const Site& site, Role role) {
  if (site.secrets) return role == Role::estimator ? std::optional{site.secrets->estimators} : std::nullopt;
  const fs::path file = mac_secrets_file(site.folder, role);
  if (!fs::exists(file)) return std::nullopt;
  return parse_mac_secrets(read_file(file), role, file);
}

}  // namespace

StationSecret parse_station_secret(const std::string& text, const fs::path& file) {
  const auto [kind, key_id, secrets] = parse_key_file(text, file);
  if (kind == "ed25519" && secrets.size() == 1) return {grid::Signing::ed25519, key_id, secrets[0]};
  if (kind != "mac" || secrets.size() != mac_roles.size()) refuse(file);
  return {grid::Signing::mac, key_id, secrets[0], secrets[1], secrets[2]};
}

MacSecrets parse_mac_secrets(const std::string& text, Role role, const fs::path& file) {
  KeyFile key = parse_key_file(text, file);
  if (key.kind != to_string(role)) refuse(file);
  return MacSecrets{std::move(key.secrets)};
}

void write_secret(const fs::path& file, std::string_view content) {
  const fs::path draft = file.string() + ".draft";
  write_file(draft, content, true);
  const auto folder = open_disk(fs::absolute(file).parent_path());
  folder->open(draft.filename())->sync();
  folder->rename(draft.filename(), file.filename());
  folder->sync_names();
}

void write_secrets(const SecretFiles& files) {
  constexpr std::size_t few = 16;  // Syncing a whole file system also waits for other programs' writes.
  if (files.size() <= few) {
    for (const auto& [file, content] : files) write_secret(file, content);
    return;
  }
  const FileSystemSync file_system(fs::absolute(files.begin()->first).parent_path());
  for (const auto& [file, content] : files) write_file(file.string() + ".draft", content, true);
  file_system.sync();
  for (const auto& [file, content] : files) fs::rename(file.string() + ".draft", file);
  file_system.sync();
}

fs::path station_secret_file(const fs::path& folder, StationId station) {
  return folder / "credentials" / fmt::format("station-{}.key", station);
}

fs::path mac_secrets_file(const fs::path& folder, Role role) {
  if (std::ranges::count(mac_roles, role) == 0) return {};
  return folder / "credentials" / fmt::format("{}s.key", to_string(role));
}

StationSecret station_secret(const Site& site, StationId station) {
  const fs::path file = station_secret_file(site.folder, station);
  if (!site.secrets) return parse_station_secret(read_file(file), file);
  const auto found = site.secrets->stations.find(station);
  if (found == site.secrets->stations.end()) throw Error("station {} has no key", station);
  return found->second;
}

std::optional<MacSecrets> mac_secrets(const Site& site, Role role) {
  std::optional<MacSecrets> secrets;
  for (const Role holder : mac_roles) {
    if (secrets) secrets = secrets->for_next_role();
    if (auto own = own_mac_secrets(site, holder)) secrets = std::move(own);
    if (holder == role) return secrets;
  }
  return std::nullopt;
}

std::string mac_secrets_fingerprint(const Site& site, Role role) {
  try {
    auto secrets = mac_secrets(site, role);
    if (!secrets) return "";
    for (const auto* holder = std::ranges::find(mac_roles, role); holder != mac_roles.end(); ++holder)
      secrets = secrets->for_next_role();
    return to_hex(secrets->generations.back()).substr(0, 12);
  } catch (const Error&) {
    return "";
  }
}

std::string authorities_fingerprint(const Site& site) {
  try {
    return site.secrets
               ? ""
               : to_hex(sha256(as_bytes(read_file(site.credential_of("").authority_file)))).substr(0, 12);
  } catch (const Error&) {
    return "";
  }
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
                                  const MacSecrets& estimators, const trust::Secret& fresh) {
  if (signing != grid::Signing::mac) return {signing, key_id, fresh};
  const auto key_from = [&](const MacSecrets& secrets) {
    if (const auto key = secrets.key_for(station, key_id)) return *key;
    throw Error("key {} of station {} needs a newer MAC secret: run `meridian key renew-secret`", key_id,
                station);
  };
  const MacSecrets stores = estimators.for_next_role();
  return {signing, key_id, key_from(estimators), key_from(stores), key_from(stores.for_next_role())};
}

std::string format_station_secret(const StationSecret& secret) {
  if (secret.signing != grid::Signing::mac)
    return format_key_file({"ed25519", secret.key_id, {secret.secret}});
  return format_key_file(
      {"mac", secret.key_id, {secret.secret, secret.for_stores, secret.for_concentrators}});
}

SecretFiles format_mac_secrets(const fs::path& folder, const MacSecrets& estimators) {
  SecretFiles files;
  MacSecrets secrets = estimators;
  for (const Role role : mac_roles) {
    files[mac_secrets_file(folder, role)] =
        format_key_file({std::string(to_string(role)), 0, secrets.generations});
    secrets = secrets.for_next_role();
  }
  return files;
}

void write_mac_secrets(const fs::path& folder, const MacSecrets& estimators) {
  write_secrets(format_mac_secrets(folder, estimators));
}

}  // namespace meridian::site
