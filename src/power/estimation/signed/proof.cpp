#include "estimation/signed/proof.hpp"

#include <algorithm>
#include <utility>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr int proof_rounds_max = 8;
constexpr std::size_t parallel_max = 4;

// Branches in parallel. The near end's current is own·V + mutual·V_far, and the far end's likewise.
struct TwoPort {
  Complex own, mutual, far_own, far_mutual;

  void add(const Layout& layout, const grid::BranchEnd& end) {
    const EndModel& near = layout.end_model(end.branch, end.end);
    const EndModel& far = layout.end_model(end.branch, grid::opposite(end.end));
    own += near.own;
    mutual += near.mutual;
    far_own += far.own;
    far_mutual += far.mutual;
  }
};

// The far end's voltage and current, from the near end's.
struct Transfer {
  explicit Transfer(const TwoPort& y)
      : voltage_per_current(std::conj(y.mutual) / std::norm(y.mutual)),
        voltage_per_voltage(-y.own * voltage_per_current),
        current_per_current(y.far_own * voltage_per_current),
        current_per_voltage(y.far_own * voltage_per_voltage + y.far_mutual) {}

  Complex voltage_per_current, voltage_per_voltage, current_per_current, current_per_voltage;
};

}  // namespace

double Proof::Known::radius_pu() const {
  return alarm_sigmas * std::sqrt(square(sensor_sigma_pu) + square(model_sigma_pu)) + event_pu;
}

Proof::Known Proof::Known::times(Complex factor) const {
  const double gain = size_of(factor);
  return {factor * value_pu, gain * sensor_sigma_pu, gain * model_sigma_pu,
          gain * event_pu,   factor * nearby_pu,     is_steady,
          gain * fall_pu,    gain * rise_pu};
}

Proof::Known Proof::Known::plus(const Known& other) const {
  return {value_pu + other.value_pu,
          sensor_sigma_pu + other.sensor_sigma_pu,
          model_sigma_pu + other.model_sigma_pu,
          event_pu + other.event_pu,
          nearby_pu + other.nearby_pu,
          is_steady && other.is_steady,
          fall_pu + other.fall_pu,
          rise_pu + other.rise_pu};
}

double Proof::Known::widening_to_hold(const Known& other) const {
  return std::max(0.0, size_of(other.value_pu - value_pu) + other.radius_pu() - radius_pu());
}

Proof::Proof(const SignedPart& part, double model_error)
    : part_(part), layout_(part.layout), model_error_(model_error) {
  // A bus that is only empty in the case may have a load that the case lacks.
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    const grid::Bus& place = layout_.model->network.buses[bus];
    const bool is_sure = place.zero_injection_confirmed || place.is_star();
    is_surely_empty_.push_back(layout_.rows->zero_injection_row(bus) >= 0 && is_sure ? 1 : 0);
  }
}

Circle Proof::circle_of(BusIndex bus) const {
  return voltages_[bus]
             ? Circle{voltages_[bus]->value_pu, voltages_[bus]->radius_pu(), voltages_[bus]->is_steady}
             : Circle{.is_steady = is_shaken_[bus] == 0};
}

void Proof::wake(BusIndex bus) {
  if (std::exchange(is_due_[bus], 1) == 0) due_.push_back(bus);
}

// Each circle holds by itself, so the smallest serves.
void Proof::offer(BusIndex bus, const Known& voltage) {
  if (!(voltage.radius_pu() < circle_of(bus).radius_pu)) return;
  voltages_.set(bus, voltage);
  wake(bus);
}

void Proof::take_readings(std::span<const Complex> values_pu, std::span<const Nearby> nearby) {
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    solver::fetch_ahead(&layout_.meters[channel], 1);
    if (!selection_->in_use(channel)) continue;
    const Meter& meter = layout_.meters[channel];
    Known reading{values_pu[channel], std::sqrt(meter.variance_of(values_pu[channel]))};
    if (!is_declared_steady_) reading.nearby_pu = nearby[channel].value_pu;
    if (!is_declared_steady_ && meter.is_current()) {
      reading.fall_pu = std::max(0.0, nearby[channel].most_pu - size_of(reading.value_pu));
      reading.rise_pu = std::max(0.0, size_of(reading.value_pu) - nearby[channel].least_pu);
    }
    if (!meter.is_current()) {
      is_read_[meter.bus] = 1;
      offer(meter.bus, reading);
    } else if (const Known* best = readings_[index_of({meter.branch, meter.end})];
               !best || reading.sensor_sigma_pu < best->sensor_sigma_pu) {
      readings_.set(index_of({meter.branch, meter.end}), reading);
    }
  }
}

// A window that straddles a switching scales the current, by as little as it overlaps. Any other change
// counts if it is large, or might be a short circuit's where only the current's size is to rule that out.
bool Proof::is_steady(Way way, const Known& voltage, const Known& current, bool rules_out_faults) const {
  // Shares of the current. Less than these moves the far bus by less than the circle's own allowances.
  constexpr double switched_share_min = 0.02;
  constexpr double faulted_share_min = 0.2;
  constexpr double noise_sigmas = 4.5;  // For the difference of two readings.
  constexpr double aside_share = 0.3;
  if (is_declared_steady_) return true;
  // Taken against the voltage, which turns and sags.
  const Complex usual_pu =
      current.nearby_pu * voltage.value_pu * std::conj(voltage.nearby_pu) / std::norm(voltage.nearby_pu);
  const Complex change = (current.value_pu - usual_pu) * std::conj(usual_pu) / std::norm(usual_pu);
  const double size = size_of(change);
  if (!(size < 0.5)) return false;  // It is NaN for an unknown value.
  const double noise = noise_sigmas * current.sensor_sigma_pu / size_of(usual_pu);

  // A bus that is itself cut off, or brought back, has its voltage and its currents scaled alike.
  const double sag_pu = std::abs(size_of(voltage.value_pu) - size_of(voltage.nearby_pu));
  if (size <= noise + aside_share * sag_pu) return sag_pu <= noise_sigmas * voltage.sensor_sigma_pu;
  if (size <= noise + switched_share_min) return true;
  if (size > noise + faulted_share_min && rules_out_faults) return false;
  const double charging_pu = std::sqrt(layout_.branches[way.front().branch].charging_squared);
  return std::abs(change.imag()) >
         noise + (aside_share + charging_pu / size_of(usual_pu)) * std::abs(change.real());
}

// A long filter rings before and after a step, so that an open branch seems to carry a small part of its
// current. Two frames on either side of a crest then agree.
bool Proof::may_be_ripple(const Known& current, double flow_pu, double doubt_pu) {
  constexpr double ripple_share = 0.08;  // The reference filters of C37.118.1 overshoot by less.
  return flow_pu <= doubt_pu + ripple_share * current.fall_pu || flow_pu <= doubt_pu / 2 + current.rise_pu;
}

void Proof::note_arrival(Way way, const Current& arrival) {
  const Current* known = arrivals_[index_of(way.front()) ^ 1];
  if (known && known->into.radius_pu() <= arrival.into.radius_pu()) return;
  arrivals_.set(index_of(way.front()) ^ 1, arrival);
  wake(way.front().far_bus);
}

// Open or closed, it takes no more to its far end than enters it, times its ratio, and its charging.
void Proof::pass_unproven(BusIndex bus, Way way, const Current& current) {
  const double most_pu = current.into.most_pu();
  Known passing = current.into.times(-1);
  double drop_pu = 0;
  for (const grid::BranchEnd& end : way) {
    TwoPort alone;
    alone.add(layout_, end);
    const Transfer transfer(alone);
    const double tap_reach = layout_.branches[end.branch].tap_reach;
    passing.event_pu += std::sqrt(layout_.branches[end.branch].charging_squared) +
                        size_of(1.0 + transfer.current_per_current) * most_pu +
                        tap_reach * size_of(transfer.current_per_current) * most_pu;
    drop_pu = std::max(
        drop_pu, size_of(transfer.voltage_per_current) * most_pu + tap_reach * voltages_[bus]->most_pu());
  }
  const double lowest_pu = size_of(voltages_[bus]->value_pu) - voltages_[bus]->radius_pu() - drop_pu;
  note_arrival(way, {passing, std::clamp(lowest_pu, 0.0, current.lowest_voltage_pu)});
}

// It also notes what arrives at the far end, whether or not the way is shown to be closed.
std::optional<Proof::Crossing> Proof::cross(BusIndex bus, Way way, const Current& current) {
  const Known& near = *voltages_[bus];
  const Known& into = current.into;
  const double size_pu = size_of(into.value_pu);
  TwoPort closed;
  double charging_pu = 0;
  double tap_sigma = 0;
  double tap_reach = 0;
  double impedance_reach = 0;
  for (const grid::BranchEnd& end : way) {
    const BranchModel& model = layout_.branches[end.branch];
    if (selection_->closed(end.branch)) closed.add(layout_, end);
    charging_pu += std::sqrt(model.charging_squared);
    if (model.transformer) tap_sigma = tap_error * model_error_;
    tap_reach = std::max<double>(tap_reach, model.tap_reach);
    impedance_reach = std::max<double>(impedance_reach, model.impedance_reach);
  }

  // With its far end open a way draws its charging, or that of some of its branches.
  const Complex idle_pu =
      layout_.end_model(way.front().branch, way.front().end).when_far_open * near.value_pu;
  const double flow_pu =
      way.size() == 1 ? std::min(size_pu, size_of(into.value_pu - idle_pu)) : size_pu - charging_pu;
  const double doubt_pu = into.radius_pu() + (alarm_sigmas * charging_error + near.radius_pu()) * charging_pu;
  if (closed.mutual == 0.0 || flow_pu <= doubt_pu) {
    pass_unproven(bus, way, current);
    return std::nullopt;
  }

  // The far end's voltage and current.
  const auto carry = [&](const TwoPort& branches) {
    const Transfer by(branches);
    Known voltage = near.times(by.voltage_per_voltage).plus(into.times(by.voltage_per_current));
    Known arrival = near.times(by.current_per_voltage).plus(into.times(by.current_per_current));
    voltage.model_sigma_pu +=
        std::sqrt(square(model_error_ * (size_pu + charging_pu / 2)) * std::norm(by.voltage_per_current) +
                  square(tap_sigma) * std::norm(voltage.value_pu));
    arrival.model_sigma_pu += tap_sigma * size_of(arrival.value_pu) + charging_error * charging_pu;
    if (tap_reach > 0) {
      // A tap changer scales the voltage one way and the current the other. Units in parallel that are out of
      // step also drive a current round each other, and scale that.
      voltage.event_pu += tap_reach * (size_of(by.voltage_per_voltage) * near.most_pu() +
                                       size_of(by.voltage_per_current) * into.most_pu());
      voltage.event_pu +=
          impedance_reach * (1 + tap_reach) * size_of(by.voltage_per_current) * into.most_pu();
      const double circulating_pu =
          way.size() > 1 ? tap_reach * size_of(branches.mutual) * near.most_pu() : 0;
      arrival.event_pu += tap_reach * (arrival.most_pu() + 2 * charging_pu + circulating_pu);
    }
    return std::pair{voltage, arrival};
  };
  auto [voltage, arrival] = carry(closed);

  // The sum shows that some of them are closed, but not which.
  double switched_pu = 0;
  double switched_arrival_pu = 0;
  for (unsigned some = 1; way.size() > 1 && some < 1U << way.size(); ++some) {
    TwoPort these;
    for (std::size_t at = 0; at < way.size(); ++at) {
      if ((some >> at & 1U) != 0) these.add(layout_, way[at]);
    }
    const auto [other_voltage, other_arrival] = carry(these);
    switched_pu = std::max(switched_pu, voltage.widening_to_hold(other_voltage));
    switched_arrival_pu = std::max(switched_arrival_pu, arrival.widening_to_hold(other_arrival));
  }
  arrival.event_pu += switched_arrival_pu;

  const double lowest_pu = std::clamp(lowest_between(near.value_pu, voltage.value_pu) - near.radius_pu(), 0.0,
                                      current.lowest_voltage_pu);
  const HiddenFault fault = hidden_fault_on(
      layout_, part_.spurs, way,
      {near.value_pu, into.value_pu, doubt_pu, lowest_pu, current.lowest_voltage_pu == solver::absent});
  const bool is_read_transformer = tap_sigma > 0 && current.lowest_voltage_pu == solver::absent;
  if (!is_steady(way, near, into, fault == HiddenFault::ruled_out && !is_read_transformer) ||
      may_be_ripple(into, flow_pu, doubt_pu)) {
    voltage.is_steady = arrival.is_steady = false;
    if (part_.spurs[index_of(way.front())] > 0) is_shaken_[way.front().far_bus] = 1;
  }
  if (fault == HiddenFault::takes_all) arrival.event_pu += size_pu;
  note_arrival(way, {arrival, lowest_pu});
  return Crossing{voltage, fault == HiddenFault::ruled_out ? switched_pu : solver::absent};
}

void Proof::cross_metered_branches(BusIndex bus) {
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    const Known* reading = readings_[index_of(end)];
    if (!reading || (is_read_[end.far_bus] != 0 && readings_[index_of(end) ^ 1])) continue;
    const auto crossing = cross(bus, {&end, 1}, {*reading});
    if (!crossing || is_read_[end.far_bus] != 0) continue;
    offer(end.far_bus, crossing->with_event());

    // One short circuit lies on only one of two branches, so one of their views is sound.
    const Known& view = crossing->if_sound;
    const auto* best = views_[end.far_bus];
    if (best && best->first != end.branch) {
      const Known& other = best->second;
      offer(end.far_bus,
            {(view.value_pu + other.value_pu) / 2.0, std::max(view.sensor_sigma_pu, other.sensor_sigma_pu),
             std::max(view.model_sigma_pu, other.model_sigma_pu),
             std::max(view.event_pu, other.event_pu) + size_of(view.value_pu - other.value_pu) / 2,
             (view.nearby_pu + other.nearby_pu) / 2.0, view.is_steady || other.is_steady});
    }
    if (!best || view.radius_pu() < best->second.radius_pu()) views_.set(end.far_bus, {end.branch, view});
  }
}

void Proof::cross_by_balance(BusIndex bus) {
  const RowIndex row = layout_.rows->zero_injection_row(bus);
  if (is_surely_empty_[bus] == 0 || !selection_->in_use(row)) return;
  const auto ends = layout_.topology.ends_at(bus);
  if (std::ranges::all_of(ends, [&](const grid::BranchEnd& end) { return is_metered(end.branch); })) return;
  const Known& voltage = *voltages_[bus];
  Known shunt = voltage.times(layout_.rows->terms(row).front().coefficient);
  const bool is_switched = layout_.shunt_reaches_pu[bus] > 0;
  shunt.model_sigma_pu += (is_switched ? 1 : shunt_error) * model_error_ * size_of(shunt.value_pu);
  shunt.event_pu += layout_.shunt_reaches_pu[bus] * voltage.most_pu();

  // All the unmetered branches to one neighbour make one way.
  const auto leads = [&](const grid::BranchEnd& end) {
    return std::ranges::none_of(ends, [&](const grid::BranchEnd& other) {
      return other.far_bus == end.far_bus && other.branch < end.branch && !is_metered(other.branch);
    });
  };
  const auto left_for = [&](BusIndex far_bus) -> std::optional<Current> {
    Current left{shunt, std::max(0.0, size_of(voltage.value_pu) - voltage.radius_pu())};
    for (const grid::BranchEnd& end : ends) {
      if (!is_metered(end.branch) && (end.far_bus == far_bus || !leads(end))) continue;
      if (const Known* reading = readings_[index_of(end)]) {
        left.into = left.into.plus(*reading);
      } else if (const Current* arrival = arrivals_[index_of(end)]) {
        left.into = left.into.plus(arrival->into);
        left.lowest_voltage_pu = std::min(left.lowest_voltage_pu, arrival->lowest_voltage_pu);
      } else {
        return std::nullopt;
      }
    }
    left.into = left.into.times(-1);
    return left;
  };
  for (const grid::BranchEnd& first : ends) {
    if (is_metered(first.branch) || !leads(first)) continue;
    const auto left = left_for(first.far_bus);
    if (!left) continue;
    way_.assign(1, first);
    std::ranges::copy_if(ends, std::back_inserter(way_), [&](const grid::BranchEnd& end) {
      return end.far_bus == first.far_bus && end.branch != first.branch && !is_metered(end.branch);
    });
    if (way_.size() > parallel_max) continue;
    if (const auto crossing = cross(bus, way_, *left)) offer(first.far_bus, crossing->with_event());
  }
}

[[gnu::always_inline]] inline void Proof::prefetch_round(BusIndex bus) const {
  solver::prefetch(voltages_[bus]);
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    solver::prefetch(&layout_.branches[end.branch]);
    solver::prefetch(&layout_.end_models[2 * end.branch], 0, 2);
    solver::prefetch(readings_[index_of(end)]);
  }
}

void Proof::run(const Selection& selection, std::span<const Complex> values_pu,
                std::span<const Nearby> nearby, std::span<const std::pair<BusIndex, double>> spreads_pu) {
  selection_ = &selection;
  is_declared_steady_ = nearby.empty();
  voltages_.clear(layout_.bus_count);
  views_.clear(layout_.bus_count);
  is_read_.assign(layout_.bus_count, 0);
  is_due_.assign(layout_.bus_count, 0);
  is_shaken_.assign(layout_.bus_count, 0);
  due_.clear();
  readings_.clear(2 * layout_.branches.size());
  arrivals_.clear(2 * layout_.branches.size());
  take_readings(values_pu, nearby);
  for (const auto& [bus, spread_pu] : spreads_pu) {
    if (voltages_[bus]) voltages_.set(bus, voltages_[bus]->plus({.event_pu = spread_pu}));
  }
  std::size_t next = 0;
  for (int round = 0; round < proof_rounds_max; ++round) {
    for (const std::size_t round_end = due_.size(); next < round_end; ++next) {
      const BusIndex bus = due_[next];
      if (constexpr std::size_t ahead = 4; next + ahead < due_.size()) prefetch_round(due_[next + ahead]);
      is_due_[bus] = 0;
      if (!voltages_[bus]) continue;
      cross_metered_branches(bus);
      cross_by_balance(bus);
    }
  }
}

}  // namespace meridian::estimation
