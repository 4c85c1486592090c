#include "analytics/gauges.hpp"

#include "analytics/wiring.hpp"

namespace meridian::analytics {
namespace {

constexpr Slot frequency_ticks = 7;
constexpr double parting_hz = 0.05;

bool is_contested(const Tick& tick, BusIndex bus) { return (tick.bus_flags[bus] & bus_flag::contested) != 0; }

Gauge frequency_gauge(const History& history, Ticks ticks, BusIndex bus) {
  if (ticks.size() < 3 || ticks.front().bound_pu.empty()) return {};
  const double hz = frequency_hz(history, ticks, bus),
               span_s = to_seconds(ticks.back().middle - ticks.front().middle) + ticks.back().bus_lag_s(bus) -
                        ticks.front().bus_lag_s(bus);
  // Bounds tell how far the angle turned in all, but only if every tick has one: a whole turn can hide
  // between two that have. A forger could still shape the way within them.
  const double rad_per_hz = 2 * std::numbers::pi * span_s;
  double unexplained = (history.equipment().network.nominal_hz - hz) * rad_per_hz;
  for (std::size_t at = 1; at < ticks.size() && std::isfinite(unexplained); ++at) {
    const bool is_followed =
        std::isfinite(ticks[at].bound_pu[bus]) && history.can_follow(ticks[at - 1], ticks[at]);
    unexplained += is_followed ? wrapped(ticks[at].angle_rad[bus] - ticks[at - 1].angle_rad[bus]) : INFINITY;
  }
  const double slack_rad =
      std::abs(unexplained) +
      (ticks.front().bound_pu[bus] + ticks.back().bound_pu[bus]) / ticks.back().vm_pu[bus];
  return {hz, std::fmin(slack_rad / rad_per_hz, INFINITY), is_contested(history.latest_at(bus), bus)};
}

std::vector<std::int32_t> islands_without(const History& history, std::uint8_t flags) {
  return Wiring(history).parts(
      [&](BranchIndex branch) { return !history.newest().has(branch, flags); },
      [&](Wiring::Tie tie) { return (flags & branch_flag::unread) == 0 && tie != Wiring::Tie::apart; });
}

// How good a sum of the model's branches is for all the power that leaves some buses. Only its ends' voltages
// can show a coupler open, whatever SCADA says.
Input outflow_input(const History& history, const SwitchingWord& word, const auto& is_inside) {
  const Equipment& equipment = history.equipment();
  const Wiring wiring(history);
  const auto may_join = [&](const auto& coupler) {
    return is_inside(coupler.first) != is_inside(coupler.second) &&
           wiring.tie_between(coupler.first, coupler.second) != Wiring::Tie::apart;
  };
  const auto has_crossed = [&](const wire::MovedEnd& moved) {
    const Wiring::Node node = wiring.ends_of(moved.branch)[moved.end == grid::End::from ? 0 : 1];
    return is_inside(bus_at(equipment.network.branches[moved.branch], moved.end)) !=
           is_inside(wiring.bus_of(node));
  };
  if (std::ranges::any_of(history.newest().moved_ends, has_crossed)) return Input::dark;
  if (std::ranges::none_of(equipment.couplers, may_join)) return Input::good;
  return word.joins_another_to(is_inside) ? Input::dark : Input::contested;
}

}  // namespace

Gauge Gauges::at(Quantity quantity, BusIndex bus) const {
  const Tick& now = history_.latest_at(bus);
  if (quantity == Quantity::voltage) return {now.vm_pu[bus], now.bound_pu[bus], is_contested(now, bus)};
  const Slot span = history_.widened(frequency_ticks);
  const Ticks last = history_.aged(span);
  const Gauge late = frequency_gauge(history_, last, bus);
  if (quantity == Quantity::frequency) return late;
  const Ticks before = history_.aged(2 * span, span);
  const Gauge early = frequency_gauge(history_, before, bus);
  const double span_s = static_cast<double>(span) / tick_rate.per_second;
  return {(late.value - early.value) / span_s, (late.forgeable + early.forgeable) / span_s,
          late.is_contested};
}

std::vector<Gauge> Gauges::section_voltages(BusNumber bus) const {
  using enum estimation::BusStatus;
  std::vector<Gauge> gauges;
  for (const wire::BusSection& one :
       std::ranges::equal_range(history_.newest().sections, bus, {}, &wire::BusSection::bus))
    gauges.push_back({one.status < unobservable ? one.magnitude_pu : NAN,
                      one.status == anchored ? one.bound_pu : INFINITY, one.status == contested, one.number});
  return gauges;
}

// Between two islands an angle means nothing. Where no currents show a whole way from one bus to the other,
// the grid may have split unseen, and only their frequencies can speak against that.
Gauge Gauges::angle_between(BusIndex bus, BusIndex far) {
  using namespace branch_flag;
  if (by_possible_.empty()) {
    by_possible_ = islands_without(history_, branch_flag::open);
    by_closed_ = islands_without(history_, branch_flag::open | doubted);
    by_read_ = islands_without(history_, branch_flag::open | doubted | unread);
  }
  const Equipment& equipment = history_.equipment();
  const bool is_shown = by_read_[bus] == by_read_[far];
  if (by_possible_[bus] != by_possible_[far] ||
      (!is_shown && islands_.are_apart(equipment.number_of(bus), equipment.number_of(far))))
    return {};
  const bool is_doubted =
      !is_shown &&
      (by_closed_[bus] != by_closed_[far] ||
       std::abs(at(Quantity::frequency, bus).value - at(Quantity::frequency, far).value) > parting_hz);
  const Tick& now = history_.latest_at(bus, far);
  return {to_degrees(wrapped(now.live_angle_rad(bus) - now.live_angle_rad(far))),
          is_doubted ? INFINITY
                     : to_degrees(now.bound_pu[bus] / now.vm_pu[bus] + now.bound_pu[far] / now.vm_pu[far]),
          is_doubted || is_contested(now, bus) || is_contested(now, far)};
}

Gauge Gauges::of(const Limit& limit) {
  const Equipment& equipment = history_.equipment();
  Gauge sum{0, 0};
  std::vector<BusIndex> enclosed;
  for (const Term& term : limit.terms) {
    const BusIndex bus = equipment.topology.find_bus(term.bus),
                   far = equipment.topology.find_bus(term.to_bus);
    if (bus < 0) return {};
    if (limit.quantity != Quantity::angle && limit.quantity != Quantity::flow) return at(limit.quantity, bus);
    if (far < 0) return {};
    if (limit.quantity == Quantity::angle) return angle_between(bus, far);
    if (far == bus) {
      enclosed.push_back(bus);
      const float vm_pu = history_.latest_at(bus).vm_pu[bus];
      if (const double conductance_pu = equipment.network.buses[bus].shunt_pu.real(); conductance_pu != 0)
        sum.value += conductance_pu * vm_pu * vm_pu * equipment.network.base_mva;
      continue;
    }
    const std::optional<grid::BranchEnd> end = equipment.topology.find_end(bus, far, term.circuit);
    if (!end) return {};
    const Tick& now = history_.latest_on(end->branch);
    sum.is_contested |=
        is_contested(history_.latest_at(bus), bus) || is_contested(history_.latest_at(far), far);
    sum.value += now.p_pu(*end) * equipment.network.base_mva;
    sum.forgeable += now.forgeable_pu(end->branch) * equipment.network.base_mva;
  }
  if (enclosed.empty() && !limit.area) return sum;
  const Input input = outflow_input(history_, word_, [&](BusIndex bus) {
    return limit.area ? equipment.network.buses[bus].area == limit.area
                      : std::ranges::count(enclosed, bus) > 0;
  });
  sum.is_contested |= input == Input::contested;
  return input == Input::dark ? Gauge{} : sum;
}

}  // namespace meridian::analytics
