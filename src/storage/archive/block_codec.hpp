#pragma once

// A block as it lies in a segment and travels between stores and readers. docs/reference/store-formats.md has
// the layout.

#include "archive/receipts/counts.hpp"

namespace meridian::archive {

// Any bytes come back exactly; frames of C37.118 shape come back from the least space.
Bytes encode_block(const Block& block);

// Throws Malformed. It doesn't notice every change of a bit: a segment's checksums do.
Block decode_block(ByteView bytes);
SlotCounts count_items(ByteView bytes);  // As for the decoded block, at a fraction of the cost.

// The size of the block that these bytes begin with. Nothing unless it is a whole one, of that window.
std::optional<std::size_t> measure_block(ByteView bytes, Window window);

}  // namespace meridian::archive
