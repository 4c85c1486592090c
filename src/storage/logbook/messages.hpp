#pragma once

#include "logbook/entry.hpp"
#include "site/site.hpp"

namespace meridian::logbook {

constexpr int copies = 3;

// The first shard keeps the events. Every shard keeps SCADA's reports, for the estimators that use it, and
// the record of access of the nodes that write to it.
enum class Volume : std::uint8_t { events, switching, access };

// How far a reader has come in one start of one store.
struct Cursor {
  std::uint64_t life = 0, place = 0;
  MERIDIAN_FIELDS(life, place)
};

// It gets one Page: at once if there is news or the cursor is of another life, and otherwise when there is.
// A user gets an empty one after `heartbeat`.
struct Ask {
  static constexpr std::uint8_t kind = 0xB0;
  static constexpr Duration heartbeat = 2s;
  Span span;
  Cursor after;
  Volume volume{};
  Duration unused{};  // Users' programs of release 0.5 send it, and expect it in a Page.
  MERIDIAN_FIELDS(volume, span, after, unused)
};

struct Page {
  static constexpr std::uint8_t kind = 0xB1;
  static constexpr std::size_t usual_bytes = 128 << 10;
  std::vector<Entry> entries;
  Cursor end;
  bool is_last = false;
  bool is_caught_up = false;  // The store has all that it said was saved before this start.
  Volume volume{};
  Duration unused{};
  MERIDIAN_FIELDS(volume, entries, end, is_last, is_caught_up, unused)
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

// The same for the record of access, which shares its links with the other volumes.
struct AccessSynced {
  static constexpr std::uint8_t kind = 0xB6;
  std::uint64_t number = 0;
  MERIDIAN_FIELDS(number)
};

}  // namespace meridian::logbook
