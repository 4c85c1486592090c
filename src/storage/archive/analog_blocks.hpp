#pragma once

// SCADA's analogs are items of the first shard. All that arrive in one second are filed at its first slot, in
// a block of their own, so a reader knows which blocks to ask for. Stores don't look into them:
// scans/stored_analogs.hpp has their form.
//
// A reader closes a second at the stores before it fetches it, and counts only the stores that have. Any
// three that could acknowledge an item include one of those. So an item is either in every complete read of
// its second, or is never acknowledged.

#include "archive/reader/reader.hpp"

namespace meridian::archive {

// Scans are read from then on. A store closes the second by itself too, so that one which no reader has
// reached takes nothing that the others refuse.
constexpr Duration analogs_close_after = 1s;  // From the end of their second.

// The stores take so many readings of every point that the model could have, in each such period.
constexpr int analog_tables_a_period = 4;
constexpr Duration analog_ration_period = 4s;

// "Take no more analogs for these seconds."
struct CloseAnalogs {
  static constexpr std::uint8_t kind = 0x56;
  std::uint64_t id = 0;
  std::vector<Slot> slots;
  MERIDIAN_FIELDS(id, slots)
};

struct AnalogsClosed {
  static constexpr std::uint8_t kind = 0x57;
  std::uint64_t id = 0;
  bool are_closed = false;  // Not while one of them has yet to end, by the store's time.
  MERIDIAN_FIELDS(id, are_closed)
};

inline Slot analog_slot(SlotRate rate, Instant arrival) {
  return rate.at_or_after(std::chrono::floor<std::chrono::seconds>(arrival));
}

enum class AnalogsFate : std::uint8_t {
  saved,     // Three machines have synced them.
  too_late,  // Their second has closed. They can be filed again under the present one.
  too_many,
  unsaved,
};

// It takes a gateway's or an operator's credential.
AnalogsFate save_analog_item(ArchiveReader& stores, Instant arrival, ByteView body);

enum class Seconds : std::uint8_t { closed, so_far };

// Visits each item of these slots once, in an order that only the items decide.
Completeness read_analog_items(ArchiveReader& stores, std::span<const Slot> slots,
                               const std::function<void(const Item&)>& visit,
                               Seconds seconds = Seconds::closed);

}  // namespace meridian::archive
