#include "gateway/cursor.hpp"

namespace meridian::gateway {
namespace {

// Hundreds of corrections come at once when a partition heals. The sockets would take them all, and the next
// first records would wait behind them, so all but the fresh are spread between first records.
constexpr Slot corrections_per_slot = 3;
constexpr std::size_t skipped_ranges_max = 1024;  // More than the slots that can still be decided.

}  // namespace

Cursor::Cursor(const Sequencer& sequence, const wire::Filter& filter, Slot slot, bool catching_up)
    : sequence_(sequence),
      every_(filter.every),
      corrections_(filter.corrections),
      next_slot_(slot),
      next_correction_(catching_up && corrections_
                           ? sequence.first_correction_since(std::min(slot, sequence.next_slot()))
                           : sequence.next_correction()) {}

void Cursor::resume(std::vector<std::uint32_t> versions, Sink& sink) {
  resumed_at_ = next_slot_;
  versions_held_ = std::move(versions);
  next_correction_ = sequence_.oldest_correction();
  for (Slot slot = sequence_.oldest_slot(); slot < std::min(resumed_at_, sequence_.next_slot()); ++slot) {
    const PublicationPtr& estimate = sequence_.first_record(slot).estimate;
    if (estimate && wants(*estimate)) skipped_elsewhere_.push_back(estimate);
  }
  const auto out_of_reach = std::ranges::count_if(sequence_.forgotten(), [this](const auto& entry) {
    return entry.first < resumed_at_ && lacked_on_resuming(entry.first, entry.second);
  });
  if (out_of_reach > 0) sink.report_missed_corrections(out_of_reach);
}

void Cursor::skip_next(Sink& sink, const char* reason) {
  send_skip(sink, next_slot_ + 1, reason);
  ++next_slot_;
}

bool Cursor::send_first_records(Sink& sink, Slot until_slot) {
  for (; next_slot_ < until_slot; ++next_slot_) {
    if (!sink.has_room()) return false;
    if (next_slot_ < sequence_.oldest_slot()) {
      send_skip(sink, sequence_.oldest_slot(), sent_any_ ? too_slow : too_old);
      next_slot_ = sequence_.oldest_slot() - 1;
    } else if (const auto& record = sequence_.first_record(next_slot_); !wants(next_slot_)) {
      continue;
    } else if (!record.estimate || !sink.send(*record.estimate, wire::Mark::first)) {
      send_skip(sink, next_slot_ + 1, record.estimate ? unreadable : record.skip_reason);
    }
    sent_any_ = true;
  }
  return true;
}

bool Cursor::has_corrections() const {
  return corrections_ && (!skipped_elsewhere_.empty() || next_correction_ < sequence_.next_correction());
}

void Cursor::send_corrections(Sink& sink) {
  // One might be of a slot whose first record is still to be sent. Whoever sends that calls this again.
  if (!retired_ && next_slot_ < sequence_.next_slot()) return;
  const Slot slots_passed = sequence_.next_slot() - std::exchange(credited_until_, sequence_.next_slot());
  correction_credit_ =
      std::min(correction_credit_ + slots_passed * corrections_per_slot, corrections_per_slot);
  if (const std::uint64_t oldest = sequence_.oldest_correction(); corrections_ && next_correction_ < oldest) {
    const std::uint64_t gone = oldest - std::exchange(next_correction_, oldest);
    const auto sent = std::erase_if(sent_fresh_, [oldest](std::uint64_t one) { return one < oldest; });
    if (gone > sent) sink.report_missed_corrections(gone - sent);
  }
  if (corrections_ && skipped_elsewhere_.empty()) send_fresh_corrections(sink);
  while (has_corrections()) {
    if (!skipped_elsewhere_.empty()) {
      if (correction_credit_ <= 0) return;  // The next slot brings more, and another call.
      sink.send(*skipped_elsewhere_.front(), wire::Mark::late);
      skipped_elsewhere_.pop_front();
    } else if (const Publication& next = sequence_.correction(next_correction_);
               sent_fresh_.erase(next_correction_) > 0 || !wants(next)) {
      ++next_correction_;
      continue;
    } else {
      if (correction_credit_ <= 0) return;
      sink.send(next, next.mark());
      ++next_correction_;
    }
    --correction_credit_;
  }
}

// These can still make the deadline, so they overtake older timestamps' and need no credit.
void Cursor::send_fresh_corrections(Sink& sink) {
  for (next_fresh_ = std::max(next_fresh_, next_correction_); next_fresh_ < sequence_.next_correction();
       ++next_fresh_) {
    const Publication& correction = sequence_.correction(next_fresh_);
    if (!sequence_.is_fresh(correction.slot()) || !wants(correction)) continue;
    sink.send(correction, correction.mark());
    sent_fresh_.insert(next_fresh_);
  }
}

bool Cursor::lacked_on_resuming(Slot slot, std::uint32_t version) const {
  const Slot back = (resumed_at_ - 1 - slot) / every_;
  return wants(slot) && back < std::ssize(versions_held_) && version > versions_held_.rbegin()[back];
}

bool Cursor::wants(const Publication& correction) const {
  const Slot slot = correction.slot();
  if (retired_ && slot >= next_slot_) return false;
  if (slot < resumed_at_) return lacked_on_resuming(slot, correction.version());
  // Version 1 is news only to whom this gateway told "skipped": any other may have had it from another.
  const auto covers = [slot](const auto& range) { return range.first <= slot && slot < range.second; };
  return wants(slot) && (correction.mark() != wire::Mark::late || std::ranges::any_of(skipped_, covers));
}

void Cursor::send_skip(Sink& sink, Slot until_slot, const char* reason) {
  sink.send_skip(sequence_.cell(), next_slot_, until_slot, reason);
  if (skipped_.empty() || skipped_.back().second != next_slot_) skipped_.emplace_back(next_slot_, until_slot);
  skipped_.back().second = until_slot;
  if (skipped_.size() > skipped_ranges_max) skipped_.pop_front();
}

}  // namespace meridian::gateway
