#pragma once

// Each request gets Receipts or Unable.

#include "archive/receipts/counts.hpp"
#include "archive/upkeep_messages.hpp"

namespace meridian::archive {

// For the blocks that a ListBlocks with these fields would list. A reader asks this first, as a later receipt
// may have items that came after its listing.
struct AskReceipts : ListBlocks {
  static constexpr std::uint8_t kind = 0x51;
};

// Between stores: also count what you hold.
struct AskCounts {
  static constexpr std::uint8_t kind = 0x52;
  std::uint64_t id = 0;
  WindowSpan span;
  MERIDIAN_FIELDS(id, span)
};

struct ShardCoverage {
  bool is_judged = false;  // False until the store has heard enough to tell whether disks were lost.
  // Saved items may have been lost here before a receipt listed them.
  std::vector<WindowSpan> doubted;
  std::vector<WindowSpan> owed;  // Its receipts may not list all that was saved here yet.
  MERIDIAN_FIELDS(is_judged, doubted, owed)
};

// In place of a break's end, while no station has borne the stores' time out. It lies after every slot.
constexpr Slot undated = Slot{1} << 62;

struct Receipts {
  static constexpr std::uint8_t kind = 0x53;
  std::uint64_t id = 0;
  Window next = window_end;  // The reply covers the windows before this one.
  std::vector<ShardCoverage> shards;
  std::vector<CountedWindow> receipts;
  std::vector<WindowSpan> unreadable;  // Receipts that it should have had.
  std::vector<WindowSpan> lost;        // Listed as damaged, and past repair.
  Slot unbroken_from = 0;              // Three stores of each shard have run ever since.
  // To AskCounts:
  std::vector<CountedWindow> held;
  std::vector<WindowSpan> uncounted;  // It may have had more: these are unsealed, damaged or deleted.
  MERIDIAN_FIELDS(id, next, shards, receipts, unreadable, lost, unbroken_from, held, uncounted)
};

}  // namespace meridian::archive
