#include "output/choices.hpp"

#include <algorithm>

namespace meridian::output {

using estimation::BusStatus;

BusStatus status_named(const std::string& name) {
  for (const auto status :
       {BusStatus::anchored, BusStatus::checked, BusStatus::unchecked, BusStatus::contested}) {
    if (to_string(status) == name) return status;
  }
  throw Error("a status is anchored, checked, unchecked or contested, not \"{}\"", name);
}

// Only simulated stations can do with an assumed base voltage.
void require_base_voltages(const site::Site& site, const grid::Model& model,
                           const std::vector<std::int32_t>& numbers) {
  if (site.trial && std::ranges::all_of(model.stations, &std::string::empty, &grid::Station::address)) return;
  for (const grid::Bus& bus : model.network.buses) {
    if (bus.base_kv <= 0 && std::ranges::count(numbers, bus.number) > 0)
      throw Error("bus {}'s baseKV is 0, so it has no voltage in volts: put its base voltage in the case",
                  bus.number);
  }
}

}  // namespace meridian::output
