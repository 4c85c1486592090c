#include "logbook/book_keeper.hpp"

#include <ranges>

#include "base/log.hpp"
#include "logbook/book_file.hpp"
#include "logbook/reports.hpp"

namespace meridian::logbook {
namespace {

constexpr Duration disk_retry_interval = 10s;
// What a head publishes follows it at once, and one page for both saves half the messages between stores.
constexpr Duration head_held_for = 200ms;

bool comes_with_a_head(const Entry& entry) {
  return entry.topic == Topic::head || entry.topic == Topic::pulse;
}

}  // namespace

std::vector<const site::Shard*> BookKeeper::own_shards() const {
  std::vector<const site::Shard*> shards;
  for (const site::Shard& shard :
       std::span(site_->shards).first(volume_ == Volume::events ? 1 : site_->shards.size())) {
    if (std::ranges::count(shard.stores, host_.self()) > 0) shards.push_back(&shard);
  }
  return shards;
}

void BookKeeper::on_message(Instant now, node::Peer from, ByteView message) {
  const std::uint8_t kind = kind_of(message);
  if (kind == Ask::kind && (from.role == Role::store || from.role == Role::estimator ||
                            from.role == Role::gateway || is_user(from.role))) {
    waiting_[from] = {decode<Ask>(message), host_.steady_time()};
  } else if (kind == Page::kind && from.role == Role::store) {
    on_page(static_cast<NodeId>(from.id), decode<Page>(message));
  } else if (kind == Proposal::kind && role_of(from) == Role::gateway) {
    on_proposal(from, decode<Proposal>(message));
  } else {
    const auto put = decode<Put>(message);
    on_put(now, from, put);
    if (put.has_more) return;
  }
  on_tick();
}

Role BookKeeper::role_of(node::Peer peer) const {
  const Identity* identity = host_.identity_of(peer);
  return identity != nullptr ? identity->role : peer.role;
}

void BookKeeper::on_proposal(node::Peer from, Proposal proposal) {
  Proposed& held = proposed_[from];
  if (held.proposal.has_more && held.proposal.number == proposal.number)
    proposal.head.insert(0, held.proposal.head);
  if (proposal.head.size() > head_bytes_max) throw Malformed("a watcher's head is too large");
  held = {std::move(proposal)};
}

// A store that hasn't caught up may have forgotten a term that it gave.
void BookKeeper::answer_proposals() {
  if (!is_caught_up_) return;
  std::erase_if(proposed_, [this](auto& entry) {
    auto& [proposal, taken_at] = proposed_.at(entry.first);
    if (proposal.has_more) return false;
    if (!taken_at) {
      take_proposal(proposal, book_);
      taken_at = book_.last_place();
    }
    if (saved_place_ < *taken_at) return false;
    const bool is_claim = proposal.term != Term{} && proposal.head.empty();
    host_.send(entry.first, Standing{proposal.number, term_in(book_), is_claim ? stored_head(book_) : ""});
    return true;
  });
}

void BookKeeper::on_put(Instant now, node::Peer from, Put put) {
  const Role role = role_of(from);
  if (volume_ == Volume::access) {
    if (!is_node(from.role) || host_.identity_of(from) == nullptr)
      throw Malformed("a {} may not write the record of access", to_string(role));
    access_rules_.take(now, put.entry, *host_.identity_of(from), book_);
    unsaved_puts_[from] = put.number;
    return;
  }
  const Topic topic = put.entry.topic;
  const bool is_trusted = role == Role::gateway || role == Role::estimator;  // The latter hands reports back.
  const bool may = volume_ == Volume::switching
                       ? topic == Topic::reports && (is_trusted || role >= Role::operator_)
                       : role == Role::gateway && (topic == Topic::event || topic == Topic::watch ||
                                                   topic == Topic::partial_watch || topic == Topic::pulse ||
                                                   topic == Topic::provisional || topic == Topic::dropped ||
                                                   topic == Topic::incident || topic == Topic::darkness);
  if (!may || put.entry.bytes() > Entry::bytes_max)
    throw Malformed("a {} may not write that in the logbook", to_string(role));
  if (topic == Topic::reports) {
    std::vector<Report> reports = reports_in(put.entry);  // The writer's own clock may be wrong.
    if (date_no_later_than(now, reports) > 0) put.entry.body = entries_of(std::move(reports)).front().body;
    // A gateway takes only the model's points. An operator's own program may send any.
    const Entry* held = book_.find(put.entry.key());
    const std::size_t before = !is_trusted && held != nullptr ? reports_in(*held).size() : 0;
    if (!is_trusted && reports_in(held != nullptr ? join_reports(*held, put.entry) : put.entry).size() >
                           std::max(before, bucket_points_max(site_->models.largest().network)))
      throw Malformed("those are reports of more points than the model has");
  }
  book_.merge(put.entry);
  unsaved_puts_[from] = put.number;
}

// An entry that was called saved was on three of the five keepers. This one's disk may have been one of them,
// and be old. So it is on one of any three others that have caught up, or if one more disk is old, on one of
// all four.
void BookKeeper::on_page(NodeId from, const Page& page) {
  for (const Entry& entry : page.entries) book_.merge(entry);
  Followed& peer = followed_[from];
  if (is_life_without_file(peer.cursor.life) && page.end.life != peer.cursor.life) peer.is_read = false;
  peer = {page.end, false, peer.is_read || page.is_last,
          peer.was_caught_up || (page.is_last && page.is_caught_up)};
}

void BookKeeper::forget(node::Peer peer) {
  waiting_.erase(peer);
  proposed_.erase(peer);
  told_caught_up_.erase(peer);
  unsaved_puts_.erase(peer);
  saving_puts_.erase(peer);
  if (peer.role == Role::store) followed_[static_cast<NodeId>(peer.id)].is_asked = false;
}

void BookKeeper::on_tick() {
  if (!is_keeper()) {
    is_caught_up_ = has_saved_catch_up_ = false;
    place_when_read_.reset();
    told_caught_up_.clear();
    return followed_.clear();
  }
  if (awaits_file()) load();
  if (life_ == 0 || (awaits_file() && is_busy_)) return;
  follow();
  has_saved_catch_up_ |= is_caught_up_ && saved_place_ >= place_when_read_;
  answer_proposals();
  answer();
  save();
}

void BookKeeper::expire_accesses(Instant now) {
  if (!is_caught_up_ || (expired_at_ && host_.steady_time() - *expired_at_ < 6h)) return;
  expired_at_ = host_.steady_time();
  access_rules_.expire(now, book_);
}

void BookKeeper::on_loss(Span span) {
  book_.merge({.topic = Topic::dropped,
               .name = span.from == Instant{} ? "" : format_time(span.from),
               .from = span.from,
               .until = span.until,
               .updated = span.until});
}

bool BookKeeper::has_read(const site::Shard& shard) {
  std::size_t read = 0, caught_up = 0, blank = 0, without_file = awaits_file() ? 1 : 0;
  for (const NodeId keeper : shard.stores) {
    if (keeper == host_.self()) continue;
    Followed& peer = followed_[keeper];
    if (!peer.is_asked) peer.is_asked = host_.send({Role::store, keeper}, Ask{{}, peer.cursor, volume_});
    read += peer.is_read ? 1 : 0;
    blank += peer.is_read && began_blank(peer.cursor.life) ? 1 : 0;
    caught_up += peer.was_caught_up ? 1 : 0;
    without_file += is_life_without_file(peer.cursor.life) && !peer.was_caught_up ? 1 : 0;
  }
  // Four blank disks are a new site's, which mustn't be in doubt of its switches while one machine is down.
  if (volume_ == Volume::switching && began_blank(life_) && blank >= copies) return true;
  // Three files that can't be read may hold every copy of an entry.
  return caught_up >= copies || (read + 1 == shard.stores.size() && without_file < copies);
}

void BookKeeper::follow() {
  // Lost reports leave no mark, as the estimators hand them back, and SCADA's next scan brings them again.
  bool has_all = knows_losses_ || volume_ == Volume::switching;
  const auto is_read = [this](NodeId keeper) { return keeper != host_.self() && followed_[keeper].is_read; };
  bool has_most = true;
  for (const site::Shard* shard : own_shards()) {
    has_all &= has_read(*shard);
    has_most &= std::ranges::count_if(shard->stores, is_read) >= copies;
  }
  has_read_most_ |= has_most;
  if (is_caught_up_ || !has_all) return;
  if (!place_when_read_) place_when_read_ = book_.last_place();
  if (shows_only_synced() && saved_place_ < *place_when_read_) return;
  is_caught_up_ = true;
  synced_.note_caught_up();
}

// One that hasn't caught up may have lost a report with its disk, while its two other holders are down.
node::ReportsSeal BookKeeper::seal_reports(Instant now) {
  if (!is_caught_up_) return {};
  if (synced_.is_far_ahead_of(now)) {
    synced_.begin_with(synced_.newest(), now);
    life_ += 4;  // Its low bits have meanings.
  }
  const Span sealed = synced_.seal(now);
  return {life_, synced_.last_place(), sealed.from, sealed.until};
}

void BookKeeper::answer() {
  const Duration now = host_.steady_time();
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto one = next++;
    auto& [ask, since, held_since] = one->second;
    const bool is_first = ask.after.life != life_;
    const std::uint64_t after = is_first ? 0 : ask.after.place;
    const auto span = one->first.role == Role::store ? std::nullopt : std::optional(ask.span);
    Page page = shows_only_synced() ? synced_.page(after) : book_.page(span, after);
    page.volume = volume_;
    page.end.life = life_;
    page.is_caught_up = is_caught_up_;
    const bool is_due = (is_caught_up_ && !told_caught_up_.contains(one->first)) ||
                        (is_user(one->first.role) && now - since >= Ask::heartbeat);
    if (!is_first && !is_due && page.is_last && std::ranges::all_of(page.entries, comes_with_a_head)) {
      if (page.entries.empty()) ask.after = page.end;
      if (!page.entries.empty() && !held_since) held_since = now;
      if (now - held_since.value_or(now) < head_held_for) continue;
    }
    // One who asks again without reading must not fill the store's memory.
    if (is_user(one->first.role) && host_.queued_bytes(one->first) > Entry::bytes_max)
      host_.disconnect(one->first);
    host_.send(one->first, page);
    if (is_caught_up_) told_caught_up_.insert(one->first);
    waiting_.erase(one);
  }
}

void BookKeeper::load() {
  if (host_.steady_time() < retry_at_ || std::exchange(is_busy_, true)) return;
  if (worker_ == nullptr) worker_ = &host_.make_worker("logbook", 1, node::Priority::normal);
  const auto file = std::make_shared<std::optional<BookFile>>();
  const auto is_unusable = std::make_shared<bool>();
  worker_->submit(
      [file, is_unusable, volume = volume_, &disk = host_.disk()] {
        try {
          *file = read_book(disk, volume);
        } catch (const DiskError& error) {
          log::warn("can't read the logbook, and will copy it if the others have theirs: {}", error.what());
          *is_unusable = true;
        } catch (const Error& error) {
          log::warn("can't read the logbook: {}", error.what());
        }
      },
      [this, file, is_unusable](Instant now) {
        is_busy_ = false;
        if (*file) return take_file(now, **file);
        retry_at_ = host_.steady_time() + disk_retry_interval;
        if (*is_unusable && life_ == 0) life_ = (host_.random() | 1) << 1;
      });
}

void BookKeeper::take_file(Instant now, const BookFile& file) {
  const Book early = std::exchange(book_, blank_book(volume_));
  std::size_t bytes = 0;
  for (const Entry& entry : file.entries) {
    book_.merge(entry);
    bytes += entry.bytes();
  }
  if (file.is_sound) file_bytes_ = bytes;
  saved_place_ = book_.last_place();
  if (shows_only_synced()) {
    const auto entries = book_.by_place() | std::views::values;
    synced_.begin_with({entries.begin(), entries.end()}, now);
  }
  for (const auto& [place, entry] : early.by_place()) book_.merge(entry);
  life_ = host_.random() << 2 | (file.is_sound || !file.entries.empty() ? 1 : 3);
  on_tick();
}

void BookKeeper::save() {
  const bool lacks_file = volume_ == Volume::switching && has_read_most_ && !file_bytes_;
  if (is_busy_ || awaits_file() || host_.steady_time() < retry_at_ ||
      (saved_place_ == book_.last_place() && unsaved_puts_.empty() && !lacks_file))
    return;
  is_busy_ = true;
  for (const auto& [peer, number] : std::exchange(unsaved_puts_, {})) saving_puts_[peer] = number;
  const bool appends = file_bytes_ && *file_bytes_ < 2 * book_.bytes() + (1 << 20);
  std::size_t bytes = appends ? *file_bytes_ : 0;
  const auto entries = std::make_shared<std::vector<Entry>>();
  for (auto next = book_.by_place().upper_bound(appends ? saved_place_ : 0); next != book_.by_place().end();
       ++next)
    bytes += entries->emplace_back(next->second).bytes();
  const auto is_saved = std::make_shared<bool>();
  worker_->submit(
      [is_saved, appends, entries, volume = volume_, &disk = host_.disk()] {
        try {
          appends ? append_to_book(disk, *entries, volume) : replace_book(disk, *entries, volume);
          *is_saved = true;
        } catch (const DiskError& error) {
          log::warn("can't save the logbook: {}", error.what());
        }
      },
      [this, is_saved, entries, bytes, place = book_.last_place()](Instant now) {
        is_busy_ = false;
        if (!*is_saved) {
          file_bytes_.reset();  // After a failed sync, nothing in it can be relied on.
          saved_place_ = 0;
          retry_at_ = host_.steady_time() + disk_retry_interval;
          return;
        }
        file_bytes_ = bytes;
        const bool skips_versions = place - std::exchange(saved_place_, place) != entries->size();
        if (shows_only_synced()) {
          synced_.add(std::move(*entries), skips_versions, now, site_->settings.deadline + 1s);
          answer();
        }
        for (const auto& [peer, number] : std::exchange(saving_puts_, {}))
          volume_ == Volume::access ? host_.send(peer, AccessSynced{number})
                                    : host_.send(peer, Synced{number});
        answer_proposals();
        save();
      });
}

}  // namespace meridian::logbook
