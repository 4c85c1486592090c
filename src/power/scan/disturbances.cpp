#include "scan/disturbances.hpp"

#include "estimation/limits.hpp"
#include "grid/topology.hpp"

namespace meridian::scan {
namespace {

// A smaller change of a flow is within an analog's usual error.
constexpr double change_min_mva = 10, change_share_min = 0.1;
constexpr int reach_in_branches = 6;  // As deep as a cell's halo.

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

std::vector<Instant> Disturbances::calm_since(const cases::Snapshot& snapshot) const {
  const grid::Network& network = snapshot.model.network;
  const Trace now = trace_of(snapshot);
  std::vector<Instant> since(network.buses.size(), Instant::min());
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
      if (estimation::size_of(now.powers_pu[index] - then->powers_pu[index]) >
          std::max({change_min_mva / network.base_mva, change_share_min * size_pu,
                    estimation::alarm_sigmas * noise_pu}))
        since[channel.bus] = next;
      ++index;
    }
  }
  for (int depth = 0; depth < reach_in_branches; ++depth) {
    const std::vector<Instant> before = since;
    for (const grid::Branch& branch : network.branches) {
      since[branch.from] = std::max(since[branch.from], before[branch.to]);
      since[branch.to] = std::max(since[branch.to], before[branch.from]);
    }
  }
  return since;
}

}  // namespace meridian::scan
