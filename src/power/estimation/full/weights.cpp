#include "estimation/full/weights.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {

Weights::Weights(const Layout& layout, ModelErrors errors, Team* team)
    : layout_(layout),
      errors_(errors),
      team_(team),
      flows_(layout.branches.size() + 1 + layout.rows->inner_nodes().size()),
      open_(layout.branches.size() + 1),
      nets_(layout.rows->size() - layout.channel_count + 1) {
  sensors_.reserve(layout.meters.size());
  for (const Meter& meter : layout.meters) {
    const double tap_sigma =
        meter.is_current() && meter.end == grid::End::from ? layout.branches[meter.branch].tap_sigma : 0;
    sensors_.push_back({meter.variance_fixed, meter.variance_relative + square(tap_sigma), meter.branch + 1});
  }
  const auto balance_at = [&](BusIndex bus) {
    const RowIndex row = layout.rows->zero_injection_row(bus);
    return (row >= 0 ? row : layout.rows->size()) - layout.channel_count;
  };
  lines_.reserve(layout.branches.size());
  for (const BranchModel& branch : layout.branches) {
    // Charging can cancel the flow at one end, but not the errors of the two.
    lines_.push_back(
        {static_cast<float>(branch.usual_flow_squared),
         static_cast<float>(branch.charging_squared / 4),
         static_cast<float>(branch.has_fixed_tap() ? square(errors.tap) * branch.series_squared : 0),
         {balance_at(branch.from), balance_at(branch.to)},
         branch.is_tap_changer() ? static_cast<std::int32_t>(open_.size()) : 0});
    if (branch.is_tap_changer()) open_.push_back(1);  // It counts as no closed branch.
  }
  currents_.reserve(layout.meters.size());
  first_current_.resize(lines_.size() + 1);
  for (BranchIndex branch = 0; branch < std::ssize(lines_); ++branch) {
    for (const ChannelIndex channel : layout.currents_on[branch]) currents_.emplace_back(channel, branch);
    first_current_[branch + 1] = static_cast<std::int32_t>(currents_.size());
  }
  const auto add_balance = [&](double shunt_variance) {
    balances_.push_back({shunt_variance, static_cast<std::int32_t>(legs_.size()),
                         static_cast<std::int32_t>(leg_slots_.size())});
  };
  for (RowIndex row = layout.channel_count; row < layout.rows->size(); ++row) {
    add_balance(std::max(square(errors.shunt) * std::norm(layout.rows->terms(row).front().coefficient),
                         square(layout.shunt_reaches_pu[layout.rows->bus_of(row)] / shunt_reach_sigmas)));
    for (const grid::BranchEnd& end : layout.topology.ends_at(layout.rows->bus_of(row))) {
      leg_slots_.push_back(end.branch + 1);
      if (end.end == grid::End::from && lines_[end.branch].tap_slot != 0)
        leg_slots_.push_back(lines_[end.branch].tap_slot);
      const auto currents = layout.currents_on[end.branch];
      if (currents.empty()) continue;
      Leg& leg = legs_.emplace_back(Leg{row - layout.channel_count, end.branch});
      for (std::size_t i = 0; i < std::min(currents.size(), leg.channels.size()); ++i) {
        leg.channels.at(i) = currents[i];
        leg.signs.at(i) = layout.meters[currents[i]].end == end.end ? 1 : -1;
      }
    }
  }
  add_balance(0);
}

template <class Task>
void Weights::in_ranges(int size, int grain, const Task& task) const {
  team_ != nullptr ? team_->run_ranges(size, grain, task) : task(0, size);
}

void Weights::set_flow(BranchIndex branch, double flow_squared, double share) {
  const Line& line = lines_[branch];
  flows_[branch + 1].variance =
      square(share) * std::max<double>(flow_squared, line.flow_min) + line.tap_variance;
  if (line.tap_slot != 0)
    flows_[line.tap_slot].variance = square(layout_.branches[branch].tap_sigma) * flow_squared;
}

void Weights::cut(BranchIndex branch, double flow_squared) {
  open_[branch + 1] = 1;
  flows_[branch + 1].variance = flow_squared + layout_.branches[branch].charging_squared;
}

void Weights::measure_flows(const Selection& selection, std::span<const Complex> values_pu) {
  in_ranges(static_cast<int>(balances_.size()) - 1, 256,
            [&](int begin, int end) { sum_currents(selection, values_pu, begin, end); });
  in_ranges(static_cast<int>(lines_.size()), 1024,
            [&](BranchIndex begin, BranchIndex end) { measure_branches(selection, values_pu, begin, end); });
}

void Weights::sum_currents(const Selection& selection, std::span<const Complex> values_pu, int begin,
                           int end) {
  std::fill(nets_.begin() + begin, nets_.begin() + end, Complex{});
  for (int at = balances_[begin].first_leg; at < balances_[end].first_leg; ++at) {
    const Leg& leg = legs_[at];
    const int which = selection.in_use(leg.channels[0]) ? 0 : 1;
    if (!selection.in_use(leg.channels[which]) || !selection.closed(leg.branch)) continue;
    nets_[leg.balance] += values_pu[leg.channels[which]] * static_cast<double>(leg.signs[which]);
  }
}

void Weights::measure_branches(const Selection& selection, std::span<const Complex> values_pu,
                               BranchIndex begin, BranchIndex end) {
  std::fill(flows_.begin() + begin + 1, flows_.begin() + end + 1, Flow{});
  for (const auto& [channel, branch] :
       std::span(currents_).subspan(first_current_[begin], first_current_[end] - first_current_[begin])) {
    if (!selection.in_use(channel)) continue;
    double& measured = flows_[branch + 1].measured;
    measured = std::max(measured, std::norm(values_pu[channel]));
  }
  for (BranchIndex branch = begin; branch < end; ++branch) {
    Flow& flow = flows_[branch + 1];
    open_[branch + 1] = selection.closed(branch) ? 0 : 1;
    if (selection.closed(branch)) {
      // What the measured branches bring to a zero-injection bus must leave by the others.
      const Line& line = lines_[branch];
      const double guess = std::max<double>(
          {line.usual_flow, std::norm(nets_[line.balances[0]]), std::norm(nets_[line.balances[1]])});
      const std::array<double, 2> choices{guess, flow.measured};
      set_flow(branch, choices[flow.measured >= 0 ? 1 : 0], errors_.flow);
      continue;
    }
    if (lines_[branch].tap_slot != 0) flows_[lines_[branch].tap_slot].variance = 0;
    // It may still be live from one end.
    if (!selection.as_modelled(branch)) flow.variance = layout_.branches[branch].charging_squared;
  }
}

void Weights::fill(const Selection& selection, std::span<const Complex> values_pu,
                   solver::Problem& problem) const {
  std::copy_n(open_.begin() + 1, lines_.size(), problem.branch_open.begin());
  // Each piece has the channels and the zero injections of one stretch of the grid.
  const ChannelIndex channels = layout_.channel_count;
  const std::int64_t balances = layout_.rows->size() - channels;
  const int pieces = layout_.rows->size() / 2048 + 1;
  in_ranges(pieces, 1, [&](std::int64_t begin, std::int64_t end) {
    fill_channels(selection, values_pu, problem, channels * begin / pieces, channels * end / pieces);
    fill_balances(selection, problem, balances * begin / pieces, balances * end / pieces);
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

void Weights::fill_balances(const Selection& selection, solver::Problem& problem, int begin, int end) const {
  const double variance_min = errors_.flow > 0 ? solver::zero_injection_variance_min : 0;
  for (int index = begin; index < end; ++index) {
    double variance = 0;
    int closed_branches = 0;
    for (int at = balances_[index].first_slot; at < balances_[index + 1].first_slot; ++at) {
      variance += flows_[leg_slots_[at]].variance;
      closed_branches += 1 - open_[leg_slots_[at]];
    }
    // With every branch cut, the row would say that the bus's shunt is at zero volts.
    const RowIndex row = layout_.channel_count + index;
    const bool used = selection.in_use(row) && closed_branches > 0;
    problem.variances[row] =
        used ? std::max(variance + balances_[index].shunt_variance, variance_min) : solver::absent;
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
