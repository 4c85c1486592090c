#pragma once

#include "base/disk.hpp"
#include "site/rules.hpp"

namespace meridian::store {

// Windows are numbered by the site's rate, and compared by its shards. A folder records both. These block.

// How the site contradicts the record. A folder without data loses its record instead.
site::Fault contradiction_in_layout(Disk& disk, const site::Site& site, bool has_data);
void record_layout(Disk& disk, const site::Site& site);  // Unless there is a record.

}  // namespace meridian::store
