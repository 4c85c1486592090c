#pragma once

// How history tells "no estimate was published" from "it isn't known".
//
// Estimates are released before they are saved. So history is whole only in the slots that three estimators
// cover: each of them tells the stores twice a second what it has yet to save there. A version that may never
// reach the stores is recorded as a gap, which is an item like any other.

#include "archive/cover.hpp"
#include "archive/messages.hpp"

namespace meridian::archive {

// No version of a timestamp is made later than this after it.
constexpr Duration versions_made_within = 11s;
// Any so many estimators of a cell include a voter of each estimate.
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
  Cover::Spans cover;  // Whatever this seat has helped to decide there is saved, or is overdue.
  Instant as_of;
  std::uint64_t boot = 0;  // The sender's life,
  Slot horizon = 0;        // and the highest horizon that it has claimed.
  MERIDIAN_FIELDS(overdue, cover, as_of, boot, horizon)
};

// The answer to the first account on a link, and to one that covers less than the store knows to be saved.
struct Accounted {
  static constexpr std::uint8_t kind = 0xEF;
  Cover::Spans saved;        // Every estimate of these slots is saved, or lies in a gap.
  std::uint64_t boot = 0;    // As in the account.
  Slot earlier_horizon = 0;  // The last that the store had from another life of that seat.
  MERIDIAN_FIELDS(saved, boot, earlier_horizon)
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
  Cover::Spans cover;        // By three seats, now or earlier. All else is unknown.
  Slot accounted_until = 0;  // Nothing earlier was waiting when this store last had enough accounts.
  MERIDIAN_FIELDS(cell, recorded, overdue, cover, accounted_until)
};

struct EstimateListing {
  static constexpr std::uint8_t kind = 0x4B;
  Listing listing;
  std::vector<CellGaps> cells;
  MERIDIAN_FIELDS(listing, cells)
};

}  // namespace meridian::archive
