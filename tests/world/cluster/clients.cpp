#include "world/cluster/clients.hpp"

#include <nlohmann/json.hpp>

namespace meridian::world {

nlohmann::json Client::status(Instant /*now*/) const { return {{"ready", true}}; }

SimulatedStation::SimulatedStation(SimulatedHost& host, site::SitePtr site, Audit& audit)
    : host_(host),
      site_(std::move(site)),
      audit_(audit),
      model_(site_->model_at(0)),
      station_(model_->stations[model_->find_station(host.self())]),
      device_(*model_, model_->find_station(station_.id), site_->settings.rate),
      prover_(station_.is_signed() ? site::station_secret(*site_, station_.id) : site::StationSecret{}),
      sender_(station::route_of(*site_, station_.id, Instant{}), *this, spool_,
              {.on_saved =
                   [this](Instant, const station::SpooledFrame& frame, NodeId) {
                     const Audit::FrameKey key{station_.id, frame.slot};
                     if (audit_.sent.at(key) == frame.frame) audit_.acknowledged.insert(key);
                   }},
              {.datagrams = host.random() % 4 != 0, .seed = host.random()}) {
  sender_.set_configuration(*device_.configuration);
}

void SimulatedStation::on_wake(Instant now) {
  const SlotRate rate = site_->settings.rate;
  if (next_slot_ == 0) next_slot_ = rate.at_or_after(now);
  for (; rate.time_of(next_slot_) <= now; ++next_slot_) {
    const Bytes& frame = audit_.sent[{station_.id, next_slot_}] =
        device_.frame(next_slot_, frozen_at.value_or(next_slot_));
    if (chain == Chain::wrong) last_link_ = {};
    const Bytes proof = chain == Chain::none ? prover_.prove(*device_.configuration, frame)
                                             : prover_.prove_next(*device_.configuration, frame, last_link_);
    if (forges_first) sender_.submit(now, next_slot_, device_.frame(next_slot_, next_slot_ + 20), proof);
    sender_.submit(now, next_slot_, frame, proof);
  }
  if (now >= next_tick_) {
    next_tick_ = now + station::Sender::tick_interval;
    sender_.on_tick(now);
  }
  host_.wake_by(std::min(next_tick_, rate.time_of(next_slot_)));
}

void SimulatedStation::dial(NodeId concentrator) {
  Path& path = paths_[concentrator];
  path.wanted = true;
  if (!std::exchange(path.busy, true)) host_.dial({Role::concentrator, concentrator});
}

void SimulatedStation::hang_up(NodeId concentrator) {
  Path& path = paths_[concentrator];
  path.wanted = false;
  path.abandoned = path.busy;
  host_.disconnect({Role::concentrator, concentrator});
}

void SimulatedStation::send(NodeId concentrator, ByteView message) {
  host_.send({Role::concentrator, concentrator}, message);
}

void SimulatedStation::send_datagram(NodeId concentrator, ByteView message) {
  host_.send_datagram({Role::concentrator, concentrator}, message);
}

void SimulatedStation::on_link_up(Instant now, node::Peer peer) {
  paths_[peer.id].abandoned ? host_.disconnect(peer) : sender_.on_connected(now, peer.id);
}

void SimulatedStation::on_link_down(Instant now, node::Peer peer) {
  const Path path = std::exchange(paths_[peer.id], {});
  if (path.wanted) path.abandoned ? dial(peer.id) : sender_.on_disconnected(now, peer.id);
}

void SimulatedStation::on_message(Instant now, node::Peer from, ByteView message) {
  sender_.on_message(now, from.id, message);
}

void Watcher::on_wake(Instant /*now*/) {
  if (!std::exchange(dialled_, true)) host_.dial(gateway_);
}

void Watcher::on_link_down(Instant now, node::Peer /*peer*/) {
  dialled_ = false;
  host_.wake_by(now + 100ms);
}

void Watcher::on_message(Instant now, node::Peer /*from*/, ByteView message) {
  if (kind_of(message) == wire::Welcome::kind) {
    // Several cells' corrections are audited in the archive.
    const wire::Filter filter{
        .all_buses = buses_.empty(), .buses = buses_, .corrections = site_->cell_count() == 1};
    host_.send(gateway_, wire::Subscribe{filter, next_slot_});
  } else if (kind_of(message) == wire::Delivery::kind) {
    const auto delivery = decode<wire::Delivery>(message);
    if (buses_.empty()) audit_.on_delivery(delivery);
    if (delivery.mark == wire::Mark::first) note_first(now, delivery.slot, std::nullopt);
  } else if (kind_of(message) == wire::Skip::kind) {
    const auto skip = decode<wire::Skip>(message);
    if (skip.reason.empty()) audit_.violation("P5: a skip without a reason");
    for (Slot slot = skip.slot; slot < skip.until_slot; ++slot) note_first(now, slot, skip.reason);
  } else if (kind_of(message) == wire::MissedCorrections::kind) {
    missed_corrections += decode<wire::MissedCorrections>(message).count;
  }
}

void Watcher::note_first(Instant now, Slot slot, std::optional<std::string> skip_reason) {
  if (next_slot_ != 0 && slot != next_slot_) {
    audit_.violation("P1: {} came in place of {}", audit_.name_of(slot), audit_.name_of(next_slot_));
  }
  next_slot_ = slot + 1;
  first_records[slot] = {now - site_->settings.rate.time_of(slot), std::move(skip_reason)};
}

}  // namespace meridian::world
