#pragma once

// What the logbook's entries hold.

#include "analytics/alarm_table.hpp"
#include "analytics/blind_spots.hpp"
#include "logbook/mirror.hpp"

namespace meridian::alarms {

using analytics::Event;

logbook::Entry entry_of(const Event& event);
// Nothing for another topic, or for an event with a kind or status that only a later release knows.
std::optional<Event> event_in(const logbook::Entry& entry);
// The version that stands, which may be provisional.
std::optional<Event> event_named(const logbook::Book& book, const std::string& id);
std::optional<Event> standing_event(const logbook::Book& book,
                                    const logbook::Entry& entry);  // If it is in this one.

// With an end at some time from its last version up to `now`, as nobody has followed it since.
Event ended_unseen(Event event, Instant now);

struct StoredLimits {
  std::string author;
  std::string table;  // alarms.csv, as it was given.
  MERIDIAN_FIELDS(author, table)
  std::uint64_t edition = 0;  // As an AlarmTable's.
  grid::ModelPtr model;       // The one in force when it was set, if that is known.
  std::vector<grid::Signal> signals;

  [[nodiscard]] analytics::AlarmTable read() const;  // Throws Error.
};

// Those of the site's last change of them. Until it has one, those hold that release 0.4 left in the logbook.
std::optional<StoredLimits> limits_in(const site::Site& site);
std::optional<StoredLimits> limits_in(const logbook::Book& book);

// Throws Error if a limit is set on one of these signals.
void require_no_limit_on(std::span<const std::string> signals, const site::Site& site);

// A span in which the detectors had every cell's estimates, with the blind spots that they had at any time in
// it.
struct Watched {
  logbook::Span span;
  std::vector<analytics::BlindSpot> blind_spots;
  MERIDIAN_FIELDS(span, blind_spots)
};

logbook::Entry entry_of(const Watched& watched);
// Dark buses have notes of their own. They come and go all the time, and release 0.5 takes a note of watching
// that has blind spots for none.
logbook::Entry darkness_entry(const Watched& darkness);
inline bool tells_of_watching(const logbook::Entry& entry) {
  return entry.topic == logbook::Topic::watch || entry.topic == logbook::Topic::partial_watch;
}
std::vector<logbook::Span> watched_spans(const logbook::Book& book);  // Of which all is told, by their start.
std::vector<logbook::Span> gaps_between(std::span<const logbook::Span> watched, logbook::Span within);

// A step is told this long after it, so the last second of a watch can hide one.
constexpr Duration judged_after = 1100ms;
// A gateway that watches has said so by then.
constexpr Duration watch_noted_within = 10s;

struct Search {
  logbook::Span span;
  std::vector<std::string> kinds;  // Any, if there are none. The same goes for buses.
  std::vector<analytics::BusNumber> buses;
  bool with_withdrawn = false;
  bool with_past_darkness = true;
};

struct Found {
  std::vector<Event> events;             // In the order in which they began.
  std::vector<logbook::Span> unwatched;  // When no gateway looked for events.
  // Where and when those kinds of event couldn't be found. A span with no end lasts to the present.
  std::vector<std::pair<logbook::Span, analytics::BlindSpot>> blind_spots;
  std::vector<std::string> doubts;  // Why some that were saved may be missing.
};

// No time after `now` is called unwatched. Throws Error for an unknown kind.
Found find_events(const logbook::BookClient& mirror, const Search& search, Instant now);
// The same from the stores. It blocks for up to 10 s. If the span reaches the present, it waits for the
// watching gateway to say that it has told all up to then.
Found read_events(const site::SitePtr& site, const Credential& credential, const Search& search, Instant now);

std::optional<Instant> watched_until(const logbook::BookClient& mirror);
bool is_being_watched(const logbook::BookClient& mirror, Instant now);

}  // namespace meridian::alarms
