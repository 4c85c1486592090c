#include "changes/exchange.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "site/history/change_file.hpp"

namespace meridian::changes {
namespace {

// One empty file, which is renamed. A disk with neither is new, or else an older release's.
constexpr const char* blank_name = "changes-unfetched";
constexpr const char* not_blank_name = "changes-fetched";
constexpr std::size_t fetches_max = 16;
constexpr Duration pause_after_failed_save = 5s;
constexpr Duration pause_after_failed_read = 5s;
// Between a concentrator's or a gateway's pieces while only estimators have the change. A model is megabytes,
// and dozens of copies at full speed hold up an estimator's frames for most of a second.
constexpr Duration pause_for_stores = 200ms;
// A peer that asks without reading is dropped, before it can fill this node's memory.
constexpr std::size_t backlog_bytes_max = 16 << 20;

bool shows_blankness(const std::vector<std::string>& names) {
  // Every estimator of an older release has a ledger, and every store a log. Other files may be anyone's.
  const auto shows_a_past = [](const std::string& name) {
    return name == not_blank_name || name == "ledger" || (name.starts_with('0') && name.ends_with(".log"));
  };
  return std::ranges::count(names, blank_name) > 0 || std::ranges::none_of(names, shows_a_past);
}

}  // namespace

Exchange::Exchange(node::Host& host, Role role, node::Worker& disk_worker, Handlers handlers)
    : host_(host),
      is_source_(is_source(role)),
      is_blank_(role == Role::store || role == Role::estimator),
      disk_worker_(disk_worker),
      handlers_(std::move(handlers)) {}

std::vector<site::ChangePtr> Exchange::load(const std::vector<site::ChangePtr>& known, Instant now) {
  std::vector<site::ChangePtr> changes;
  try {
    changes = site::read_changes(host_.disk(), unread_);
    is_blank_ = is_blank_ && shows_blankness(host_.disk().list());
  } catch (const DiskError& error) {
    log::warn("could not read the site's changes, so they must come from other nodes: {}", error.what());
  }
  if (is_blank_) mark_as_blank(true);
  std::set<Digest> trusted;
  for (const site::ChangePtr& change : known) trusted.insert(change->id);
  const std::size_t foreign = std::erase_if(changes, [&](const site::ChangePtr& change) {
    return !trusted.contains(change->id) && !handlers_.is_authentic(*change);
  });
  if (foreign > 0)
    log::warn("passing over {} changes in the data folder: another site's authority signed them", foreign);
  for (const site::ChangePtr& change : changes) held_[change->id] = change;
  if (!unread_.empty()) host_.wake_by(now);
  return changes;
}

void Exchange::read_again(Instant now) {
  if (const Duration wait = read_again_at_ - host_.steady_time(); wait > 0s) return host_.wake_by(now + wait);
  read_again_at_ = host_.steady_time() + pause_after_failed_read;
  host_.wake_by(now + pause_after_failed_read);
  const auto changes = std::make_shared<std::vector<site::ChangePtr>>();
  disk_worker_.submit(
      [&disk = host_.disk(), files = unread_, changes] {
        for (const auto& [name, failure] : files) {
          try {
            changes->push_back(site::decode_change_file(disk.read_whole(name).value_or(Bytes{})));
          } catch (const Error& error) {
            log::warn("it lacks one of the site's changes: {}", error.what());
          }
        }
      },
      [this, changes](Instant when) {
        for (const site::ChangePtr& change : *changes) {
          if (unread_.erase(site::file_name_of(*change)) == 0 || !handlers_.is_authentic(*change)) continue;
          add(change);
          handlers_.on_received(change);
        }
        end_blankness();
        handlers_.on_progress(when);
      });
}

void Exchange::add(const site::ChangePtr& change) {
  if (!held_.emplace(change->id, change).second) return;
  unread_.erase(site::file_name_of(*change));
  wanted_.erase(change->id);
  fetches_.erase(change->id);
  unsaved_.insert(change->id);
  for (const node::Peer peer : linked_) {
    if (is_source_) host_.send(peer, Holdings{.unsaved = {change->id}});
  }
  save_next();
  fetch_more();
}

void Exchange::save_next() {
  if (saving_ || save_again_at_ || unsaved_.empty()) return;
  saving_ = true;
  const site::ChangePtr change = held_.at(*unsaved_.begin());
  const auto failure = std::make_shared<std::optional<std::string>>();
  disk_worker_.submit(
      [&disk = host_.disk(), change, failure] {
        try {
          site::write_change(disk, *change);
        } catch (const Error& error) {
          *failure = error.what();
        }
      },
      [this, change, failure](Instant now) {
        saving_ = false;
        if (*failure) {
          log::warn("could not save a site change, which is in force all the same: {}", **failure);
          save_again_at_ = now + pause_after_failed_save;
          return host_.wake_by(*save_again_at_);
        }
        unsaved_.erase(change->id);
        for (const node::Peer peer : linked_) {
          if (is_source_ && is_source(peer.role)) host_.send(peer, Holdings{.saved = {change->id}});
        }
        handlers_.on_saved(host_.self(), change->id);
        save_next();
        end_blankness();
        handlers_.on_progress(now);
      });
}

void Exchange::vouch() {
  has_all_ = true;
  const std::set<node::Peer> peers = std::exchange(blank_peers_, {});
  compared_.insert(peers.begin(), peers.end());
  if (!is_source_) return;
  if (is_blank_) return end_blankness();
  for (const node::Peer peer : peers) send_list(peer);
}

// Its peers may count it as soon as it has every change in memory, as they do any other. The file is for its
// next life, and is renamed only once the changes are on the disk.
void Exchange::end_blankness() {
  has_all_ = has_all_ || (!vouchers_.empty() && !is_fetching());
  if (!has_all_) return;
  if (std::exchange(is_blank_, false)) {
    needs_unmarking_ = true;
    for (const node::Peer peer : linked_) send_list(peer);
  }
  if (unsaved_.empty() && std::exchange(needs_unmarking_, false)) mark_as_blank(false);
}

void Exchange::mark_as_blank(bool is_blank) {
  disk_worker_.submit(
      [&disk = host_.disk(), is_blank] {
        try {
          if (is_blank) return disk.replace_whole(blank_name, {});
          disk.rename(blank_name, not_blank_name);
          disk.sync_names();
        } catch (const Error& error) {
          log::warn("could not note whether it has the site's changes: {}", error.what());
        }
      },
      {});
}

void Exchange::on_wake(Instant now) {
  if (!unread_.empty()) read_again(now);
  for (auto& [id, fetch] : fetches_) {
    if (!fetch.paused_at) continue;
    std::chrono::abs(now - *fetch.paused_at) < pause_for_stores
        ? host_.wake_by(*fetch.paused_at + pause_for_stores)
        : ask(id, fetch);
  }
  if (!save_again_at_) return;
  if (now < *save_again_at_ && *save_again_at_ <= now + pause_after_failed_save)
    return host_.wake_by(*save_again_at_);
  save_again_at_.reset();
  save_next();
}

void Exchange::recount(const Digest& id) {
  if (!unsaved_.contains(id)) handlers_.on_saved(host_.self(), id);
  for (const node::Peer peer : compared_) host_.send(peer, ListRequest{});
}

Digest Exchange::digest() const {
  Bytes ids;
  for (const auto& [id, change] : held_) Writer{ids}(id);
  return sha256(ids);
}

void Exchange::on_link_up(node::Peer peer) {
  if (!is_node(peer.role)) return;
  linked_.insert(peer);
  if (is_blank_) return send_list(peer);
  if (is_source_) host_.send(peer, Summary{digest()});
}

void Exchange::on_link_down(node::Peer peer) {
  if (linked_.erase(peer) == 0) return;
  compared_.erase(peer);
  blank_peers_.erase(peer);
  vouchers_.erase(peer);
  std::erase_if(fetches_, [&](const auto& fetch) { return fetch.second.from == peer; });
  for (auto& [id, holders] : wanted_) holders.erase(peer);
  std::erase_if(wanted_, [](const auto& wanted) { return wanted.second.empty(); });
  fetch_more();
}

bool Exchange::on_message(Instant now, node::Peer from, ByteView message) {
  const std::uint8_t kind = kind_of(message);
  if (kind == ListRequest::kind || kind == PieceRequest::kind) {
    if (from.role == Role::station || !(is_source_ || is_user(from.role)))
      throw Malformed("it may not read site changes here");
    if (host_.queued_bytes(from) > backlog_bytes_max)
      throw Malformed("it asks for site changes faster than it reads");
    kind == ListRequest::kind ? send_list(from) : send_piece(from, decode<PieceRequest>(message));
    return true;
  }
  if (kind != Summary::kind && kind != Holdings::kind && kind != Piece::kind) return false;
  if (!is_source(from.role)) throw Malformed("it may not pass site changes on");
  if (kind == Holdings::kind) {
    on_holdings(from, decode<Holdings>(message));
  } else if (kind == Piece::kind) {
    on_piece(now, from, decode<Piece>(message));
  } else if (decode<Summary>(message).of_all_ids == digest()) {
    compared_.insert(from);
  } else {
    host_.send(from, ListRequest{});
  }
  end_blankness();
  return true;
}

void Exchange::send_list(node::Peer to) {
  Holdings holdings{.complete = true, .current = handlers_.is_current()};
  if (is_blank_ && is_node(to.role)) holdings = {.complete = false, .current = true};
  for (const auto& [id, change] : held_)
    (unsaved_.contains(id) ? holdings.unsaved : holdings.saved).push_back(id);
  host_.send(to, holdings);
}

void Exchange::send_piece(node::Peer to, const PieceRequest& request) {
  const auto found = held_.find(request.id);
  if (found == held_.end() || request.offset >= found->second->record.size()) {
    throw Malformed("it asks for a change that was never offered");
  }
  const ByteView rest = ByteView(found->second->record).subspan(request.offset);
  host_.send(to, Piece{request.id, request.offset, rest.size() <= piece_bytes_max,
                       rest.first(std::min(rest.size(), piece_bytes_max))});
}

void Exchange::on_holdings(node::Peer from, const Holdings& holdings) {
  for (const auto* ids : {&holdings.saved, &holdings.unsaved}) {
    for (const Digest& id : *ids) {
      if (!has(id)) wanted_[id].insert(from);
    }
  }
  for (const Digest& id : holdings.saved) handlers_.on_saved(static_cast<NodeId>(from.id), id);
  if (holdings.complete) {
    compared_.insert(from);
    blank_peers_.erase(from);
    if (holdings.current) vouchers_.insert(from);
  } else if (holdings.current && !compared_.contains(from)) {
    blank_peers_.insert(from);
  }
  fetch_more();
}

// A source that stops answering loses its link within a second, and the fetch then moves to another.
void Exchange::fetch_more() {
  for (const auto& [id, holders] : wanted_) {
    if (fetches_.size() == fetches_max) return;
    if (const auto [fetch, is_new] = fetches_.try_emplace(id); is_new) ask(id, fetch->second);
  }
}

// Stores are off the estimate's path, and share the work.
node::Peer Exchange::best_holder(const Digest& id) const {
  const std::set<node::Peer>& holders = wanted_.at(id);
  const auto stores = std::ranges::count(holders, Role::store, &node::Peer::role);  // They sort first.
  return *std::next(holders.begin(), host_.self() % (stores > 0 ? stores : std::ssize(holders)));
}

void Exchange::ask(const Digest& id, Fetch& fetch) {
  fetch.paused_at.reset();
  fetch.from = best_holder(id);
  host_.send(fetch.from, PieceRequest{id, static_cast<std::uint32_t>(fetch.so_far.size())});
}

void Exchange::on_piece(Instant now, node::Peer from, const Piece& piece) {
  const auto fetch = fetches_.find(piece.id);
  if (fetch == fetches_.end() || fetch->second.from != from || fetch->second.so_far.size() != piece.offset)
    return;
  Bytes& so_far = fetch->second.so_far;
  if (so_far.size() + piece.bytes.size() > site::change_bytes_max) throw Malformed("a change has no end");
  Writer(so_far).raw(piece.bytes);
  if (!piece.last) {
    if (is_source_ || best_holder(piece.id).role == Role::store) return ask(piece.id, fetch->second);
    fetch->second.paused_at = now;
    return host_.wake_by(now + pause_for_stores);
  }
  so_far.shrink_to_fit();
  const auto change = std::make_shared<site::Change>(std::move(so_far));
  if (change->id != piece.id || site::fault_in_permission(*change) || !handlers_.is_authentic(*change)) {
    throw Malformed("it passed on a change that no one entitled has signed");
  }
  add(change);
  handlers_.on_received(change);
}

}  // namespace meridian::changes
