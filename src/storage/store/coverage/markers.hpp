#pragma once

// Empty files in the site's folder, by which a store misses a record that its own folder once had. Calls
// block.

#include "site/site.hpp"

namespace meridian::store {

enum class KeptRecord : std::uint8_t { origin, coverage };  // Before the upgrade to release 0.4, and since.

void mark_as_run(const site::Site& site, NodeId store, KeptRecord record);  // Once that is saved.
// These throw DiskError.
bool has_run(const site::Site& site, NodeId store, KeptRecord record);
bool has_marker(const site::Site& site, const std::string& name);

}  // namespace meridian::store
