#pragma once

#include "store/coverage/accounts.hpp"
#include "store/write/open_blocks.hpp"

namespace meridian::store {

// Looks at the open blocks now, and returns the rest of the work, which blocks on the disk: it adds to the
// listing of that range what is known of missing estimates.
std::function<archive::EstimateListing(archive::Listing)> find_gaps(Instant now, archive::SlotRange range,
                                                                    const site::Site& site,
                                                                    const Accounts& accounts,
                                                                    OpenBlocks& open,
                                                                    SegmentStore& segment_store);

}  // namespace meridian::store
