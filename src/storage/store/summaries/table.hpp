#pragma once

// A table holds the summaries of all a family's subjects, for one window or for eight spans in a row. They
// lie in buckets with a checksum each, so one subject takes two small reads, and its absence is proved too.

#include <deque>

#include "archive/summaries/summary.hpp"
#include "base/disk.hpp"

namespace meridian::store {

struct TablePlace {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;     // 0 if this store doesn't have it.
  std::uint32_t buckets = 0;  // 0 for a window in which there is nothing.
  std::uint64_t print = 0;    // Of its content. It seeds the checksums, so no other table's bytes pass.
  MERIDIAN_FIELDS(offset, size, buckets, print)
};

struct Table {
  TablePlace place;
  Bytes bytes;
};

Table encode_table(std::span<const archive::Sheet> columns);

struct TableRows {
  std::deque<Bytes> memory;
  std::vector<std::vector<std::pair<archive::Subject, ByteView>>> columns;

  void append_to(archive::Sheet& sheet, std::size_t column, SlotRate rate) const;
};

// Nothing means all subjects, and an empty list all arrivals. A list is increasing.
using SubjectChoice = std::optional<std::span<const archive::Subject>>;

// Both throw Malformed if what they read is damaged.
TableRows read_rows(File& file, const TablePlace& place, SubjectChoice subjects);
Bytes read_table(File& file, const TablePlace& place);

}  // namespace meridian::store
