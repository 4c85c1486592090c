#pragma once

#include <nlohmann/json.hpp>

#include "site/site.hpp"

namespace meridian::operations {

// As node::query_status, for nodes that may be of another copy of the site. That copy may have revoked the
// folder's user, and this one its nodes.
std::vector<nlohmann::json> query_any_copy(site::Site site, const std::vector<site::NodeSpec>& nodes);

}  // namespace meridian::operations
