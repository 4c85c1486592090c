#pragma once

// The one place where a named signal gets its value and status, live and from the archive.

#include "client/derived.hpp"
#include "grid/signals.hpp"
#include "site/site.hpp"

namespace meridian::client {

struct SignalValue {
  estimation::BusStatus status = estimation::BusStatus::unobservable;  // Its weakest input's.
  double value = no_value;  // In MW, or in degrees from -180 to 180. NaN if it is unobservable.
};

// Where a signal's inputs are in one model.
struct SignalPlan : grid::SignalInputs {
  std::set<CellId> cells;   // It goes by these alone, whichever others an estimate has.
  grid::BusIndex home = 0;  // A bus of one of them.
  std::vector<std::pair<grid::BusIndex, grid::BusIndex>>
      couplers;  // Those by which power could pass its ends.
};

// One for each signal; nothing if the model lacks its equipment.
std::vector<std::optional<SignalPlan>> plan_signals(std::span<const grid::Signal> signals,
                                                    const grid::Model& model);

// One thread at a time.
class SignalMeter {
 public:
  explicit SignalMeter(std::vector<grid::Signal> signals = {}) : signals_(std::move(signals)) {}

  [[nodiscard]] const std::vector<grid::Signal>& signals() const { return signals_; }

  // Takes up the site's present definitions of its signals. One that has been removed has no value.
  void follow(const site::Site& site);
  const std::vector<std::optional<SignalPlan>>& plans_under(const grid::ModelPtr& model);

  // One for each signal. The estimate must have all the buses and findings of its cells. `model` is its own,
  // or null if that is unknown.
  std::vector<SignalValue> read(const Estimate& estimate, const grid::ModelPtr& model);

  // A correction is of one cell, and tells only of the signals that lie within it.
  bool is_told_by(const Estimate& estimate, const grid::ModelPtr& model, std::size_t signal);
  // Those that the estimate tells of, as a JSON list.
  std::string describe(const Estimate& estimate, const grid::ModelPtr& model);

 private:
  class Reading;

  std::vector<grid::Signal> signals_;
  std::set<std::size_t> removed_;
  std::size_t edits_followed_ = 0;
  grid::ModelPtr model_;
  std::vector<std::optional<SignalPlan>> plans_;
  std::optional<FlowCalculator> calculator_;
  std::optional<Bytes> switching_code_;
  grid::Structure couplers_;  // Of that code.
};

}  // namespace meridian::client
