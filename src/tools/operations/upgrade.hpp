#pragma once

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// What a node that answered runs.
std::string version_in(const nlohmann::json& answer);

// What is amiss with the program that a node or its `meridian up` runs, and what to do. `answer` is its
// status.
site::Fault fault_in_program(const site::Site& site, const site::NodeSpec& node,
                             const nlohmann::json& answer);

// Lets the nodes use what release 0.1 doesn't know, for good, and waits until each has that on its disk.
// Throws Error, naming them, if any node is down or runs that release.
void finish_upgrade(changes::ChangeClient& change_client, const std::string& note, const Progress& progress);

}  // namespace meridian::operations
