#pragma once

#include <optional>

#include "site/roster.hpp"

namespace meridian::operations {

constexpr std::uint16_t default_first_port = 7400;
constexpr int gateways_to_outlive_two = 3;  // Lost machines.

struct Machine {
  std::string name;
  std::string host;
  std::string zone;
  std::optional<std::vector<Role>> roles;  // One for each node. Nothing: whatever the site needs.
  std::uint16_t first_port = default_first_port;
};

// Throws Error, naming the file, line and cause.
std::vector<Machine> read_machines(const std::filesystem::path& file);

// The nodes that machines ask for, and as many more, up to `counts`, on the machines that leave it open:
// each role is spread over zones and machines. The result may still break site::fault_in_layout.
std::vector<site::NodeSpec> place_nodes(const std::vector<Machine>& machines, const site::NodeCounts& counts);

// Completes the stations' lists of concentrators, with the paths of each ending on different machines, and in
// different zones where the site has them. A spare is on a third machine. On a site with groups they are
// the concentrators of the station's own cell, if every cell has enough.
// Paths that a list already names stay as they are, unless `may_reorder`.
void assign_paths(grid::Model& model, const site::Site& site, bool may_reorder = false);

// What the layout won't survive although it is allowed, in words.
std::vector<std::string> layout_warnings(const site::Site& site);

}  // namespace meridian::operations
