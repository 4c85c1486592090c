#pragma once

#include "scan/disturbances.hpp"
#include "scan/scanner.hpp"

namespace meridian::scan {

// Follows the estimates of a file of readings, and makes the scan state of the last.
class FileScan {
 public:
  // Reads the analogs at once, so that a bad table is refused before the long work.
  FileScan(grid::ModelPtr model, const std::filesystem::path& analogs, ScanOptions options);

  // In order of time. An earlier time starts afresh.
  void add(Instant time, const estimation::State& state);
  [[nodiscard]] ScanState finish() const;  // Throws Error if nothing was added.

 private:
  grid::ModelPtr model_;
  ScanOptions options_;
  std::vector<Analog> analogs_;
  Disturbances disturbances_{options_.age_max};
  Instant time_ = Instant::min(), due_ = Instant::min();
  estimation::State state_;
};

}  // namespace meridian::scan
