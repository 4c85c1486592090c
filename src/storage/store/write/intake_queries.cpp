// How a store answers a concentrator that only asks for frames, since their other path has probably brought
// them.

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

// Like a query, it is answered after the next commit, and only from memory. A station resends the rest.
void Intake::on_audit(Instant now, node::Peer concentrator, const wire::StoreAudit& request) {
  const wire::LinkAudit& audit = request.audit;
  audit.check_limits();
  Credit& credit = query_credit_[concentrator];
  credit.earn(now, queried_bytes_per_second, 250ms);
  const auto holds = [&](Stream stream, wire::LinkAudit::Entry entry) {
    const Slot slot = audit.base_slot + entry.offset;
    const archive::Block* block = open_.find({archive::window_of(slot), stream});
    if (block == nullptr || credit.bytes <= 0 || keeper_.is_restoring(slot)) return false;
    for (std::size_t index = block->lower_bound(slot); index < block->size() && block->slot_at(index) == slot;
         ++index) {
      const wire::FrameRecord record = block->frame(index);
      credit.bytes -=
          static_cast<double>(wire::record_head_bytes + record.frame.size() + record.proof.size());
      if (audit.fingerprint_of(record) == entry.fingerprint) return true;
    }
    return false;
  };
  const bool may_vouch =
      !keeper_.why_not_accepting() &&
      admission_.find_route(static_cast<NodeId>(concentrator.id), request.station) != nullptr;
  std::vector<wire::StoreAudited>& waiting = next_commit_[concentrator].audits;
  if (waiting.size() >= audits_per_writer_max) return;
  Bytes& held = waiting.emplace_back(wire::StoreAudited{request.station, {audit.salt}}).answer.held;
  for (const wire::LinkAudit::Entry entry : audit.entries)
    held.push_back(may_vouch && (holds(request.station, entry) ||
                                 holds(archive::sighting_stream(request.station), entry))
                       ? 1
                       : 0);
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
    if (!had && !query.patience.passed(now)) return false;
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
