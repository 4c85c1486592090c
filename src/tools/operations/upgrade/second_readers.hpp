#pragma once

// Release 0.5 can't keep a device's socket through a restart. So for the time of an upgrade, a plain device
// with one path is given two, by an ordinary edit of the model. Both functions throw Error.

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// For those of the stations that have one path and list another concentrator. Returns these, and the time
// from which they have two. A device may still turn the second away.
std::pair<std::set<StationId>, Instant> give_second_paths(changes::ChangeClient& change_client,
                                                          const std::set<StationId>& stations);
// Undoes that edit, if the model in force is still its own. An interrupted command may have made it.
void take_back_second_paths(changes::ChangeClient& change_client, const Progress& progress);

}  // namespace meridian::operations
