#include "scan/file_scan.hpp"

namespace meridian::scan {

FileScan::FileScan(grid::ModelPtr model, const std::filesystem::path& analogs, ScanOptions options)
    : model_(std::move(model)),
      options_(options),
      analogs_(read_analogs({analogs, required_analog_columns}, model_->network)) {}

void FileScan::add(Instant time, const estimation::State& state) {
  if (time <= time_) {
    disturbances_ = Disturbances(options_.age_max);
    due_ = time;
  }
  time_ = time;
  state_ = state;
  if (time < due_) return;
  disturbances_.add(cases::snapshot_of(model_, time, state));
  due_ = time + Disturbances::spacing;
}

ScanState FileScan::finish() const {
  if (state_.buses.empty()) throw Error("the readings have no timestamp for a scan state");
  const cases::Snapshot estimate = cases::snapshot_of(model_, time_, state_);
  return Scanner(estimate, options_).scan(estimate, analogs_, disturbances_.calm_before(estimate));
}

}  // namespace meridian::scan
