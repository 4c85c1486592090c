#pragma once

#include <filesystem>

#include "calibration/calibration.hpp"

namespace meridian::calibration {

// A line for each finding, and a summary.
std::string format_report(const Calibration& calibration, const grid::Model& model);

// Writes findings.csv and lines.csv into the folder, which must exist.
void write_report(const Calibration& calibration, const grid::Model& model,
                  const std::filesystem::path& folder);

}  // namespace meridian::calibration
