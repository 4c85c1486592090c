#include "alarms/entries.hpp"

#include <bitset>
#include <ranges>

#include "alarms/packing.hpp"
#include "site/history/signals.hpp"
#include "tables/text.hpp"

namespace meridian::alarms {
namespace {

using logbook::Topic;

using analytics::kind_count;

constexpr std::uint8_t blind_spots_format = 1;

// A later release may add fields at the end.
std::string text_of(const auto&... records) {
  Bytes bytes;
  Writer{bytes}(records...);
  return std::string(as_text(bytes));
}

template <class Record>
std::optional<Record> record_in(const logbook::Entry& entry) {
  try {
    return Reader(as_bytes(entry.body)).read<Record>();
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

bool is_understood(const Event& event) {
  const auto has_known_evidence = [](const auto& one) {
    return one.evidence <= analytics::Evidence::contradicted;
  };
  return static_cast<int>(event.kind) < kind_count && event.severity <= analytics::Severity::alarm &&
         event.input <= analytics::Input::dark && has_known_evidence(event) &&
         std::ranges::all_of(event.held_trips, has_known_evidence);
}

std::bitset<kind_count> kinds_named(const std::vector<std::string>& names) {
  std::bitset<kind_count> kinds;
  for (std::string name : names) {
    std::ranges::replace(name, '-', ' ');
    int kind = 0;
    while (kind < kind_count && to_string(static_cast<analytics::Kind>(kind)) != name) ++kind;
    if (kind == kind_count)
      throw Error(
          "{} is no kind of event: give generation-loss, load-loss, line-trip, fault, island, limit, "
          "oscillation or disturbance",
          tables::excerpt(name));
    kinds.set(kind);
  }
  return names.empty() ? ~kinds : kinds;
}

// Throws Malformed.
std::vector<analytics::BlindSpot> blind_spots_in(const logbook::Entry& entry) {
  auto spots = decode<std::vector<analytics::BlindSpot>>(unpack(entry.body, blind_spots_format));
  for (analytics::BlindSpot& spot : spots)
    std::erase_if(spot.kinds, [](analytics::Kind kind) { return static_cast<int>(kind) >= kind_count; });
  return spots;
}

void add_blind_spots(const logbook::Entry& entry, const Search& search, std::bitset<kind_count> kinds,
                     Instant present, Found& found) {
  try {
    for (analytics::BlindSpot& spot : blind_spots_in(entry)) {
      if (std::ranges::none_of(spot.kinds,
                               [&](analytics::Kind kind) { return kinds[static_cast<int>(kind)]; }) ||
          (!search.buses.empty() && std::ranges::find_first_of(spot.buses, search.buses) == spot.buses.end()))
        continue;
      const logbook::Span span{entry.from, entry.until == present ? Instant::max() : entry.until};
      const auto same =
          std::ranges::find(found.blind_spots, spot, [](const auto& one) { return one.second; });
      if (same == found.blind_spots.end()) {
        found.blind_spots.emplace_back(span, std::move(spot));
      } else {
        same->first = {std::min(same->first.from, span.from), std::max(same->first.until, span.until)};
      }
    }
  } catch (const Malformed& error) {
    found.doubts.push_back(fmt::format("a note of blind spots can't be read, as {}", error.what()));
  }
}

// One spot stands for all of a search's notes, as a day of a large grid has over a thousand.
void add_darkness(const logbook::Book& book, const Search& search, Instant present, Found& found) {
  constexpr Duration noted_within = 2s;
  logbook::Span span{Instant::max(), Instant{}};
  std::vector<analytics::BlindSpot> all;
  for (const auto& [place, entry] : book.by_place()) {
    const bool goes_on = entry.until >= present - noted_within;
    if (entry.topic != Topic::darkness || !(goes_on || search.with_past_darkness) ||
        !search.span.touches(entry))
      continue;
    Found one;
    add_blind_spots(entry, search, std::bitset<kind_count>().set(), Instant::max(), one);
    std::ranges::move(one.doubts, std::back_inserter(found.doubts));
    if (one.blind_spots.empty()) continue;
    analytics::widen(all, std::array{one.blind_spots.front().second});
    span = {std::min(span.from, entry.from), goes_on ? Instant::max() : std::max(span.until, entry.until)};
  }
  for (analytics::BlindSpot& spot : all) found.blind_spots.emplace_back(span, std::move(spot));
}

}  // namespace

std::vector<logbook::Span> watched_spans(const logbook::Book& book) {
  std::vector<logbook::Span> watched;
  for (const auto& [place, entry] : book.by_place()) {
    if (tells_of_watching(entry) && entry.until - judged_after > entry.from)
      watched.push_back({entry.from, entry.until - judged_after});
  }
  std::ranges::sort(watched, {}, &logbook::Span::from);
  return watched;
}

std::vector<logbook::Span> gaps_between(std::span<const logbook::Span> watched, logbook::Span within) {
  std::vector<logbook::Span> gaps;
  Instant reached = within.from;
  for (const logbook::Span& one : watched) {
    if (one.from >= within.until) break;
    if (one.from > reached) gaps.push_back({reached, one.from});
    reached = std::max(reached, one.until);
  }
  if (reached < within.until) gaps.push_back({reached, within.until});
  return gaps;
}

logbook::Entry entry_of(const Watched& watched) {
  const bool is_partial = !watched.blind_spots.empty();
  return {.topic = is_partial ? Topic::partial_watch : Topic::watch,
          .name = format_time(watched.span.from),
          .from = watched.span.from,
          .until = watched.span.until,
          .updated = watched.span.until,
          .body = is_partial ? pack(encode(watched.blind_spots), blind_spots_format) : ""};
}

logbook::Entry darkness_entry(const Watched& darkness) {
  logbook::Entry entry = entry_of(darkness);
  entry.topic = Topic::darkness;
  return entry;
}

// A provisional end isn't final: its watcher may go on, and the saved run has yet to judge it.
logbook::Entry entry_of(const Event& event) {
  return {event.caveats.is_provisional ? Topic::provisional : Topic::event,
          event.id,
          event.began,
          event.ended.value_or(Instant::max()),
          event.ended && !event.caveats.is_provisional,
          event.updated,
          event.evidence == analytics::Evidence::confirmed,
          text_of(event, event.progress, event.addenda, event.caveats, event.names)};
}

std::optional<Event> event_in(const logbook::Entry& entry) {
  if ((entry.topic != Topic::event && entry.topic != Topic::provisional) || entry.body.empty())
    return std::nullopt;
  try {
    Reader reader(as_bytes(entry.body));
    auto event = reader.read<Event>();
    if (!reader.done()) reader(event.progress);
    if (!reader.done()) reader(event.addenda);
    if (!reader.done()) reader(event.caveats);
    if (!reader.done()) reader(event.names);
    return is_understood(event) ? std::optional(std::move(event)) : std::nullopt;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

std::optional<Event> event_named(const logbook::Book& book, const std::string& id) {
  const logbook::Entry *saved = book.find({Topic::event, id}), *other = book.find({Topic::provisional, id});
  const bool may_be_news =
      other != nullptr && (saved == nullptr || (!saved->is_final && other->updated > saved->updated));
  std::optional<Event> provisional = may_be_news ? event_in(*other) : std::nullopt;
  if (saved == nullptr || (provisional && !provisional->caveats.is_withdrawn)) return provisional;
  return event_in(*saved);
}

std::optional<Event> standing_event(const logbook::Book& book, const logbook::Entry& entry) {
  if (entry.topic != Topic::event && entry.topic != Topic::provisional) return std::nullopt;
  std::optional<Event> event = event_named(book, entry.name);
  return event && event->caveats.is_provisional == (entry.topic == Topic::provisional) ? event : std::nullopt;
}

Event ended_unseen(Event event, Instant now) {
  event.caveats.ended_earliest = event.updated;
  event.ended = event.updated = std::max(now, event.updated + 1us);
  event.text += " No watcher has followed it since, so it may still go on.";
  return event;
}

analytics::AlarmTable StoredLimits::read() const {
  analytics::AlarmTable limits(table, "alarms.csv", nullptr, signals);
  if (model) limits.take_names_from(model->network);
  return limits;
}

std::optional<StoredLimits> limits_in(const site::Site& site) {
  const site::ChangePtr& change = site.history->limits;
  if (!change) return std::nullopt;
  const auto& edits = site.history->signal_edits;
  return StoredLimits{change->by.user, change->all<site::SetLimits>().back().table,
                      std::max(change->by.sequence, edits.empty() ? 0 : edits.back()->by.sequence),
                      site.model_at(site.slot_at(change->by.issued)), site::signals_of(site)};
}

void require_no_limit_on(std::span<const std::string> signals, const site::Site& site) {
  const std::optional<StoredLimits> limits = signals.empty() ? std::nullopt : limits_in(site);
  if (!limits) return;
  const analytics::AlarmTable table = limits->read();
  for (const auto& [limit, signal] : table.signal_of_limit) {
    if (std::ranges::count(signals, grid::tag_of(signal), grid::tag_of) > 0)
      throw Error("the alarm limit {} is set on the signal {}: first remove it with `meridian alarms`",
                  tables::excerpt(limit), tables::excerpt(signal));
  }
}

std::optional<StoredLimits> limits_in(const logbook::Book& book) {
  const logbook::Entry* entry = book.find({Topic::limits, ""});
  return entry != nullptr ? record_in<StoredLimits>(*entry) : std::nullopt;
}

Found find_events(const logbook::BookClient& mirror, const Search& search, Instant now) {
  const std::bitset<kind_count> kinds = kinds_named(search.kinds);
  Found found;
  if (!mirror.is_whole())
    found.doubts.emplace_back("fewer than three of the logbook's stores have answered and caught up");
  const Instant present = is_being_watched(mirror, now) ? watched_until(mirror).value() : Instant::max();
  for (const auto& [place, entry] : mirror.book().by_place()) {
    if (!search.span.touches(entry)) continue;
    if (entry.topic == Topic::partial_watch) add_blind_spots(entry, search, kinds, present, found);
    if (entry.topic == Topic::dropped)
      found.doubts.push_back(
          fmt::format("events up to {} may be gone, as disks were lost or the logbook was full",
                      format_time(entry.until)));
    std::optional<Event> event = standing_event(mirror.book(), entry);
    if (!event || !kinds[static_cast<int>(event->kind)] ||
        (event->caveats.is_withdrawn && !search.with_withdrawn))
      continue;
    const auto concerns = [&](analytics::BusNumber bus) {
      return event->bus == bus || std::ranges::binary_search(event->buses, bus) ||
             std::ranges::count(event->sources, bus, &analytics::Source::bus) > 0;
    };
    if (search.buses.empty() || std::ranges::any_of(search.buses, concerns))
      found.events.push_back(std::move(*event));
  }
  add_darkness(mirror.book(), search, present, found);
  std::ranges::sort(found.events, {}, [](const Event& event) { return std::tie(event.began, event.id); });
  found.unwatched =
      gaps_between(watched_spans(mirror.book()), {search.span.from, std::min(search.span.until, now)});
  return found;
}

Found read_events(const site::SitePtr& site, const Credential& credential, const Search& search,
                  Instant now) {
  if (search.span.until <= search.span.from) throw Error("the span must end after it begins");
  net::Loop loop;
  const Instant end = std::min(search.span.until, now);
  logbook::Mirror mirror(loop, site, std::make_shared<net::Tls>(credential),
                         {std::min(search.span.from, end - watch_noted_within),
                          std::max(search.span.until, end + watch_noted_within)});
  mirror.run_until(10s, [&] {
    return mirror.is_settled() && (!mirror.is_whole() || !is_being_watched(mirror, now) ||
                                   watched_until(mirror) >= end + judged_after);
  });
  return find_events(mirror, search, now);
}

std::optional<Instant> watched_until(const logbook::BookClient& mirror) {
  std::optional<Instant> last;
  for (const auto& [place, entry] : mirror.book().by_place()) {
    if (tells_of_watching(entry) && entry.until > last) last = entry.until;
  }
  return last;
}

bool is_being_watched(const logbook::BookClient& mirror, Instant now) {
  return watched_until(mirror) >= now - watch_noted_within;
}

}  // namespace meridian::alarms
