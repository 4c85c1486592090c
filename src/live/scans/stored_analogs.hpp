#pragma once

#include "archive/reader/reader.hpp"
#include "scan/analogs.hpp"

namespace meridian::scans {

// Analogs that arrived together. They go by the rows of one model, and serve no estimate of another.
struct AnalogBatch {
  Digest model{};
  std::vector<scan::Analog> analogs;
};

// True once three machines have synced them all. A repeat does no harm.
bool save_analogs(archive::ArchiveReader& stores, const grid::Model& model, Instant arrival,
                  std::span<const scan::Analog> analogs);

Bytes encode_analogs(const Digest& model, Instant filed_at, std::span<const scan::Analog> analogs);
AnalogBatch decode_analogs(ByteView body, Instant filed_at);  // Throws Malformed.
bool fits(const scan::Analog& analog, const grid::Network& network);

}  // namespace meridian::scans
