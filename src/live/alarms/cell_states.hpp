#pragma once

#include <tsl/robin_map.h>

#include "base/team.hpp"
#include "client/record.hpp"

namespace meridian::alarms {

// Takes a subscriber's record apart again, into each cell's state as estimation::published_state gave it.
class CellStates {
 public:
  explicit CellStates(grid::ModelPtr model);

  [[nodiscard]] const grid::ModelPtr& model() const { return model_; }
  // The record must be unfiltered, and of this model. Findings on concentrators are left out, and on buses if
  // the model has no switches.
  void for_each(const client::Estimate& estimate,
                const std::function<void(CellId, const estimation::State&)>& visit,
                Team* team = nullptr) const;

 private:
  using Name = std::tuple<estimation::Subject, StationId, std::string>;
  struct NameHash {
    std::size_t operator()(const Name& name) const {
      return std::hash<std::string>{}(std::get<2>(name)) + std::get<1>(name) * 0x9E3779B9ULL;
    }
  };

  [[nodiscard]] estimation::State state_of(const client::Estimate& estimate, const wire::BusColumns& buses,
                                           const client::CellOutcome& cell,
                                           std::span<const wire::TapSetting* const> settings) const;

  grid::ModelPtr model_;
  tsl::robin_map<Name, std::int32_t, NameHash> indices_;
};

}  // namespace meridian::alarms
