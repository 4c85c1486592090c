#pragma once

// Makes summaries from the frames and estimates themselves. Stores do so for each window, and a query for
// whatever part of its span has no current summary, so the two agree.

#include "archive/reader/scan.hpp"
#include "archive/summaries/summary.hpp"
#include "grid/signals.hpp"

namespace meridian::archive {

// Interval i starts at origin + i * step.
struct Intervals {
  Slot origin = 0;
  Slot step = window_slots;

  [[nodiscard]] std::int64_t at(Slot slot) const { return (slot - origin) / step; }
  [[nodiscard]] Slot start_of(std::int64_t interval) const { return origin + interval * step; }
};

// Part of an interval's summary. One subject's parts come in order of time.
using OnSummary = std::function<void(std::int64_t interval, Subject subject, const Summary& part)>;

constexpr std::string_view frequency_name = "FREQ";  // Among a query's channels.

enum class Detail : std::uint8_t { arrivals, signals_too };
QueryResult summarize_frames(ArchiveReader& reader, const Query& query, Detail detail, Intervals intervals,
                             const OnSummary& visit);

// By the last version of each timestamp. No buses means all of the cell's own. A signal is summarised for
// the timestamps at which it lies within the cell.
Completeness summarize_estimates(ArchiveReader& reader, SlotRange range, CellId cell,
                                 const std::set<std::int32_t>& buses, Intervals intervals,
                                 const OnSummary& visit, std::span<const grid::Signal> signals = {});

constexpr const char* model_unknown_doubt = "the site's history lacks the model of some estimates";

}  // namespace meridian::archive
