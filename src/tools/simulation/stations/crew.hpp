#pragma once

#include <map>

#include "simulation/histogram.hpp"
#include "simulation/stations/witness.hpp"
#include "simulation/world/world.hpp"
#include "station/net_links.hpp"

namespace meridian::simulation {

struct FleetFigures {
  std::uint64_t made = 0;
  std::uint64_t acknowledged = 0;  // On every path.
  std::uint64_t refused = 0;
  std::uint64_t dropped = 0;
  std::uint64_t left_out = 0;  // Never made, because the simulator itself was too far behind.
  std::size_t stations = 0;
  std::size_t stations_heard = 0;  // Those that have ever been acknowledged, or asked for data.
  std::size_t unsettled = 0;
  Histogram lateness;  // The simulator's own: from when a live frame was due until it was sent.
  // From when a frame first leaves on a path until that path's answer. Of one slot in seven.
  Histogram acknowledgement_delay;

  // Sums what happened, and takes over the later state.
  void add(const FleetFigures& later);
};

// One simulated station. It belongs to its crew's thread.
class Device {
 public:
  virtual ~Device() = default;
  // Every slot, in order, and a little before its time.
  virtual void on_slot(Instant now, const Moment& moment) = 0;
  virtual void prefetch(station::Depth /*depth*/) const {}  // For on_slot.
  virtual void on_site(Instant now, const site::Site& site) = 0;
  [[nodiscard]] virtual bool heard() const = 0;
  [[nodiscard]] virtual std::size_t unsettled() const = 0;
};

// The stations of one thread, and the clock that they keep. Everything here belongs to `loop`'s thread.
class Crew {
 public:
  using Task = std::function<void(Instant now)>;

  // `witness` may be null. Throws Error.
  Crew(net::Loop& loop, site::SitePtr site, WorldPtr world, const std::vector<grid::StationIndex>& stations,
       std::unique_ptr<Witness> witness, const station::SenderOptions& sending, bool share_packets);

  void set_world(WorldPtr world) { next_world_ = std::move(world); }
  void set_site(site::SitePtr site);
  // No more frames are made; those on their way still get their answers.
  void stop_measuring() { measuring_ = false; }
  // Counts and histograms start again from nothing.
  FleetFigures take_figures();

  // For the devices.
  [[nodiscard]] net::Loop& loop() { return loop_; }
  [[nodiscard]] station::Hub& hub() { return hub_; }
  [[nodiscard]] const site::Site& site() const { return *site_; }
  [[nodiscard]] const World& world() const { return *world_; }
  [[nodiscard]] FleetFigures& figures() { return figures_; }
  [[nodiscard]] bool measuring() const { return measuring_; }
  // At the nearest sixteenth of a slot, so that many share a wake-up. Tasks for one time keep their order.
  void schedule(Instant time, Task task);
  // The datagrams that `send` gives to the hub leave at `due`. If there is a `sighting`, it is told then.
  template <class Send>
  void hold_datagram(Instant due, const std::optional<Sighting>& sighting, const Send& send) {
    holding_.due = due;
    holding_.sighting = sighting;
    send();
  }
  std::uint64_t identify(ByteView frame, ByteView proof) {
    return witness_ ? witness_->identify(frame, proof) : 0;
  }
  void tell(const Sighting& sighting) {
    if (witness_) witness_->see(sighting);
  }
  // Returns the sighting, from which the frame's later ones can be made.
  Sighting tell_made(Instant now, StationId station, const Report& report, ByteView frame, ByteView proof);
  void tell_sent(Instant now, Instant due, Sighting sighting);
  // Shared, so that it stays in the processor's cache.
  [[nodiscard]] Report& scratch_report() { return report_; }

 private:
  struct HeldDatagram {
    Instant due;
    std::optional<Sighting> sighting;
    net::SharingSocket::Remote to;
    std::size_t size = 0;
  };

  // Nearly all the work is sending datagrams. They lie sealed and end to end, so that no station's own
  // memory is touched when they fall due.
  struct Tick {
    std::vector<HeldDatagram> datagrams;
    Bytes bytes;
    std::vector<Task> tasks;
  };
  using Agenda = std::map<std::int64_t, Tick>;

  Tick& tick_at(Instant time);
  void begin_slot(Instant now, Slot slot);
  void send_datagrams(const Tick& tick);
  void run_due_tasks();
  [[nodiscard]] Duration time_to_next_task() const;

  net::Loop& loop_;
  site::SitePtr site_;
  WorldPtr world_, next_world_;
  std::unique_ptr<Witness> witness_;
  SlotRate ticks_;
  // Ticks count from a recent whole second, as they would overflow from 1970.
  Instant epoch_ = std::chrono::floor<std::chrono::seconds>(wall_clock() - 24h);
  FleetFigures figures_;
  bool measuring_ = true;
  station::Hub hub_;
  std::vector<std::unique_ptr<Device>> devices_;
  Agenda agenda_;  // Never empty: the next slot is always on it.
  std::vector<Agenda::node_type> spare_ticks_;
  HeldDatagram holding_;
  Report report_;
  std::array<Instant, 16> last_left_{};  // Of the punctual frames of recent slots, for the trace.
  net::Timer timer_;
};

}  // namespace meridian::simulation
