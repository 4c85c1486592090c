#pragma once

// The authority is replaced in two steps, with old and new both trusted in between. Trust travels in bundles,
// never in a change: whoever has the old key can sign any change. All functions throw Error.

#include "changes/change_client.hpp"
#include "site/rules.hpp"

namespace meridian::operations {

// Certificates are the new authority's from now on.
void renew_authority(changes::ChangeClient& change_client, const std::string& note);

// Whether the folder still trusts one that the site has retired. It says what to do about it.
// `users_file` is for a user's certificate other than the folder's own.
site::Fault fault_in_authorities(const site::Site& site, const std::filesystem::path& users_file = {});

// Refuses while a certificate in force is an older authority's.
void retire_authorities(changes::ChangeClient& change_client, const std::string& note);

// The files by which a folder trusts no authority but the one whose key it has.
site::SecretFiles trusting_only_the_newest(const std::filesystem::path& folder);

}  // namespace meridian::operations
