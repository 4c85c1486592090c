#pragma once

// How an estimator that has lost its disk finds what its cell last published.

#include "archive/block.hpp"

namespace meridian::archive {

// The reply is LastEstimates, or Unable.
struct AskLastEstimates {
  static constexpr std::uint8_t kind = 0x5B;
  std::uint64_t id = 0;
  CellId cell = 1;
  Slot before = 0;
  MERIDIAN_FIELDS(id, cell, before)
};

// The lowest version of each of the last few timestamps that this store has, as encoded records.
struct LastEstimates {
  static constexpr std::uint8_t kind = 0x5C;
  std::uint64_t id = 0;
  std::vector<Bytes> records;
  MERIDIAN_FIELDS(id, records)
};

}  // namespace meridian::archive
