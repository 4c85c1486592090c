#include "gateway/cursor.hpp"

#include "wire/frame_feed.hpp"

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
      first_slot_(catching_up ? 0 : slot),
      next_correction_(catching_up && corrections_
                           ? sequence.first_correction_since(std::min(slot, sequence.next_slot()))
                           : sequence.next_correction()) {}

void Cursor::resume(std::vector<std::uint32_t> versions, Sink& sink) {
  resumed_at_ = next_slot_;
  versions_held_ = std::move(versions);
  const auto oldest = std::ranges::find_if(versions_held_, [](std::uint32_t version) { return version > 0; });
  if (oldest != versions_held_.end()) {
    holds_from_ = resumed_at_ - (versions_held_.end() - oldest) * every_;
  } else if (std::ssize(versions_held_) * every_ >= sequence_.rate().slots_in(wire::feed_late_max)) {
    holds_from_ = 0;  // It has had only skips for long, and may have had estimates before those.
  }
  next_correction_ = sequence_.oldest_correction();
  passed_until_ = sequence_.oldest_slot();
  look_at_passed_slots(sink);
  if (!versions_held_.empty() && sequence_.has_dropped_since(resumed_at_))
    sink.report_missed({sequence_.cell()});
  wire::MissedVersions missed{sequence_.cell()};
  for (const Slot slot : sequence_.forgotten()) {
    if (slot < resumed_at_ && lacked_on_resuming(slot, 1) && !sequence_.has_corrected(slot))
      missed.entries.push_back({slot, 1});
  }
  pass_over_lost(sink, std::move(missed));
}

bool Cursor::has_passed_more() const { return passed_until_ < std::min(resumed_at_, sequence_.next_slot()); }

void Cursor::look_at_passed_slots(Sink& sink) {
  if (has_passed_more() && passed_until_ < sequence_.oldest_slot()) {
    passed_until_ = sequence_.oldest_slot();
    sink.report_missed({sequence_.cell()});
  }
  for (; has_passed_more(); ++passed_until_) {
    const PublicationPtr& estimate = sequence_.first_record(passed_until_).estimate;
    if (estimate && lacked_on_resuming(passed_until_, 1)) skipped_elsewhere_.push_back(estimate);
  }
}

void Cursor::skip_next(Sink& sink, const char* reason) {
  send_skip(sink, next_slot_ + 1, reason);
  ++next_slot_;
}

bool Cursor::send_first_records(Sink& sink, Slot until_slot) {
  const Slot offered_until = std::exchange(offered_until_, sequence_.next_slot());
  for (; next_slot_ < std::min(until_slot, sequence_.next_slot()); ++next_slot_) {
    if (!sink.has_room()) return false;
    if (next_slot_ < sequence_.oldest_slot()) {
      send_skip(sink, sequence_.oldest_slot(), sent_any_ && next_slot_ < offered_until ? too_slow : too_old);
      next_slot_ = sequence_.oldest_slot() - 1;
    } else if (const auto& record = sequence_.first_record(next_slot_); !wants(next_slot_)) {
      continue;
    } else if (const char* reason =
                   record.estimate ? sink.reason_to_shed(next_slot_, sequence_.next_slot() - 1) : nullptr) {
      send_skip(sink, next_slot_ + 1, reason);
    } else if (!record.estimate || !sink.send(*record.estimate, wire::Mark::first)) {
      send_skip(sink, next_slot_ + 1, record.estimate ? unreadable : record.skip_reason);
    } else {
      holds_from_ = std::min(holds_from_, next_slot_);
    }
    sent_any_ = true;
  }
  return true;
}

bool Cursor::has_corrections() const {
  return corrections_ &&
         (has_passed_more() || !skipped_elsewhere_.empty() || next_correction_ < sequence_.next_correction());
}

bool Cursor::send_corrections(Sink& sink) {
  // One might be of a slot whose first record is still to be sent. Whoever sends that calls this again.
  if (!has_corrections() || (!retired_ && next_slot_ < sequence_.next_slot())) return true;
  look_at_passed_slots(sink);
  const Slot slots_passed = sequence_.next_slot() - std::exchange(credited_until_, sequence_.next_slot());
  correction_credit_ =
      std::min(correction_credit_ + slots_passed * corrections_per_slot, corrections_per_slot);
  if (const std::uint64_t oldest = sequence_.oldest_correction(); next_correction_ < oldest) {
    next_correction_ = oldest;
    std::erase_if(sent_fresh_, [oldest](std::uint64_t one) { return one < oldest; });
    sink.report_missed({sequence_.cell()});
  }
  pass_over_lost(sink, {sequence_.cell()});
  if (skipped_elsewhere_.empty() && !send_fresh_corrections(sink)) return false;
  while (has_corrections()) {
    const bool from_log = skipped_elsewhere_.empty();
    if (from_log && !sequence_.entry(next_correction_).estimate) {
      pass_over_lost(sink, {sequence_.cell()});
    } else if (from_log &&
               (sent_fresh_.erase(next_correction_) > 0 || !wants(sequence_.entry(next_correction_)))) {
      ++next_correction_;
    } else {
      if (correction_credit_ <= 0) return true;  // The next slot brings more, and another call.
      if (!sink.is_idle()) return false;
      const PublicationPtr next =
          from_log ? sequence_.entry(next_correction_++).estimate : skipped_elsewhere_.front();
      if (!from_log) skipped_elsewhere_.pop_front();
      send_correction(sink, *next, from_log ? next->mark() : wire::Mark::late);
      --correction_credit_;
    }
  }
  return true;
}

// These can still make the deadline, so they overtake older timestamps' and need no credit.
bool Cursor::send_fresh_corrections(Sink& sink) {
  for (next_fresh_ = std::max(next_fresh_, next_correction_); next_fresh_ < sequence_.next_correction();
       ++next_fresh_) {
    const Sequencer::Correction& correction = sequence_.entry(next_fresh_);
    if (!correction.estimate || !sequence_.is_fresh(correction.slot) || !wants(correction)) continue;
    if (!sink.is_idle()) return false;
    send_correction(sink, *correction.estimate, correction.estimate->mark());
    sent_fresh_.insert(next_fresh_);
  }
  return true;
}

void Cursor::send_correction(Sink& sink, const Publication& estimate, wire::Mark mark) const {
  if (!sink.send(estimate, mark))
    sink.report_missed({sequence_.cell(), {{estimate.slot(), estimate.version()}}});
}

// Up to the next entry that has its estimate, or whose slot's first record is still to be sent.
void Cursor::pass_over_lost(Sink& sink, wire::MissedVersions missed) {
  bool some_unknown = false;
  for (; next_correction_ < sequence_.next_correction(); ++next_correction_) {
    const Sequencer::Correction& entry = sequence_.entry(next_correction_);
    if (entry.estimate || (!retired_ && entry.slot >= next_slot_)) break;
    if (sent_fresh_.erase(next_correction_) > 0) continue;
    const bool is_unknown = entry.version == Sequencer::Correction::unknown;
    some_unknown |= is_unknown && entry.slot == 0;
    if (is_unknown && entry.slot > 0 && entry.slot >= holds_from_) missed.entries.push_back({entry.slot, 0});
    if (misses(entry)) missed.entries.push_back({entry.slot, entry.version});
  }
  if (!missed.entries.empty()) sink.report_missed(missed);
  if (some_unknown) sink.report_missed({sequence_.cell()});
}

bool Cursor::misses(const Sequencer::Correction& correction) const {
  return correction.version != Sequencer::Correction::unknown && !correction.superseded &&
         correction.slot >= first_slot_ && wants(correction);
}

bool Cursor::lacked_on_resuming(Slot slot, std::uint32_t version) const {
  const Slot back = (resumed_at_ - 1 - slot) / every_;
  return wants(slot) && back < std::ssize(versions_held_) && version > versions_held_.rbegin()[back];
}

bool Cursor::wants(const Sequencer::Correction& correction) const {
  const Slot slot = correction.slot;
  if (retired_ && slot >= next_slot_) return false;
  if (slot < resumed_at_) return lacked_on_resuming(slot, correction.version);
  // Version 1 is news only to whom this gateway told "skipped": any other may have had it from another.
  const auto covers = [slot](const auto& range) { return range.first <= slot && slot < range.second; };
  return wants(slot) && (correction.version > 1 || std::ranges::any_of(skipped_, covers));
}

void Cursor::send_skip(Sink& sink, Slot until_slot, const char* reason) {
  sink.send_skip(sequence_.cell(), next_slot_, until_slot, reason);
  if (skipped_.empty() || skipped_.back().second != next_slot_) skipped_.emplace_back(next_slot_, until_slot);
  skipped_.back().second = until_slot;
  if (skipped_.size() > skipped_ranges_max) skipped_.pop_front();
}

}  // namespace meridian::gateway
