#pragma once

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Takes these nodes from release 0.5 to the program that is installed on their machines. The two releases
// share no protocol, so the core goes over together, and at once the concentrators in waves. It uses only the
// requests that 0.5 knows. Throws Error.
void switch_over(changes::ChangeClient& change_client, const std::vector<site::NodeSpec>& old,
                 const Progress& progress);

}  // namespace meridian::operations
