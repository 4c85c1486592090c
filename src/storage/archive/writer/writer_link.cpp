#include "archive/writer/writer_link.hpp"

namespace meridian::archive {
namespace {

constexpr Duration backfill_patience = 3s;
constexpr Duration stuck_after = 5s;
constexpr Duration far_behind_after = 400ms;  // Past its patience.
constexpr Duration slow_for = 60ms;           // After a late answer, a stand-in gets every parcel at once.
constexpr Duration behind_after = 90ms;
constexpr Duration slowness_remembered = 3s;  // So that stores that are slow in turn are all seen to be.
constexpr Duration waking_spread = 400ms;  // After a pause of all stores, the first to answer are no better.
constexpr Duration rest_after_unavailable = 500ms;
constexpr Duration rest_after_busy = 250ms;
constexpr Duration between_repeats = 500ms;  // Of all configurations.

// By urgency. A store would answer `busy` to more backfill, which would then be sent again.
constexpr std::array<std::size_t, 2> unanswered_bytes_max{8 << 20, 512 << 10};
constexpr std::size_t unanswered_backfill_max = 16;

}  // namespace

// Late backfill says nothing of live parcels, which a store takes by a shorter way.
void WriterLink::check_lateness(Instant now) {
  behind_ = far_behind_ = false;
  next_overdue_ = Instant::max();
  for (const auto& [id, waiting] : unanswered_) {
    behind_ |= waiting.urgency == Urgency::live && now - waiting.sent > behind_after;
    if (!waiting.patience.passed(now)) {
      if (waiting.urgency == Urgency::live) next_overdue_ = std::min(next_overdue_, waiting.patience.time());
      continue;
    }
    slow_[index_of(waiting.urgency)] = {now, slow_for};
    far_behind_ |= waiting.urgency == Urgency::live && now > waiting.patience.time() + far_behind_after;
  }
  if (busy_patience_ && busy_patience_->passed(now) && !busy_.passed(now))
    slow_[index_of(Urgency::backfill)] = {now, slow_for};
  if (round_due && round_due->passed(now)) slow_.fill({now, slow_for});
  if (is_slow(now, Urgency::live)) lately_slow_ = {now, slowness_remembered};
  if (far_behind_) lately_far_behind_ = {now, waking_spread};
}

bool WriterLink::is_stuck(Instant now) const {
  return !unanswered_.empty() && Deadline(unanswered_.begin()->second.sent, stuck_after).passed(now);
}

bool WriterLink::has_room(Instant now, std::uint64_t id, Urgency urgency) const {
  const std::size_t lane = index_of(urgency);
  if (urgency == Urgency::backfill &&
      (!busy_.passed(now) || unanswered_parcels_[lane] >= unanswered_backfill_max)) {
    return false;
  }
  return unanswered_bytes_[lane] < unanswered_bytes_max[lane] && !unanswered_.contains(id);
}

void WriterLink::enqueue(Instant now, std::uint64_t id, const PendingParcel& parcel, Urgency urgency,
                         Duration patience, bool as_query) {
  Parcel& out = outgoing.parcels.emplace_back(
      Parcel{id, parcel.content, static_cast<std::uint32_t>(parcel.shard), {}, parcel.items});
  if (as_query) {
    out.content = parcel.content == Content::frames ? Content::frame_query : Content::estimate_query;
    out.items = parcel.query;
  } else if (!parcel.packed.empty()) {
    out.content = Content::packed_frames;
    out.items = parcel.packed;
  }
  if (SharedConfigurations& sent = configurations_sent_[parcel.shard];
      !as_query && parcel.configurations && sent != parcel.configurations) {
    for (const auto& [station, configuration] : *parcel.configurations) {
      if (sent && sent->contains(station) && sent->at(station).tag == configuration.tag) continue;
      std::vector<wire::ConfigTag>& kept = configurations_kept_[station];
      const bool is_kept = std::erase(kept, configuration.tag) > 0;
      if (kept.size() == configurations_kept) kept.erase(kept.begin());
      kept.push_back(configuration.tag);
      const ByteView tag(reinterpret_cast<const std::uint8_t*>(&configuration.tag), sizeof configuration.tag);
      out.configurations.push_back({station, is_kept ? tag : *configuration.bytes});
    }
    sent = parcel.configurations;
  }
  unanswered_[id] = {
      now, {now, urgency == Urgency::live ? patience : backfill_patience}, urgency, out.items.size()};
  unanswered_bytes_[index_of(urgency)] += out.items.size();
  ++unanswered_parcels_[index_of(urgency)];
  if (urgency == Urgency::live) next_overdue_ = std::min(next_overdue_, now + patience);
}

bool WriterLink::note_answer(Instant now, const ParcelAnswer& answer) {
  const auto waiting = unanswered_.extract(answer.id);
  if (waiting.empty()) return false;
  const Unanswered& asked = waiting.mapped();
  unanswered_bytes_[index_of(asked.urgency)] -= asked.bytes;
  --unanswered_parcels_[index_of(asked.urgency)];
  if (unanswered_parcels_[index_of(Urgency::live)] == 0) next_overdue_ = Instant::max();
  if (answer.answer == Answer::unavailable) {
    unavailable_ = {now, rest_after_unavailable};
  } else if (answer.answer == Answer::busy) {
    busy_ = {now, rest_after_busy};
    if (!busy_patience_) busy_patience_ = {now, backfill_patience};
  } else if (asked.urgency == Urgency::backfill) {
    busy_patience_.reset();
  } else if (answer.answer == Answer::synced && now > asked.sent) {
    const Duration error = now - asked.sent - round_trip_;
    round_trip_ += error / 32;
    round_trip_deviation_ += (std::chrono::abs(error) - round_trip_deviation_) / 32;
  }
  // It may have dropped a configuration because it didn't know the station yet.
  if (std::ranges::count(answer.refusals, Outcome::try_later, &Refusal::outcome) > 0 &&
      configurations_repeated_.passed(now)) {
    std::ranges::fill(configurations_sent_, nullptr);
    configurations_kept_.clear();
    configurations_repeated_ = {now, between_repeats};
  }
  return true;
}

}  // namespace meridian::archive
