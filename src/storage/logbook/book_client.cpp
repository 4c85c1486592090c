#include "logbook/book_client.hpp"

#include "base/log.hpp"
#include "node/user_turns.hpp"

namespace meridian::logbook {
namespace {

// Unsynced on one link. A store closes a link on which more requests wait than node::UserTurns allows, and
// the same burst would follow every new dial. The rest is left for the pieces of a watcher's heads.
constexpr std::size_t window_entries = node::UserTurns::waiting_per_link_max - 128, window_bytes = 2 << 20;

}  // namespace

void BookClient::on_link_up(NodeId store) {
  Link& link = links_[store];
  link = {.cursor = link.cursor, .is_ready = true, .has_failed = link.has_failed};
  if (span_.until != nothing_span.until) network_.send(store, encode(Ask{span_, link.cursor, volume_}));
  offer(store);
}

// What it has synced is forgotten too, as it may come back with another disk.
void BookClient::on_link_down(NodeId store) {
  Link& link = links_[store];
  link = {.cursor = link.cursor, .has_failed = true};
}

void BookClient::offer(NodeId store) {
  Link& link = links_[store];
  auto next = outbox_.by_place().upper_bound(link.sent);
  const auto can_send = [&] {
    return next != outbox_.by_place().end() && link.unsynced.size() < window_entries &&
           link.unsynced_bytes < window_bytes;
  };
  while (link.is_ready && can_send()) {
    const auto& [place, entry] = *next++;
    link.sent = place;
    link.unsynced.push_back({place, entry.bytes(), place == outbox_.last_place()});
    link.unsynced_bytes += entry.bytes();
    network_.send(store, encode(Put{place, entry, volume_, can_send()}));
  }
}

void BookClient::on_synced(NodeId store, std::uint64_t place) {
  Link& link = links_[store];
  for (; !link.unsynced.empty() && link.unsynced.front().place <= place; link.unsynced.pop_front()) {
    const Sent& sent = link.unsynced.front();
    link.unsynced_bytes -= sent.bytes;
    link.synced = sent.place;
    if (sent.was_last) link.complete = sent.place;
  }
  outbox_.forget_through(reached_by_three(&Link::synced));
  saved_through_ = std::max(saved_through_, reached_by_three(&Link::complete));
  offer(store);
}

std::uint64_t BookClient::reached_by_three(std::uint64_t Link::* place) const {
  std::vector<std::uint64_t> places(copies);
  for (const auto& [store, link] : links_) places.push_back(link.*place);
  std::ranges::sort(places, std::greater());
  return places[copies - 1];
}

void BookClient::on_message(NodeId store, ByteView message) {
  Link& link = links_[store];
  if (!link.is_ready) return;
  if (kind_of(message) == Synced::kind) return on_synced(store, decode<Synced>(message).number);
  if (kind_of(message) == AccessSynced::kind) return on_synced(store, decode<AccessSynced>(message).number);
  if (kind_of(message) != Page::kind) return;
  const auto page = decode<Page>(message);
  link.cursor = page.end;
  link.is_read |= page.is_last;
  if (page.is_last) link.is_caught_up = page.is_caught_up;
  network_.send(store, encode(Ask{span_, link.cursor, volume_}));
  for (const Entry& entry : page.entries) take(entry);
  if (is_widening_) return begin_afresh();
  has_settled_ |= is_settled();
  if (!has_settled_) return;
  for (const Entry::Key& key : std::exchange(untold_, {})) {
    if (const Entry* entry = book_.find(key); entry != nullptr && wanted_.touches(*entry))
      on_news_(Entry(*entry));
  }
}

// A store that missed an event's end gives it as open. The others send that end only if it is in the span.
void BookClient::take(const Entry& entry) {
  const bool is_event = entry.topic == Topic::event || entry.topic == Topic::provisional;
  if (is_event && entry.until == Instant::max() && entry.from < span_.from) {
    span_.from = entry.from;
    is_widening_ = true;
  }
  const Entry* old = book_.find(entry.key());
  const bool was_told = old != nullptr && wanted_.touches(*old) && !untold_.contains(entry.key());
  if (!book_.merge(entry) || !on_news_) return;
  if (is_event && !was_told) {
    untold_.insert(entry.key());
  } else {
    on_news_(entry);
  }
}

void BookClient::begin_afresh() {
  for (auto& [store, link] : links_) link = {.has_failed = link.has_failed && !link.is_ready};
  is_widening_ = has_settled_ = false;
  network_.renew();
}

// News moves an entry to the outbox's end. So those that are still to be sent go first, in their old order.
// Otherwise batches that come faster than they are saved would never get past their first entries.
void BookClient::put_all(std::vector<Entry> entries) {
  std::ranges::stable_sort(entries, {}, [&, sent = reached_by_three(&Link::sent)](const Entry& entry) {
    const std::uint64_t place = outbox_.place_of(entry.key());
    return std::pair(place <= sent, place);
  });
  for (const Entry& entry : entries) {
    if (entry.bytes() > Entry::bytes_max) {
      log::warn("'{}' is too large for the logbook", entry.name);
    } else {
      if (volume_ == Volume::events) book_.merge(entry);
      outbox_.merge(entry);
    }
  }
  for (const auto& [store, link] : links_) offer(store);
}

std::ptrdiff_t BookClient::count_keepers(bool (*is_such)(const Link&)) const {
  return std::ranges::count_if(network_.keepers(), [&](NodeId store) {
    const auto link = links_.find(store);
    return link != links_.end() ? is_such(link->second) : is_such({});
  });
}

bool BookClient::is_cut_off() const {
  return count_keepers([](const Link& link) { return link.is_ready || !link.has_failed; }) < copies;
}

bool BookClient::has_heard() const {
  return count_keepers([](const Link& link) { return link.is_read; }) > 0;
}

bool BookClient::has_read_most() const {
  return count_keepers([](const Link& link) { return link.is_read; }) >= copies;
}

bool BookClient::is_whole() const {
  return count_keepers([](const Link& link) { return link.is_caught_up; }) >= copies;
}

bool BookClient::is_settled() const {
  return is_whole() || count_keepers([](const Link& link) { return !link.is_read && !link.has_failed; }) == 0;
}

}  // namespace meridian::logbook
