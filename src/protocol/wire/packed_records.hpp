#pragma once

// The short form in which frame records cross links, to estimators and to stores. A run stands alone, and
// unpacks to exactly the records that were packed, whatever their frames hold.

#include <optional>

#include "wire/frame_record.hpp"

namespace meridian::wire {

// Left out, they unpack as zero: the receiver knows them by other means.
enum class Tags : std::uint8_t { kept, left_out };

// What a run has said so far of the slots that are equal modulo 8. A new one takes nothing for granted, so
// runs that are put end to end make one.
struct PackedPlace {
  static constexpr int count = 8;
  using Header = std::array<std::uint8_t, 14>;  // A C37.118 frame's SYNC, FRAMESIZE, IDCODE, SOC and FRACSEC.

  std::optional<Slot> slot;
  std::optional<std::uint16_t> delay_ms;
  std::optional<Header> header;
};
using PackedPlaces = std::array<PackedPlace, PackedPlace::count>;

void pack_record(const FrameRecord& record, Tags tags, PackedPlace& its_place, Bytes& out);
inline void pack_record(const FrameRecord& record, Tags tags, PackedPlaces& places, Bytes& out) {
  pack_record(record, tags, places[record.slot & (PackedPlace::count - 1)], out);
}
// Appends `records`, which lie end to end as `append` writes them.
void pack_records(ByteView records, Tags tags, Bytes& out);
// Returns a view of `buffer`. Throws Malformed, also if the records would take more than `bytes_max`.
ByteView unpack_records(ByteView packed, Tags tags, std::size_t bytes_max, Bytes& buffer);

}  // namespace meridian::wire
