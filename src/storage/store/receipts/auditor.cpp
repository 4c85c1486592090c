#include "store/receipts/auditor.hpp"

#include "archive/quorum.hpp"
#include "base/log.hpp"

namespace meridian::store {
namespace {

constexpr Duration between_idle_looks = 500ms;
constexpr Duration between_audit_retries = 4s;
constexpr Window recent_windows = 8;  // These go before the rest.
// Counting reads the blocks, and after an upgrade that is the whole archive. So a store rests between counts.
constexpr int rest_after_counting = 20;  // Times as long as it took.
constexpr Duration rest_after_counting_max = 3s;
constexpr Duration taking_patience = 60s;
constexpr Duration rest_after_failed_audit = 5s;

}  // namespace

Auditor::Auditor(node::Host& host, const site::SitePtr& site, const SegmentStore& segment_store,
                 Keeper& keeper, ReadService& own_reads, Coverage& coverage)
    : host_(host),
      site_(site),
      segment_store_(segment_store),
      keeper_(keeper),
      reads_(own_reads),
      coverage_(coverage),
      exchange_(host, own_reads, Exchange::Use::audit),
      worker_(host.make_worker("receipts", 1, node::Priority::normal)) {}

void Auditor::on_tick(Instant now) {
  exchange_.on_tick(now);
  if (is_busy_ || host_.steady_time() < next_step_) return;
  is_busy_ = remove_expired() || take_over(now) || count(now);
  if (!is_busy_ && coverage_.is_ready()) next_step_ = host_.steady_time() + between_idle_looks;
}

bool Auditor::is_done(Instant now) const {
  WindowSet owed;
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    if (archive::is_member(site_->shards[shard], host_.self()))
      owed.add(WindowSet(coverage_.statements().own().shards[shard].owed));
  }
  return kept_before(coverage_.due_before(now) - 1).shared_with(owed).empty();
}

WindowSet Auditor::excusable_damage() const {
  WindowSet windows = segment_store_.damaged_windows().shared_with(reads_.lost_windows());
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    if (std::ranges::count(archive::possible_holders(site_->shards[shard]), host_.self()) == 0) continue;
    const ShardStatement& own = coverage_.statements().own().shards[shard];
    if (!own.is_sure) return {};
    windows = windows.without(WindowSet(own.owed)).without(WindowSet(own.doubted));
  }
  return windows;
}

WindowSet Auditor::kept_before(Window until) const {
  return WindowSet(archive::WindowSpan{0, until})
      .without(keeper_.retention().unkept())
      .without(segment_store_.expired().windows());
}

bool Auditor::remove_expired() {
  const WindowSet gone = segment_store_.expired().windows().shared_with(keeper_.retention().unkept());
  WindowSet doomed = coverage_.receipts().shared_with(gone);
  if (doomed.empty() || host_.steady_time() < next_removal_) return false;
  const Window page = archive::page_start(doomed.spans().front().from);
  doomed.remove({page + archive::page_windows, archive::window_end});
  run_job(
      worker_,
      [&disk = host_.disk(), page, gone] {
        remove_receipts(disk, page, gone);
        return true;
      },
      [this, doomed](Instant, const Result<bool>& removed) {
        is_busy_ = false;
        if (removed.value) return coverage_.forget_receipts(doomed);
        log::warn("can't remove receipts: {}", removed.error);
        next_removal_ = host_.steady_time() + rest_after_failed_audit;
      });
  return true;
}

bool Auditor::take_over(Instant now) {
  if (host_.steady_time() < next_taking_) return false;
  const Statements& statements = coverage_.statements();
  std::vector<std::pair<NodeId, archive::WindowSpan>> offers;
  for (const auto& [store, statement] : statements.all()) {
    WindowSet offered;
    for (std::size_t shard = 0; shard < site_->shards.size(); ++shard)
      offered.add(statements.to_take_from(store, shard));
    if (const auto last = offered.without(keeper_.retention().unkept()).before(archive::window_end))
      offers.emplace_back(store, *last);
  }
  if (offers.empty()) return false;
  // At random, so that one that fails doesn't keep it from the others.
  const auto [store, span] = offers[host_.random() % offers.size()];
  Audit audit = begin({std::max<Window>(span.from, 0), std::min(span.until, archive::window_end)});
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard)
    audit.shards[shard].taken_over = statements.to_take_from(store, shard);
  const archive::SlotRange range{archive::first_slot_of(audit.span.from),
                                 archive::first_slot_of(audit.span.until)};
  exchange_.ask(now, store, archive::AskReceipts{{0, range, true, true, true}});
  await(now, std::move(audit), {store}, false);
  return true;
}

bool Auditor::count(Instant now) {
  const Duration steady = host_.steady_time();
  if (steady < next_count_) return false;
  const Statements& statements = coverage_.statements();
  WindowSet owed;
  std::set<NodeId> asked;
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    const std::vector<NodeId> sure = statements.sure_members_of(shard);
    if (!statements.own().shards[shard].is_sure || sure.size() < archive::copies) continue;
    owed.add(WindowSet(statements.own().shards[shard].owed));
    asked.insert(sure.begin(), sure.end());
  }
  const Window until = coverage_.due_before(now);
  const archive::WindowSpan recent{until - recent_windows, until};
  owed.add(excusable_damage());
  owed = kept_before(until).shared_with(owed);
  tried_ = tried_.shared_with(owed);
  if (steady >= next_retry_) {
    next_retry_ = steady + between_audit_retries;
    owed.without(tried_).empty() ? tried_.remove({0, until}) : tried_.remove(recent);
  }
  owed = owed.without(tried_);
  if (owed.empty()) return false;
  const std::vector<archive::WindowSpan> newest = WindowSet(recent).shared_with(owed).spans();
  Audit audit = begin(newest.empty() ? owed.spans().back()
                                     : archive::WindowSpan{newest.front().from, newest.back().until});
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    if (audit.shards[shard].is_own) audit.shards[shard].sure = statements.sure_members_of(shard);
  }
  for (const NodeId store : asked) exchange_.ask(now, store, archive::AskCounts{0, audit.span});
  await(now, std::move(audit), {asked.begin(), asked.end()}, true);
  return true;
}

Audit Auditor::begin(archive::WindowSpan span) {
  coverage_.begin_audit();
  Audit audit{site_, span, coverage_.receipts()};
  for (const Kind kind : kinds) audit.unkept[kind] = keeper_.retention().unkept(kind);
  for (const site::Shard& shard : site_->shards)
    audit.shards.push_back({archive::is_member(shard, host_.self())});
  return audit;
}

// As for a reader, counts must be close enough in time that no copy can slip between them.
void Auditor::await(Instant now, Audit audit, std::vector<NodeId> asked, bool counts) {
  const auto done = [this, counts, began = host_.steady_time(), damage_count = segment_store_.damage_count()](
                        Instant, const Result<Audit::Outcome>& result) {
    is_busy_ = false;
    const Duration steady = host_.steady_time();
    if (counts)
      next_count_ = steady + std::min(rest_after_counting * (steady - began), rest_after_counting_max);
    if (!result.value) {
      next_count_ = next_taking_ = steady + rest_after_failed_audit;
      return log::warn("can't write a receipt: {}", result.error);
    }
    if (counts) tried_.add(result.value->heard);
    coverage_.forget_receipts(result.value->unreadable);
    coverage_.end_audit(result.value->written, result.value->settled);
    for (WindowSet excused = excusable_damage().shared_with(result.value->on_three);
         counts && !excused.empty();)
      keeper_.write_off(excused.take_first(), damage_count);
  };
  exchange_.await(now, counts ? archive::listing_spread_max : taking_patience,
                  [this, done, audit = std::move(audit), asked = std::move(asked)](
                      Instant, std::vector<Bytes> replies) mutable {
                    run_job(
                        worker_,
                        [&disk = keeper_.reserve().for_deleting(), audit = std::move(audit),
                         asked = std::move(asked), replies = std::move(replies)]() mutable {
                          for (std::size_t at = 0; at < asked.size(); ++at) {
                            if (!replies[at].empty())
                              audit.replies[asked[at]] = decode<archive::Receipts>(replies[at]);
                          }
                          return audit.conclude(disk);
                        },
                        done);
                  });
}

}  // namespace meridian::store
