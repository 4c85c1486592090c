#include "analytics/gauges.hpp"

namespace meridian::analytics {
namespace {

constexpr Slot frequency_ticks = 7;

bool is_contested(const Tick& tick, BusIndex bus) { return (tick.bus_flags[bus] & bus_flag::contested) != 0; }

Gauge frequency_gauge(const Equipment& equipment, Ticks ticks, BusIndex bus) {
  if (ticks.size() < 3) return {};
  const double hz = frequency_hz(equipment, ticks, bus),
               span_s = to_seconds(ticks.back().middle - ticks.front().middle);
  // Bounds tell how far the angle turned in all. A forger could still shape the way between.
  const double rad_per_hz = 2 * std::numbers::pi * span_s;
  const float unexplained = wrapped(ticks.back().angle_rad[bus] - ticks.front().angle_rad[bus] -
                                    static_cast<float>((hz - equipment.network.nominal_hz) * rad_per_hz));
  const double slack_rad =
      std::abs(unexplained) +
      (ticks.front().bound_pu[bus] + ticks.back().bound_pu[bus]) / ticks.back().vm_pu[bus];
  return {hz, slack_rad / rad_per_hz, is_contested(ticks.back(), bus)};
}

}  // namespace

Gauge read_gauge(const History& history, Quantity quantity, BusIndex bus) {
  const Tick& now = history.newest();
  if (quantity == Quantity::voltage) return {now.vm_pu[bus], now.bound_pu[bus], is_contested(now, bus)};
  const Gauge late = frequency_gauge(history.equipment(), history.aged(frequency_ticks), bus);
  if (quantity == Quantity::frequency) return late;
  const Gauge early =
      frequency_gauge(history.equipment(), history.aged(2 * frequency_ticks, frequency_ticks), bus);
  constexpr double span_s = static_cast<double>(frequency_ticks) / tick_rate.per_second;
  return {(late.value - early.value) / span_s, (late.forgeable + early.forgeable) / span_s,
          late.is_contested};
}

Gauge read_gauge(const History& history, const Limit& limit) {
  const Equipment& equipment = history.equipment();
  const Tick& now = history.newest();
  Gauge sum{0, 0};
  for (const Term& term : limit.terms) {
    const BusIndex bus = equipment.topology.find_bus(term.bus),
                   far = equipment.topology.find_bus(term.to_bus);
    if (bus < 0) return {};
    if (limit.quantity != Quantity::angle && limit.quantity != Quantity::flow)
      return read_gauge(history, limit.quantity, bus);
    if (far < 0) return {};
    sum.is_contested |= is_contested(now, bus) || is_contested(now, far);
    if (limit.quantity == Quantity::angle) {
      return {to_degrees(wrapped(now.angle_rad[bus] - now.angle_rad[far])),
              to_degrees(now.bound_pu[bus] / now.vm_pu[bus] + now.bound_pu[far] / now.vm_pu[far]),
              sum.is_contested};
    }
    const std::optional<grid::BranchEnd> end = equipment.topology.find_end(bus, far, term.circuit);
    if (!end) return {};
    sum.value += now.p_pu(*end) * equipment.network.base_mva;
    sum.forgeable += now.forgeable_pu(end->branch) * equipment.network.base_mva;
  }
  return sum;
}

}  // namespace meridian::analytics
