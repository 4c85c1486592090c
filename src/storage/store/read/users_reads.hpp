#pragma once

#include "node/access.hpp"
#include "site/site.hpp"

namespace meridian::store {

// What a request would take out of the archive, for the record of access. Nothing if it only lists.
std::optional<node::Access> read_asked_by(ByteView request, const site::Site& site);

}  // namespace meridian::store
