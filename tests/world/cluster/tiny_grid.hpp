#pragma once

#include "frames/station_configuration.hpp"
#include "grid/model.hpp"

namespace meridian::world {

// A ring with a station at every bus, measuring its voltage and both currents. Station 1 signs with Ed25519
// and station 2 with a MAC.
grid::Model make_ring(int buses);

// Every slot's angles differ from its neighbours', so an estimate shows whose frames it was built from.
Complex true_voltage(grid::BusIndex bus, Slot slot);

// A station whose name ends so sends this many more copies of its first phasor: SPARE 0, SPARE 1 and so on.
constexpr const char* wide_suffix = " wide";
constexpr std::size_t spare_phasors = 30;

// Makes one station's frames, with exact readings. The model must outlive it.
class RingStation {
 public:
  RingStation(const grid::Model& model, grid::StationIndex station, SlotRate rate);

  [[nodiscard]] Bytes frame(Slot stamp, Slot values, std::uint16_t status = 0, Duration off_grid = {}) const;

  frames::ConfigurationPtr configuration;
  grid::BranchIndex open_branch = -1;  // It carries nothing, and the voltages stay.

 private:
  const grid::Model& model_;
  std::span<const grid::Channel> channels_;
  SlotRate rate_;
};

}  // namespace meridian::world
