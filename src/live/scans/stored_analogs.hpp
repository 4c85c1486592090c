#pragma once

#include "archive/analog_blocks.hpp"
#include "scan/analogs.hpp"

namespace meridian::scans {

// Analogs that arrived together. They go by the rows of one model, and serve no estimate of another.
struct AnalogBatch {
  Digest model{};
  std::vector<scan::Analog> analogs;
};

// Files them under the time that `clock` gives as each part goes out. A repeat does no harm.
archive::AnalogsFate save_analogs(archive::ArchiveReader& stores, const grid::Model& model,
                                  const std::function<Instant()>& clock,
                                  std::span<const scan::Analog> analogs);

Bytes encode_analogs(const Digest& model, Instant filed_at, std::span<const scan::Analog> analogs);
AnalogBatch decode_analogs(ByteView body, Instant filed_at);  // Throws Malformed.
bool fits(const scan::Analog& analog, const grid::Network& network);

}  // namespace meridian::scans
