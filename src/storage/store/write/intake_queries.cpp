// How a store answers a concentrator that only asks for frames, since their other path has probably brought
// them.

#include "archive/quorum.hpp"
#include "store/write/intake.hpp"

namespace meridian::store {
namespace {

using archive::Answer;

constexpr Duration query_patience = 10ms;
constexpr std::size_t queries_per_writer_max = 256;
constexpr std::size_t audits_per_writer_max = 4096;
constexpr std::size_t query_entries_max = 8 << 10;
// Four bytes of a query make a store hash a whole frame. Past this a concentrator is told to send its frames.
constexpr double queried_bytes_per_second = 40e6;
constexpr double sealed_block_searched_bytes = 32 << 10;

}  // namespace

void Intake::take_query(Instant now, node::Peer from, const archive::Parcel& parcel, bool accepting) {
  auto frames = decode<archive::FrameQuery>(parcel.items);
  if (frames.base_slot < 0 || frames.base_slot >= archive::first_slot_of(archive::window_end) ||
      frames.entries.size() > query_entries_max) {
    throw Malformed("a query for frames makes no sense");
  }
  if (!accepting ||
      std::cmp_greater_equal(std::ranges::count(queries_, from, &Query::from), queries_per_writer_max))
    return answer_now(from, parcel.id, Answer::unavailable);
  queries_.push_back({from, parcel.id, std::move(frames), {now, query_patience}});
}

// What is in memory is synced once the next commit is done. Memory is searched before the segments, so no
// frame slips between the two.
void Intake::on_audit(Instant now, node::Peer concentrator, const wire::StoreAudit& request) {
  request.audit.check_limits();
  std::vector<FrameAudit>& waiting = next_commit_[concentrator].audits;
  if (waiting.size() >= audits_per_writer_max) return;
  FrameAudit& audit = waiting.emplace_back(request);
  Credit& credit = query_credit_[concentrator];
  credit.earn(now, queried_bytes_per_second, 250ms);
  // Only a shard's members are sure to be on different machines.
  if (keeper_.is_open() &&
      archive::is_member(site_->shards[site_->shard_of(request.station)], host_.self()) &&
      admission_.find_route(static_cast<NodeId>(concentrator.id), request.station) != nullptr) {
    for (const BlockKey key : audit.blocks_to_search()) {
      const archive::Block* block = open_.find(key);
      if (block != nullptr && credit.bytes > 0 && !keeper_.why_not_accepting())
        credit.bytes -= static_cast<double>(audit.search(*block, keeper_.restoring_through() + 1));
    }
    for (const BlockKey key : audit.blocks_to_search()) {
      if (credit.bytes <= 0 || key.window > segment_store_.newest()) break;
      credit.bytes -= sealed_block_searched_bytes;
      audit.sealed_to_search.push_back(key);
    }
  }
  commit_if_due(now);
}

void Intake::answer_queries(Instant now) {
  std::erase_if(queries_, [&](const Query& query) { return answer_if_ready(now, query); });
  if (!queries_.empty()) host_.wake_by(queries_.front().patience.time());
}

// It vouches only for what `admit` would call a duplicate, and like that only once the next commit is done.
bool Intake::answer_if_ready(Instant now, const Query& query) {
  if (keeper_.why_not_accepting()) {
    answer_now(query.from, query.id, Answer::unavailable);
    return true;
  }
  // A busy store reads a small query long before the end of the other path's queue. Its own delay must not
  // pass for that path's, or it would be sent everything twice.
  const Instant due = query.patience.time();
  const bool may_yet_come = !query.patience.passed(now) || (now >= due && now - host_.unread_for() < due);
  const auto& [base_slot, entries] = query.frames;
  Credit& credit = query_credit_[query.from];
  credit.earn(now, queried_bytes_per_second, 250ms);
  archive::Holding holding{query.id};
  holding.had.reserve(entries.size());
  warming_.clear();
  for (const auto [station, offset] : entries)
    warming_.push_back(credit.bytes > 0 ? open_.find({archive::window_of(base_slot + offset), station})
                                        : nullptr);
  warm_up_blocks();
  queried_.clear();
  double left_bytes = credit.bytes;
  for (const auto [station, offset] : entries) {
    const Slot slot = base_slot + offset;
    const archive::Block* block = left_bytes > 0 ? warming_[holding.had.size()] : nullptr;
    const std::size_t index = block != nullptr ? block->lower_bound(slot) : 0;
    const bool had = block != nullptr && index < block->size() && block->slot_at(index) == slot &&
                     (*block)[index].standing == wire::Standing::prompt && !keeper_.is_restoring(slot) &&
                     admission_.find_route(static_cast<NodeId>(query.from.id), station) != nullptr;
    if (!had && may_yet_come) return false;
    holding.had.push_back(had ? 1 : 0);
    if (!had) continue;
    block->prefetch_item(index);
    queried_.emplace_back(block, index);
    const archive::Item item = (*block)[index];
    left_bytes -= static_cast<double>(wire::record_head_bytes + item.body.size() + item.proof.size());
  }
  credit.bytes = left_bytes;
  identities_.clear();
  for (const auto& [block, index] : queried_) archive::append_identity(identities_, block->frame(index));
  holding.digest = sha256(identities_);
  frames_duplicate_ += static_cast<double>(std::ranges::count(holding.had, 1));
  archive::WrittenWithHoldings& answers = next_commit_[query.from];
  answers.written.answers.push_back({query.id, Answer::synced});
  answers.holdings.push_back(std::move(holding));
  return true;
}

}  // namespace meridian::store
