#pragma once

// Release 0.5 can be asked from afar either to restart, which is a crash, or to stop in good order, after
// which nothing starts it again. An upgrade needs both at once. So a store or estimator that restarts into
// this program first runs its earlier program again, as a child, and takes over when that has stopped.

#include <optional>

#include "site/site.hpp"

namespace meridian::operations {

// For a node that is about to start. If the site still runs the earlier release under that release's
// `meridian up`, this process becomes `meridian up SITE --succeed NAME`, and the call doesn't return.
void defer_to_earlier_program(const site::Site& site, const std::string& name);

// That command. Its parent's program runs the node, and tells `meridian upgrade` by `older_up` that a
// successor waits. After an orderly stop that no signal to this process has asked for, this process becomes
// the node. Otherwise it returns the exit status to end with.
int succeed_earlier_program(const std::filesystem::path& folder, const std::string& name);

}  // namespace meridian::operations
