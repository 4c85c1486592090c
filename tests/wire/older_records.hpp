#pragma once

// Estimates as earlier releases wrote them, made from today's.

#include "wire/estimate_record.hpp"

namespace meridian::testing {

inline Bytes with_head(const wire::CompactRecord& record, std::span<const ByteView> bodies) {
  const wire::EstimateRecord& head = record.summary;
  Bytes bytes;
  Writer writer(bytes);
  writer(wire::compact_format, head.slot, head.version, head.cell, head.estimator, record.planned_model,
         head.lineage);
  for (const std::uint32_t count : head.counts) writer(count);
  writer(head.frequencies, record.sections);
  for (const ByteView body : bodies) writer.raw(body);
  return bytes;
}

inline Bytes in_format_two(ByteView extended) {
  wire::CompactRecord record(extended);
  const std::vector<ByteView> bodies = record.split();
  record.sections.resize(1 + record.chunk_count);
  return with_head(record, std::span(bodies).first(record.sections.size()));
}

inline Bytes labelled_as(estimation::Revision revision, ByteView extended) {
  wire::CompactRecord record(extended);
  record.sections[1 + record.chunk_count].hash = wire::extended_format | static_cast<unsigned>(revision) << 8;
  return with_head(record, record.split());
}

}  // namespace meridian::testing
