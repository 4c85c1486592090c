#pragma once

#include <nlohmann/json.hpp>

#include "changes/change_client.hpp"
#include "node/status_links.hpp"

namespace meridian::operations {

// By a node's answer. A relay is ready with only the cells that somebody wants of it, so it proves nothing.
bool gets_every_cell(const site::NodeSpec& node, const nlohmann::json& answer);

// What `meridian status --json` prints. Each node's own answer is its "detail".
nlohmann::json gather_status(const site::Site& site, node::StatusLinks& links);

// The same, but if a node has changes that the client lacks, it fetches them and asks the new roster.
nlohmann::json gather_current_status(changes::ChangeClient& change_client);

// The same as a table.
std::string format_status(const nlohmann::json& status);

std::string http_address(const site::Site& site, const site::NodeSpec& node);

// A site that lacks nothing but a station to send is ready, so that it can be checked before any is
// connected. Its gateways only know that no estimates come. If the site is such, this calls them ready and
// returns true. `answers` are those of all its nodes, in their order.
bool excuse_gateways(const site::Site& site, std::vector<nlohmann::json>& answers);

}  // namespace meridian::operations
