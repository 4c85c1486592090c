#pragma once

// Empty files in the site's folder, by which a store misses a record that its own folder once had. Calls
// block.

#include "site/site.hpp"

namespace meridian::store {

void mark_as_run(const site::Site& site, NodeId store);  // Once that is saved.
// These throw DiskError.
bool has_run(const site::Site& site, NodeId store);
bool has_marker(const site::Site& site, const std::string& name);

}  // namespace meridian::store
