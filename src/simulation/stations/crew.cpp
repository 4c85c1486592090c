#include "simulation/stations/crew.hpp"

#include <utility>

#include "base/log.hpp"
#include "simulation/stations/linked_station.hpp"
#include "simulation/stations/plain_device.hpp"

namespace meridian::simulation {
namespace {

using Tick = std::chrono::duration<std::int64_t, std::ratio<1, 2000>>;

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

Crew::Crew(net::Loop& loop, site::SitePtr site, WorldPtr world, const std::vector<grid::StationIndex>& stations,
           std::unique_ptr<Witness> witness, station::SenderOptions sending)
    : loop_(loop),
      site_(std::move(site)),
      world_(std::move(world)),
      next_world_(world_),
      witness_(std::move(witness)),
      hub_(loop, site_),
      timer_(loop, [this] { run_due_tasks(); }) {
  for (const grid::StationIndex station : stations) {
    const bool plain = !world_->model().stations[station].address.empty();
    devices_.emplace_back(station, plain ? make_plain_device(*this, station) : make_linked_station(*this, station, sending));
  }
  // Receipts wait for the next tick, rather than wake the thread one by one.
  loop_.nap = [this] { return std::clamp<Duration>(agenda_.begin()->first - wall_clock(), 0ms, Tick{1}); };
  begin_slot(wall_clock(), world_->rate().at_or_after(wall_clock()));
  timer_.start_in(0ms);
}

void Crew::set_site(site::SitePtr site) {
  site_ = std::move(site);
  hub_.set_site(site_);
  for (const auto& [station, device] : devices_) device->on_site(wall_clock(), *site_);
}

FleetFigures Crew::take_figures() {
  figures_.stations = devices_.size();
  for (const auto& [station, device] : devices_) {
    figures_.stations_heard += device->heard() ? 1 : 0;
    figures_.unsettled += device->unsettled();
  }
  return std::exchange(figures_, {});
}

void Crew::schedule(Instant time, Task task) {
  const auto [entry, added] = agenda_.try_emplace(std::chrono::floor<Tick>(time));
  entry->second.push_back(std::move(task));
  if (added && entry == agenda_.begin()) timer_.start_in(entry->first - wall_clock());
}

void Crew::tell_made(Instant now, StationId station, const Report& report, ByteView frame, ByteView proof) {
  ++figures_.made;
  const Happening honest = report.faulty ? Happening::made_faulty : Happening::made_honest;
  tell({report.forged ? Happening::made_forged : honest, now, station, report.stamp, 0, frame, proof});
}

// Each station works just before its frame is due, which spreads the work as the links spread the frames.
// All of it is done before the next slot begins, so no task outlives `world_`.
void Crew::begin_slot(Instant now, Slot slot) {
  world_ = next_world_;
  const SlotRate rate = world_->rate();
  if (const Duration behind = now - rate.time_of(slot); behind > catch_up_max) {
    log::warn("the simulator fell {:.1f} s behind, and leaves those frames out", to_seconds(behind));
    slot = rate.at_or_after(now);
  }
  const auto moment = std::make_shared<const Moment>(world_->at(slot));
  const Instant next = rate.time_of(slot + 1);
  for (const auto& [station, device] : devices_) {
    const Duration quickest = std::min(world_->delay(station, 0, slot), world_->delay(station, 1, slot));
    schedule(std::min(rate.time_of(slot) + quickest, next),
             [moment, device = device.get()](Instant time) { device->on_slot(time, *moment); });
  }
  schedule(next, [this, slot](Instant time) { begin_slot(time, slot + 1); });
}

// One tick at a time, so that sockets get their turn even when the crew is behind.
void Crew::run_due_tasks() {
  if (agenda_.begin()->first <= wall_clock()) {
    const auto due = agenda_.extract(agenda_.begin());
    for (const Task& task : due.mapped()) task(wall_clock());
  }
  timer_.start_in(agenda_.begin()->first - wall_clock());
}

}  // namespace meridian::simulation
