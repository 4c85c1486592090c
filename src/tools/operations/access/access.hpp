#pragma once

// Users, tokens and certificates of a running site. Every function throws Error.

#include "operations/access/credentials.hpp"
#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Those not revoked, oldest first.
std::vector<trust::CertificateFacts> live_certificates(const site::Site& site);

// `holder` is a node's name, "station-12", a user's name, or a serial number.
std::vector<site::Action> revocations_for(const site::Site& site, const std::string& holder);

// Issues credentials, and adds their records and files to the draft.
void issue_into(changes::Draft& draft, const site::Site& site, const std::vector<Applicant>& applicants);

// As wait_until_spread, for a saved change whose command must finish all the same. It only warns.
void wait_or_warn_until_spread(const changes::ChangeClient& change_client);

// Returns the user's bundle.
std::filesystem::path add_user(changes::ChangeClient& change_client, const std::string& name, Role role,
                               const std::string& note);

// Shows the token as soon as it is saved, since the site keeps only a digest. It takes the place of any under
// that name.
void grant_token(changes::ChangeClient& change_client, const std::string& name, Role role,
                 const std::string& note, const Progress& show, bool may_report = false);

// The same tokens then last for site::token_life from now, even if they had expired.
void renew_tokens(changes::ChangeClient& change_client, const std::vector<std::string>& names,
                  const std::string& note);

// Every certificate of these holders, and any token under their names.
void revoke(changes::ChangeClient& change_client, const std::vector<std::string>& holders,
            const std::string& note);

// The same, but it refuses unless all are users.
void remove_users(changes::ChangeClient& change_client, const std::vector<std::string>& users,
                  const std::string& note);

// Ends a restore's suspension. Returns the users who are let in again.
std::set<std::string> readmit(changes::ChangeClient& change_client, const std::string& note);

// New certificates beside the old ones. A holder may also be "nodes", "stations" or "users". Returns how
// many. It also replaces all that a restored folder has lost.
std::size_t renew_certificates(changes::ChangeClient& change_client, const std::vector<std::string>& holders,
                               const std::string& note);
// Opens a client, even if the folder's own user's certificate has been ended, as in a backup.
void with_a_way_in(const std::filesystem::path& folder,
                   const std::function<void(changes::ChangeClient&)>& use);

// Revokes certificates that have a successor: one node at a time, and only once it shows the new one.
// With no holders named, all of them. With `wait_for_stations`, a station's only once its links use the new
// one; if any others remain, it then throws.
std::size_t retire_certificates(changes::ChangeClient& change_client, const std::vector<std::string>& holders,
                                std::optional<Duration> wait_for_stations, const std::string& note,
                                const Progress& progress);

}  // namespace meridian::operations
