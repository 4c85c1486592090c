#include "logbook/mirror.hpp"

#include "base/log.hpp"
#include "site/identifies.hpp"

namespace meridian::logbook {
namespace {

constexpr Duration redial_interval = 1s, keeper_silence_max = 4 * Ask::heartbeat;
// Unsynced on one link. A store closes a link on which more requests wait than node::UserTurns allows, and
// the same burst would follow every new dial.
constexpr std::size_t window_entries = 660, window_bytes = 2 << 20;

}  // namespace

Mirror::Mirror(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Span span,
               std::function<void(const Entry&)> on_news, Volume volume, std::size_t shard)
    : loop_(loop),
      site_(std::move(site)),
      tls_(std::move(tls)),
      wanted_(span),
      span_(span),
      on_news_(std::move(on_news)),
      volume_(volume),
      shard_(shard) {
  tend();
}

void Mirror::tend() {
  timer_.start_in(redial_interval);
  const std::vector<NodeId>& keepers = site_->shards.at(shard_).stores;
  std::erase_if(links_, [&](const auto& entry) { return std::ranges::count(keepers, entry.first) == 0; });
  for (const NodeId keeper : keepers) {
    if (Link& link = links_[keeper]; net::steady_clock() >= link.next_dial)
      dial(*site_->find_node(keeper), link);
  }
}

void Mirror::dial(const site::NodeSpec& store, Link& link) {
  if (link.stream) drop(store.id);
  const auto on_open = [this, &link, name = store.name, id = store.id] {
    if (!site::identifies(link.stream->peer(), Role::store, name, site_->revoked_serials)) return drop(id);
    link.is_ready = true;
    link.stream->send(encode(Ask{span_, link.cursor, volume_}));
    offer(link);
  };
  link.next_dial = net::steady_clock() + keeper_silence_max;
  link.stream = std::make_unique<net::Stream>(
      loop_, net::Address{store.host, store.link_port}, tls_,
      net::Stream::Handlers{.on_open = on_open,
                            .on_message = [this, &link](ByteView message) { on_message(link, message); },
                            .on_close = [this, id = store.id](const std::string&) { drop(id); }},
      net::Stream::Limits{});
}

// What it has synced is forgotten too, as it may come back with another disk.
void Mirror::drop(NodeId store) {
  Link& link = links_.at(store);
  link = {.cursor = link.cursor, .has_failed = true};
}

void Mirror::offer(Link& link) {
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
    link.stream->send(encode(Put{place, entry, volume_, can_send()}));
  }
}

void Mirror::on_synced(Link& link, std::uint64_t place) {
  for (; !link.unsynced.empty() && link.unsynced.front().place <= place; link.unsynced.pop_front()) {
    const Sent& sent = link.unsynced.front();
    link.unsynced_bytes -= sent.bytes;
    link.synced = sent.place;
    if (sent.was_last) link.complete = sent.place;
  }
  outbox_.forget_through(reached_by_three(&Link::synced));
  saved_through_ = std::max(saved_through_, reached_by_three(&Link::complete));
  offer(link);
}

std::uint64_t Mirror::reached_by_three(std::uint64_t Link::* place) const {
  std::vector<std::uint64_t> places(copies);
  for (const auto& [store, link] : links_) places.push_back(link.*place);
  std::ranges::sort(places, std::greater());
  return places[copies - 1];
}

void Mirror::on_message(Link& link, ByteView message) {
  if (kind_of(message) == Synced::kind) return on_synced(link, decode<Synced>(message).number);
  if (kind_of(message) != Page::kind) return;
  const auto page = decode<Page>(message);
  link.cursor = page.end;
  link.next_dial = net::steady_clock() + keeper_silence_max;
  link.is_read |= page.is_last;
  if (page.is_last) link.is_caught_up = page.is_caught_up;
  link.stream->send(encode(Ask{span_, link.cursor, volume_}));
  for (const Entry& entry : page.entries) take(entry);
  has_settled_ |= is_settled();
  if (is_widening_ || !has_settled_) return;
  for (const Entry::Key& key : std::exchange(untold_, {})) {
    if (const Entry* entry = book_.find(key); entry != nullptr && wanted_.touches(*entry))
      on_news_(Entry(*entry));
  }
}

// A store that missed an event's end gives it as open. The others send that end only if it is in the span.
void Mirror::take(const Entry& entry) {
  const bool is_event = entry.topic == Topic::event;
  if (is_event && !entry.is_final && entry.from < span_.from) {
    span_.from = entry.from;
    is_widening_ = true;
    widen_.start_in(0ms);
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

void Mirror::begin_afresh() {
  for (auto& [store, link] : links_) link = {.has_failed = link.has_failed && !link.is_ready};
  is_widening_ = has_settled_ = false;
  tend();
}

std::vector<Entry> Mirror::unsaved_entries() const {
  std::vector<Entry> entries;
  entries.reserve(unsaved());
  for (const auto& [place, entry] : outbox_.by_place()) entries.push_back(entry);
  return entries;
}

// News moves an entry to the outbox's end. So those that are still to be sent go first, in their old order.
// Otherwise batches that come faster than they are saved would never get past their first entries.
void Mirror::put_all(std::vector<Entry> entries) {
  std::ranges::stable_sort(entries, {}, [&, sent = reached_by_three(&Link::sent)](const Entry& entry) {
    const std::uint64_t place = outbox_.place_of(entry.key());
    return std::pair(place <= sent, place);
  });
  for (const Entry& entry : entries) {
    if (entry.bytes() > Entry::bytes_max) {
      log::warn("'{}' is too large for the logbook", entry.name);
    } else if (volume_ != Volume::events || book_.merge(entry)) {
      outbox_.merge(entry);
    }
  }
  for (auto& [store, link] : links_) offer(link);
}

bool Mirror::is_cut_off() const {
  return std::ranges::count_if(links_, [](const auto& entry) {
           return entry.second.is_ready || !entry.second.has_failed;
         }) < copies;
}

bool Mirror::has_heard() const {
  return std::ranges::any_of(links_, [](const auto& entry) { return entry.second.is_read; });
}

bool Mirror::has_read_most() const {
  return std::ranges::count_if(links_, [](const auto& entry) { return entry.second.is_read; }) >= copies;
}

bool Mirror::is_whole() const {
  return !is_widening_ &&
         std::ranges::count_if(links_, [](const auto& entry) { return entry.second.is_caught_up; }) >= copies;
}

bool Mirror::is_settled() const {
  if (is_widening_) return false;
  return is_whole() || std::ranges::all_of(links_, [](const auto& entry) {
           return entry.second.is_read || entry.second.has_failed;
         });
}

bool Mirror::run_until(Duration patience, const std::function<bool()>& condition) {
  for (const Duration end = net::steady_clock() + patience; !condition() && net::steady_clock() < end;)
    loop_.run_turn();
  return condition();
}

}  // namespace meridian::logbook
