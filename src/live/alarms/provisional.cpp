#include "alarms/provisional.hpp"

namespace meridian::alarms {

std::optional<logbook::Entry> verdict_on(Event provisional, const logbook::Book& book,
                                         std::span<const logbook::Span> watched, Instant through) {
  // With a few estimates more or fewer, the same event can be told this much later.
  constexpr Duration told_within = 3s;
  if (through < provisional.updated + told_within) return std::nullopt;
  if (book.find({logbook::Topic::event, provisional.id}) != nullptr) {
    const Instant updated = provisional.updated + 1us;
    return logbook::Entry{.topic = logbook::Topic::provisional,
                          .name = provisional.id,
                          .from = provisional.began,
                          .until = updated,
                          .updated = updated};
  }
  if (!gaps_between(watched, {provisional.began, provisional.raised + 1us}).empty())
    return entry_of(provisional.ended ? provisional : ended_unseen(std::move(provisional), through));
  provisional.caveats.is_withdrawn = true;
  provisional.updated += 1us;
  provisional.ended = provisional.ended.value_or(provisional.updated);
  provisional.text += " It is withdrawn, as the saved estimates don't give this event.";
  return entry_of(provisional);
}

}  // namespace meridian::alarms
