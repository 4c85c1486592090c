#include "store/read/estimate_gaps.hpp"

#include "store/read/last_estimates.hpp"

namespace meridian::store {

std::function<archive::EstimateListing(archive::Listing)> find_gaps(Instant now, archive::SlotRange range,
                                                                    const site::Site& site,
                                                                    const Accounts& accounts,
                                                                    OpenBlocks& open,
                                                                    SegmentStore& segment_store) {
  std::map<Stream, archive::CellGaps> cells;
  for (const auto& [id, cell] : accounts.by_cell(site, range.from, now))
    cells[archive::gap_stream(id)] = cell;
  std::vector<Stream> streams;
  std::map<Stream, std::function<Slot()>> newest;
  for (const auto& [stream, cell] : cells) {
    streams.push_back(stream);
    if (cell.accounted_by.size() < archive::accounts_needed)
      newest[stream] = find_newest_estimate(cell.cell, open, segment_store);
  }
  std::map<BlockKey, OpenBlocks::BlockPtr> unsealed;
  for (const archive::WindowListing& listing :
       open.list(archive::window_of(range.from), archive::window_of(range.until - 1) + 1, streams)) {
    for (const archive::BlockInfo& block : listing.blocks)
      unsealed[{listing.window, block.stream}] = open.share({listing.window, block.stream});
  }
  return [&segment_store, cells, newest, unsealed](archive::Listing listing) {
    archive::EstimateListing answer{std::move(listing)};
    for (const auto& [stream, cell] : cells) {
      answer.cells.push_back(cell);
      if (newest.contains(stream)) answer.cells.back().newest = newest.at(stream)();
    }
    for (archive::WindowListing& window : answer.listing.windows) {
      for (archive::CellGaps& cell : answer.cells) {
        const BlockKey key{window.window, archive::gap_stream(cell.cell)};
        archive::Block block = segment_store.load(key);
        window.damaged |= segment_store.is_damaged(key);
        if (unsealed.contains(key)) block.merge(*unsealed.at(key));
        for (std::size_t index = 0; index < block.size(); ++index)
          cell.recorded.push_back(archive::gap_in(block[index]));
      }
    }
    return answer;
  };
}

}  // namespace meridian::store
