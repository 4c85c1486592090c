#pragma once

#include "cli/command.hpp"
#include "estimation/files/readings_file.hpp"
#include "grid/case_file.hpp"
#include "grid/model_tables.hpp"

namespace meridian::cli {

// The options of a command that works on a case, its tables and a file of readings.
struct ReadingsOptions {
  std::filesystem::path grid;
  grid::TableFiles tables;
  std::filesystem::path readings;
  std::string unit_name = "detect";
  double model_error = 0.02;

  void declare(CLI::App& app) {
    app.add_option("--grid", grid, "A CGMES, MATPOWER or PSS/E RAW case")->required();
    app.add_option("--stations", tables.stations, "stations.csv")->required();
    app.add_option("--channels", tables.channels, "channels.csv")->required();
    app.add_option("--breakers", tables.breakers, "breakers.csv, if the readings have breaker bits");
    app.add_option("--limits", tables.limits, "limits.csv: what buses can inject, where the case misleads");
    app.add_option("--ranges", tables.ranges, "ranges.csv: how far taps, phase shifters and shunts move");
    app.add_option("--readings", readings, "readings.csv, in any order")->required();
    app.add_option("--units", unit_name, "Of the magnitudes; si is phase-to-neutral volts and amperes")
        ->check(CLI::IsMember({"detect", "pu", "si"}))
        ->capture_default_str();
    app.add_option("--model-error", model_error, "Share of each branch flow; 0 is textbook least squares")
        ->capture_default_str();
  }

  [[nodiscard]] grid::ModelPtr load_model() const {
    if (!(model_error >= 0 && model_error <= 1)) throw Error("--model-error must be from 0 to 1; 0.02 is 2%");
    return grid::seal(grid::read_model(grid::read_case(grid), tables));
  }

  [[nodiscard]] estimation::Units units() const {
    using enum estimation::Units;
    return unit_name == "detect" ? detect : unit_name == "si" ? si : per_unit;
  }
};

}  // namespace meridian::cli
