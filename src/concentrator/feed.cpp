#include "concentrator/feed.hpp"

#include <algorithm>

namespace meridian::concentrator {
namespace {

// A slot's last frame goes at once. Earlier ones only need to come soon enough for their signatures to be
// checked by then, and every batch costs both ends a wake-up.
constexpr Duration live_batch_delay = 4ms;
// Frames older than feed_resend_span can only make a late correction, so they yield to all else.
constexpr Duration late_batch_delay = 50ms;
constexpr std::size_t late_bytes_max = 1 << 20;  // For each replica. Beyond that they only go to the stores.
constexpr std::size_t idle_link_bytes = 16 << 10;

node::Peer peer_of(NodeId estimator) { return {Role::estimator, estimator}; }

}  // namespace

Feed::Feed(node::Host& host, SlotRate rate)
    : host_(host), rate_(rate), recent_(rate.slots_in(wire::feed_resend_span + wire::feed_early_max) + 3) {}

void Feed::on_link_up(NodeId estimator) {
  replicas_[estimator] = {};
  host_.send(peer_of(estimator), stations_);
}

void Feed::on_wanted(Instant now, NodeId estimator, wire::FeedWanted wanted) {
  const auto found = replicas_.find(estimator);
  if (found == replicas_.end()) return;
  Replica& replica = found->second;
  const wire::FeedWanted before = std::exchange(replica.wanted, wanted);
  if (before.turns == wanted.turns) return;
  const Slot oldest = rate_.at_or_after(now - wire::feed_resend_span);
  for (const RecentSlot& recent : recent_) {
    if (recent.slot < oldest || !wanted.wants(recent.slot) || before.wants(recent.slot)) continue;
    Reader records(recent.records);
    for (const frames::ConfigurationPtr& configuration : recent.configurations) {
      queue(now, estimator, replica, wire::read_frame_record(records), *configuration);
    }
  }
  send(now, estimator, replica, replica.live);
}

void Feed::add(Instant now, const wire::FrameRecord& record, const frames::ConfigurationPtr& configuration) {
  if (rate_.time_of(record.slot) >= now - wire::feed_resend_span) {
    RecentSlot& recent = recent_[record.slot % recent_.size()];
    if (recent.slot != record.slot) {
      recent.slot = record.slot;
      recent.records.clear();
      recent.configurations.clear();
    }
    wire::append(recent.records, record);
    recent.configurations.push_back(configuration);
  }
  for (auto& [estimator, replica] : replicas_) {
    if (replica.wanted.wants(record.slot)) queue(now, estimator, replica, record, *configuration);
  }
}

void Feed::queue(Instant now, NodeId estimator, Replica& replica, const wire::FrameRecord& record,
                 const frames::StationConfiguration& configuration) {
  std::deque<wire::ConfigTag>& known = replica.configurations[record.station];
  if (std::ranges::find(known, record.config) == known.end()) {
    if (known.size() == wire::feed_configurations_kept) known.pop_back();
    known.push_front(record.config);
    host_.send(peer_of(estimator), wire::FeedConfiguration{record.station, configuration.frame});
  }
  if (rate_.time_of(record.slot) >= now - wire::feed_resend_span) {
    if (replica.live.empty()) {
      replica.live_since = now;
      host_.wake_by(now + live_batch_delay);
    }
    wire::append(replica.live, record);
  } else if (replica.late.size() < late_bytes_max) {
    if (replica.late.empty()) replica.late_since = now;
    wire::append(replica.late, record);
  }
}

void Feed::set_stations(std::vector<wire::FeedStation> stations) {
  if (stations == stations_.stations) return;
  stations_.stations = std::move(stations);
  const Bytes message = encode(stations_);
  for (const auto& [estimator, replica] : replicas_) host_.send(peer_of(estimator), ByteView(message));
}

void Feed::send_due(Instant now, Slot complete_through) {
  complete_through_ = complete_through;
  // The clock can step back, and nothing may wait for it to catch up.
  const auto waited = [&](Instant since, Duration span) { return now < since || now >= since + span; };
  for (auto& [estimator, replica] : replicas_) {
    bool completes_a_turn = false;
    for (Slot slot = std::max(replica.told_complete, complete_through - wire::feed_turns);
         slot < complete_through;) {
      completes_a_turn |= replica.wanted.wants(++slot);
    }
    if (completes_a_turn || (!replica.live.empty() && waited(replica.live_since, live_batch_delay)) ||
        waited(replica.last_sent, wire::feed_heartbeat)) {
      send(now, estimator, replica, replica.live);
    }
    if (!replica.live.empty()) {
      host_.wake_by(replica.live_since + live_batch_delay);
    } else if (!replica.late.empty() && waited(replica.late_since, late_batch_delay) &&
               host_.queued_bytes(peer_of(estimator)) < idle_link_bytes) {
      send(now, estimator, replica, replica.late);
    }
    host_.wake_by(replica.last_sent + wire::feed_heartbeat);
  }
}

void Feed::send(Instant now, NodeId estimator, Replica& replica, Bytes& records) {
  message_.clear();
  Writer{message_}(wire::FeedBatch::kind, wire::FeedBatch{complete_through_, replica.wanted.turns, records});
  host_.send(peer_of(estimator), ByteView(message_));
  records.clear();
  replica.last_sent = now;
  replica.told_complete = complete_through_;
}

}  // namespace meridian::concentrator
