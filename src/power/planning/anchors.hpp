#pragma once

#include "estimation/layout.hpp"
#include "estimation/state_estimator.hpp"
#include "planning/observer.hpp"

namespace meridian::planning {

// Which buses a choice of signed stations anchors. It asks the estimator itself, with exact readings of the
// case's power flow, or of its stored voltages if it has none.
class AnchorForecast {
 public:
  explicit AnchorForecast(const grid::Model& model);

  Flags anchored_by(const std::vector<StationIndex>& stations);  // By bus.
  // The live buses to which these stations give no value.
  std::vector<BusIndex> dark_with(const std::vector<StationIndex>& stations);

  // Adds to `given` until these buses are anchored, as far as they can be.
  void complete(std::vector<StationIndex>& given, const std::vector<BusIndex>& buses);
  // Adds to `order` each time the station that anchors the most worth, while any does.
  void extend(std::vector<StationIndex>& order, const std::vector<double>& worth) const;

 private:
  // What a station's channel does for a bus.
  struct View {
    BusIndex bus;
    bool is_enough;  // Otherwise it takes two.
  };
  [[nodiscard]] std::vector<std::vector<View>> views_by_station() const;
  estimation::StatePtr estimate_with(const std::vector<StationIndex>& stations);

  grid::ModelPtr model_;  // With every station signed.
  estimation::Layout layout_;
  estimation::StateEstimator estimator_;
  estimation::Readings readings_;
};

}  // namespace meridian::planning
