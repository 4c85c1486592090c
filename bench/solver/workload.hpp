#pragma once

#include <string>

#include "estimation/readings.hpp"
#include "solver/cases.hpp"

namespace meridian::solver::bench {

// A grid at its power flow's solution, with the stations that `meridian init` would give it.
class Workload {
 public:
  // `source` is a case file, or a number of buses to generate.
  Workload(const std::string& source, std::uint64_t seed);

  [[nodiscard]] const grid::ModelPtr& model() const { return model_; }
  [[nodiscard]] const RowsPtr& rows() const { return rows_; }

  // Fresh noise, and a different share of the stations absent each time.
  Problem next_problem(double stations_absent);

  // The same timestamp for the checks. The first `forged` unsigned stations outward from one place are turned
  // by 3°.
  [[nodiscard]] estimation::Readings readings_of(const Problem& problem, Instant time, int forged) const;

 private:
  testing::Dice dice_;
  grid::ModelPtr model_;
  RowsPtr rows_;
  std::vector<grid::StationIndex> outward_;
};

}  // namespace meridian::solver::bench
