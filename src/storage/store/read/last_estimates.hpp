#pragma once

#include <functional>

#include "archive/last_estimates.hpp"
#include "store/write/open_blocks.hpp"

namespace meridian::store {

// Takes what it needs from memory, on the node's thread. The job that it returns reads the segments, and
// gives the encoded reply. Throws Malformed.
std::function<Bytes()> find_last_estimates(const archive::AskLastEstimates& request, OpenBlocks& open,
                                           SegmentStore& segment_store);

}  // namespace meridian::store
