#pragma once

// Where things are in a site's folder.

#include <array>

#include "site/site.hpp"

namespace meridian::site {

constexpr const char* config_name = "meridian.toml";
constexpr const char* case_name = "grid.m";
constexpr const char* stations_name = "stations.csv";
constexpr const char* channels_name = "channels.csv";
constexpr const char* breakers_name = "breakers.csv";
constexpr const char* limits_name = "limits.csv";
constexpr const char* exact_phasors_name = "exact_phasors";
constexpr const char* cells_name = "cells.csv";  // Only with several cells, like the next.
// Derived from the others, for concentrators, which don't read the case.
constexpr const char* station_cells_name = "station_cells.csv";
constexpr const char* station_shards_name = "station_shards.csv";  // Site::station_shards, if any.
constexpr const char* station_keys_name = "station_keys.csv";
constexpr const char* certificates_name = "certificates.csv";  // Those that `init` issued.
constexpr const char* changes_name = "changes";
constexpr const char* gateways_name = "gateways.json";  // Only once there are changes.
constexpr const char* credentials_name = "credentials";
constexpr const char* authority_name = "credentials/authority.crt";
// Those that no link trusts any more, but under which old changes were signed.
constexpr const char* former_authorities_name = "credentials/former_authorities.crt";
constexpr const char* authority_key_name = "credentials/authority.key";
constexpr const char* default_user_name = "credentials/default_user";
constexpr const char* restored_name = "restored";  // The time of the backup that the site was made from.
// In an agents' bundle: its site's release, which older agents would refuse in meridian.toml.
constexpr const char* release_name = "release";
constexpr const char* machine_name = "machine";  // In a machine's bundle: which machine it is for.

// These stay as they were first written, and changes come on top of them.
inline constexpr std::array unchanging_names{case_name,         stations_name,      channels_name,
                                             breakers_name,     limits_name,        exact_phasors_name,
                                             cells_name,        station_cells_name, station_shards_name,
                                             station_keys_name, certificates_name};

// Names the folder that holds each node's data folder, in place of the configuration's.
constexpr const char* data_folder_variable = "MERIDIAN_DATA_FOLDER";

// The first line of a small file, or nothing if there is no such file.
std::string read_marker(const std::filesystem::path& file);

// The times of the backup and of the last restore, a line each. Empty if there was none. The epoch tells them
// in every folder of the site. Release 0.4 began none, and left only a file in the restored folder. It
// blocks.
std::string restore_times(const Site& site);

// When the site was last restored from a backup, if it ever was. It blocks.
std::optional<Instant> restored_at(const Site& site);

// A reader sees the old content or the new, never a part, even if several processes write or the power fails.
void replace_file(const std::filesystem::path& file, std::string_view content);

// The case and tables of a folder. The model is not yet sealed. Buses keep the numbers of `earlier`.
grid::Model read_model_files(const std::filesystem::path& folder, const char* case_file = case_name,
                             const grid::Network& earlier = {});
void write_model_files(const std::filesystem::path& folder, const grid::Model& model);

// Everything but credentials and changes.
void write_site(const Site& site);

}  // namespace meridian::site
