#include "logbook/mirror.hpp"

#include "base/log.hpp"
#include "site/identifies.hpp"

namespace meridian::logbook {
namespace {

constexpr Duration redial_interval = 1s, keeper_silence_max = 4 * Ask::heartbeat;
constexpr std::size_t outbox_max = 20'000;

}  // namespace

Mirror::Mirror(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Span span,
               std::function<void(const Entry&)> on_news, Volume volume, std::size_t shard)
    : loop_(loop),
      site_(std::move(site)),
      tls_(std::move(tls)),
      span_(span),
      on_news_(std::move(on_news)),
      volume_(volume),
      shard_(shard) {
  tend();
}

void Mirror::tend() {
  timer_.start_in(redial_interval);
  if (!site_->allows(site::Release::v0_4)) return;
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
    for (const auto& [number, unsaved] : outbox_)
      link.stream->send(encode(Put{number, unsaved.entry, volume_}));
  };
  link.next_dial = net::steady_clock() + keeper_silence_max;
  link.stream = std::make_unique<net::Stream>(
      loop_, net::Address{store.host, store.link_port}, tls_,
      net::Stream::Handlers{
          .on_open = on_open,
          .on_message = [this, &link, id = store.id](ByteView message) { on_message(id, link, message); },
          .on_close = [this, id = store.id](const std::string&) { drop(id); }},
      net::Stream::Limits{});
}

void Mirror::drop(NodeId store) {
  for (auto& [number, unsaved] : outbox_)
    unsaved.synced_at.erase(store);  // It may come back with another disk.
  Link& link = links_.at(store);
  link = {.cursor = link.cursor, .has_failed = true};
}

void Mirror::on_message(NodeId store, Link& link, ByteView message) {
  if (kind_of(message) == Synced::kind) {
    for (auto next = outbox_.begin(), end = outbox_.upper_bound(decode<Synced>(message).number);
         next != end;) {
      next->second.synced_at.insert(store);
      next = next->second.synced_at.size() >= copies ? outbox_.erase(next) : std::next(next);
    }
  }
  if (kind_of(message) != Page::kind) return;
  const auto page = decode<Page>(message);
  link.cursor = page.end;
  link.next_dial = net::steady_clock() + keeper_silence_max;
  link.is_read |= page.is_last;
  if (page.is_last) link.is_caught_up = page.is_caught_up;
  link.stream->send(encode(Ask{span_, link.cursor, volume_}));
  for (const Entry& entry : page.entries) {
    if (book_.merge(entry) && on_news_) on_news_(entry);
  }
}

std::vector<Entry> Mirror::unsaved_entries() const {
  std::vector<Entry> entries;
  entries.reserve(outbox_.size());
  for (const auto& [number, unsaved] : outbox_) entries.push_back(unsaved.entry);
  return entries;
}

bool Mirror::has_room_for(std::size_t entries) const { return outbox_.size() + entries <= outbox_max; }

void Mirror::put(const Entry& entry, bool has_more) {
  if (entry.bytes() > Entry::bytes_max) return log::warn("'{}' is too large for the logbook", entry.name);
  if (volume_ == Volume::events) {
    if (!book_.merge(entry)) return;
    std::erase_if(outbox_, [&](const auto& old) {
      return old.second.entry.topic == entry.topic && old.second.entry.name == entry.name;
    });
  }
  if (outbox_.size() == outbox_max) {
    log::warn("the stores haven't saved '{}' in the logbook, and it is given up",
              outbox_.begin()->second.entry.name);
    outbox_.erase(outbox_.begin());
  }
  outbox_[++last_number_] = {entry};
  for (auto& [store, link] : links_) {
    if (link.is_ready) link.stream->send(encode(Put{last_number_, entry, volume_, has_more}));
  }
}

bool Mirror::has_heard() const {
  return std::ranges::any_of(links_, [](const auto& entry) { return entry.second.is_read; });
}

bool Mirror::is_whole() const {
  return std::ranges::count_if(links_, [](const auto& entry) { return entry.second.is_caught_up; }) >= copies;
}

bool Mirror::is_settled() const {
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
