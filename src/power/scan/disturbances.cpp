#include "scan/disturbances.hpp"

#include "estimation/limits.hpp"
#include "grid/topology.hpp"

namespace meridian::scan {
namespace {

// A smaller change of a flow is within an analog's usual error.
constexpr double change_min_mva = 10, change_share_min = 0.1;
// Nor does one count that moves the voltage across its branch by less, as on a lightly loaded tie line.
constexpr double change_across_min_pu = 0.005;
// In branches. A trip's MW go far, and a cell's halo is as deep. The Mvar of a tap's or shunt's step don't.
constexpr int trip_reach = 6, step_reach = 2;

}  // namespace

Complex fitted_phasor(const cases::Snapshot& snapshot, grid::ChannelIndex channel) {
  const grid::Channel& place = snapshot.model.channels[channel];
  if (!snapshot.is_used[channel]) return no_value;
  if (place.branch < 0) return snapshot.buses[place.bus].voltage_pu;
  const grid::Branch& branch = snapshot.model.network.branches[place.branch];
  if (!branch.in_service) return no_value;
  const grid::BranchAdmittance y = admittance_of(branch);
  // As in the estimate's own rows, the inner voltage stands for the bus.
  const Complex from_pu = snapshot.buses[branch.from].voltage_pu / snapshot.tap_moves[place.branch];
  const Complex to_pu = snapshot.buses[branch.to].voltage_pu;
  return place.end == grid::End::from ? y.ff * from_pu + y.ft * to_pu : y.tf * from_pu + y.tt * to_pu;
}

Disturbances::Trace Disturbances::trace_of(const cases::Snapshot& snapshot) {
  Trace trace{snapshot.time, snapshot.whole->hash};
  for (grid::ChannelIndex index = 0; const grid::Channel& channel : snapshot.model.channels) {
    const Complex current_pu = channel.branch < 0 ? no_value : fitted_phasor(snapshot, index);
    trace.powers_pu.emplace_back(snapshot.buses[channel.bus].voltage_pu * std::conj(current_pu));
    ++index;
  }
  const grid::Network& network = snapshot.model.network;
  for (const grid::Branch& branch : network.branches) {
    trace.ends.push_back(branch.in_service
                             ? std::array{network.buses[branch.from].number, network.buses[branch.to].number}
                             : std::array{0, 0});
  }
  return trace;
}

void Disturbances::add(const cases::Snapshot& snapshot) {
  while (!traces_.empty() && traces_.front().time < snapshot.time - memory_ - spacing) traces_.pop_front();
  traces_.push_back(trace_of(snapshot));
}

// Over about an analog's usual age. A step counts only up to the size at which the analogs around it go.
double Disturbances::drift_to(const Trace& now, const cases::Snapshot& snapshot) const {
  constexpr Duration span = 2s;
  const auto then = std::ranges::min_element(
      traces_, {}, [&](const Trace& trace) { return std::chrono::abs(now.time - span - trace.time); });
  if (then == traces_.end() || then->model != now.model || now.time - then->time < spacing) return 0;
  double sum = 0, count = 0;
  for (std::size_t index = 0; index < now.powers_pu.size(); ++index) {
    const grid::BranchIndex branch = snapshot.model.channels[index].branch;
    if (branch < 0) continue;
    const double move = std::norm(now.powers_pu[index] - then->powers_pu[index]) *
                        std::norm(snapshot.model.network.branches[branch].impedance_pu);
    if (std::isnan(move)) continue;
    sum += std::min(move, estimation::square(change_across_min_pu));
    ++count;
  }
  return std::sqrt(sum / std::max(count, 1.0)) / to_seconds(now.time - then->time);
}

Calm Disturbances::calm_before(const cases::Snapshot& snapshot) const {
  const grid::Network& network = snapshot.model.network;
  const Trace now = trace_of(snapshot);
  std::vector<Instant> since(network.buses.size(), Instant::min()), since_step = since;
  for (auto then = traces_.begin(); then != traces_.end() && then->time < now.time; ++then) {
    const Instant next = then + 1 == traces_.end() ? now.time : std::min(then[1].time, now.time);
    if (then->model != now.model) {
      std::ranges::fill(since, next);
      continue;
    }
    for (std::size_t index = 0; const grid::Branch& branch : network.branches) {
      if (then->ends[index] != now.ends[index]) since[branch.from] = since[branch.to] = next;
      ++index;
    }
    for (std::size_t index = 0; const grid::Channel& channel : snapshot.model.channels) {
      const double size_pu = estimation::size_of(now.powers_pu[index]);
      const double noise_pu = 2 * (channel.sigma_pu + channel.sigma_rel * size_pu);
      const double impedance_pu =
          channel.branch < 0 ? 1 : estimation::size_of(network.branches[channel.branch].impedance_pu);
      const double least_pu =
          std::max({change_across_min_pu / impedance_pu, change_min_mva / network.base_mva,
                    change_share_min * size_pu, estimation::alarm_sigmas * noise_pu});
      const Complex change_pu = now.powers_pu[index] - then->powers_pu[index];
      if (std::abs(change_pu.real()) > least_pu) since[channel.bus] = next;
      if (std::abs(change_pu.imag()) > least_pu) since_step[channel.bus] = next;
      ++index;
    }
  }
  for (int reach = trip_reach; reach > 0; --reach) {
    if (reach == step_reach) std::ranges::transform(since, since_step, since.begin(), std::ranges::max);
    const std::vector<Instant> before = since;
    for (const grid::Branch& branch : network.branches) {
      since[branch.from] = std::max(since[branch.from], before[branch.to]);
      since[branch.to] = std::max(since[branch.to], before[branch.from]);
    }
  }
  return {std::move(since), drift_to(now, snapshot)};
}

}  // namespace meridian::scan
