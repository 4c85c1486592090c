#pragma once

#include "archive/reader/reader.hpp"
#include "archive/receipts/messages.hpp"

namespace meridian::testing {

// After three stores have crashed together, a read doubts the frames of that time. This takes that doubt out,
// unless a store has the same one because it takes disks for lost, in which case it doubts estimates too.
inline std::set<std::string> but_for_breaks(archive::ArchiveReader& reader, std::set<std::string> doubts) {
  const auto is_of_unknown_frames = [](const std::string& doubt) {
    return doubt.starts_with(archive::Completeness::unknown_frames);
  };
  if (std::ranges::none_of(doubts, is_of_unknown_frames)) return doubts;
  const std::vector<NodeId> stores = reader.site()->nodes_with(Role::store);
  const archive::AskReceipts request{
      {.range = {0, archive::first_slot_of(archive::window_end)}, .estimates = true}};
  for (const auto& [store, receipts] : reader.ask_all<archive::Receipts>(
           {stores.begin(), stores.end()}, request, archive::ArchiveReader::Patience::brief)) {
    if (!std::ranges::all_of(receipts.shards, [](const auto& shard) { return shard.doubted.empty(); }))
      return doubts;
  }
  std::erase_if(doubts, is_of_unknown_frames);
  return doubts;
}

}  // namespace meridian::testing
