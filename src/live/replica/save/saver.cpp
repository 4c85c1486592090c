#include "replica/save/saver.hpp"

#include "agreement/timing.hpp"
#include "base/log.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {
namespace {

using agreement::Key;

static_assert(agreement::proposing_window <= archive::versions_made_within);

constexpr Duration step_in_delay = 500ms;
constexpr Duration overdue_after = 2s;  // By then every replica has had its turn.
// An account counts for so long, and so names what will be overdue by then.
constexpr Duration account_lead = archive::DatedAccount::life;
constexpr Duration between_accounts = 450ms;
constexpr Duration between_reviews = 250ms;
constexpr Duration between_inquiries = 2s;  // An answer can be megabytes.
// For a vote to be found undecided, or a sheet to be closed, and then for the sync.
constexpr Duration on_disk_within = 3s;
// The others ask about a slot once voting on it has closed.
constexpr Duration last_votes_span = 2 * (agreement::voting_window + agreement::horizon_lead);
constexpr Duration gateways_heard_for = 60s;
// Past this, estimates wait only in the spool. If that can't take them the oldest are given up, and read as
// unknown in history: a full disk must not stop the estimates.
constexpr std::size_t waiting_bytes_max = 128 << 20;
// The replicator goes through all that it has at every tick.
constexpr std::size_t handed_over_max = 1024;
// With this many unanswered, the stores are most likely slow for an estimate's author too, and stepping in
// for it would only give them more to do.
constexpr std::size_t step_in_window = 8;

// The overhead keeps tiny estimates from piling up for hours.
std::size_t cost_of(const Subject& subject, const Bytes& record) {
  return subject.is_gap ? 0 : record.size() + (32 << 10);
}

Subject subject_of(Key key) { return {false, key.slot, key.version, key.slot + 1}; }

Subject gap_of(Key key) { return {true, key.slot, key.version, key.slot + 1}; }

bool is_gap_of_a_vote(const Subject& subject) {
  return subject.is_gap && subject.version != 0 && !subject.as_gap().is_withdrawal();
}

}  // namespace

Saver::Saver(node::Host& host, site::SitePtr site, agreement::Member& member)
    : host_(host),
      site_(std::move(site)),
      member_(member),
      replicator_(host, site_, [this](Instant, auto receipts) { on_receipts(receipts); }),
      spool_(host, site_->settings.rate,
             {[this](const auto& sheet, const auto& entries) { on_loaded(sheet, entries); },
              [this](archive::SlotSpan span) { past_lives_.on_lost(span); }}),
      past_lives_(host, member),
      inquiry_(host, member, past_lives_, site_->find_node(host.self())->cell),
      saved_(host.metric(node::MetricType::counter, "meridian_estimator_saved_total",
                         "Decided estimates that this replica had saved on three stores")),
      abandoned_(host.metric(node::MetricType::counter, "meridian_estimator_unsaved_total",
                             "Decided estimates that this replica gave up saving")) {}

void Saver::stop() {
  look_back();
  for (const Key key : member_.voter().undecided_votes()) on_vote_expired(key);
  std::vector<Spool::Entry> entries;
  for (const auto& [subject, waiting] : waiting_)
    entries.push_back({subject, waiting.record, waiting.model_error});
  std::optional<CoversFile> covers;
  if (past_lives_.has_begun())
    covers =
        past_lives_.file_at_stop(member_.voter().last_votes(site_->settings.rate.slots_in(last_votes_span)));
  spool_.close(entries, member_.slot_at(0s), std::move(covers));
}

void Saver::on_site(Instant now, site::SitePtr site) {
  site_ = site;
  replicator_.on_site(now, std::move(site));
}

void Saver::on_link_up(Instant now, node::Peer peer) {
  replicator_.on_link_up(now, peer);
  if (peer.role == Role::store) {
    stores_.insert(peer);
    if (!account_.empty()) host_.send(peer, ByteView(account_));
  } else if (peer.role == Role::gateway) {
    gateways_.insert(peer);
    if (host_.steady_time() < hears_gateways_until_)
      host_.send(peer, agreement::AskReleased{member_.fence().first_floor()});
  }
}

void Saver::on_link_down(Instant now, node::Peer peer) {
  replicator_.on_link_down(now, peer);
  stores_.erase(peer);
  gateways_.erase(peer);
}

bool Saver::on_message(Instant now, node::Peer from, ByteView message) {
  const std::uint8_t kind = kind_of(message);
  if (from.role == Role::gateway && kind == agreement::Fetched::kind) {
    on_released(decode<agreement::Fetched>(message));
  } else if (kind == agreement::AskVotes::kind) {
    inquiry_.answer(from, decode<agreement::AskVotes>(message));
  } else if (kind == agreement::DeniedVotes::kind) {
    for (const Key key : inquiry_.on_answer(from, decode<agreement::DeniedVotes>(message)))
      keep_gap({.is_gap = true, .slot = key.slot, .version = key.version, .until = key.slot});
  } else if (kind == AskPast::kind) {
    look_back();
    past_lives_.answer(from, decode<AskPast>(message), unsaved());
  } else if (kind == ToldPast::kind) {
    inherit(past_lives_.on_answer(from, decode<ToldPast>(message)));
    give_account();
  } else if (from.role == Role::store && kind == archive::Accounted::kind) {
    past_lives_.on_accounted(from, decode<archive::Accounted>(message));
    give_account();
  } else if (from.role == Role::store && kind == archive::EstimateListing::kind) {
    inquiry_.on_listing(from, decode<archive::EstimateListing>(message));
  } else {
    return replicator_.on_message(now, from, message);
  }
  return true;
}

Duration Saver::turn_to_step_in(Slot slot) const {
  const int places_after = (member_.peers().self() - agreement::seat_of(slot) + agreement::replica_count) %
                           agreement::replica_count;
  return member_.watch().steady() + step_in_delay + places_after * step_in_delay / 2;
}

void Saver::on_decided(Key key, const SharedBytes& record, bool ours) {
  inquiry_.on_decided(key);
  const Subject subject = subject_of(key);
  if (waiting_.contains(subject)) return;
  const double model_error = site_->settings.model_error;
  // After a standstill, a gateway may have released it long ago.
  const Duration released_at = std::min(host_.steady_time(), reviewed_at_ + between_reviews);
  Waiting& waiting = waiting_[subject] = {record,
                                          model_error,
                                          spool_.add({subject, record, model_error}, member_.slot_at(0s)),
                                          ours ? archive::Offer::send : archive::Offer::ask_first,
                                          turn_to_step_in(key.slot),
                                          released_at + overdue_after};
  waiting_bytes_ += cost_of(subject, *record);
  has_unforeseen_ |= waiting.overdue_at <= account_counts_until_;
  if (ours) hand_over(subject, waiting);
  make_room();
}

void Saver::on_saved_elsewhere(Key key) {
  for (const Subject& subject : {subject_of(key), gap_of(key)}) {
    if (const auto found = waiting_.find(subject); found != waiting_.end()) forget(found);
  }
}

void Saver::on_vote_expired(Key key) {
  const auto known = undecided_.find(key);
  if (known == undecided_.end() || !known->second) add_gap(subject_of(key).as_gap());
}

void Saver::add_gap(const archive::Gap& gap) {
  for (Slot from = gap.range.from, until = 0; from < gap.range.until; from = until) {
    until = std::min(gap.range.until, archive::first_slot_of(archive::window_of(from) + 1));
    keep_gap({true, from, gap.version, until});
  }
}

// The groups' links were parted only once no replica had anything left for the other groups' shards. So this
// comes from an old disk, and the stores have it.
bool Saver::is_from_before_the_groups(const Subject& subject) const {
  return site_->grouping.keeps_links_apart() && subject.slot < site_->grouping.from_slot;
}

bool Saver::has_saved_all_before(Slot slot) const {
  const Slot closed_below = member_.slot_at(-agreement::voting_window - on_disk_within);
  const auto is_before = [&](const auto& entry) { return entry.first.slot < slot; };
  return past_lives_.has_begun() && slot <= closed_below && spool_.parked_slots().empty() &&
         std::ranges::none_of(waiting_, is_before);
}

void Saver::keep_gap(const Subject& subject) {
  if (is_from_before_the_groups(subject)) return;
  const Spool::Entry entry{subject, std::make_shared<const Bytes>()};
  if (!waiting_.contains(subject)) {
    waiting_[subject] = {entry.record, 0, spool_.add(entry, member_.slot_at(0s))};
    has_unforeseen_ = true;
  }
  if (is_gap_of_a_vote(subject)) inquiry_.add({subject.slot, subject.version});
}

void Saver::on_loaded(const Spool::SheetPtr& sheet, const std::vector<Spool::Entry>& entries) {
  for (const auto& [subject, record, model_error] : entries) {
    if (is_from_before_the_groups(subject)) continue;
    if (const auto known = waiting_.find(subject); known != waiting_.end()) forget(known);
    waiting_[subject] = {record, model_error, sheet, archive::Offer::backlog, turn_to_step_in(subject.slot)};
    waiting_bytes_ += cost_of(subject, *record);
    ++sheet->needed;
    if (is_gap_of_a_vote(subject)) inquiry_.add({subject.slot, subject.version});
  }
  load_if_room();
}

Saver::Queue::iterator Saver::forget(Queue::iterator waiting) {
  --waiting->second.sheet->needed;
  waiting_bytes_ -= cost_of(waiting->first, *waiting->second.record);
  return waiting_.erase(waiting);
}

void Saver::make_room() {
  while (waiting_bytes_ > waiting_bytes_max) {
    if (const Spool::SheetPtr sheet = spool_.park()) {
      for (auto waiting = waiting_.begin(); waiting != waiting_.end();)
        waiting = waiting->second.sheet == sheet ? forget(waiting) : std::next(waiting);
      continue;
    }
    // A whole window, so that the gaps stay few however long this lasts.
    const archive::Window window = archive::window_of(waiting_.begin()->first.slot);
    forget(waiting_.begin());
    abandoned_ += 1;
    add_gap({{archive::first_slot_of(window), archive::first_slot_of(window + 1)}});
  }
}

void Saver::load_if_room() {
  if (waiting_bytes_ < waiting_bytes_max / 2) spool_.load_oldest();
}

void Saver::hand_over(const Subject& subject, Waiting& waiting) {
  if (handed_over_.size() >= handed_over_max) return;
  const Instant now = member_.watch().clock();
  waiting.due_at = member_.watch().steady() + step_in_delay;
  waiting.handed_over = subject.is_gap
                            ? replicator_.add_gap(now, subject.as_gap(), last_ticket_ + 1)
                            : replicator_.add_estimate(now, subject.slot, subject.version, waiting.record,
                                                       waiting.model_error, waiting.offer, last_ticket_ + 1);
  if (waiting.handed_over) handed_over_[++last_ticket_] = subject;
}

void Saver::on_receipts(std::span<const archive::Receipt> receipts) {
  for (const archive::Receipt& receipt : receipts) {
    const Subject subject = handed_over_.extract(receipt.ticket).mapped();
    const auto found = waiting_.find(subject);
    if (receipt.outcome == archive::Outcome::try_later) {
      if (found != waiting_.end()) found->second.handed_over = false;
      continue;
    }
    if (found != waiting_.end()) forget(found);
    if (subject.is_gap) continue;
    (receipt.outcome == archive::Outcome::saved ? saved_ : abandoned_) += 1;
    member_.announce_saved({subject.slot, subject.version});
  }
}

void Saver::on_tick() {
  for (auto& [subject, waiting] : waiting_) {
    if (handed_over_.size() >= handed_over_max) break;
    if (waiting.offer == archive::Offer::ask_first && handed_over_.size() >= step_in_window) continue;
    if (!waiting.handed_over && waiting.due_at <= member_.watch().steady()) hand_over(subject, waiting);
  }
  spool_.on_tick();
  load_if_room();
  look_back();
  if (member_.watch().steady() < next_review_at_) return;
  next_review_at_ = member_.watch().steady() + between_reviews;
  note_undecided_votes();
  inquiry_.ask(*site_);
  if (!past_lives_.has_begun()) return;
  past_lives_.review();
  if (spool_.are_covers_due()) note_covers();
  give_account();
}

void Saver::look_back() {
  if (past_lives_.has_begun() || !member_.fence().knows_its_past()) return;
  std::optional<CoversFound> found = spool_.take_covers();
  if (!found) return;
  past_lives_.begin(*std::move(found), *site_);
  next_review_at_ = {};
  if (!member_.fence().began_together()) return;
  // The gateways may have what no estimator kept.
  hears_gateways_until_ = host_.steady_time() + gateways_heard_for;
  for (const node::Peer gateway : gateways_)
    host_.send(gateway, agreement::AskReleased{member_.fence().first_floor()});
}

// Other replicas have yet to save these, and most likely are about to.
void Saver::inherit(const std::vector<Key>& versions) {
  if (versions.empty()) return;
  std::set<Subject> parked;
  for (const auto& [name, sheet] : spool_.parked())
    parked.insert(sheet->subjects.begin(), sheet->subjects.end());
  const auto holds = [&](const Subject& subject) {
    return waiting_.contains(subject) || parked.contains(subject);
  };
  for (const Key key : versions) {
    if (holds(subject_of(key)) || holds(gap_of(key))) continue;
    keep_gap(gap_of(key));
    if (const auto kept = waiting_.find(gap_of(key)); kept != waiting_.end())
      kept->second.due_at = member_.watch().steady() + overdue_after;
  }
}

// A gateway has no other way to write to history.
void Saver::on_released(const agreement::Fetched& released) {
  agreement::check_key(released.key);
  const bool is_of_last_life =
      host_.steady_time() < hears_gateways_until_ && released.key.slot < member_.fence().first_floor();
  if (!is_of_last_life && !undecided_.contains(released.key)) return;
  const wire::EstimateRecord record = wire::decode_without_buses(released.record);
  if (sha256(released.record) != released.digest || Key{record.slot, record.version} != released.key)
    throw Malformed("an estimate doesn't match its digest or its name");
  on_decided(released.key, std::make_shared<const Bytes>(released.record.begin(), released.record.end()),
             false);
}

void Saver::note_undecided_votes() {
  // After a standstill, even a vote that no review has seen may be overdue.
  const Duration now = host_.steady_time();
  const bool has_stood_still = now - std::exchange(reviewed_at_, now) > overdue_after - account_lead;
  const std::map<Key, bool> before = std::exchange(undecided_, {});
  Slot sat_out_until = 0;
  for (const Key key : member_.voter().undecided_votes()) {
    const auto found = before.find(key);
    const bool needs_gap = undecided_[key] = has_stood_still || found != before.end();
    if (needs_gap && (found == before.end() || !found->second)) add_gap(subject_of(key).as_gap());
    if (!member_.peers().may_have_majority(key.slot)) sat_out_until = std::max(sat_out_until, key.slot + 1);
  }
  // One of those that sit out may have cast the third vote in its earlier life. Only a gateway would know.
  if (sat_out_until == 0 || host_.steady_time() < next_inquiry_at_) return;
  next_inquiry_at_ = host_.steady_time() + between_inquiries;
  for (const node::Peer gateway : gateways_) host_.send(gateway, agreement::AskReleased{sat_out_until});
}

PastLives::Unsaved Saver::unsaved() const {
  PastLives::Unsaved unsaved{member_.voter().undecided_votes(), {}};
  const auto add = [&](const Subject& subject) {
    if (!subject.is_gap || is_gap_of_a_vote(subject)) {
      unsaved.versions.push_back({subject.slot, subject.version});
    } else {
      unsaved.unlisted.add({subject.slot, subject.until});
    }
  };
  for (const auto& [subject, waiting] : waiting_) add(subject);
  for (const auto& [name, sheet] : spool_.parked()) {
    std::ranges::for_each(sheet->subjects, add);
    if (sheet->subjects.empty()) unsaved.unlisted.add(sheet->slots);
  }
  return unsaved;
}

void Saver::note_covers() {
  archive::SlotSet unsynced;
  for (const auto& [subject, waiting] : waiting_) {
    if (!waiting.sheet->is_safe()) unsynced.add({subject.slot, subject.until});
  }
  for (const Key key : member_.voter().undecided_votes()) unsynced.add({key.slot, key.slot + 1});
  spool_.note_covers(past_lives_.file(unsynced));
}

// An account names ahead all that can be foreseen, so lateness adds none.
void Saver::give_account() {
  if (!past_lives_.has_begun()) return;
  const archive::Cover cover = past_lives_.cover();
  archive::Cover past = cover;
  past.remove({member_.fence().first_floor(), archive::no_end});
  const bool has_news = std::exchange(past_cover_, past.spans()) != past.spans() || has_unforeseen_;
  if (!has_news && abs(member_.now() - account_dated_) < between_accounts) return;
  has_unforeseen_ = false;
  account_dated_ = member_.now();
  account_counts_until_ = host_.steady_time() + account_lead;

  std::vector<archive::Gap> overdue;
  const auto name = [&](const archive::Gap& gap) {
    if (overdue.size() < archive::account_gaps_max) return overdue.push_back(gap);
    const archive::SlotRange last = overdue.back().range;
    overdue.back() = {{std::min(last.from, gap.range.from), std::max(last.until, gap.range.until)}};
  };
  for (const auto [from, until] : spool_.parked_slots().spans()) name({{from, until}});
  // The stores take older timestamps for whole unless they hear of them, however new the version.
  const Slot all_made_through = member_.slot_at(-archive::versions_made_within);
  for (const auto& [subject, waiting] : waiting_) {
    if (waiting.overdue_at <= account_counts_until_ || subject.slot <= all_made_through)
      name(subject.as_gap());
  }
  for (const auto& [key, has_gap] : undecided_) {
    if (!has_gap && key.slot <= all_made_through) name(subject_of(key).as_gap());
  }
  const agreement::Life life = member_.fence().claim();
  account_ = encode(archive::DatedAccount{overdue, cover.spans(), account_dated_, life.boot, life.horizon});
  for (const node::Peer store : stores_) host_.send(store, ByteView(account_));
}

}  // namespace meridian::estimator
