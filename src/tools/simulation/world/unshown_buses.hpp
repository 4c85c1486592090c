#pragma once

#include "estimation/full/weights.hpp"
#include "simulation/world/grid_truth.hpp"

namespace meridian::simulation {

// Finds the buses that honest readings give a value but don't show to be connected. It
// goes by the truth, and never by an estimate. One caller at a time.
//
// A bus is shown by a reading of its voltage, or by a current on one of its branches that an open branch
// could not draw. That current is read, or is what Kirchhoff's law leaves at a zero injection, or would be
// missed at a zero injection that other readings check. Two voltages alone show none, as the branch may be
// open.
class UnshownBuses {
 public:
  explicit UnshownBuses(const grid::Model& model);

  // `honest` goes by channel, and the result by bus.
  std::vector<bool> find(const Moment& moment, const std::vector<bool>& honest);

 private:
  estimation::Layout layout_;
  estimation::Weights weights_;
  solver::Problem problem_;
  Team alone_{1};
  solver::Solver solver_;
};

// A run that leaves more of the determined buses aside than this is too easy to count.
double unshown_share_max(const grid::Network& network);

}  // namespace meridian::simulation
