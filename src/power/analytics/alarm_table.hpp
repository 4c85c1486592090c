#pragma once

// alarms.csv, which docs/use/events.md describes.

#include <map>
#include <set>

#include "analytics/equipment.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::analytics {

enum class Quantity : std::uint8_t { voltage, angle, flow, frequency, rocof };

std::string_view to_string(Quantity quantity);
std::string_view unit_of(Quantity quantity);

// A bus, a pair of them, or the end at `bus` of a branch.
struct Term {
  BusNumber bus = 0, to_bus = 0;
  std::string circuit;
  MERIDIAN_FIELDS(bus, to_bus, circuit)
  static constexpr BusNumber unknown = -1;  // For a name that the network lacks.

  bool operator==(const Term&) const = default;
};

struct Limit {
  std::string name;  // No two limits share one.
  Quantity quantity{};
  std::vector<Term> terms;  // None stands for each bus with no limit of its own. Several flows are summed.
  double low = -INFINITY, high = INFINITY;
  double deadband = 0;  // How far back inside the value must come.
  Duration delay{};     // How long it must stay outside, and then inside.
  Severity severity = Severity::warning;
  bool is_default = false;  // A default for voltage widens for a bus that the case has near it or beyond.
  MERIDIAN_FIELDS(name, quantity, terms, low, high, deadband, delay, severity, is_default)

  bool operator==(const Limit&) const = default;
};

// What a row's names meant in one network, in terms that outlast them.
struct MeantPlace {
  Term term;
  std::string id;  // The mRID of its node or branch, if the network has those.
  grid::End end{};
};

struct AlarmTable {
  static constexpr std::size_t rows_max = 10'000;

  AlarmTable();  // The defaults.
  // Throws Error, naming the line and cause, also for a bus or branch that the network lacks.
  AlarmTable(std::string_view text, const std::string& name, const grid::Network* network);

  // Notes what its names mean in the network for which it was written.
  void take_names_from(const grid::Network& network);
  // A row goes by its names where the network has them, and otherwise by what they meant. Gives the limits
  // for which it finds neither, which stay as they were, and those for which the two differ.
  std::set<std::string> find_names_in(const grid::Network& network);

  std::uint64_t edition = 0;  // A table that was set later has a greater one.
  std::vector<Limit> limits;
  std::optional<double> loss_least_mw;  // By default 1% of the case's load, from 10 to 100 MW.
  double oscillation_least_mw = 20;     // Peak to peak, of MW or Mvar on any branch whose current is read.

 private:
  std::string text_;
  std::map<std::int64_t, MeantPlace> meant_;  // By line of the text.
};

}  // namespace meridian::analytics
