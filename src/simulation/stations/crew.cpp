#include "simulation/stations/crew.hpp"

#include <utility>

#include "base/log.hpp"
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

// After a longer pause of this process, or a step of the clock, the frames in between are never made.
constexpr Duration catch_up_max = 5s;

}  // namespace

void FleetFigures::add(const FleetFigures& later) {
  made += later.made;
  acknowledged += later.acknowledged;
  refused += later.refused;
  dropped += later.dropped;
  stations = later.stations;
  stations_heard = later.stations_heard;
  unsettled = later.unsettled;
  lateness.add(later.lateness);
  acknowledgement_delay.add(later.acknowledgement_delay);
}

Crew::Crew(net::Loop& loop, site::SitePtr site, WorldPtr world,
           const std::vector<grid::StationIndex>& stations, std::unique_ptr<Witness> witness,
           station::SenderOptions sending)
    : loop_(loop),
      site_(std::move(site)),
      world_(std::move(world)),
      next_world_(world_),
      witness_(std::move(witness)),
      ticks_{world_->rate().per_second * ticks_per_slot},
      hub_(loop, site_),
      timer_(loop, [this] { run_due_tasks(); }) {
  for (const grid::StationIndex station : stations) {
    const bool plain = !world_->model().stations[station].address.empty();
    devices_.push_back(plain ? make_plain_device(*this, station)
                             : make_linked_station(*this, station, sending));
  }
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

void Crew::schedule(Instant time, Task task) {
  const auto [entry, added] = agenda_.try_emplace(ticks_.nearest(Instant{time - epoch_}));
  entry->second.push_back(std::move(task));
  if (added && entry == agenda_.begin()) timer_.start_in(time_to_next_task());
}

Duration Crew::time_to_next_task() const {
  return ticks_.time_of(agenda_.begin()->first) + epoch_.time_since_epoch() - wall_clock();
}

void Crew::tell_made(Instant now, StationId station, const Report& report, ByteView frame, ByteView proof) {
  ++figures_.made;
  const Happening honest = report.faulty ? Happening::made_faulty : Happening::made_honest;
  tell({report.forged ? Happening::made_forged : honest, now, station, report.stamp, 0, frame, proof});
}

// All batches are done before the next slot begins, so no Moment outlives `world_`.
void Crew::begin_slot(Instant now, Slot slot) {
  world_ = next_world_;
  const SlotRate rate = world_->rate();
  if (const Duration behind = now - rate.time_of(slot); behind > catch_up_max) {
    log::warn("the simulator fell {:.1f} s behind, and leaves those frames out", to_seconds(behind));
    slot = rate.at_or_after(now);
  }
  const auto moment = std::make_shared<const Moment>(world_->at(slot));
  const Duration tick = ticks_.time_of(1).time_since_epoch();
  for (int batch = 0; batch < batches; ++batch) {
    schedule(rate.time_of(slot) + (first_batch_tick + batch) * tick, [this, moment, batch](Instant time) {
      const std::size_t end = devices_.size() * (batch + 1) / batches;
      for (std::size_t i = devices_.size() * batch / batches; i < end; ++i)
        devices_[i]->on_slot(time, *moment);
    });
  }
  schedule(rate.time_of(slot + 1) + (first_batch_tick - 1) * tick,
           [this, slot](Instant time) { begin_slot(time, slot + 1); });
}

// One tick at a time, so that sockets get their turn even when the crew is behind.
void Crew::run_due_tasks() {
  if (time_to_next_task() <= 0ms) {
    const auto due = agenda_.extract(agenda_.begin());
    for (const Task& task : due.mapped()) task(wall_clock());
  }
  timer_.start_in(time_to_next_task());
}

}  // namespace meridian::simulation
