#include "store/receipts/coverage.hpp"

#include "archive/quorum.hpp"
#include "base/log.hpp"
#include "legacy/origin_file.hpp"
#include "site/groups.hpp"
#include "store/coverage/markers.hpp"
#include "store/jobs.hpp"

namespace meridian::store {
namespace {

constexpr Duration between_marks = 2s;
constexpr Duration between_marks_of_backfill = 400ms;
constexpr Duration between_loadings = 1s;
constexpr Duration receipt_due_after = 5s;  // From a window's end.
constexpr Duration frames_ahead_max = 1s;   // Of their time, from a station whose clock is right.
constexpr Duration clock_step_least = frames_ahead_max / 2;
// Machines that lose power together don't all stop, or start, at one instant.
constexpr Duration unheard_max = 10s;
constexpr Duration estimators_gather_within = 5s;
constexpr Duration judged_within = 5s;  // Of a start, if all the nodes start together.

void add_spans(const std::vector<archive::WindowSpan>& more, std::vector<archive::WindowSpan>& spans) {
  WindowSet both(spans);
  both.add(WindowSet(more));
  spans = both.spans();
}

}  // namespace

Coverage::Coverage(node::Host& host, const site::SitePtr& site, std::function<WindowSet()> recorded_losses)
    : host_(host),
      site_(site),
      recorded_losses_(std::move(recorded_losses)),
      worker_(host.make_worker("coverage", 1, node::Priority::normal)),
      statements_(site, host.self(), host.steady_time()),
      started_at_(host.steady_time()),
      undated_ended_at_(started_at_),
      beat_at_(started_at_),
      in_use_from_(started_at_),
      last_new_estimator_(started_at_) {
  statements_.own().shards.resize(site->shards.size());
  statements_.own().breaks.resize(site->shards.size());
}

void Coverage::load() {
  next_saving_ = host_.steady_time() + between_loadings;
  run_job(
      worker_,
      [&disk = host_.disk(), site = site_, self = host_.self(), must_read = !others_have_read_theirs()] {
        return std::pair(load_coverage(disk, *site, self, must_read),
                         legacy::read_wipes(disk, site->shards.size()));
      },
      [this](Instant now, auto& result) {
        is_busy_ = false;
        start_failure_ = result.error;
        if (!result.value) return log::warn("can't read the store's folder: {}", result.error);
        CoverageFile& file = result.value->first;
        recorded_wipes_ = result.value->second;
        const Statement heard_meanwhile = std::exchange(statements_.own(), std::move(file.statement));
        statements_.own().run = host_.random();
        statements_.own().breaks.resize(site_->shards.size());
        undated_ended_at_ = started_at_;
        log_salt_at_start_ = file.log_salt;
        trails_at_start_ = statements_.own().trails;
        receipts_ = WindowSet(file.receipts);
        beat_ = now;
        is_loaded_ = true;
        next_saving_ = {};
        hear(heard_meanwhile);
        host_.wake_by(now);
      });
}

// A store makes a statement only once it has opened its folder.
bool Coverage::others_have_read_theirs() const {
  const auto may_lack = [this](NodeId store) {
    return store == host_.self() || !statements_.all().contains(store);
  };
  return std::ranges::none_of(site_->shards, [&](const site::Shard& shard) {
    return archive::is_member(shard, host_.self()) &&
           std::cmp_greater_equal(std::ranges::count_if(shard.stores, may_lack), archive::copies);
  });
}

void Coverage::on_open(bool has_lost_records) {
  if (std::exchange(is_open_, true)) return;
  if (has_lost_records) statements_.own().is_intact = false;
  tell_stores();
}

void Coverage::on_wipe(archive::Window until) {
  statements_.own().wiped_until = std::max(statements_.own().wiped_until, until);
}

void Coverage::on_damage(const WindowSet& windows) {
  if (std::exchange(statements_.own().damaged, windows.spans()) != windows.spans()) tell_stores();
}

void Coverage::on_tick(Instant now, std::span<const archive::ShardStanding> standing,
                       const WindowSet& unkept) {
  const Duration steady = host_.steady_time();
  if (!is_loaded_ && steady >= next_saving_ && !std::exchange(is_busy_, true)) load();
  Statement& own = statements_.own();
  const Duration clock_step = now - steady - std::exchange(steady_zero_, now - steady);
  own.began_before = archive::window_of(first_slot_after(started_at_)) + 1;
  if (!is_open_) in_use_from_ = steady;

  bool has_caught_up = true;
  for (std::size_t shard = 0; shard < standing.size(); ++shard) {
    if (standing[shard].caught_up) {
      if (is_open_ && !own.shards[shard].is_sure) try_to_be_sure(shard, unkept);
      continue;
    }
    const bool is_member = archive::is_member(site_->shards[shard], host_.self());
    if (std::exchange(own.shards[shard].is_sure, false) || !is_member) own.shards[shard].was_sure = false;
    has_caught_up &= !is_member;
  }
  redate_breaks(clock_step);
  date_breaks();
  const auto is_judged = [this](std::size_t shard) { return statements_.doubts_of(shard).has_value(); };
  const std::vector<std::size_t> unsure = unsure_shards();
  has_saved_as_sure_ &= unsure.empty();
  own.breaks.is_orderly |= is_open_ && unsure.empty();
  if (unsure.empty() && has_heard_all_witnesses()) {
    for (ShardStatement& shard : own.shards) shard.at_risk.clear();
    own.risked_at = {};
  }
  is_ready_ = has_caught_up &&
              (is_ready_ || !is_open_ || has_saved_as_sure_ ||
               (!unsure.empty() && !expects_to_judge_soon() && std::ranges::none_of(unsure, is_judged)));
  if (is_open_ && steady >= next_saving_ && !std::exchange(is_busy_, true)) save();
}

// Nothing waits for a gateway. It only bears witness if the estimators have lost their disks too.
bool Coverage::has_heard_all_witnesses() const {
  const auto is_awaited = [this](const site::NodeSpec& node) {
    return node.role == Role::gateway && !gateways_heard_.contains(node.id);
  };
  return std::ranges::all_of(site::fellows_of(*site_, host_.self(), Role::estimator),
                             [this](NodeId estimator) { return estimators_heard_.contains(estimator); }) &&
         (host_.steady_time() >= last_new_estimator_ + unheard_max ||
          std::ranges::none_of(site_->nodes, is_awaited));
}

void Coverage::try_to_be_sure(std::size_t shard, const WindowSet& unkept) {
  std::optional<WindowSet> doubts = statements_.doubts_of(shard);
  // No judgement rests on the receipts of windows since, and a slow store might never have them all.
  WindowSet unneeded = unkept;
  archive::Window last_start = 0;
  for (const auto& [store, statement] : statements_.all())
    last_start = std::max(last_start, statement.began_before);
  unneeded.add({last_start, archive::window_end});
  const auto has_more = [&](const auto& other) {
    return !statements_.to_take_from(other.first, shard).without(unneeded).empty();
  };
  if (!doubts || std::ranges::any_of(statements_.all(), has_more)) return;
  ShardStatement& own = statements_.own().shards[shard];
  if (doubts->spans() != own.doubted) {
    // Another estimator may know of more late writes.
    if (estimators_heard_.size() < site::fellows_of(*site_, host_.self(), Role::estimator).size() &&
        statements_.sure_members_of(shard).empty() &&
        host_.steady_time() < last_new_estimator_ + estimators_gather_within)
      return;
    log::warn("three disks of shard {} may be empty or old: what has no receipt is unknown", shard + 1);
  }
  // What is left after a loss from before the first receipts mustn't pass for all that was saved.
  if (!own.was_sure && own.owed == ShardStatement{}.owed) doubts->add(recorded_losses_());
  own.doubted = doubts->spans();
  Statement& statement = statements_.own();
  if (statements_.has_three_old_disks(shard) && !own.doubted.empty()) on_wipe(own.doubted.back().until);
  if (statements_.is_own_disk_lost(shard)) statement.lost_before = statement.began_before;
  if (!have_three_run_throughout(shard)) {
    own.at_risk = statements_.at_stake_in(shard).spans();
    statement.risked_at = next_mark().beat;
  }
  if (const std::optional<Break> found = statements_.present_break(shard)) {
    record(shard, *found);
    movable_breaks_[shard] = *found;
    if (!is_time_borne_out()) add_undated(shard, *found);
  }
  own.is_sure = own.was_sure = true;
  if (unsure_shards().empty()) {
    if (statement.is_restored) judge_restore();
    statement.is_intact = true;
    statement.was_mistaken = statement.is_restored = statement.is_known_old = false;
  }
  next_saving_ = {};
}

// Live frames from this slot on came after that moment.
Slot Coverage::first_slot_after(Duration steady) const {
  return site_->slot_at(std::max(Instant{}, steady_zero_ + steady + frames_ahead_max));
}

void Coverage::record(std::size_t shard, const Break& found) {
  Breaks& breaks = statements_.own().breaks;
  const Slot end = first_slot_after(found.ended_at);
  breaks.unbroken_from = std::max(breaks.unbroken_from, end);
  add_spans(found.unvouched(end).spans(), breaks.unvouched[shard]);
}

// Until some station agrees with this store's time, a break may have ended any time later than it seems.
Slot Coverage::end_of_break(Duration ended_at) const {
  return is_time_borne_out() ? first_slot_after(ended_at) : archive::undated;
}

Break Coverage::undated_break(std::size_t shard) const {
  return {undated_ended_at_, WindowSet(statements_.own().breaks.undated.at_stake[shard])};
}

void Coverage::add_undated(std::size_t shard, const Break& found) {
  UndatedBreaks& undated = statements_.own().breaks.undated;
  undated_ended_at_ = undated.exist() ? std::max(undated_ended_at_, found.ended_at) : found.ended_at;
  undated.last_found = std::max(undated.last_found, undated.last_dated) + 1;
  add_spans(found.at_stake.spans(), undated.at_stake[shard]);
}

// A store that isn't sure may have yet to hear that they were dated long ago.
void Coverage::date_breaks() {
  UndatedBreaks& undated = statements_.own().breaks.undated;
  if (!undated.exist() || !is_time_borne_out() || !is_open_ || !unsure_shards().empty()) return;
  for (std::size_t shard = 0; shard < undated.at_stake.size(); ++shard) record(shard, undated_break(shard));
  undated.forget_up_to(undated.last_found);
  next_saving_ = {};
}

// Machines often boot with their clocks behind. A step forward then shows that the break ended later.
void Coverage::redate_breaks(Duration step) {
  for (const auto& [shard, found] : movable_breaks_) {
    if (step < clock_step_least) break;
    record(shard, found);
    next_saving_ = {};
  }
  if (host_.time_is_proven()) movable_breaks_.clear();
}

// A backup never vouches for its last window. So if that isn't doubted, three disks have outlasted the
// backup, and only this one was restored. The site then lacks nothing.
void Coverage::judge_restore() {
  Statement& own = statements_.own();
  const auto doubts_the_last = [&](const ShardStatement& shard) {
    return own.restored.empty() || WindowSet(shard.doubted).contains(own.restored.back().until - 1);
  };
  if (std::ranges::any_of(own.shards, doubts_the_last)) {
    for (std::size_t shard = 0; shard < own.shards.size(); ++shard) {
      if (own.shards[shard].is_sure) add_spans(own.shards[shard].doubted, own.restored);
    }
    return;
  }
  own.restored.clear();
  for (const auto& [store, other] : statements_.all()) {
    if (!other.is_restored) add_spans(other.restored, own.restored);
  }
}

// Since this store's disk was written. Then it doesn't matter how old that is.
bool Coverage::have_three_run_throughout(std::size_t shard) const {
  std::set<NodeId> stores;
  for (const NodeId store : statements_.sure_members_of(shard)) {
    if (std::ranges::count(trails_at_start_.of(store).runs, statements_.all().at(store).run,
                           &archive::Mark::run) > 0)
      stores.insert(store);
  }
  return are_three(stores);
}

std::optional<WindowSet> Coverage::doubted() const {
  if (!is_open_ || !unsure_shards().empty()) return std::nullopt;
  WindowSet windows;
  for (const ShardStatement& shard : statements_.own().shards) windows.add(WindowSet(shard.doubted));
  return windows;
}

WindowSet Coverage::recorded_wipes() const {
  const std::optional<WindowSet> doubts = doubted();
  WindowSet windows;
  for (const archive::WindowSpan span : recorded_wipes_) {
    if (!doubts || doubts->overlaps(span)) windows.add(span);
  }
  return windows;
}

std::optional<archive::WindowSpan> Coverage::last_outage() const {
  return doubted()
      .value_or(WindowSet{})
      .shared_with(WindowSet(statements_.own().restored))
      .before(archive::window_end);
}

std::vector<std::size_t> Coverage::unsure_shards() const {
  std::vector<std::size_t> shards;
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    if (!statements_.own().shards[shard].is_sure && archive::is_member(site_->shards[shard], host_.self()))
      shards.push_back(shard);
  }
  return shards;
}

bool Coverage::expects_to_judge_soon() const {
  return host_.steady_time() < in_use_from_ + judged_within &&
         std::ranges::any_of(
             unsure_shards(), [this](std::size_t shard) { return !statements_.doubts_of(shard); });
}

bool Coverage::are_three(const std::set<NodeId>& nodes) const {
  archive::MachineCount machines(*site_);
  return std::ranges::any_of(nodes, [&](NodeId node) { return machines.add(node) && machines.enough(); });
}

archive::Mark Coverage::next_mark() {
  const archive::Trail& trail = statements_.own().trails.of(host_.self());
  if (!trail.runs.empty()) beat_ = std::max(beat_, trail.runs.back().beat);
  if (!trail.late.empty()) beat_ = std::max(beat_, trail.late.back().mark.beat);
  const Duration steady = host_.steady_time();
  beat_ += steady - std::exchange(beat_at_, steady) + 1us;
  return {statements_.own().run, beat_};
}

archive::Trails Coverage::next_step() {
  const archive::Mark mark = next_mark();
  const bool is_final = unsure_shards().empty() && statements_.own().risked_at == Instant{};
  return {{{host_.self(), is_final ? mark.beat : Instant{}, {mark}}}};
}

CoverageFile Coverage::file_with(const archive::Trails& step, bool is_stopping) const {
  CoverageFile file{statements_.own(), receipts_.spans(), 0, log_salt_};
  file.statement.trails.add(step);
  file.statement.breaks.is_orderly &= is_stopping;
  return file;
}

void Coverage::save() {
  saved_at_ = host_.steady_time();
  next_saving_ = saved_at_ + between_marks;
  const archive::Trails step = next_step();
  run_job(
      worker_,
      [&disk = host_.disk(), file = file_with(step, false), site = site_, self = host_.self(),
       is_first = !has_saved_] {
        save_coverage(disk, file);
        if (is_first) mark_as_run(*site, self);
        return true;
      },
      [this, step, is_sure = unsure_shards().empty()](Instant, const Result<bool>& saved) {
        is_busy_ = false;
        has_saved_as_sure_ = is_sure;
        has_saved_ |= saved.value.has_value();
        if (saved.value) statements_.own().trails.add(step);
        for (const node::Peer peer : linked_) tell(peer);
      });
}

void Coverage::on_stop(Disk& disk) {
  try {
    if (is_open_) save_coverage(disk, file_with(next_step(), true));
  } catch (const DiskError& error) {
    log::warn("{}", error.what());
  }
}

void Coverage::on_link_up(node::Peer peer) {
  if (peer.role != Role::store && peer.role != Role::estimator && peer.role != Role::gateway) return;
  linked_.insert(peer);
  tell(peer);
}

void Coverage::on_link_down(node::Peer peer) {
  linked_.erase(peer);
  told_gateways_.erase(peer);
  if (peer.role == Role::store && peer.id != host_.self()) statements_.forget(static_cast<NodeId>(peer.id));
}

void Coverage::tell(node::Peer peer) {
  if (!is_open_ || told_gateways_.contains(peer)) return;
  Statement& own = statements_.own();
  own.breaks.run_so_far = host_.steady_time() - started_at_;
  own.breaks.undated.ended_ago = host_.steady_time() - undated_ended_at_;
  archive::Trail trail = own.trails.of(host_.self());
  trail.store = host_.self();
  peer.role == Role::store ? host_.send(peer, own) : host_.send(peer, archive::Trails{{trail}});
  if (peer.role == Role::gateway && has_saved_) told_gateways_.insert(peer);
}

void Coverage::tell_stores() {
  for (const node::Peer peer : linked_) {
    if (peer.role == Role::store) tell(peer);
  }
}

void Coverage::on_statement(NodeId store, Statement statement) {
  if (statement.shards.size() != site_->shards.size() ||
      statement.breaks.unvouched.size() != site_->shards.size() ||
      statement.breaks.undated.at_stake.size() != site_->shards.size() || store == host_.self())
    return;
  hear(statement);
  statements_.set(store, std::move(statement), host_.steady_time());
}

void Coverage::on_trails(node::Peer from, const archive::Trails& trails) {
  if (from.role == Role::gateway) {  // It may know the stores of other groups too.
    gateways_heard_.insert(static_cast<NodeId>(from.id));
    if (const archive::Trail& own = trails.of(host_.self()); !own.runs.empty()) hear(archive::Trails{{own}});
    return;
  }
  hear(trails);
  if (from.role != Role::estimator) return;
  if (estimators_heard_.insert(static_cast<NodeId>(from.id)).second)
    last_new_estimator_ = host_.steady_time();
  if (are_three(estimators_heard_) && !std::exchange(statements_.own().has_heard_estimators, true))
    tell_stores();
}

void Coverage::hear(const Statement& statement) {
  hear(statement.trails);
  Breaks& breaks = statements_.own().breaks;
  for (std::size_t shard = 0; shard < statement.shards.size(); ++shard) {
    add_spans(statement.shards[shard].doubted, statements_.own().shards[shard].doubted);
    add_spans(statement.breaks.unvouched[shard], breaks.unvouched[shard]);
  }
  breaks.unbroken_from = std::max(breaks.unbroken_from, statement.breaks.unbroken_from);
  hear(statement.breaks.undated);
  on_wipe(statement.wiped_until);
  if (!statement.is_restored) add_spans(statement.restored, statements_.own().restored);
}

void Coverage::hear(const UndatedBreaks& theirs) {
  UndatedBreaks& own = statements_.own().breaks.undated;
  own.forget_up_to(theirs.last_dated);
  if (theirs.last_found <= own.last_dated) return;
  if (theirs.last_found > own.last_found) {
    const Duration ended_at = time_before(host_.steady_time(), theirs.ended_ago);
    undated_ended_at_ = own.exist() ? std::max(undated_ended_at_, ended_at) : ended_at;
    own.last_found = theirs.last_found;
  }
  for (std::size_t shard = 0; shard < own.at_stake.size(); ++shard)
    add_spans(theirs.at_stake[shard], own.at_stake[shard]);
}

void Coverage::hear(const archive::Trails& trails) {
  Statement& own = statements_.own();
  const WindowSet news = trails.news_for(own.trails);
  const auto lacked = own.trails.of(host_.self()).first_lacked(trails.of(host_.self()), own.run);
  if (lacked && *lacked < own.risked_at) {
    own.was_mistaken = true;
    for (ShardStatement& shard : own.shards) {
      if (shard.at_risk.empty()) continue;
      WindowSet at_risk(shard.at_risk);
      at_risk.add(news);
      shard.at_risk = at_risk.spans();
      shard.is_sure = false;
    }
  }
  if (lacked && !unsure_shards().empty()) {
    own.is_intact = false;
    own.is_known_old = true;
  }
  owe(news);
  own.trails.add(trails);
}

void Coverage::owe(const WindowSet& windows) {
  if (windows.empty()) return;
  reopen(statements_.own(), windows);
  reopened_.add(windows);
}

archive::Window Coverage::due_before(Instant now) const {
  return archive::window_of(site_->slot_at(now - receipt_due_after));
}

void Coverage::on_writes(Instant now, const WindowSet& windows, std::uint64_t log_salt) {
  log_salt_ = log_salt;
  if (windows.empty()) return;
  // After a clock has stepped back, a live window can have been settled already.
  WindowSet live(archive::WindowSpan{due_before(now), archive::window_end});
  for (const ShardStatement& shard : statements_.own().shards) live = live.shared_with(WindowSet(shard.owed));
  archive::Trails news{{{host_.self()}}};
  for (const archive::WindowSpan span : windows.without(live).spans())
    news.all.front().late.push_back({next_mark(), span});
  if (news.all.front().late.empty()) return;
  hear(news);
  // Until the next mark, a snapshot that lacks these writes would pass for this disk.
  next_saving_ = std::min(next_saving_, saved_at_ + between_marks_of_backfill);
  for (const node::Peer peer : linked_) {
    if (is_open_ && peer.role != Role::gateway) host_.send(peer, news);
  }
}

std::vector<archive::ShardCoverage> Coverage::of_shards(archive::WindowSpan span, bool is_closed,
                                                        bool has_frames) const {
  const WindowSet asked(span);
  std::vector<archive::ShardCoverage> shards(site_->shards.size());
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (!archive::is_member(site_->shards[shard], host_.self())) continue;
    const ShardStatement& own = statements_.own().shards[shard];
    const WindowSet owed = asked.shared_with(WindowSet(own.owed));
    std::optional<WindowSet> doubts = statements_.doubts_of(shard);
    if (!doubts && is_closed && owed.empty()) doubts.emplace(own.doubted);
    if (doubts && has_frames) doubts->add(WindowSet(statements_.own().restored));
    shards[shard] = {doubts.has_value(), asked.shared_with(doubts.value_or(WindowSet{})).spans(),
                     owed.spans()};
  }
  return shards;
}

void Coverage::add_doubts_of_breaks(archive::SlotRange range,
                                    std::vector<archive::ShardCoverage>& shards) const {
  const WindowSet asked(archive::WindowSpan{range.from, range.until});
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (!shards[shard].is_judged) continue;
    WindowSet slots(statements_.own().breaks.unvouched[shard]);
    slots.add(undated_break(shard).unvouched(end_of_break(undated_ended_at_)));
    if (const std::optional<Break> found = statements_.present_break(shard)) {
      // One that it has yet to hear may show that there was none.
      shards[shard].is_judged = statements_.has_heard_all_of(shard);
      if (shards[shard].is_judged) slots.add(found->unvouched(end_of_break(found->ended_at)));
    }
    WindowSet doubted(shards[shard].doubted);
    for (const auto [from, until] : asked.shared_with(slots).spans())
      doubted.add({archive::window_of(from), archive::window_of(until - 1) + 1});
    shards[shard].doubted = doubted.spans();
  }
}

Slot Coverage::unbroken_from() const {
  const Breaks& breaks = statements_.own().breaks;
  Slot from = breaks.unbroken_from;
  if (breaks.undated.exist()) from = std::max(from, end_of_break(undated_ended_at_));
  for (const std::size_t shard : unsure_shards()) {
    if (const std::optional<Break> found = statements_.present_break(shard))
      from = std::max(from, end_of_break(found->ended_at));
  }
  return from;
}

void Coverage::end_audit(const WindowSet& written, const std::vector<WindowSet>& settled_by_shard) {
  receipts_.add(written);
  for (std::size_t shard = 0; shard < settled_by_shard.size(); ++shard) {
    std::vector<archive::WindowSpan>& owed = statements_.own().shards[shard].owed;
    owed = WindowSet(owed).without(settled_by_shard[shard].without(reopened_)).spans();
  }
}

void Coverage::forget_receipts(const WindowSet& windows) {
  receipts_ = receipts_.without(windows);
  owe(windows);
}

}  // namespace meridian::store
