#pragma once

// What the logbook's entries hold.

#include "analytics/limits.hpp"
#include "logbook/mirror.hpp"

namespace meridian::alarms {

using analytics::Event;

logbook::Entry entry_of(const Event& event);
// Nothing for another topic, or for an event with a kind or status that only a later release knows.
std::optional<Event> event_in(const logbook::Entry& entry);

struct StoredLimits {
  std::string author;
  std::string table;  // alarms.csv, as it was given.
  MERIDIAN_FIELDS(author, table)
  std::uint64_t edition = 0;  // As an AlarmTable's.
};

// Those of the site's last change of them, or else those that release 0.4 left in the logbook.
std::optional<StoredLimits> limits_in(const site::Site& site, const logbook::Book& book);

// The body of a note of duty.
std::string body_of(std::vector<analytics::RunningDelays> delays);
std::vector<analytics::RunningDelays> delays_in(const logbook::Entry& note);

// A step is told this long after it, so the last second of a watch can hide one.
constexpr Duration judged_after = 1100ms;
// A gateway that watches has said so by then.
constexpr Duration watch_noted_within = 10s;

struct Search {
  logbook::Span span;
  std::vector<std::string> kinds;  // Any, if there are none. The same goes for buses.
  std::vector<analytics::BusNumber> buses;
};

struct Found {
  std::vector<Event> events;             // In the order in which they began.
  std::vector<logbook::Span> unwatched;  // When no gateway looked for events.
  std::vector<std::string> doubts;       // Why some that were saved may be missing.
};

// No time after `now` is called unwatched. Throws Error for an unknown kind.
Found find_events(const logbook::Mirror& mirror, const Search& search, Instant now);
// The same from the stores. It blocks for up to 10 s. If the span reaches the present, it waits for the
// watching gateway to say that it has told all up to then.
Found read_events(const site::SitePtr& site, const Credential& credential, const Search& search, Instant now);

std::optional<Instant> watched_until(const logbook::Mirror& mirror);
bool is_being_watched(const logbook::Mirror& mirror, Instant now);

}  // namespace meridian::alarms
