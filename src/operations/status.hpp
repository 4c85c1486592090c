#pragma once

#include <nlohmann/json.hpp>

#include "net/tls.hpp"
#include "site/site.hpp"

namespace meridian::operations {

// What `meridian status --json` prints. Each node's own answer is its "detail".
nlohmann::json gather_status(const site::Site& site, const net::TlsPtr& tls, Duration timeout = 1s);

// The same as a table.
std::string format_status(const nlohmann::json& status);

std::string http_address(const site::Site& site, const site::NodeSpec& node);

}  // namespace meridian::operations
