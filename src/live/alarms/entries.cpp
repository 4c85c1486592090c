#include "alarms/entries.hpp"

#include <bitset>
#include <ranges>

#include "site/history/history.hpp"
#include "tables/text.hpp"

namespace meridian::alarms {
namespace {

using logbook::Topic;

constexpr int kind_count = static_cast<int>(analytics::Kind::oscillation) + 1;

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
          "{} is no kind of event: give generation-loss, load-loss, line-trip, fault, island, limit or "
          "oscillation",
          tables::excerpt(name));
    kinds.set(kind);
  }
  return names.empty() ? ~kinds : kinds;
}

std::vector<logbook::Span> gaps_between(std::vector<logbook::Span> watched, logbook::Span span, Instant now) {
  std::ranges::sort(watched, {}, &logbook::Span::from);
  std::vector<logbook::Span> gaps;
  Instant reached = span.from;
  for (const logbook::Span& one : watched) {
    if (one.until <= one.from) continue;
    if (one.from > reached) gaps.push_back({reached, one.from});
    reached = std::max(reached, one.until);
  }
  if (reached < span.until && reached < now) gaps.push_back({reached, std::min(span.until, now)});
  return gaps;
}

}  // namespace

logbook::Entry entry_of(const Event& event) {
  return {Topic::event,
          event.id,
          event.began,
          event.ended.value_or(Instant::max()),
          event.ended.has_value(),
          event.updated - event.backdated,
          event.evidence == analytics::Evidence::confirmed,
          text_of(event, event.progress, event.addenda)};
}

std::optional<Event> event_in(const logbook::Entry& entry) {
  if (entry.topic != Topic::event) return std::nullopt;
  try {
    Reader reader(as_bytes(entry.body));
    auto event = reader.read<Event>();
    if (!reader.done()) reader(event.progress);
    if (!reader.done()) reader(event.addenda);
    if (event.ended) event.backdated = event.updated - entry.updated;
    return is_understood(event) ? std::optional(std::move(event)) : std::nullopt;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

std::optional<StoredLimits> limits_in(const site::Site& site, const logbook::Book& book) {
  if (const site::ChangePtr& change = site.history->limits)
    return StoredLimits{change->by.user, change->all<site::SetLimits>().back().table, change->by.sequence};
  const logbook::Entry* entry = book.find({Topic::limits, ""});
  return entry != nullptr ? record_in<StoredLimits>(*entry) : std::nullopt;
}

std::string body_of(std::vector<analytics::RunningDelays> delays) {
  // The note must fit even if 70,000 buses are outside. Some of them then raise the alarm in time.
  std::string body = text_of(delays);
  for (; body.size() > logbook::Entry::bytes_max - 1024; body = text_of(delays)) {
    for (analytics::RunningDelays& one : delays) {
      one.returns.clear();
      one.held.resize((one.held.size() + 1) / 2);
    }
    auto& starts =
        std::ranges::max_element(delays, {}, [](const auto& one) { return one.starts.size(); })->starts;
    starts.size() > 1 ? starts.resize(starts.size() / 2) : delays.resize(delays.size() * 9 / 10);
  }
  return body;
}

std::vector<analytics::RunningDelays> delays_in(const logbook::Entry& note) {
  using Delays = std::vector<analytics::RunningDelays>;
  return record_in<Delays>(note).value_or(Delays{});
}

Found find_events(const logbook::Mirror& mirror, const Search& search, Instant now) {
  const std::bitset<kind_count> kinds = kinds_named(search.kinds);
  Found found;
  if (!mirror.is_whole())
    found.doubts.emplace_back("fewer than three of the logbook's stores have answered and caught up");
  std::vector<logbook::Span> watched;
  for (const auto& [place, entry] : mirror.book().by_place()) {
    if (!search.span.touches(entry)) continue;
    if (entry.topic == Topic::watch) watched.push_back({entry.from, entry.until - judged_after});
    if (entry.topic == Topic::dropped)
      found.doubts.push_back(
          fmt::format("events up to {} may be gone, as disks were lost or the logbook was full",
                      format_time(entry.until)));
    std::optional<Event> event = event_in(entry);
    if (!event || !kinds[static_cast<int>(event->kind)]) continue;
    const auto concerns = [&](analytics::BusNumber bus) {
      return event->bus == bus || std::ranges::binary_search(event->buses, bus) ||
             std::ranges::count(event->sources, bus, &analytics::Source::bus) > 0;
    };
    if (search.buses.empty() || std::ranges::any_of(search.buses, concerns))
      found.events.push_back(std::move(*event));
  }
  std::ranges::sort(found.events, {}, [](const Event& event) { return std::tie(event.began, event.id); });
  found.unwatched = gaps_between(std::move(watched), search.span, now);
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

std::optional<Instant> watched_until(const logbook::Mirror& mirror) {
  std::optional<Instant> last;
  for (const auto& [place, entry] : mirror.book().by_place()) {
    if (entry.topic == Topic::watch && entry.until > last) last = entry.until;
  }
  return last;
}

bool is_being_watched(const logbook::Mirror& mirror, Instant now) {
  return watched_until(mirror) >= now - watch_noted_within;
}

}  // namespace meridian::alarms
