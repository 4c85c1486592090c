#pragma once

// Settings aren't changes, so an old copy of the site's folder can hand out an old `retention_s`. It is the
// one setting that destroys what can't be put back. So bundles say when it was set, each store keeps the
// newest that it has run with, and an older one never shortens that.

#include "site/site.hpp"

namespace meridian::site {

constexpr const char* retention_date_name = "retention_date";  // In a site, a bundle and a store's folder.

// For the folder that makes bundles, before it refreshes this one. Only a change is given a time. With no
// record yet, as in a folder of release 0.2, the bundle shows whether there has been one.
void date_retention(const Site& site, const std::filesystem::path& bundle, Instant now);

// What a store is to go by, which it also records. An edit of the bundle itself counts as new. It blocks.
Duration retention_for(const Site& site, const NodeSpec& store);

}  // namespace meridian::site
