#pragma once

// Settings aren't changes, so an old copy of the site's folder can hand out an old `retention_s`. It is the
// one setting that destroys what can't be put back. So bundles say when it was set, each store keeps the
// newest that it has run with, and an older one never shortens that.

#include "site/site.hpp"

namespace meridian::site {

constexpr const char* retention_date_name = "retention_date";  // In a site, a bundle and a store's folder.

// For the folder that makes bundles. A time is given only to a change, so a first record is older than any.
void date_retention(const Site& site, Instant now);

// What a store is to go by, which it also records. An edit of the bundle itself counts as new. It blocks.
Duration retention_for(const Site& site, const NodeSpec& store);

}  // namespace meridian::site
