#include "logbook/book.hpp"

#include "logbook/reports.hpp"

namespace meridian::logbook {

bool Book::merge(const Entry& entry) {
  const Entry* old = find(entry.key());
  if (entry.topic == Topic::reports) {
    if (old != nullptr && old->body == entry.body) return false;
    const Entry joined = join_reports(old != nullptr ? *old : entry, entry);
    if (old != nullptr && old->body == joined.body) return false;
    insert(joined);
    return true;
  }
  if (old != nullptr && !entry.supersedes(*old)) return false;
  // A writer may offer one again that has gone for its age.
  if (entry.topic == Topic::incident && old == nullptr && !incidents_.empty() &&
      entry.updated <= incidents_.begin()->first && incident_bytes_ + entry.bytes() > bytes_max_ / 8)
    return false;
  insert(entry);
  while (incident_bytes_ > bytes_max_ / 8) erase(incidents_.begin()->second);
  if (bytes_ > bytes_max_) make_room();
  return true;
}

void Book::forget_through(std::uint64_t place) {
  while (!entries_.empty() && entries_.begin()->first <= place) erase(entries_.begin()->first);
}

void Book::forget_if(const std::function<bool(const Entry&)>& is_past) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const auto& [place, entry] = *next++; is_past(entry)) erase(place);
  }
}

const Entry* Book::find(const Entry::Key& key) const {
  const auto found = places_.find(key);
  return found != places_.end() ? &entries_.at(found->second) : nullptr;
}

Page Book::page(std::optional<Span> span, std::uint64_t after) const {
  constexpr std::size_t looks_max = 10'000;  // A store's own thread does this.
  Page page{.end = {0, after}};
  auto next = entries_.upper_bound(after);
  for (std::size_t bytes = 0, looks = 0;
       next != entries_.end() && bytes < Page::usual_bytes && looks < looks_max; ++next, ++looks) {
    page.end.place = next->first;
    if (!span || span->touches(next->second)) bytes += page.entries.emplace_back(next->second).bytes();
  }
  page.is_last = next == entries_.end();
  return page;
}

void Book::insert(const Entry& entry) {
  if (const auto old = places_.find(entry.key()); old != places_.end()) erase(old->second);
  places_[entry.key()] = ++last_place_;
  entries_[last_place_] = entry;
  bytes_ += entry.bytes();
  if (entry.topic != Topic::incident) return;
  incidents_.emplace(entry.updated, last_place_);
  incident_bytes_ += entry.bytes();
}

void Book::erase(std::uint64_t place) {
  const auto node = entries_.extract(place);
  places_.erase(node.mapped().key());
  bytes_ -= node.mapped().bytes();
  if (incidents_.erase({node.mapped().updated, place}) > 0) incident_bytes_ -= node.mapped().bytes();
}

// Forged readings can raise any number of events, but none that is precious.
void Book::make_room() {
  for (auto next = entries_.begin(); next != entries_.end() && bytes_ > bytes_max_ / 10 * 9;) {
    const auto& [place, entry] = *next++;
    if (entry.topic == Topic::duty || entry.topic == Topic::darkness) erase(place);
  }
  if (bytes_ <= bytes_max_ / 100 * 99) return;
  std::vector<std::tuple<bool, Instant, std::uint64_t>> order;
  for (const auto& [place, entry] : entries_) {
    if (entry.until != Instant::max() && entry.topic != Topic::dropped && entry.topic != Topic::incident)
      order.emplace_back(entry.is_precious, entry.until, place);
  }
  std::ranges::sort(order);
  const Entry* earlier = find({Topic::dropped, ""});
  Instant last = earlier != nullptr ? earlier->until : Instant{};
  for (const auto& [is_precious, until, place] : order) {
    if (bytes_ <= bytes_max_ / 10 * 9) break;
    last = std::max(last, until);
    erase(place);
  }
  insert({.topic = Topic::dropped, .until = last, .updated = last});
}

}  // namespace meridian::logbook
