#include "simulation/stations/crew.hpp"

#include <utility>

#include "base/trace.hpp"
#include "simulation/stations/linked_station.hpp"
#include "simulation/stations/plain_device.hpp"

namespace meridian::simulation {
namespace {

// Sixteen wake-ups a slot: about a millisecond apart at 60 frames/s.
constexpr int ticks_per_slot = 16;

// A slot's frames are made ahead of time, in a few batches that keep the processor's caches warm. They are
// made in the middle of the slot before, where a frame that they hold up is still well within W.
constexpr int first_batch_tick = -10;
constexpr int batches = 4;
constexpr std::size_t device_bytes_in_use = 640;  // Of a LinkedStation, by every frame.

// Frames that would be later than this are never made. Catching up would only keep the next ones late.
constexpr Duration catch_up_max = 200ms;

}  // namespace

void FleetFigures::add(const FleetFigures& later) {
  made += later.made;
  acknowledged += later.acknowledged;
  refused += later.refused;
  dropped += later.dropped;
  left_out += later.left_out;
  stations = later.stations;
  stations_heard = later.stations_heard;
  unsettled = later.unsettled;
  lateness.add(later.lateness);
  acknowledgement_delay.add(later.acknowledgement_delay);
}

Crew::Crew(net::Loop& loop, site::SitePtr site, WorldPtr world,
           const std::vector<grid::StationIndex>& stations, std::unique_ptr<Witness> witness,
           const station::SenderOptions& sending, bool share_packets)
    : loop_(loop),
      site_(std::move(site)),
      world_(std::move(world)),
      next_world_(world_),
      witness_(std::move(witness)),
      ticks_{world_->rate().per_second * ticks_per_slot},
      hub_(loop, site_, share_packets),
      timer_(loop, [this] { run_due_tasks(); }) {
  for (const grid::StationIndex station : stations) {
    const bool plain = !world_->model().stations[station].address.empty();
    devices_.push_back(plain ? make_plain_device(*this, station)
                             : make_linked_station(*this, station, sending));
  }
  hub_.divert = [this](ByteView sealed, const net::SharingSocket::Remote& to) {
    Tick& tick = tick_at(holding_.due);
    tick.datagrams.push_back({holding_.due, holding_.sighting, to, sealed.size()});
    Writer(tick.bytes).raw(sealed);
  };
  // Receipts wait for the next tick, rather than wake the thread one by one.
  loop_.nap = [this] { return std::max<Duration>(time_to_next_task(), 0ms); };
  begin_slot(wall_clock(), world_->rate().at_or_after(wall_clock()) + 1);
}

void Crew::set_site(site::SitePtr site) {
  site_ = std::move(site);
  hub_.set_site(site_);
  for (const auto& device : devices_) device->on_site(wall_clock(), *site_);
}

FleetFigures Crew::take_figures() {
  figures_.stations = devices_.size();
  for (const auto& device : devices_) {
    figures_.stations_heard += device->heard() ? 1 : 0;
    figures_.unsettled += device->unsettled();
  }
  return std::exchange(figures_, {});
}

Crew::Tick& Crew::tick_at(Instant time) {
  const std::int64_t number = ticks_.nearest(Instant{time - epoch_});
  auto entry = agenda_.lower_bound(number);
  if (entry != agenda_.end() && entry->first == number) return entry->second;
  if (spare_ticks_.empty()) {
    entry = agenda_.emplace_hint(entry, number, Tick{});
  } else {
    spare_ticks_.back().key() = number;
    entry = agenda_.insert(entry, std::move(spare_ticks_.back()));
    spare_ticks_.pop_back();
  }
  if (entry == agenda_.begin()) timer_.start_in(time_to_next_task());
  return entry->second;
}

void Crew::schedule(Instant time, Task task) { tick_at(time).tasks.push_back(std::move(task)); }

Duration Crew::time_to_next_task() const {
  return ticks_.time_of(agenda_.begin()->first) + epoch_.time_since_epoch() - wall_clock();
}

Sighting Crew::tell_made(Instant now, StationId station, const Report& report, ByteView frame,
                         ByteView proof) {
  ++figures_.made;
  const Happening honest = report.faulty ? Happening::made_faulty : Happening::made_honest;
  const Sighting made{
      report.forged ? Happening::made_forged : honest, now, station, report.stamp, 0, identify(frame, proof)};
  tell(made);
  return made;
}

void Crew::tell_sent(Instant now, Instant due, Sighting sighting) {
  if (sighting.what == Happening::sent) figures_.lateness.add(now - due);
  if (sighting.what == Happening::sent && trace::is_on() &&
      due <= world_->rate().time_of(sighting.slot) + site_->settings.wait)
    last_left_[sighting.slot % last_left_.size()] = now;
  sighting.time = now;
  tell(sighting);
}

void Crew::begin_slot(Instant now, Slot slot) {
  world_ = next_world_;
  const SlotRate rate = world_->rate();
  if (now - rate.time_of(slot) > catch_up_max) {
    figures_.left_out += devices_.size() * (rate.at_or_after(now) - slot);
    slot = rate.at_or_after(now);
  }
  const Slot past = slot - std::ssize(last_left_) + 1;
  if (const Instant left = std::exchange(last_left_[past % last_left_.size()], {}); left != Instant{})
    trace::note(trace::Step::left, past, 0, left);
  const auto moment = std::make_shared<const Moment>(world_->at(slot));
  const Duration tick = ticks_.time_of(1).time_since_epoch();
  for (int batch = 0; batch < batches; ++batch) {
    schedule(rate.time_of(slot) + (first_batch_tick + batch) * tick, [this, moment, batch](Instant time) {
      const std::size_t end = devices_.size() * (batch + 1) / batches;
      for (std::size_t i = devices_.size() * batch / batches; i < end; ++i) {
        if (i + 4 < end) prefetch_bytes(devices_[i + 4].get(), device_bytes_in_use);
        station::prefetch_ahead(
            i, end, [&](std::size_t ahead, station::Depth depth) { devices_[ahead]->prefetch(depth); });
        devices_[i]->on_slot(time, *moment);
      }
    });
  }
  schedule(rate.time_of(slot + 1) + (first_batch_tick - 1) * tick,
           [this, slot](Instant time) { begin_slot(time, slot + 1); });
}

void Crew::send_datagrams(const Tick& tick) {
  Reader bytes(tick.bytes);
  std::array<net::DatagramSocket::Outgoing, net::DatagramSocket::outgoing_max> batch;
  for (std::span rest(tick.datagrams); !rest.empty();) {
    // Timed first: the thread can lose its core in the call, when the frames are already on their way.
    const Instant now = wall_clock();
    const std::size_t count = std::min(rest.size(), batch.size());
    std::size_t alone = 0;
    for (std::size_t i = 0; i < count; ++i) {
      if (rest[i].sighting) tell_sent(now, rest[i].due, *rest[i].sighting);
      const ByteView datagram = bytes.raw(rest[i].size);
      if (rest[i].to.shares) {
        hub_.socket().send(datagram, rest[i].to);
      } else {
        batch[alone++] = {datagram, rest[i].to.endpoint};
      }
    }
    hub_.socket().socket().send(std::span(batch).first(alone));
    rest = rest.subspan(count);
  }
  hub_.socket().flush();
}

// Frames that are due go before receipts, which invite backfill. Sockets still get a turn after each slot's
// worth, however far behind the crew is.
void Crew::run_due_tasks() {
  for (int ticks = 0; ticks < ticks_per_slot && time_to_next_task() <= 0ms; ++ticks) {
    Agenda::node_type entry = agenda_.extract(agenda_.begin());
    Tick& tick = entry.mapped();
    send_datagrams(tick);
    for (const Task& task : tick.tasks) task(wall_clock());
    tick.datagrams.clear();
    tick.bytes.clear();
    tick.tasks.clear();
    spare_ticks_.push_back(std::move(entry));
  }
  timer_.start_in(time_to_next_task());
}

}  // namespace meridian::simulation
