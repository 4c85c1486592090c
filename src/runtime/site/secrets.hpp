#pragma once

#include <map>
#include <optional>

#include "site/mac_secrets.hpp"
#include "site/site.hpp"

namespace meridian::site {

inline constexpr std::array mac_roles{Role::estimator, Role::store,
                                      Role::concentrator};  // As their secrets derive.

// What a signed station proves its frames with.
struct StationSecret {
  grid::Signing signing = grid::Signing::none;
  std::uint16_t key_id = 0;
  trust::Secret secret{};      // The seed of a trust::SigningKey, or the key for trust::compute_mac.
  trust::Secret for_stores{};  // With a MAC: the keys that these roles derive for the station.
  trust::Secret for_concentrators{};
};

// The secrets of a site that has no folder.
struct Secrets {
  std::map<StationId, StationSecret> stations;
  MacSecrets estimators;
};

// Reads credentials/station-N.key, which a rotation replaces whole: a long-lived station calls this again
// every few seconds. The old key stays valid meanwhile. Throws Error if the file is missing or damaged.
StationSecret station_secret(const Site& site, StationId station);

// A role's secrets, from its own file or derived from that of a role before it. Nothing on a machine that
// holds neither. A renewal replaces the files, so a node calls this again whenever the site changes.
std::optional<MacSecrets> mac_secrets(const Site& site, Role role);
inline std::optional<MacSecrets> estimators_secret(const Site& site) {
  return mac_secrets(site, Role::estimator);
}

// The same text on all machines that hold the same newest generation, whatever their roles. It is no secret.
// Empty if the machine holds none, or a damaged file.
std::string mac_secrets_fingerprint(const Site& site, Role role);

// The same for the authorities that the folder trusts.
std::string authorities_fingerprint(const Site& site);

// The entry of Site::station_keys that goes with a secret.
StationKey public_part(StationId station, const StationSecret& secret);

// Throws Error if a MAC key's generation is missing.
StationSecret make_station_secret(StationId station, grid::Signing signing, std::uint16_t key_id,
                                  const MacSecrets& estimators, const trust::Secret& fresh);

// Readable by its owner only. A reader sees the old content or the new, never a part, even after a power cut.
// It is durable on return.
void write_secret(const std::filesystem::path& file, std::string_view content);
// The same for any number in one file system, at the cost of two syncs.
using SecretFiles = std::map<std::filesystem::path, std::string>;
void write_secrets(const SecretFiles& files);

// Both throw Error, which names the `file`.
StationSecret parse_station_secret(const std::string& text, const std::filesystem::path& file);
MacSecrets parse_mac_secrets(const std::string& text, Role role, const std::filesystem::path& file);

std::string format_station_secret(const StationSecret& secret);
SecretFiles format_mac_secrets(const std::filesystem::path& folder,
                               const MacSecrets& estimators);  // Every role's.
void write_mac_secrets(const std::filesystem::path& folder, const MacSecrets& estimators);

std::filesystem::path station_secret_file(const std::filesystem::path& folder, StationId station);
// Empty for a role that checks no MAC.
std::filesystem::path mac_secrets_file(const std::filesystem::path& folder, Role role);

}  // namespace meridian::site
