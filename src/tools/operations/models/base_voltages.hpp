#pragma once

#include "base/error.hpp"
#include "grid/model.hpp"

namespace meridian::operations {

// A real device sends volts and amperes, which only the bus's base voltage can turn into per unit. Throws
// Error.
void require_base_voltages(const grid::Model& model, const std::predicate<grid::Station> auto& is_real) {
  for (const grid::Channel& channel : model.channels) {
    const grid::Station& station = model.stations[channel.station];
    const grid::Bus& bus = model.network.buses[channel.bus];
    if (bus.base_kv > 0 || !is_real(station)) continue;
    throw Error("channel {} of station {} is at bus {}, whose baseKV is 0: put its base voltage in the case",
                channel.name, station.id, bus.number);
  }
}

}  // namespace meridian::operations
