#include "concentrator/forward/feed.hpp"

#include <algorithm>

#include "base/prefetch.hpp"
#include "base/time_limits.hpp"

namespace meridian::concentrator {
namespace {

// Frames older than the resend span can only make a late correction, so they yield to all else. A cell
// that is short of time gets only those that it recalls.
constexpr Duration late_batch_delay = 50ms;
constexpr std::size_t late_bytes_max = 1 << 20;  // In one batch.
constexpr std::size_t idle_link_bytes = 128 << 10;

constexpr std::size_t few_stations = 16;  // A replica checks their frames in less time than a batch costs.
// Only the next slot to close is in a hurry.
constexpr Duration later_slots_gap = 14ms;

// A link that has had a queue for this long is given no more, as that would go stale on its way.
constexpr Duration backed_up_after = 100ms;
constexpr Duration replica_silence_max = 500ms;

node::Peer peer_of(NodeId estimator) { return {Role::estimator, estimator}; }

}  // namespace

Feed::Feed(node::Host& host, const site::Settings& settings)
    : host_(host),
      rate_(settings.rate),
      resend_span_(wire::resend_span(settings.wait, settings.hop, settings.deadline)),
      prompt_cutoff_(settings.deadline - wire::feed_prompt_lead),
      recent_(rate_.slots_in(wire::feed_late_max + wire::feed_early_max) + 3) {}

void Feed::on_link_up(NodeId estimator) {
  (replicas_[estimator] = {}).held.assign(recent_.size(), -1);
  for (const auto& [station, known] : configurations_) {
    for (const auto& configuration : known)
      host_.send(peer_of(estimator), wire::FeedConfiguration{station, configuration->frame});
  }
  host_.send(peer_of(estimator), stations_);
}

void Feed::on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted) {
  const auto found = replicas_.find(estimator);
  if (found == replicas_.end()) return;
  Replica& replica = found->second;
  const Slot present = rate_.at_or_before(now);
  const Instant since = std::clamp(std::exchange(replica.last_heard, now), now - wire::feed_late_max, now);
  const wire::FeedWanted before = std::exchange(replica.wanted, std::move(wanted));
  for (Slot slot = rate_.at_or_before(since - resend_span_); slot <= present; ++slot) {
    if (before.wants(slot)) replica.hold(slot);
  }
  ++run_;
  bool adds_past_slots = false;
  const Slot newest = rate_.at_or_after(now + wire::feed_early_max);
  for (Slot slot = rate_.at_or_after(now - resend_span_); slot <= newest; ++slot) {
    if (!replica.wanted.wants(slot) || before.wants(slot) || replica.holds(slot)) continue;
    adds_past_slots |= slot <= present;
    if (const RecentSlot& recent = recent_[slot % recent_.size()]; recent.slot == slot)
      owe(replica.live, recent, 0);
  }
  if (adds_past_slots && !replica.backed_up) send(now, estimator, replica, replica.live);
}

void Feed::on_recall(NodeId estimator, wire::FeedRecall recall) {
  check_plausible(recall.slot);
  const auto found = replicas_.find(estimator);
  if (found == replicas_.end()) return;
  // It had that turn while it wasn't linked, and frames of that slot may still come.
  found->second.hold(recall.slot);
  ++run_;
  const RecentSlot& recent = recent_[recall.slot % recent_.size()];
  if (recent.slot == recall.slot) owe(found->second.late, recent, 0);
}

void Feed::on_phasors(const wire::FeedPhasors& phasors) {
  for (const wire::FeedPhasors::Use& use : phasors.uses) {
    const auto known = configurations_.find(use.station);
    if (known == configurations_.end()) continue;
    const auto found = std::ranges::find(known->second, use.config, &frames::StationConfiguration::tag);
    if (found == known->second.end()) continue;
    frames::Trimmer& trimmer = trimmers_.try_emplace(use.config, **found).first.value();
    if (trimmer.station() == use.station) trimmer.keep(use.phasors);
  }
}

void Feed::forget(StationId station) {
  const auto known = configurations_.extract(station);
  if (!known) return;
  for (const frames::ConfigurationPtr& configuration : known.mapped()) trimmers_.erase(configuration->tag);
}

void Feed::owe(Tails& tails, const RecentSlot& recent, std::size_t offset) {
  const Tail owed{recent.slot, recent.first_run, offset};
  const auto tail = std::ranges::lower_bound(tails, recent.slot, {}, &Tail::slot);
  if (tail == tails.end() || tail->slot != recent.slot) {
    tails.insert(tail, owed);
  } else if (tail->first_run != owed.first_run || offset < tail->offset) {
    *tail = owed;
  }
}

// Once its link has room again, a replica is sent what was held back and can still make an estimate. It is
// sent nothing twice: it is probably short of time already.
bool Feed::has_room(Instant now, NodeId estimator, Replica& replica) {
  if (host_.queued_bytes(peer_of(estimator)) == 0 || now < replica.drained) replica.drained = now;
  const bool was_backed_up = std::exchange(replica.backed_up, now - replica.drained > backed_up_after);
  if (was_backed_up)
    std::erase_if(replica.live,
                  [&](const Tail& tail) { return rate_.time_of(tail.slot) < now - resend_span_; });
  if (replica.late.size() > recent_.size())
    replica.late.erase(replica.late.begin(), replica.late.end() - std::ssize(recent_));
  replica.urgent |= was_backed_up && !replica.backed_up;
  return !replica.backed_up;
}

void Feed::add(Instant now, const wire::FrameRecord& record, bool on_time) {
  RecentSlot& recent = recent_[record.slot % recent_.size()];
  if (recent.slot != record.slot) {
    recent.slot = record.slot;
    recent.records.clear();
    recent.first_run = ++run_;
  }
  if (recent.last_run != run_) begin_run(now, recent, on_time);
  const auto trimmer = trimmers_.empty() ? trimmers_.end() : trimmers_.find(record.config);
  wire::pack_record(trimmer == trimmers_.end() ? record : trimmer->second.trim(record, trimmed_),
                    wire::Tags::kept, recent.place, recent.records);
  prefetch_room(recent.records);
}

void Feed::begin_run(Instant now, RecentSlot& recent, bool on_time) {
  last_run_at_ = now;
  recent.last_run = run_;
  recent.place = {};
  const Slot slot = recent.slot;
  if (rate_.time_of(slot) < now - resend_span_) {
    if (pressure_ != wire::Pressure::calm) return;
    for (auto& [estimator, replica] : replicas_) {
      if (replica.takes(slot)) owe(replica.late, recent, recent.records.size());
    }
    return;
  }
  for (auto& [estimator, replica] : replicas_) {
    if (!replica.takes(slot)) continue;
    owe(replica.live, recent, recent.records.size());
    if (const Instant cutoff = rate_.time_of(slot) + prompt_cutoff_; now <= cutoff)
      replica.due = std::min(replica.due, cutoff);
    if (replica.due - now < wire::feed_heartbeat) host_.wake_by(replica.due);
    // The replica has been told not to wait for this slot, and closes it any moment now.
    if (on_time && slot <= replica.told_complete && !std::exchange(replica.urgent, true)) host_.wake_by(now);
  }
}

void Feed::announce(const frames::ConfigurationPtr& configuration) {
  std::vector<frames::ConfigurationPtr>& known = configurations_[configuration->station];
  if (std::ranges::count(known, configuration->tag, &frames::StationConfiguration::tag) > 0) return;
  if (known.size() == wire::feed_configurations_kept) {
    trimmers_.erase(known.front()->tag);
    known.erase(known.begin());
  }
  known.push_back(configuration);
  for (const auto& [estimator, replica] : replicas_) {
    host_.send(peer_of(estimator), wire::FeedConfiguration{configuration->station, configuration->frame});
  }
}

wire::Pressure Feed::review_pressure(Instant now) {
  wire::PressureGauge gauge;
  for (const auto& [estimator, replica] : replicas_)
    gauge.note(replica.last_heard.time_since_epoch(), {}, estimator, replica.wanted.pressure);
  return pressure_ = gauge.read(now.time_since_epoch());
}

std::size_t Feed::replicas_reached(Instant now) const {
  return std::ranges::count_if(
      replicas_, [&](const auto& entry) { return now - entry.second.last_heard < replica_silence_max; });
}

void Feed::set_stations(std::vector<wire::FeedStation> stations) {
  if (stations == stations_.stations) return;
  stations_.stations = std::move(stations);
  const Bytes message = encode(stations_);
  for (const auto& [estimator, replica] : replicas_) host_.send(peer_of(estimator), ByteView(message));
}

void Feed::send_due(Instant now, Slot complete_through, Flush flush) {
  complete_through_ = complete_through;
  // The clock can step back, and nothing may wait for it to catch up.
  const auto waited = [&](Instant since, Duration span) { return now < since || now - since >= span; };
  const Instant open_since = rate_.time_of(complete_through + 1);
  const bool may_flush =
      flush == Flush::all || (flush == Flush::many && stations_.stations.size() > few_stations);
  const bool is_quiet =
      may_be_quiet && stations_.stations.empty() && waited(last_run_at_, wire::quiet_feed_heartbeat);
  const Duration heartbeat = is_quiet ? wire::quiet_feed_heartbeat : wire::feed_heartbeat;
  for (auto& [estimator, replica] : replicas_) {
    if (!has_room(now, estimator, replica)) continue;
    bool completes_a_turn = false;
    for (Slot slot = std::max(replica.told_complete, complete_through - wire::feed_turns);
         slot < complete_through;) {
      completes_a_turn |= replica.takes(++slot);
    }
    const auto first = std::ranges::find_if(
        replica.live, [&wanted = replica.wanted](const Tail& tail) { return wanted.is_hurried(tail.slot); });
    const bool pressing = first != replica.live.end() &&
                          (first->slot <= complete_through + 1 || waited(replica.last_sent, later_slots_gap));
    const bool flushes =
        may_flush && pressing &&
        waited(std::max(replica.flushed, std::min(now, open_since)), replica.wanted.batch_gap);
    if (flushes) replica.flushed = now;
    if (std::exchange(replica.urgent, false) || (completes_a_turn && !is_quiet) || flushes ||
        now >= replica.due || waited(replica.last_sent, heartbeat * 4 / 5)) {
      send(now, estimator, replica, replica.live);
    }
    if (replica.due - now < wire::feed_heartbeat) host_.wake_by(replica.due);
    if (replica.live.empty() && !replica.late.empty() && waited(replica.late_sent, late_batch_delay) &&
        host_.queued_bytes(peer_of(estimator)) < idle_link_bytes) {
      send(now, estimator, replica, replica.late);
      replica.late_sent = now;
    }
  }
}

void Feed::send(Instant now, NodeId estimator, Replica& replica, Tails& tails) {
  run_ += tails.empty() ? 0 : 1;
  records_.clear();
  auto tail = tails.begin();
  for (; tail != tails.end() && (&tails == &replica.live || records_.size() < late_bytes_max); ++tail) {
    const RecentSlot& recent = recent_[tail->slot % recent_.size()];
    if (recent.first_run == tail->first_run)
      Writer(records_).raw(ByteView(recent.records).subspan(tail->offset));
  }
  tails.erase(tails.begin(), tail);
  message_.clear();
  Writer{message_}(wire::packed_feed_batch_kind,
                   wire::FeedBatch{complete_through_, replica.wanted.number, records_});
  host_.send(peer_of(estimator), ByteView(message_));
  replica.due = Instant::max();
  replica.last_sent = now;
  replica.told_complete = complete_through_;
}

}  // namespace meridian::concentrator
