#pragma once

#include <optional>

#include "site/site.hpp"

namespace meridian::operations {

struct InitOptions {
  std::filesystem::path folder;
  int buses = 2'000;  // Of the generated grid, if no case is given.
  std::filesystem::path grid;
  bool three_phase = false;  // The stations that it places send their phases.
  bool substations = false;  // Makes up nodes and switches for the grid.
  std::filesystem::path stations;
  std::filesystem::path channels;
  std::filesystem::path breakers;
  std::filesystem::path limits;
  std::filesystem::path ranges;
  std::filesystem::path machines;
  std::filesystem::path data_root;
  site::Settings settings;
  std::optional<int> rate;               // Nothing: the grid's nominal frequency.
  std::optional<Duration> hop;           // Nothing: chosen from the number of zones.
  std::vector<std::string> assignments;  // Of any settings, applied last.
  std::optional<int> cells;              // Nothing: by the grid's size.
  std::optional<int> groups;             // Nothing: one for about three cells, as far as the stores allow.
  std::optional<int> concentrators;
  std::optional<int> stores;
  std::optional<int> gateways;
  int relays = 0;            // Of those, the last.
  std::optional<int> paths;  // For every station.
  int station_count = 0;     // This and the next are for generated stations.
  double signed_share = 0.1;
  bool mac = false;  // Signed stations use the keyed MAC.
};

struct NewSite {
  site::SitePtr site;
  std::vector<std::string> notes;  // For the user.
};

// The folder must be new, or hold none of a site's files. Throws Error, and then leaves it as it was.
NewSite init_site(const InitOptions& options);

// Of the machines in use: "2 in east, 3 in west".
std::string describe_zones(const site::Site& site);

// "11,000 buses, 3,200 stations (320 signed), 40 concentrators, ..."
std::string describe_size(const site::Site& site);

}  // namespace meridian::operations
