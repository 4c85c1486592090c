#pragma once

// A watcher that can't get its head saved still tells what it finds, as provisional. Those entries have a
// topic of their own, so the events proper stay the output of one run. That run judges each when it has
// passed its time.

#include "alarms/entries.hpp"

namespace meridian::alarms {

// What takes the place of a provisional event, now that the saved run has told all up to `through`:
// - nothing, if the run has told an event of that id;
// - a withdrawal, if it watched that time and told none, or saw the same thing going on under another id;
// - and otherwise the event itself, with an end.
// The result is empty if it is too early to say.
std::optional<logbook::Entry> verdict_on(Event provisional, const logbook::Book& book,
                                         std::span<const logbook::Span> watched, Instant through);

// The last version of an open event, if a provisional one shows that it ended before that time.
std::optional<Event> as_provisionally_ended(const Event& open, const logbook::Book& book, Instant before);

}  // namespace meridian::alarms
