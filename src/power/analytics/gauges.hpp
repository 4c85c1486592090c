#pragma once

// The values that limits are set on.

#include "analytics/alarm_table.hpp"
#include "analytics/islands.hpp"
#include "analytics/switching_word.hpp"

namespace meridian::analytics {

struct Gauge {
  double value = no_value;
  double forgeable = INFINITY;  // How far from the truth unsigned readings could have put it.
  bool is_contested = false;
  std::optional<BusNumber> section;  // If it is of one that has split from its bus.
  MERIDIAN_FIELDS(value, forgeable, is_contested, section)

  [[nodiscard]] Input input() const {
    return std::isnan(value) ? Input::dark : is_contested ? Input::contested : Input::good;
  }
};

// Of the newest tick.
class Gauges {
 public:
  Gauges(const History& history, const IslandDetector& islands, const SwitchingWord& word)
      : history_(history), islands_(islands), word_(word) {}

  [[nodiscard]] const History& history() const { return history_; }
  // A voltage, a frequency or its rate of change.
  [[nodiscard]] Gauge at(Quantity quantity, BusIndex bus) const;
  [[nodiscard]] std::vector<Gauge> section_voltages(BusNumber bus) const;
  // Of a limit that has terms. It is dark if the model has lost one of them.
  Gauge of(const Limit& limit);

 private:
  Gauge angle_between(BusIndex bus, BusIndex far);

  const History& history_;
  const IslandDetector& islands_;
  const SwitchingWord& word_;
  // Each bus's island, once an angle needs it: by the branches that may be closed, those that aren't doubted
  // either, and those whose current is read too.
  std::vector<std::int32_t> by_possible_, by_closed_, by_read_;
};

}  // namespace meridian::analytics
