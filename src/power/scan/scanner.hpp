#pragma once

#include "scan/disturbances.hpp"
#include "scan/equations.hpp"
#include "scan/scan_state.hpp"

namespace meridian::scan {

struct ScanOptions {
  double model_error = 0.02;  // As in the estimate.
  Duration age_max = 10s;     // Between an analog and the estimate, either way.
};

// Joins an estimate with analogs. It remembers nothing from one scan to the next, and does no I/O.
class Scanner {
 public:
  // Orders and analyses. It serves any snapshot with the same network but for which branches are in service.
  Scanner(const cases::Snapshot& snapshot, ScanOptions options)
      : options_(options), equations_(snapshot, options.model_error) {}

  // Of several analogs of one point, the one nearest in time counts.
  //
  // The result has every anchored and checked bus, and every bus with a bound, exactly as the estimate has
  // it.
  ScanState scan(const cases::Snapshot& estimate, std::span<const Analog> analogs, const Calm& calm);

 private:
  ScanOptions options_;
  Equations equations_;
};

}  // namespace meridian::scan
