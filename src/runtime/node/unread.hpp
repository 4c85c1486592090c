#pragma once

#include "base/time.hpp"

namespace meridian::node {

class Host;

// How long a message may have been waiting in one of the node's sockets. A simulated host hands each over as
// it comes. Whoever gives up on a message at some time must have read all that had come by then.
[[nodiscard]] Duration unread_for(Host& host);

}  // namespace meridian::node
