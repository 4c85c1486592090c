#pragma once

#include "archive/window_set.hpp"
#include "site/site.hpp"
#include "store/read/side_files.hpp"

namespace meridian::backup {

// What retention has taken from the stores at some time. A restore may have brought it back since.
struct Deleted {
  archive::WindowSet expired;  // Every kind of block.
  store::ByKind<archive::WindowSet> blocks;
  archive::WindowSet summaries;
};

// What `--prune` may remove. A record of a deletion can be stale, so it takes the present policy too. The
// stores must find it `past_time` by their clocks, which no step pushes ahead. And the site's retention times
// and holds must not keep it, as a store may have yet to hear of a change.
Deleted prunable(const Deleted& recorded, const store::ByKind<archive::WindowSet>& past_time,
                 const site::Site& site, Instant now);

// A run can take hours, so it calls this with the latest site before it removes anything for good. Throws
// Error if that site's holds or retention times keep some of what it was `to_prune`.
void require_still_prunable(const Deleted& to_prune, const site::Site& site, Instant now);

}  // namespace meridian::backup
