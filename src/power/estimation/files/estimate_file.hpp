#pragma once

#include <array>

#include "estimation/files/readings_file.hpp"
#include "estimation/state_estimator.hpp"

namespace meridian::estimation {

struct FileSummary {
  std::int64_t timestamps = 0;
  std::array<std::int64_t, 5> buses{};  // By BusStatus, over all timestamps.
  double disputed_share_sum = 0;        // Of each timestamp's readings: see readings_disputed.
  Units units{};
};

// Is shown each timestamp's states, from cell 1 on. `count` starts from 0 again if the file has to be sorted.
using OnStates = std::function<void(std::int64_t count, Instant time, std::span<const State> states)>;
using OnJoined = std::function<void(Instant time, const State& whole)>;

// Estimates every timestamp of a readings file into FOLDER/states.csv and FOLDER/measurements.csv, in the
// cells that the model is cut into.
FileSummary estimate_file(const grid::ModelPtr& model, const std::filesystem::path& readings, Units units,
                          const EstimatorOptions& options, const std::filesystem::path& folder,
                          const OnStates& on_states = {}, const OnJoined& on_joined = {});

}  // namespace meridian::estimation
