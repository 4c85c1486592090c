#include "alarms/provisional.hpp"

namespace meridian::alarms {
namespace {

// Whether they would be one event, if they went on at the same time.
bool are_alike(const Event& one, const Event& other) {
  if (one.kind != other.kind || one.limit != other.limit) return false;
  if (one.kind == analytics::Kind::oscillation)
    return std::abs(one.hz - other.hz) < analytics::one_oscillation_within_hz;
  const bool lasts = one.kind == analytics::Kind::limit || one.kind == analytics::Kind::island ||
                     one.kind == analytics::Kind::line_trip;
  return lasts && one.branch == other.branch && std::ranges::includes(one.buses, other.buses) &&
         one.buses.empty() == other.buses.empty();
}

bool is_told_otherwise(const Event& provisional, const logbook::Book& book,
                       std::span<const logbook::Span> watched) {
  return std::ranges::any_of(book.by_place(), [&](const auto& placed) {
    const logbook::Entry& entry = placed.second;
    const logbook::Span both{std::max(entry.from, provisional.began),
                             std::min(entry.until, provisional.ended.value_or(Instant::max()))};
    if (entry.topic != logbook::Topic::event || both.from >= both.until) return false;
    const std::optional<Event> saved = event_in(entry);
    // It may have ended in a span that it passed over, and that time then says nothing.
    return saved && are_alike(*saved, provisional) && std::ranges::any_of(watched, [&](logbook::Span span) {
             return span.from < both.until && span.until > both.from;
           });
  });
}

}  // namespace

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
  if (!gaps_between(watched, {provisional.began, provisional.raised + 1us}).empty() &&
      !is_told_otherwise(provisional, book, watched))
    return entry_of(provisional.ended ? provisional : ended_unseen(std::move(provisional), through));
  provisional.caveats.is_withdrawn = true;
  provisional.updated += 1us;
  provisional.ended = provisional.ended.value_or(provisional.updated);
  provisional.text += " It is withdrawn, as the saved estimates don't give this event.";
  return entry_of(provisional);
}

std::optional<Event> as_provisionally_ended(const Event& open, const logbook::Book& book, Instant before) {
  std::optional<Event> first;
  for (const auto& [place, entry] : book.by_place()) {
    if (entry.topic != logbook::Topic::provisional || entry.until >= before || entry.updated <= open.updated)
      continue;
    std::optional<Event> other = event_in(entry);
    if (!other || other->caveats.is_withdrawn) continue;
    if (other->id == open.id) {
      other->caveats.is_provisional = false;
      return other;
    }
    if (are_alike(*other, open) && other->ended > open.updated && (!first || other->ended < first->ended))
      first = std::move(other);
  }
  if (!first) return std::nullopt;
  // That one's watcher began later, so this may have ended before it did.
  Event ended = open;
  ended.caveats.ended_earliest = open.updated;
  ended.ended = first->ended;
  ended.updated = first->updated;
  return ended;
}

}  // namespace meridian::alarms
