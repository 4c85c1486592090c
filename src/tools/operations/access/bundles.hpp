#pragma once

// A bundle is a site folder with the secrets of one machine, user or set of stations. All but an agent's
// also have the whole model and every change.
// Each function makes or refreshes one under the site's bundles/, and returns its path.

#include "site/site.hpp"

namespace meridian::operations {

std::filesystem::path bundle_machine(const site::Site& site, const std::string& machine);
std::filesystem::path bundle_user(const site::Site& site, const std::string& user);
bool has_user_bundle(const site::Site& site, const std::string& user);  // A finished one.
// For every station if none is named: that one is for the simulator.
std::filesystem::path bundle_stations(const site::Site& site, const std::vector<StationId>& stations);

// Every machine's and the stations', unless the site is for trials, and all others that were made before.
// It does nothing in a folder without the authority's key, which is itself a bundle.
void refresh_bundles(const site::Site& site);

}  // namespace meridian::operations
