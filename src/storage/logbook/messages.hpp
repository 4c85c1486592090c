#pragma once

#include "logbook/entry.hpp"
#include "site/site.hpp"

namespace meridian::logbook {

constexpr int copies = 3;

// The first shard keeps the events. Every shard keeps SCADA's reports, for the estimators that use it.
enum class Volume : std::uint8_t { events, switching };

// How far a reader has come in one start of one store.
struct Cursor {
  std::uint64_t life = 0, place = 0;
  MERIDIAN_FIELDS(life, place)

  [[nodiscard]] std::uint64_t mark() const { return life + place; }  // Lives are random, so no two are alike.
};

// It gets one Page: at once if there is news or the cursor is of another life, and otherwise when there is.
// A user gets an empty one after `heartbeat`.
struct Ask {
  static constexpr std::uint8_t kind = 0xB0;
  static constexpr Duration heartbeat = 2s;
  Span span;
  Cursor after;
  Volume volume{};
  Duration reader_time{};  // By any steady clock of the reader's.
  MERIDIAN_FIELDS(volume, span, after, reader_time)
};

struct Page {
  static constexpr std::uint8_t kind = 0xB1;
  std::vector<Entry> entries;
  Cursor end;
  bool is_last = false;
  bool is_caught_up = false;  // The store has all that it said was saved before this start.
  Volume volume{};
  Duration reader_time{};  // The Ask's, plus its wait at the store. The page was made no earlier.
  MERIDIAN_FIELDS(volume, entries, end, is_last, is_caught_up, reader_time)
};

struct Put {
  static constexpr std::uint8_t kind = 0xB2;
  std::uint64_t number = 0;  // Rising on each link.
  Entry entry;
  Volume volume{};
  bool has_more = false;  // Of its batch, which is best synced and shown together.
  MERIDIAN_FIELDS(volume, number, entry, has_more)
};

// Every Put of this link up to that one is synced.
struct Synced {
  static constexpr std::uint8_t kind = 0xB3;
  std::uint64_t number = 0;
  MERIDIAN_FIELDS(number)
};

}  // namespace meridian::logbook
