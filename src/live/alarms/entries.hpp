#pragma once

// What the logbook's entries hold.

#include "analytics/event.hpp"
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
};

// It supersedes what `book` has, whatever the clocks say.
logbook::Entry entry_of(const StoredLimits& limits, const logbook::Book& book, Instant now);
std::optional<StoredLimits> limits_in(const logbook::Book& book);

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

// Throws Error for an unknown kind.
Found find_events(const logbook::Mirror& mirror, const Search& search, Instant now);
// The same from the stores. It blocks for up to a few seconds.
Found read_events(const site::SitePtr& site, const Credential& credential, const Search& search, Instant now);

std::optional<Instant> watched_until(const logbook::Mirror& mirror);
bool is_being_watched(const logbook::Mirror& mirror, Instant now);

// Throws Error unless the site's upgrade is finished.
void require_logbook(const site::Site& site);

}  // namespace meridian::alarms
