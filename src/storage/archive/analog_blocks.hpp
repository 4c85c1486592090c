#pragma once

// SCADA's analogs are items of the first shard. All that arrive in one second are filed at its first slot, in
// a block of their own. So a reader knows which blocks to ask for, and what it finds for a past second stays
// the same. Stores don't look into them: scans/stored_analogs.hpp has their form.

#include "archive/reader/reader.hpp"

namespace meridian::archive {

constexpr Duration analogs_filed_within = 5s;  // Of a store's time.
constexpr std::size_t analog_items_a_second = 4096;

// Room for every place of the grid to be reported several times, and for no flood.
inline std::size_t analog_bytes_a_second(const grid::Network& network) {
  return std::min<std::size_t>((1 << 20) + 256 * (network.buses.size() + network.branches.size()), 24 << 20);
}

inline Slot analog_slot(SlotRate rate, Instant arrival) {
  return rate.at_or_after(std::chrono::floor<std::chrono::seconds>(arrival));
}

// True once three machines have synced it. It takes a gateway's or an operator's credential.
bool save_analog_item(ArchiveReader& stores, Instant arrival, ByteView body);

// Visits each item of these slots once, in an order that only the items decide.
Completeness read_analog_items(ArchiveReader& stores, std::span<const Slot> slots,
                               const std::function<void(const Item&)>& visit);

}  // namespace meridian::archive
