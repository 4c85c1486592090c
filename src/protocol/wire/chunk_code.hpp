#pragma once

// The compact code of a few hundred buses, and that of findings. docs/reference/estimate-format.md is the
// reference.

#include "estimation/revision.hpp"
#include "wire/bus_columns.hpp"
#include "wire/section_numbers.hpp"

namespace meridian::wire {

// How a chunk's buses are predicted and rounded. Its columns have an entry for each bus, in coding order.
struct ChunkLayout {
  static constexpr std::size_t buses_max = 1024;
  static constexpr double unit_pu = 0x1p-26;

  std::vector<std::uint16_t> parents;  // The earlier bus that predicts it, counted from 1; 0 for none.
  std::vector<std::uint16_t> steps;    // What its voltage is rounded to, in units.
  std::vector<std::uint8_t> scales;    // How many bits more than others its voltage is likely to need.
  std::vector<std::int32_t> rows;      // Where it stands in the columns; -1 to pass it over in decoding.
  MERIDIAN_FIELDS(parents, steps, scales, rows)

  // Throws Malformed unless it can be decoded into columns of this length.
  void check(std::size_t row_count) const;
};

// A magnitude is kept to within half a step, and an angle to within half a step's arc at 1 pu. Sigmas and
// bounds are widened by that, and then rounded up.
Bytes encode_chunk(const ChunkLayout& layout, std::span<const estimation::BusState> buses);
// `columns` must have all its rows already. Throws Malformed.
void decode_chunk(const ChunkLayout& layout, estimation::Revision revision, ByteView bytes,
                  BusColumns& columns);
// The same in half the time, leaving the sigmas and bounds as they are.
void decode_voltages(const ChunkLayout& layout, estimation::Revision revision, ByteView bytes,
                     BusColumns& columns);

// The numbers that a chunk codes, from which its exact bytes can be made again. Its columns are the buses'
// kinds, and then their differences from their parents, which are 0 for a value that a bus lacks.
// These throw Malformed.
constexpr std::size_t chunk_columns = 6;
SectionNumbers unpack_chunk(const ChunkLayout& layout, ByteView bytes);
void pack_chunk(const ChunkLayout& layout, const SectionNumbers& numbers, Bytes& out);  // Appends.
// From numbers that either of those has taken.
void decode_numbers(const ChunkLayout& layout, estimation::Revision revision, const SectionNumbers& numbers,
                    BusColumns& columns);

// Findings that differ only in their index. Each index is coded as its gap from the one before.
struct FindingGroup {
  estimation::Subject subject{};
  estimation::Verdict verdict{};
  estimation::Reason reason{};
  std::int8_t order = 0;
  std::uint32_t count = 0;
  MERIDIAN_FIELDS(subject, verdict, reason, order, count)

  [[nodiscard]] bool is_for_older_readers() const {
    return reason == estimation::Reason::tap_moved ||
           (subject == estimation::Subject::branch && reason == estimation::Reason::no_frame);
  }
};

// They come back sorted by subject, verdict, reason and index.
Bytes encode_findings(std::span<const estimation::Finding> findings);
// `tap_moved`, and a branch's `no_frame`, are only for earlier releases' readers. Throws Malformed.
std::vector<estimation::Finding> decode_findings(ByteView bytes, bool for_older_readers = false);
// Their lead is the list of groups, and their values are the indices. These throw Malformed too.
SectionNumbers unpack_findings(ByteView bytes);
void pack_findings(const SectionNumbers& numbers, Bytes& out);

}  // namespace meridian::wire
