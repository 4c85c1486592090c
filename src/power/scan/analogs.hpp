#pragma once

#include <functional>

#include "grid/network.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::scan {

enum class Quantity : std::uint8_t { mw, mvar, kv };

// One of SCADA's readings. A power flows into `branch` from `bus`, or with no branch is the bus's generation
// less its load.
struct Analog {
  Instant time;
  Quantity quantity{};
  grid::BusIndex bus = 0;
  grid::BranchIndex branch = -1;
  grid::End end{};
  double value = no_value;  // In the quantity's unit. NaN if SCADA has none, or doesn't vouch for it.
  double sigma = 0;
};

std::string_view to_string(Quantity quantity);

inline const std::vector<std::string_view> required_analog_columns{"time", "quantity", "bus", "value",
                                                                   "sigma"};

// Throws Error, naming the file, line and cause. With `on_unknown`, a row whose place the network lacks is
// passed over, and that gets the message.
std::vector<Analog> read_analogs(tables::CsvReader table, const grid::Network& network,
                                 const std::function<void(std::string_view)>& on_unknown = {});

}  // namespace meridian::scan
