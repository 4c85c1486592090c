#pragma once

#include <filesystem>

#include "grid/network.hpp"

namespace meridian::grid {

// Sets substations and coordinates from a table of bus, substation, latitude and longitude.
void read_places(Network& network, const std::filesystem::path& path);
void write_places(const Network& network, const std::filesystem::path& path);  // As carried rows.

}  // namespace meridian::grid
