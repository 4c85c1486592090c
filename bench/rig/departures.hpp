#pragma once

// When each station's frames really left for a working concentrator, by the simulators' own records.

#include "rig/outages.hpp"
#include "simulation/stations/witness.hpp"
#include "simulation/world/world.hpp"
#include "site/site.hpp"
#include "solver/observability.hpp"

namespace meridian::bench {

class Departures {
 public:
  // What the frames of some stations have in common.
  struct Origin {
    std::string record;  // The one with most of these stations,
    int record_stations = 0;
    std::string machine;  // and the concentrators' machine that most were sent to in time.
    int machine_stations = 0;
    Duration median{};  // After t.
  };

  // The records may have only one slot in each `stride`.
  Departures(const site::Site& site, simulation::WorldPtr world, Slot from, Slot until, int stride = 1);

  // Before any read(): a concentrator doesn't work for the timestamps that are open at any time in this span.
  // One that the scenario's attacker owns is struck already.
  void strike(NodeId concentrator, Instant from, Instant until);
  // A frame that no record has is not owed, so these two throw Error unless the records are whole.
  void read(const std::filesystem::path& record, bool is_known_whole = false);
  void require_every_station() const;

  // By station: whether a frame that is `transit` on its way arrived by t + W, or would have by a spare.
  [[nodiscard]] solver::Flags on_time(Slot slot, Duration transit) const;
  [[nodiscard]] Origin origin_of(Slot slot, std::span<const grid::StationIndex> stations) const;

 private:
  static constexpr std::int32_t never_us = std::numeric_limits<std::int32_t>::max();
  struct Frame {
    std::int32_t earliest_us = never_us;
    std::array<NodeId, 2> concentrators{};  // The first that it left for.
  };
  struct Outage {
    NodeId concentrator = 0;
    Slot from = 0, until = 0;
  };

  void note(grid::StationIndex station, const simulation::Sighting& departure);
  [[nodiscard]] std::size_t place_of(Slot slot, grid::StationIndex station) const {
    return (slot - from_) / stride_ * record_of_.size() + station;
  }

  const site::Site& site_;
  simulation::WorldPtr world_;
  Slot from_, until_;
  int stride_;
  std::vector<Outage> outages_;
  Outages struck_{site_};
  std::vector<std::string> record_of_;  // By station.
  std::vector<Frame> frames_;
};

}  // namespace meridian::bench
