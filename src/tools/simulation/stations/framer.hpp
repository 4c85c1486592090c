#pragma once

#include "c37118/data.hpp"
#include "frames/station_configuration.hpp"
#include "simulation/world/world.hpp"
#include "station/spool.hpp"

namespace meridian::simulation {

// Turns one station's reports into the C37.118 frames that a real device would send: float phasors in volts
// and amperes, and a digital bit for each breaker. A channel that is named as three phases has those, and the
// device's own three sequences beside them.
class Framer {
 public:
  Framer(const World& world, grid::StationIndex station);

  [[nodiscard]] const frames::StationConfiguration& configuration() const { return *configuration_; }
  // The view lasts until this thread makes its next frame, for any station.
  [[nodiscard]] ByteView frame(const Report& report) const;
  void prefetch(station::Depth depth) const;
  // The stamp of one of its own frames.
  [[nodiscard]] Slot slot_of(ByteView frame) const;

 private:
  SlotRate rate_;
  frames::ConfigurationPtr configuration_;
  std::vector<Complex> from_per_unit_;    // By channel.
  std::vector<std::size_t> three_phase_;  // Channels. Their other five phasors end the frame, in this order.
  std::vector<bool> closed_when_;         // By breaker.
};

}  // namespace meridian::simulation
