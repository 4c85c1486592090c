#pragma once

#include "archive/summaries/summarize_signals.hpp"
#include "archive/summaries/summary_reader.hpp"

namespace meridian::archive {

// A trend's sums of named signals. They come from summaries where those have them, and otherwise from the
// estimates, unless that would take too long.
//
// A summary doesn't say which signals it lacks. But it counts each bus at every estimate of its cell, so a
// signal with fewer counts than one of its own buses was not summarised throughout.
class SignalTrend {
 public:
  SignalTrend(const site::Site& site, std::span<const grid::Signal> signals, SlotRange range);

  // Those that any of the signals needs, each with the buses to count by.
  [[nodiscard]] const std::map<CellId, std::set<std::int32_t>>& cells() const { return cells_; }

  // By signal, then interval.
  std::vector<std::vector<Sums>> read(ArchiveReader& reader, VouchingWait& wait, SlotRange range,
                                      Intervals intervals, std::int64_t points,
                                      Completeness& completeness) const;

 private:
  std::span<const grid::Signal> signals_;
  std::map<CellId, std::set<std::int32_t>> cells_;
  std::vector<std::set<std::int32_t>> homes_;  // By signal: SignalPlan::home in each model, by number.
  std::vector<bool> spans_cells_;              // By signal.
  std::int64_t bus_count_ = 0;                 // Of those cells, at most.
};

}  // namespace meridian::archive
