#include "archive/receipts/counts.hpp"

namespace meridian::archive {

SlotCounts counts_of(const Block& block) {
  SlotCounts counts{};
  for (std::size_t index = 0; index < block.size(); ++index) ++counts[block.slot_at(index) % window_slots];
  return counts;
}

CountedBlock CountedBlock::of(Stream stream, std::uint64_t print, const SlotCounts& counts) {
  CountedBlock block{stream, print};
  for (int place = 0; place < window_slots; ++place) {
    if (counts[place] == 0) continue;
    if (!block.runs.empty() && block.runs.back().count == counts[place]) {
      SlotRun& run = block.runs.back();
      if (run.length == 1) run.step = place - run.first;
      if (run.first + run.length * run.step == place) {
        ++run.length;
        continue;
      }
    }
    block.runs.push_back({.first = static_cast<std::uint16_t>(place), .count = counts[place]});
  }
  return block;
}

SlotCounts CountedBlock::counts() const {
  SlotCounts counts{};
  for (const SlotRun& run : runs) {
    const Slot end = std::min(run.first + Slot{run.length} * run.step, window_slots);
    for (Slot place = run.first; place < end; place += run.step) counts[place] = run.count;
  }
  return counts;
}

void CountedBlock::raise_to(const CountedBlock& other) {
  if (runs.empty() || (runs == other.runs && print == 0)) *this = other;
  if (runs == other.runs) return;
  const SlotCounts own = counts();
  const SlotCounts theirs = other.counts();
  SlotCounts most{};
  std::ranges::transform(own, theirs, most.begin(), std::ranges::max);
  if (most != own) *this = of(stream, most == theirs ? other.print : 0, most);
}

}  // namespace meridian::archive
