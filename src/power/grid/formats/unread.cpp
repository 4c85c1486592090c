#include "grid/formats/unread.hpp"

#include <unordered_map>

namespace meridian::grid {

void allow_any_current(Bus& bus) {
  bus.zero_injection = bus.zero_injection_confirmed = false;
  bus.injects_freely = true;
}

std::vector<bool> find_netted_sources(std::span<const PlacedLoad> loads) {
  std::unordered_map<std::int32_t, int> counts;
  for (const auto& [place, power_pu] : loads) counts[place] += power_pu != Complex{} ? 1 : 0;
  std::vector<bool> sources;
  for (const auto& [place, power_pu] : loads)
    sources.push_back(counts[place] > 1 && power_pu.real() < std::max(0.0, -power_pu.imag()));
  return sources;
}

Generator generator_of_unknown_size(BusIndex bus, Complex power_pu, bool in_service) {
  return {.bus = bus,
          .power_pu = power_pu,
          .power_max_pu = 2 * std::max(0.0, power_pu.real()),
          .voltage_setpoint_pu = 0,
          .in_service = in_service};
}

}  // namespace meridian::grid
