#pragma once

// Nodes join, leave, move and restart while the cluster runs. Every function throws Error.

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Whatever is empty follows from the machine, if the site has it already. A trial site needs none of it.
struct Place {
  std::string machine;
  std::string host;
  std::string zone;
  std::optional<std::uint16_t> first_port;
  site::GroupId group = 0;  // Of a store or gateway. 0: wherever a store is needed; the whole grid.
};

// Adds the five estimators of one more cell, which stay idle until the model is cut anew. `machines` are five
// of the site's, or "NAME=HOST" or "NAME=HOST=ZONE" for a new one; on a trial site there may be none.
std::vector<site::NodeSpec> add_cell(changes::ChangeClient& change_client,
                                     const std::vector<std::string>& machines, const std::string& note);

site::NodeSpec add_node(changes::ChangeClient& change_client, Role role, const Place& place,
                        const std::string& note);

// Without `force`, a concentrator's STTP publishers must first answer their next readers.
void remove_node(changes::ChangeClient& change_client, const std::string& name, bool force,
                 const std::string& note, const Progress& progress);

// Every node of place.machine keeps its name and id, and gets a new credential; the old ones are revoked.
// Without `force`, none of them may still answer.
std::vector<site::NodeSpec> replace_machine(changes::ChangeClient& change_client, const Place& place,
                                            bool force, const std::string& note);

// One at a time, each only when the others of its role are at work. No names means every node.
void restart_nodes(changes::ChangeClient& change_client, const std::vector<std::string>& names,
                   Duration pause, const std::string& note, const Progress& progress);

}  // namespace meridian::operations
