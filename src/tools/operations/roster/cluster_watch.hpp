#pragma once

// For commands that change a cluster a step at a time, and look before each step.

#include <nlohmann/json.hpp>

#include "changes/change_client.hpp"

namespace meridian::operations {

// Tells the user how far a long command has come.
using Progress = std::function<void(const std::string&)>;

// A node's status, or {"error": cause}.
nlohmann::json ask(const changes::ChangeClient& change_client, const site::NodeSpec& node);

// For what can't be undone, as this machine's clock may be minutes off. It errs late, by as long as an answer
// takes. Throws Error if no node answers.
Instant cluster_time(const changes::ChangeClient& change_client);
// The same for a read, from the stores alone. It is this machine's time if none of them tells.
Instant archive_time(const site::Site& site, const Credential& credential);

// Calls `objection` until it gives none. Throws Error with the last one if `patience` runs out.
void wait_until_no(const std::function<site::Fault()>& objection, Duration patience);

// Whether it is a store that answers, and says so.
bool takes_no_writes(const changes::ChangeClient& change_client, const site::NodeSpec& node);
bool is_full(const nlohmann::json& status);  // Of a store.

// Why one of this role's nodes can't be spared now: another is down or, if `ready` is wanted, not at work.
site::Fault objection_to_sparing(const changes::ChangeClient& change_client, const site::NodeSpec& node,
                                 bool ready);

// Waits a little for every node that answers to have as many changes as the client.
void wait_until_spread(const changes::ChangeClient& change_client);

// Throws unless every node that answers, and whose status has this key, gives this fingerprint for it.
void require_same_at_nodes(const changes::ChangeClient& change_client, const char* key,
                           const std::string& fingerprint, const char* what);

const site::NodeSpec& node_named(const site::Site& site, const std::string& name);  // Throws Error.

}  // namespace meridian::operations
