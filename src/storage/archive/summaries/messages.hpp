#pragma once

// Each request gets the reply that follows it here, or Unable.

#include "archive/summaries/family.hpp"
#include "archive/summaries/summary.hpp"
#include "archive/window_set.hpp"

namespace meridian::archive {

// Stores keep summaries of 1, 8 and 64 windows.
constexpr Window summary_fanout = 8;
constexpr std::array<Window, 3> summary_widths{1, summary_fanout, summary_fanout* summary_fanout};

// Of two summaries of one window, every store keeps the later edition.
struct Edition {
  std::uint64_t items = 0;   // The most that it or one before it took in. So a stalled maker undoes nothing.
  std::uint32_t number = 0;  // From 1.
  std::uint64_t print = 0;
  MERIDIAN_FIELDS(items, number, print)
  auto operator<=>(const Edition&) const = default;
};

struct AskSummaryStates {
  static constexpr std::uint8_t kind = 0xC0;
  std::uint64_t id = 0;
  Family family;
  std::vector<WindowSpan> spans;
  MERIDIAN_FIELDS(id, family, spans)
};

struct PageState {
  Window page = 0;
  std::uint64_t print = 0;  // Of its editions.
  std::vector<WindowSpan> made;
  std::vector<WindowSpan> doubted;   // They were made from a read that may have been incomplete.
  std::vector<WindowSpan> outdated;  // This store holds something that they weren't made from.
  MERIDIAN_FIELDS(page, print, made, doubted, outdated)
};

struct SummaryStates {
  static constexpr std::uint8_t kind = 0xC1;
  std::uint64_t id = 0;
  std::vector<std::uint8_t> vouches;  // By shard: it has caught up, and has heard whether disks were lost.
  bool has_all_summaries = false;     // It has fetched the others' since it started.
  bool can_make = false;
  bool needs_room = false;            // It is nearly full, and deletes only what has been summarized.
  std::uint64_t basis = 0;            // `basis_print` of the spans, by its site.
  std::vector<PageState> pages;       // Increasing.
  std::vector<WindowSpan> unsettled;  // Unsealed or damaged here.
  std::vector<WindowSpan> doubted;    // Saved items may have been lost.
  std::vector<WindowSpan> expired;    // Retention has deleted the family's blocks.
  std::vector<WindowSpan> restored;   // From a backup, so backfill that came after it is lost.
  Slot unbroken_from = 0;             // As in Receipts.
  MERIDIAN_FIELDS(id, vouches, has_all_summaries, can_make, needs_room, basis, pages, unsettled, doubted,
                  expired, restored, unbroken_from)
};

struct AskEditions {
  static constexpr std::uint8_t kind = 0xC2;
  std::uint64_t id = 0;
  Family family;
  WindowSpan span;  // Within a page.
  bool with_sources = false, with_stations = false;
  MERIDIAN_FIELDS(id, family, span, with_sources, with_stations)
};

// Prints of all that one store holds which bears on one window's summary.
struct SummarySources {
  std::vector<std::uint64_t> blocks;                         // One for each shard that has any.
  std::uint64_t earlier_sightings = 0, later_sightings = 0;  // 0 for none. Its own are among the later.
  std::vector<BlockInfo> stations;                           // The blocks of frames, one by one.
  MERIDIAN_FIELDS(blocks, earlier_sightings, later_sightings, stations)
};

struct Editions {
  static constexpr std::uint8_t kind = 0xC3;
  std::uint64_t id = 0;
  std::vector<Edition> editions;  // Both have one for each window.
  std::vector<SummarySources> sources;
  MERIDIAN_FIELDS(id, editions, sources)
};

constexpr Window summaries_per_request = 16 << 10;  // Passed by one span at most.

// It is Unable unless it has every one of these windows.
struct ReadSummaries {
  static constexpr std::uint8_t kind = 0xC4;
  std::uint64_t id = 0;
  Family family;
  std::vector<Subject> subjects;  // Increasing. None means every station's arrivals.
  Window origin = 0, step = 1;    // Of the intervals.
  std::vector<WindowSpan> spans;  // Each within a page.
  MERIDIAN_FIELDS(id, family, subjects, origin, step, spans)

  // About how many the store must go through, for each subject.
  [[nodiscard]] Window summaries_in(WindowSpan span) const {
    return (span.until - span.from) / *std::prev(std::ranges::upper_bound(summary_widths, step)) + 1;
  }
};

struct SummaryParts {
  static constexpr std::uint8_t kind = 0xC5;
  // Of what one span has of one interval.
  struct Part {
    Window first = 0;
    Subject subject = 0;
    Bytes summary;
    MERIDIAN_FIELDS(first, subject, summary)
  };
  std::uint64_t id = 0;
  std::vector<Part> parts;  // In the order of the spans, and of time.
  MERIDIAN_FIELDS(id, parts)
};

}  // namespace meridian::archive
