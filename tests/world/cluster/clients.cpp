#include "world/cluster/clients.hpp"

#include <nlohmann/json.hpp>

#include "c37118/data.hpp"
#include "grid/base_values.hpp"
#include "world/cluster/tiny_grid.hpp"

namespace meridian::world {
namespace {

std::span<const grid::Channel> channels_of(const grid::Model& model, const grid::Station& station) {
  return std::span(model.channels).subspan(station.first_channel, station.channel_count);
}

frames::ConfigurationPtr configure(const grid::Model& model, const grid::Station& station, SlotRate rate) {
  c37118::Pmu pmu{.name = station.name, .id = station.id};
  for (const grid::Channel& channel : channels_of(model, station)) {
    pmu.phasors.push_back({channel.name, channel.kind == grid::ChannelKind::current});
  }
  const c37118::Configuration configuration{
      .stream_id = station.id, .pmus = {pmu}, .data_rate = static_cast<std::int16_t>(rate.per_second)};
  return frames::parse_configuration(station.id, c37118::encode_configuration(configuration));
}

}  // namespace

nlohmann::json Client::status(Instant /*now*/) const { return {{"ready", true}}; }

SimulatedStation::SimulatedStation(SimulatedHost& host, site::SitePtr site, Audit& audit)
    : host_(host),
      site_(std::move(site)),
      audit_(audit),
      model_(site_->model_at(0)),
      station_(model_->stations[model_->find_station(host.self())]),
      configuration_(configure(*model_, station_, site_->settings.rate)),
      prover_(station_.is_signed() ? site::station_secret(*site_, station_.id) : site::StationSecret{}),
      sender_(station::route_of(*site_, station_.id), *this, spool_,
              {.on_saved =
                   [this](Instant, const station::SpooledFrame& frame, NodeId) {
                     const Audit::FrameKey key{station_.id, frame.slot};
                     if (audit_.sent.at(key) == frame.frame) audit_.acknowledged.insert(key);
                   }},
              {.datagrams = host.random() % 4 != 0, .seed = host.random()}) {
  sender_.set_configuration(*configuration_);
}

Bytes SimulatedStation::frame_of(Slot stamp, Slot values) const {
  c37118::PmuData data{.frequency_hz = 60, .rocof_hz_s = 0};
  for (const grid::Channel& channel : channels_of(*model_, station_)) {
    data.phasors.push_back(true_reading(*model_, channel, values) * base_value_of(model_->network, channel));
  }
  Bytes frame;
  const c37118::Configuration& configuration = configuration_->parsed;
  c37118::encode_data(frame, configuration,
                      c37118::stamp_of(site_->settings.rate.time_of(stamp), configuration.time_base), {&data, 1});
  return frame;
}

void SimulatedStation::on_wake(Instant now) {
  const SlotRate rate = site_->settings.rate;
  if (next_slot_ == 0) next_slot_ = rate.at_or_after(now);
  for (; rate.time_of(next_slot_) <= now; ++next_slot_) {
    if (!measuring) continue;
    const Bytes& frame = audit_.sent[{station_.id, next_slot_}] = frame_of(next_slot_, next_slot_);
    const Bytes proof = prover_.prove(*configuration_, frame);
    if (forges_first) sender_.submit(now, next_slot_, frame_of(next_slot_, next_slot_ + 20), proof);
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
    host_.send(gateway_, wire::Subscribe{{.corrections = true}, next_slot_});
  } else if (kind_of(message) == wire::Delivery::kind) {
    const auto delivery = decode<wire::Delivery>(message);
    audit_.on_delivery(delivery);
    if (delivery.mark == wire::Mark::first) note_first(now, delivery.slot, std::nullopt);
  } else if (kind_of(message) == wire::Skip::kind) {
    const auto skip = decode<wire::Skip>(message);
    if (skip.reason.empty()) audit_.violation("P5: a skip without a reason");
    for (Slot slot = skip.slot; slot < skip.until_slot; ++slot) note_first(now, slot, skip.reason);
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
