#pragma once

// The logbook holds the grid's events, and what they were looked for with. It is small, and must be searched
// over months, so it is kept beside the archive's blocks, whole, by each of the first shard's five stores.
// Of two entries with one key everybody keeps the same one, so they may come in any order. terms.hpp says how
// the events come to have one writer.

#include "base/codec.hpp"

namespace meridian::logbook {

// These numbers are stored: append only.
enum class Topic : std::uint8_t {
  event,
  watch,     // A span in which a gateway looked for events in the whole grid.
  limits,    // alarms.csv, as release 0.4 kept it. Nothing writes it now.
  dropped,   // Entries up to its end may have gone for lack of room, or with three disks.
  duty,      // What releases 0.4 and 0.5 told their standbys. Nothing reads it now.
  reports,   // SCADA's: see reports.hpp.
  incident,  // As one gateway has it.
  term,
  head,
  pulse,          // The watcher's sign of life.
  provisional,    // An event that no saved head had when it was told. With no body, it is over and done with.
  partial_watch,  // As `watch`, but with the blind spots that its body has.
  darkness,       // The buses that had no value at some time in a span. These are the first to be dropped.
  access,         // See access_entries.hpp.
};

struct Entry {
  static constexpr std::size_t bytes_max = 900 << 10;  // A user's message may have 1 MB.

  Topic topic{};
  std::string name;
  Instant from, until = Instant::max();  // What it is about.
  bool is_final = false;
  Instant updated;
  bool is_precious = false;  // It is the last to be dropped.
  std::string body;
  MERIDIAN_FIELDS(topic, name, from, until, is_final, updated, is_precious, body)

  using Key = std::pair<Topic, std::string>;
  [[nodiscard]] Key key() const { return {topic, name}; }
  [[nodiscard]] std::size_t bytes() const { return 200 + name.size() + body.size(); }  // In memory, roughly.
  // An event now has one end. Releases 0.4 and 0.5 could write several, and meant the first to stand.
  [[nodiscard]] bool supersedes(const Entry& other) const {
    if (is_final && other.is_final && updated != other.updated) return updated < other.updated;
    return std::tie(is_final, updated, body) > std::tie(other.is_final, other.updated, other.body);
  }
};

struct Span {
  Instant from, until = Instant::max();
  MERIDIAN_FIELDS(from, until)

  [[nodiscard]] bool touches(const Entry& entry) const { return entry.from < until && entry.until >= from; }
};

// Incidents are read by their count, whatever their age. So they are all filed at the first instant, where
// readers of events don't get them. Their `updated` tells their age.
constexpr Span incidents_span{Instant{}, Instant{} + 1us};
constexpr Span nothing_span{Instant{}, Instant{}};  // For those who only write.

}  // namespace meridian::logbook
