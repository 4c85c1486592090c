#pragma once

#include <map>
#include <optional>

#include "site/site.hpp"
#include "trust/signing.hpp"

namespace meridian::site {

// What a signed station proves its frames with.
struct StationSecret {
  grid::Signing signing = grid::Signing::none;
  std::uint16_t key_id = 0;
  trust::Secret secret{};  // The seed of a trust::SigningKey, or the key for trust::compute_mac.
};

// The secrets of a site that has no folder.
struct Secrets {
  std::map<StationId, StationSecret> stations;
  trust::Secret estimators{};
};

// Reads credentials/station-N.key, which a rotation replaces whole: a long-lived station calls this again
// every few seconds. The old key stays valid meanwhile. Throws Error if the file is missing or damaged.
StationSecret station_secret(const Site& site, StationId station);

// The argument of trust::derive_mac_key. Nothing on a machine that doesn't hold it.
std::optional<trust::Secret> estimators_secret(const Site& site);

// The entry of Site::station_keys that goes with a secret.
StationKey public_part(StationId station, const StationSecret& secret);

StationSecret make_station_secret(StationId station, grid::Signing signing, std::uint16_t key_id,
                                  const trust::Secret& estimators, const trust::Secret& fresh);

// Readable by its owner only. A reader sees the old content or the new, never a part. Replacing a secret is
// durable on return; new ones come by the thousand, and `init` syncs them together.
void write_secret(const std::filesystem::path& file, std::string_view content);
void write_station_secret(const std::filesystem::path& folder, StationId station,
                          const StationSecret& secret);
void write_estimators_secret(const std::filesystem::path& folder, const trust::Secret& secret);

std::filesystem::path station_secret_file(const std::filesystem::path& folder, StationId station);
std::filesystem::path estimators_secret_file(const std::filesystem::path& folder);

}  // namespace meridian::site
