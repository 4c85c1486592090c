#include "store/read/last_estimates.hpp"

#include <numeric>
#include <ranges>

namespace meridian::store {
namespace {

constexpr std::size_t timestamps_max = 4;

// By slot. Null for one that is only in a segment.
using Found = std::map<Slot, OpenBlocks::BlockPtr>;

std::vector<Stream> streams_of(CellId cell) {
  std::vector<Stream> streams(archive::window_slots);
  std::iota(streams.begin(), streams.end(), archive::estimate_stream(0, cell));
  return streams;
}

// Frames may have come for days since the last estimate, so this steps back ever further, and then bisects.
void add_sealed(const archive::AskLastEstimates& request, SegmentStore& segment_store, Found& found) {
  const std::vector<Stream> streams = streams_of(request.cell);
  Window until = std::min(segment_store.newest(), archive::window_of(request.before - 1)) + 1;
  const auto add_from = [&](Window from) {
    bool any = false;
    for (const Window window : segment_store.windows(from, until, 1)) {
      for (const archive::BlockInfo& block : segment_store.list(window, streams).blocks) {
        const Slot slot = archive::slot_of(window, block.stream);
        if (slot >= request.before) continue;
        found.try_emplace(slot);
        any = true;
      }
    }
    return any;
  };
  Window from = until;
  for (Window step = 1;; step *= 2) {
    if (until <= segment_store.oldest()) return;
    from = std::max(until - step, segment_store.oldest());
    if (add_from(from)) break;
    until = from;
  }
  while (from + 1 < until) {
    const Window middle = std::midpoint(from, until);
    (add_from(middle) ? from : until) = middle;
  }
}

Found find_unsealed(const archive::AskLastEstimates& request, OpenBlocks& open) {
  Found unsealed;
  const auto listings = open.list(0, archive::window_end, streams_of(request.cell));
  for (const archive::WindowListing& listing : listings | std::views::reverse) {
    for (const archive::BlockInfo& block : listing.blocks | std::views::reverse) {
      const Slot slot = archive::slot_of(listing.window, block.stream);
      if (slot < request.before && unsealed.size() < timestamps_max)
        unsealed[slot] = open.share({listing.window, block.stream});
    }
  }
  return unsealed;
}

}  // namespace

std::function<Bytes()> find_last_estimates(const archive::AskLastEstimates& request, OpenBlocks& open,
                                           SegmentStore& segment_store) {
  if (request.cell < 1 || request.cell > grid::cells_max || request.before < 1)
    throw Malformed("a request for the last estimates makes no sense");
  return [request, &segment_store, unsealed = find_unsealed(request, open)] {
    Found found = unsealed;
    add_sealed(request, segment_store, found);
    archive::LastEstimates reply{request.id};
    for (const auto& [slot, in_memory] : found | std::views::reverse | std::views::take(timestamps_max)) {
      archive::Block block =
          segment_store.load({archive::window_of(slot), archive::estimate_stream(slot, request.cell)});
      if (in_memory) block.merge(*in_memory);
      if (block.size() > 0) reply.records.emplace_back(block[0].body.begin(), block[0].body.end());
    }
    return encode(reply);
  };
}

}  // namespace meridian::store
