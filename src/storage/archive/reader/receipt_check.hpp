#pragma once

#include <map>

#include "archive/reader/reader.hpp"
#include "archive/receipts/messages.hpp"
#include "archive/window_set.hpp"

namespace meridian::archive {

// Holds one read against the stores' receipts. Where those can't vouch for a span, the read is whole only if
// no frame that was due is missing.
class ReceiptCheck {
 public:
  // No cells means all of them.
  ReceiptCheck(site::SitePtr site, ListBlocks request, std::set<std::size_t> shards, std::set<CellId> cells)
      : site_(std::move(site)),
        request_(std::move(request)),
        shards_(std::move(shards)),
        cells_(std::move(cells)) {}

  // These come before the span's blocks. A span may begin within the last one.
  void expect(WindowSpan span, const std::map<NodeId, Receipts>& answers);
  // Too few of the stores that answered are free of damage in this window of the last span.
  void on_damage_in(Window window);
  void on_deletion_in(WindowSpan span);  // Somewhere in the last span.

  // Each block once, with the prints of its versions.
  void on_block(const FetchedBlock& block, std::span<const std::uint64_t> prints);
  void on_all_blocks_before(Window window);

  [[nodiscard]] std::set<std::string> doubts() const;

 private:
  enum class Cause : std::uint8_t { deleted, doubted, unjudged };
  struct Shortfall {
    std::uint64_t items = 0;
    Slot first = first_slot_of(window_end);
    Slot last = 0;
    std::set<Stream> streams;
  };

  [[nodiscard]] SlotRange asked_of(WindowSpan span) const;
  void compare(BlockKey key, const SlotCounts& listed, const SlotCounts& present);
  [[nodiscard]] bool has_all_due(const Block& block) const;
  [[nodiscard]] bool has_all_due(WindowSpan span) const;

  site::SitePtr site_;
  ListBlocks request_;
  std::set<std::size_t> shards_;
  std::set<CellId> cells_;
  std::map<BlockKey, CountedBlock> expected_;
  std::set<BlockKey> seen_;  // Of the last window.
  // Of the last span:
  WindowSet settled_;  // The receipts list all that was saved, so they tell whether damage has cost any.
  WindowSet lost_;
  std::set<std::string> doubts_;
  std::map<Window, const char*> doubts_if_short_;
  Shortfall shortfall_;
  WindowSet near_deletion_;  // What is missing here may have been deleted.
  std::map<Cause, WindowSet> unvouched_;
  std::map<Stream, WindowSet> with_all_due_;  // Of those windows.
};

}  // namespace meridian::archive
