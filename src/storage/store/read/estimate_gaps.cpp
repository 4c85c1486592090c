#include "store/read/estimate_gaps.hpp"

namespace meridian::store {

std::function<archive::EstimateListing(archive::Listing)> find_gaps(Instant now, archive::SlotRange range,
                                                                    const site::Site& site,
                                                                    const Accounts& accounts,
                                                                    OpenBlocks& open,
                                                                    SegmentStore& segment_store) {
  std::map<Stream, archive::CellGaps> cells;
  for (const auto& [id, cell] : accounts.by_cell(site, now)) cells[archive::gap_stream(id)] = cell;
  std::vector<Stream> streams;
  streams.reserve(cells.size());
  for (const auto& [stream, cell] : cells) streams.push_back(stream);
  std::map<BlockKey, OpenBlocks::BlockPtr> unsealed;
  for (const archive::WindowListing& listing :
       open.list(archive::window_of(range.from), archive::window_of(range.until - 1) + 1, streams)) {
    for (const archive::BlockInfo& block : listing.blocks)
      unsealed[{listing.window, block.stream}] = open.share({listing.window, block.stream});
  }
  return [&segment_store, cells, unsealed](archive::Listing listing) {
    archive::EstimateListing answer{std::move(listing)};
    for (const auto& [stream, cell] : cells) answer.cells.push_back(cell);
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
