#pragma once

#include "site/site.hpp"

namespace meridian::operations {

// Writes into a new folder what the agents of these stations must know of the site as it now is, apart from
// credentials. A substation's computer is easily reached, so that leaves out the grid, every other station,
// and the changes, which hold whole models. An agent of release 0.5 can load it.
void write_agents_site(const site::Site& site, const std::vector<StationId>& stations,
                       const std::filesystem::path& folder);

}  // namespace meridian::operations
