#pragma once

// A receipt lists what three machines have held of one window: for each block, how many items each slot has.
// One count for a whole block wouldn't do, as backfill could then make up for a loss.

#include <array>

#include "archive/block.hpp"

namespace meridian::archive {

using SlotCounts = std::array<std::uint16_t, window_slots>;  // By place in the window.

SlotCounts counts_of(const Block& block);
inline bool includes(const SlotCounts& whole, const SlotCounts& part) {
  return std::ranges::equal(whole, part, std::greater_equal{});
}

// `length` places, `step` apart, have `count` items each.
struct SlotRun {
  std::uint16_t first = 0;
  std::uint16_t step = 1;
  std::uint16_t length = 1;
  std::uint16_t count = 0;
  MERIDIAN_FIELDS(first, step, length, count)
  bool operator==(const SlotRun&) const = default;
};

struct CountedBlock {
  Stream stream = 0;
  // Of a block that has just these counts, which then needn't be read again. 0 if none is known.
  std::uint64_t print = 0;
  std::vector<SlotRun> runs;
  MERIDIAN_FIELDS(stream, print, runs)
  bool operator==(const CountedBlock&) const = default;

  static std::uint64_t print_of(Fingerprint fingerprint) { return fingerprint.high; }
  static CountedBlock of(Stream stream, std::uint64_t print, const SlotCounts& counts);

  [[nodiscard]] SlotCounts counts() const;
  void raise_to(const CountedBlock& other);  // The greater count in each slot.
};

struct CountedWindow {
  Window window = 0;
  std::vector<CountedBlock> blocks;  // By stream.
  MERIDIAN_FIELDS(window, blocks)
};

}  // namespace meridian::archive
