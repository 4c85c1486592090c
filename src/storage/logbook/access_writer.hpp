#pragma once

#include "node/node.hpp"

namespace meridian::logbook {

// `inner`, and beside it the writer that offers each line of the node's record of access to a shard's stores
// until three have synced it.
std::unique_ptr<node::Node> with_access_writer(node::Host& host, std::unique_ptr<node::Node> inner);

}  // namespace meridian::logbook
