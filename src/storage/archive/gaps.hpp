#pragma once

// How history tells "no estimate was published" from "it isn't known".
//
// Estimates are released before they are saved. What may never reach the stores is recorded there as a gap,
// which is an item like any other. What is only overdue, the estimators tell the stores for as long as their
// links last.

#include "archive/messages.hpp"

namespace meridian::archive {

// No version of a timestamp is made later than this after it.
constexpr Duration versions_made_within = 11s;
// Every published estimate is known to one of any so many estimators of its cell, or lies in a gap.
constexpr std::size_t accounts_needed = 3;

// Estimates of these slots may have been published, and be missing.
struct Gap {
  SlotRange range;
  std::uint32_t version = 0;  // If not 0, only this version of the first slot. It is void once that is saved.
  MERIDIAN_FIELDS(range.from, range.until, version)
  bool operator==(const Gap& other) const { return fields() == other.fields(); }

  // An empty gap says that its version was never decided, and so voids that version's gap.
  [[nodiscard]] bool is_withdrawal() const { return version != 0 && range.until == range.from; }
};

// As an item it lies in one window. Its slot is the first, its tag the version, and its body the end.
inline Gap gap_in(const Item& item) {
  return {{item.slot, decode<Slot>(item.body)}, static_cast<std::uint32_t>(item.tag)};
}

constexpr std::size_t account_gaps_max = 256;

// Estimator to store, twice a second, once it knows what its earlier starts left. It can wait in a link
// behind the very estimates that it names, so an open link doesn't show that the last one still holds.
struct DatedAccount {
  static constexpr std::uint8_t kind = 0x55;
  static constexpr Duration life = 1250ms;
  std::vector<Gap> overdue;
  Slot known_from = 0;  // Earlier estimates may have waited on a disk that this estimator has lost.
  Instant as_of;
  // That loss is proven, and no store has yet said what it may have cost.
  bool has_lost_disk = false;
  MERIDIAN_FIELDS(overdue, known_from, as_of, has_lost_disk)
};

// Store to estimator, if its account's `known_from` is no later: nothing earlier waits on any estimator.
struct AccountedUntil {
  static constexpr std::uint8_t kind = 0xEF;
  Slot slot = 0;
  MERIDIAN_FIELDS(slot)
};

// Store to an estimator that has lost its disk: estimates of these slots may have had no other copy. The
// range ends at the account's `known_from`, and is empty if the other estimators show that all are saved.
struct LostSpan {
  static constexpr std::uint8_t kind = 0xED;
  SlotRange range;
  MERIDIAN_FIELDS(range.from, range.until)
};

// As ListBlocks for estimates. The reply is an EstimateListing, or Unable.
struct ListEstimates {
  static constexpr std::uint8_t kind = 0x4A;
  std::uint64_t id = 0;
  SlotRange range;
  MERIDIAN_FIELDS(id, range.from, range.until)
};

struct CellGaps {
  CellId cell = 1;
  std::vector<Gap> recorded;  // In the windows that are listed.
  std::vector<Gap> overdue;
  std::vector<NodeId> accounted_by;
  Slot newest = 0;           // Of an estimate here, if there is one and the accounts are too few.
  Slot accounted_until = 0;  // Nothing earlier was waiting when this store last had enough accounts.
  MERIDIAN_FIELDS(cell, recorded, overdue, accounted_by, newest, accounted_until)
};

struct EstimateListing {
  static constexpr std::uint8_t kind = 0x4B;
  Listing listing;
  std::vector<CellGaps> cells;
  MERIDIAN_FIELDS(listing, cells)
};

}  // namespace meridian::archive
