#pragma once

// Empty files in the site's folder, which tell a store whose own folder is empty whether it has had a past.
// With neither, nothing shows that it hasn't. Calls block.

#include "site/site.hpp"

namespace meridian::store {

void mark_as_run(const site::Site& site, NodeId store);  // Once that is saved.
// These throw DiskError.
void mark_stores_as_new(const site::Site& site);
bool is_new(const site::Site& site, NodeId store);  // So is any store of a site that has no folder.
bool has_run(const site::Site& site, NodeId store);
bool has_marker(const site::Site& site, const std::string& name);

}  // namespace meridian::store
