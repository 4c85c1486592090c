#pragma once

// A key is rotated in two steps, with both keys valid in between. No stations named means every signed one.
// Every function throws Error.

#include "operations/roster/cluster_watch.hpp"
#include "site/secrets.hpp"

namespace meridian::operations {

// The kind of key for a station that a model has sign as `station` does. A station has one key at a time,
// which is good under either kind of model, so it keeps Ed25519 while any model in force or to come asks for
// that.
grid::Signing kind_of_key(const site::Site& site, const grid::Station& station);

// Makes the station's next key, and adds its record and file to the draft.
void next_key_into(changes::Draft& draft, const site::Site& site, const grid::Station& station);

// The same for each station whose key the folder has lost.
void replace_lost_keys_into(changes::Draft& draft, const site::Site& site);

// If the draft adds a MAC key, every node that answers must be able to derive it.
void require_newest_secret_at_nodes(const changes::ChangeClient& change_client, const changes::Draft& draft);

// Adds a secret for MAC keys made from now on. The machines need their bundles before any such key is made.
void renew_mac_secret(changes::ChangeClient& change_client, const std::string& note);

// Returns how many stations have a new key file.
std::size_t rotate_keys(changes::ChangeClient& change_client, const std::vector<StationId>& stations,
                        const std::string& note);

// Ends every key but each station's newest, and returns how many. Without `from`, only for stations that the
// archive shows signing with the newest; if any others remain, it then throws.
std::size_t retire_keys(changes::ChangeClient& change_client, const std::vector<StationId>& stations,
                        std::optional<Instant> from, Duration patience, const std::string& note);

// For a station that has had a key.
void replace_key_into(changes::Draft& draft, const site::Site& site, StationId station);

}  // namespace meridian::operations
