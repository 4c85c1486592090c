#pragma once

#include <deque>

#include "cases/snapshot.hpp"

namespace meridian::scan {

// What a channel reads by the snapshot. NaN unless it was used, and the snapshot's values give it.
Complex fitted_phasor(const cases::Snapshot& snapshot, grid::ChannelIndex channel);

// What recent estimates say of how far older readings still hold.
struct Calm {
  // By bus: since when the branches and metered flows around it have been as they are.
  std::vector<Instant> since;
  // How fast the voltages across the metered branches have been moving, as a root mean square.
  double drift_pu_per_s = 0;
};

// Remembers enough of recent estimates to tell where an analog dates from before a switching or an event.
class Disturbances {
 public:
  static constexpr Duration spacing = 500ms;  // Between the snapshots that are worth adding.

  explicit Disturbances(Duration memory) : memory_(memory) {}

  void add(const cases::Snapshot& snapshot);  // In order of time.
  [[nodiscard]] Calm calm_before(const cases::Snapshot& snapshot) const;

 private:
  struct Trace {
    Instant time;
    Digest model{};
    std::vector<std::complex<float>> powers_pu;     // By channel. NaN for a voltage.
    std::vector<std::array<std::int32_t, 2>> ends;  // By branch: its buses' numbers, or zeros if it is open.
  };
  static Trace trace_of(const cases::Snapshot& snapshot);
  [[nodiscard]] double drift_to(const Trace& now, const cases::Snapshot& snapshot) const;

  Duration memory_;
  std::deque<Trace> traces_;
};

}  // namespace meridian::scan
