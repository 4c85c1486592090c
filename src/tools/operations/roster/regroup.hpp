#pragma once

// Brings a running site of several cells to the layout that `init` gives a new one. Each function takes up
// where an interrupted call stopped, and throws Error.

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Founds the groups if there are none, and puts each cell's own concentrators first in its stations' lists.
void regroup(changes::ChangeClient& change_client, std::optional<int> groups, const std::string& note,
             const Progress& progress);

// Takes other cells' concentrators off the lists of the stations that are seen to have left them.
void drop_old_paths(changes::ChangeClient& change_client, const std::string& note, const Progress& progress);

}  // namespace meridian::operations
