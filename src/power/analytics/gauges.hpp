#pragma once

// The values that limits are set on.

#include "analytics/alarm_table.hpp"
#include "analytics/history.hpp"

namespace meridian::analytics {

struct Gauge {
  double value = no_value;
  double forgeable = INFINITY;  // How far from the truth unsigned readings could have put it.
  bool is_contested = false;

  [[nodiscard]] Input input() const {
    return std::isnan(value) ? Input::dark : is_contested ? Input::contested : Input::good;
  }
};

// A voltage, a frequency or its rate of change.
Gauge read_gauge(const History& history, Quantity quantity, BusIndex bus);
// Of a limit that has terms. It is dark if the model has lost one of them.
Gauge read_gauge(const History& history, const Limit& limit);

}  // namespace meridian::analytics
