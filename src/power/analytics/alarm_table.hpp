#pragma once

// alarms.csv, which docs/reference/events.md describes.

#include <map>
#include <set>

#include "analytics/equipment.hpp"
#include "grid/signals.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::analytics {

enum class Quantity : std::uint8_t { voltage, angle, flow, frequency, rocof };

std::string_view to_string(Quantity quantity);
std::string_view unit_of(Quantity quantity);

// Among flows, one from a bus to itself stands for its shunt. The sum is then all the power that leaves such
// buses.
using Term = grid::NumberedPlace;

struct Limit {
  std::string name;  // No two limits share one.
  Quantity quantity{};
  std::vector<Term> terms;  // None stands for each bus with no limit of its own. Several flows are summed.
  double low = -INFINITY, high = INFINITY;
  double deadband = 0;  // How far back inside the value must come.
  Duration delay{};     // How long it must stay outside, and then inside.
  Severity severity = Severity::warning;
  bool is_default = false;  // A default for voltage widens for a bus that the case has near it or beyond.
  std::optional<std::int32_t> area;  // If its terms stand for all the power that leaves that one.
  MERIDIAN_FIELDS(name, quantity, terms, low, high, deadband, delay, severity, is_default, area)

  bool operator==(const Limit&) const = default;
};

struct AlarmTable {
  static constexpr std::size_t rows_max = 10'000;

  AlarmTable();  // The defaults.
  // Throws Error, naming the line and cause, also for a bus or branch that the network lacks.
  AlarmTable(std::string_view text, const std::string& name, const grid::Network* network,
             std::vector<grid::Signal> signals = {});

  // Notes what its names mean in the network for which it was written.
  void take_names_from(const grid::Network& network);
  // A row goes by its names where the network has them, and otherwise by what they meant. Gives the limits
  // for which it finds neither, which stay as they were, and those for which the two differ.
  std::set<std::string> find_names_in(const grid::Network& network);

  std::uint64_t edition = 0;  // A table that was set later has a greater one.
  std::vector<Limit> limits;
  std::map<std::string, std::string> signal_of_limit;  // By the names of those that are set on one.
  std::optional<double> loss_least_mw;                 // By default 1% of the case's load, from 10 to 100 MW.
  double oscillation_least_mw = 20;  // Peak to peak, of MW or Mvar on any branch whose current is read.

 private:
  std::string text_;
  std::vector<grid::Signal> signals_;
  std::map<std::int64_t, grid::MeantPlace> meant_;  // By line of the text.
};

}  // namespace meridian::analytics
