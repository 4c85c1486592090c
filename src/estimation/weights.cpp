#include "estimation/weights.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {

Weights::Weights(const Layout& layout, ModelErrors errors, Team* team)
    : layout_(layout),
      errors_(errors),
      team_(team),
      limits_(1),
      flows_(layout.branches.size() + 1),
      open_(flows_.size()) {
  sensors_.reserve(layout.meters.size());
  limits_.reserve(flows_.size());
  for (const Meter& meter : layout.meters)
    sensors_.push_back({meter.variance_fixed, meter.variance_relative, meter.branch + 1});
  for (const BranchModel& branch : layout.branches) {
    // Charging can cancel the flow at one end, but not the errors of the two.
    limits_.push_back(
        {static_cast<float>(branch.usual_flow_squared), static_cast<float>(branch.charging_squared / 4),
         static_cast<float>(branch.transformer ? square(errors.tap) * branch.series_squared : 0)});
  }
  for (RowIndex row = layout.channel_count; row < layout.rows->size(); ++row) {
    shunt_variances_.push_back(square(errors.shunt) * std::norm(layout.rows->terms(row).front().coefficient));
    for (const grid::BranchEnd& end : layout.topology.ends_at(layout.rows->bus_of(row))) {
      Leg& leg = legs_.emplace_back(Leg{row - layout.channel_count, end.branch + 1});
      const auto currents = layout.currents_on[end.branch];
      for (std::size_t i = 0; i < std::min(currents.size(), leg.channels.size()); ++i) {
        leg.channels.at(i) = currents[i];
        leg.signs.at(i) = layout.meters[currents[i]].end == end.end ? 1 : -1;
      }
    }
  }
  balances_.resize(shunt_variances_.size());
}

double Weights::variance_for(std::int32_t slot, double flow_squared, double share) const {
  return square(share) * std::max<double>(flow_squared, limits_[slot].flow_min) + limits_[slot].tap_variance;
}

void Weights::set_flow(BranchIndex branch, double flow_squared, double share) {
  flows_[branch + 1].variance = variance_for(branch + 1, flow_squared, share);
}

void Weights::cut(BranchIndex branch, double flow_squared) {
  open_[branch + 1] = 1;
  flows_[branch + 1].variance = flow_squared + layout_.branches[branch].charging_squared;
}

void Weights::measure_flows(const Selection& selection, std::span<const Complex> values_pu) {
  std::ranges::fill(flows_, Flow{});
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    if (!selection.in_use(channel)) continue;
    double& measured = flows_[sensors_[channel].slot].measured;
    measured = std::max(measured, std::norm(values_pu[channel]));
  }
  for (BranchIndex branch = 0; branch < std::ssize(layout_.branches); ++branch) {
    Flow& flow = flows_[branch + 1];
    open_[branch + 1] = selection.closed(branch) ? 0 : 1;
    if (selection.closed(branch)) {
      const std::array<double, 2> choices{limits_[branch + 1].usual_flow, flow.measured};
      flow.variance = variance_for(branch + 1, choices[flow.measured >= 0 ? 1 : 0], errors_.flow);
    } else if (!selection.as_modelled(branch)) {
      flow.variance = layout_.branches[branch].charging_squared;  // It may still be live from one end.
    }
  }
  if (!values_pu.empty()) guess_flows(selection, values_pu);
}

// What the measured branches bring to a zero-injection bus must leave by the others.
void Weights::guess_flows(const Selection& selection, std::span<const Complex> values_pu) {
  std::ranges::fill(balances_, Balance{});
  for (const Leg& leg : legs_) {
    const int which = selection.in_use(leg.channels[0]) ? 0 : 1;
    if (!selection.in_use(leg.channels[which]) || open_[leg.slot] != 0) continue;
    balances_[leg.balance].net += values_pu[leg.channels[which]] * static_cast<double>(leg.signs[which]);
  }
  for (const Leg& leg : legs_) {
    Flow& flow = flows_[leg.slot];
    const double guessed = static_cast<double>(flow.measured < 0) * static_cast<double>(open_[leg.slot] == 0);
    flow.variance = std::max(
        flow.variance, guessed * variance_for(leg.slot, std::norm(balances_[leg.balance].net), errors_.flow));
  }
}

void Weights::fill(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem) {
  std::copy(open_.begin() + 1, open_.end(), problem.branch_open.begin());
  if (team_ == nullptr) {
    fill_channels(selection, values_pu, problem, 0, layout_.channel_count);
    return fill_balances(selection, problem);
  }
  team_->run(2, [&](int part) {
    if (part == 1) return fill_balances(selection, problem);
    team_->run_ranges(layout_.channel_count, 4096, [&](ChannelIndex begin, ChannelIndex end) {
      fill_channels(selection, values_pu, problem, begin, end);
    });
  });
}

void Weights::fill_channels(const Selection& selection, std::span<const Complex> values_pu,
                            solver::Problem& problem, ChannelIndex begin, ChannelIndex end) const {
  for (ChannelIndex channel = begin; channel < end; ++channel) {
    const Sensor& sensor = sensors_[channel];
    const bool used = selection.in_use(channel) && open_[sensor.slot] == 0;
    const Complex value = used ? values_pu[channel] : Complex{};
    problem.values_pu[channel] = value;
    problem.variances[channel] = used ? sensor.variance_fixed + sensor.variance_relative * std::norm(value) +
                                            flows_[sensor.slot].variance
                                      : solver::absent;
  }
}

void Weights::fill_balances(const Selection& selection, solver::Problem& problem) {
  std::ranges::fill(balances_, Balance{});
  for (const Leg& leg : legs_) {
    balances_[leg.balance].variance += flows_[leg.slot].variance;
    balances_[leg.balance].closed_branches += 1 - open_[leg.slot];
  }
  const double variance_min = errors_.flow > 0 ? solver::zero_injection_variance_min : 0;
  for (std::size_t index = 0; index < balances_.size(); ++index) {
    const RowIndex row = layout_.channel_count + static_cast<RowIndex>(index);
    // With every branch cut, the row would say that the bus's shunt is at zero volts.
    const bool used = selection.in_use(row) && balances_[index].closed_branches > 0;
    problem.variances[row] =
        used ? std::max(balances_[index].variance + shunt_variances_[index], variance_min) : solver::absent;
  }
}

solver::Problem usual_problem(const Layout& layout, double model_error) {
  std::vector<Complex> usual_pu;
  usual_pu.reserve(layout.meters.size());
  for (const Meter& meter : layout.meters) {
    usual_pu.emplace_back(meter.is_current() ? std::sqrt(layout.branches[meter.branch].usual_flow_squared)
                                             : 1);
  }
  const Selection everything(layout);
  Weights weights(layout, {.flow = model_error});
  solver::Problem problem(*layout.rows);
  weights.measure_flows(everything, usual_pu);
  weights.fill(everything, usual_pu, problem);
  return problem;
}

}  // namespace meridian::estimation
