#include "estimation/weights.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {

Weights::Weights(const Layout& layout, ModelErrors errors)
    : layout_(layout),
      errors_(errors),
      variances_(layout.branches.size()),
      measured_(layout.branches.size()),
      open_(layout.branches.size()) {}

double Weights::variance_for(BranchIndex branch, double flow_squared, double share) const {
  const BranchModel& model = layout_.branches[branch];
  // Charging can cancel the flow at one end, but not the errors of the two.
  return square(share) * std::max(flow_squared, model.charging_squared / 4) +
         (model.transformer ? square(errors_.tap) * model.series_squared : 0);
}

void Weights::set_flow(BranchIndex branch, double flow_squared, double share) {
  variances_[branch] = variance_for(branch, flow_squared, share);
}

void Weights::cut(BranchIndex branch, double flow_squared) {
  open_[branch] = 1;
  variances_[branch] = flow_squared + layout_.branches[branch].charging_squared;
}

void Weights::measure_flows(const Selection& selection, std::span<const Complex> values_pu) {
  for (BranchIndex branch = 0; branch < std::ssize(variances_); ++branch) {
    const BranchModel& model = layout_.branches[branch];
    double flow_squared = -1;
    for (const ChannelIndex channel : layout_.currents_on[branch]) {
      if (selection.in_use(channel)) flow_squared = std::max(flow_squared, std::norm(values_pu[channel]));
    }
    measured_[branch] = flow_squared >= 0 ? 1 : 0;
    open_[branch] = selection.closed(branch) ? 0 : 1;
    if (selection.closed(branch)) {
      set_flow(branch, flow_squared >= 0 ? flow_squared : model.usual_flow_squared, errors_.flow);
    } else {
      // A branch that has just tripped may still be live from one end.
      variances_[branch] = selection.as_modelled(branch) ? 0 : model.charging_squared;
    }
  }
  for (RowIndex row = layout_.channel_count; row < layout_.rows->size(); ++row) {
    if (selection.in_use(row)) guess_flows_at(layout_.rows->bus_of(row), selection, values_pu);
  }
}

// What the measured branches bring to a zero-injection bus must leave by the others.
void Weights::guess_flows_at(BusIndex bus, const Selection& selection, std::span<const Complex> values_pu) {
  const auto ends = layout_.topology.ends_at(bus);
  const auto unmeasured = [&](const grid::BranchEnd& end) { return (measured_[end.branch] | open_[end.branch]) == 0; };
  if (std::ranges::none_of(ends, unmeasured)) return;
  Complex net;
  for (const grid::BranchEnd& end : ends) {
    if (measured_[end.branch] == 0 || open_[end.branch] != 0) continue;
    const ChannelIndex channel = *std::ranges::find_if(layout_.currents_on[end.branch],
                                                       [&](ChannelIndex c) { return selection.in_use(c); });
    net += layout_.meters[channel].end == end.end ? values_pu[channel] : -values_pu[channel];
  }
  for (const grid::BranchEnd& end : ends) {
    if (!unmeasured(end)) continue;
    variances_[end.branch] = std::max(variances_[end.branch], variance_for(end.branch, std::norm(net), errors_.flow));
  }
}

void Weights::fill(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem) const {
  problem.branch_open = open_;
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    problem.variances[channel] = solver::absent;
    if (!selection.in_use(channel)) continue;
    const Meter& meter = layout_.meters[channel];
    if (meter.is_current() && open_[meter.branch] != 0) continue;
    problem.values_pu[channel] = values_pu[channel];
    problem.variances[channel] =
        meter.variance_of(values_pu[channel]) + (meter.is_current() ? variances_[meter.branch] : 0);
  }
  for (RowIndex row = layout_.channel_count; row < layout_.rows->size(); ++row) {
    problem.variances[row] = solver::absent;
    if (!selection.in_use(row)) continue;
    const BusIndex bus = layout_.rows->bus_of(row);
    double variance = square(errors_.shunt) * std::norm(layout_.rows->terms(row).front().coefficient);
    bool joined = false;
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      variance += variances_[end.branch];
      joined = joined || open_[end.branch] == 0;
    }
    // With every branch cut, the row would say that the bus's shunt is at zero volts.
    if (joined) problem.variances[row] = errors_.flow > 0 ? std::max(variance, solver::zero_injection_variance_min) : variance;
  }
}

}  // namespace meridian::estimation
