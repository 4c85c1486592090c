#pragma once

#include "scan/analogs.hpp"
#include "simulation/world/world.hpp"

namespace meridian::simulation {

constexpr Duration analog_period = 2s;

// What a control centre has for MW, Mvar and kV. Nine places in ten have a meter. Powers are 2% and 1 MVA
// off, and voltages 0.3%. Substations are read up to 1.5 s apart, and a value moves only beyond a dead band.
// Of the meters, one in 50 is grossly wrong, and one in 100 has stopped and keeps its old time.
class AnalogMeters {
 public:
  std::vector<scan::Analog> read(const World& world, Instant now);

 private:
  Digest model_{};
  std::vector<scan::Analog> last_;
};

}  // namespace meridian::simulation
