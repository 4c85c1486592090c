#pragma once

// A bundle is a site folder with everything public, and the secrets of one machine, user or set of stations.
// Each function makes or refreshes one under the site's bundles/, and returns its path.

#include "site/site.hpp"

namespace meridian::operations {

std::filesystem::path bundle_machine(const site::Site& site, const std::string& machine);
std::filesystem::path bundle_user(const site::Site& site, const std::string& user);
// For every station if none is named: that one is for the simulator.
std::filesystem::path bundle_stations(const site::Site& site, const std::vector<StationId>& stations);

std::set<std::string> machines_of(const site::Site& site);

}  // namespace meridian::operations
