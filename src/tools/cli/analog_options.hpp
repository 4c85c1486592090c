#pragma once

#include "cli/command.hpp"
#include "scan/scanner.hpp"

namespace meridian::cli {

// The options of a command that can make a scan state.
struct AnalogOptions {
  std::filesystem::path file;
  double age_s = to_seconds(scan::ScanOptions{}.age_max);

  void declare(CLI::App& app, const std::string& purpose) {
    app.add_option("--analogs", file, "analogs.csv: SCADA's MW, Mvar and kV, " + purpose);
    app.add_option("--analog-age", age_s,
                   "Seconds between an analog and the estimate, beyond which it is stale")
        ->check(CLI::Range(0.0, 600.0))
        ->capture_default_str();
  }

  [[nodiscard]] scan::ScanOptions with(double model_error) const {
    return {model_error, from_seconds(age_s)};
  }
};

}  // namespace meridian::cli
