#pragma once

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// What a node that answered runs.
std::string version_in(const nlohmann::json& answer);
bool runs_earlier_release(const nlohmann::json& answer);

// What is amiss with the program that a node or its `meridian up` runs, and what to do. `answer` is its
// status.
site::Fault fault_in_program(const site::Site& site, const site::NodeSpec& node,
                             const nlohmann::json& answer);

// Takes the nodes that still run release 0.5 over to this program, records the upgrade, and waits until each
// has that on its disk. Throws Error, naming them, if any node is down.
void upgrade(changes::ChangeClient& change_client, const std::string& note, const Progress& progress);

}  // namespace meridian::operations
