#pragma once

#include <map>

#include "client/record.hpp"

namespace meridian::alarms {

// Takes a subscriber's record apart again, into each cell's state as estimation::published_state gave it.
class CellStates {
 public:
  explicit CellStates(grid::ModelPtr model);

  [[nodiscard]] const grid::ModelPtr& model() const { return model_; }
  // The record must be unfiltered, and of this model. Findings on zero injections and concentrators are left
  // out.
  void for_each(const client::Estimate& estimate,
                const std::function<void(CellId, const estimation::State&)>& visit) const;

 private:
  [[nodiscard]] estimation::State state_of(const client::Estimate& estimate, const wire::BusColumns& buses,
                                           const client::CellOutcome& cell) const;

  grid::ModelPtr model_;
  std::map<std::tuple<estimation::Subject, StationId, std::string>, std::int32_t, std::less<>> indices_;
};

}  // namespace meridian::alarms
