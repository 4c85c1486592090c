#include "estimation/full/weights.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "estimation/limits.hpp"

namespace meridian::estimation {

Weights::Weights(const Layout& layout, ModelErrors errors, Team* team)
    : layout_(layout),
      errors_(errors),
      team_(team),
      flows_(layout.branches.size() + 1 + layout.rows->inner_nodes().size()),
      open_(layout.branches.size() + 1),
      nets_(layout.rows->size() - layout.channel_count + 1) {
  std::map<std::pair<double, double>, std::int32_t> numbers;
  sensors_.reserve(layout.meters.size());
  for (const Meter& meter : layout.meters) {
    const double tap_sigma =
        meter.is_current() && meter.end == grid::End::from ? layout.branches[meter.branch].tap_sigma : 0;
    const Accuracy accuracy{meter.variance_fixed, meter.variance_relative + square(tap_sigma)};
    const auto [number, is_new] = numbers.try_emplace({accuracy.variance_fixed, accuracy.variance_relative},
                                                      static_cast<std::int32_t>(numbers.size()));
    if (is_new) accuracies_.push_back(accuracy);
    sensors_.push_back({number->second, meter.branch + 1});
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
         branch.tap_sigma,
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
  if (line.tap_slot != 0) flows_[line.tap_slot].variance = square(line.tap_sigma) * flow_squared;
}

void Weights::cut(BranchIndex branch, double flow_squared) {
  open_[branch + 1] = 1;
  flows_[branch + 1].variance = flow_squared + layout_.branches[branch].charging_squared;
}

void Weights::measure_flows(const Selection& selection, std::span<const Complex> values_pu) {
  selection.mark_in_use(in_use_);
  solver::fetch_whole(values_pu);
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
    solver::fetch_ahead(&leg, 1);
    const int which = selection.in_use(leg.channels[0]) ? 0 : 1;
    if (!selection.in_use(leg.channels[which]) || !selection.closed(leg.branch)) continue;
    nets_[leg.balance] += values_pu[leg.channels[which]] * static_cast<double>(leg.signs[which]);
  }
}

[[gnu::flatten]] void Weights::measure_branches(const Selection& selection,
                                                std::span<const Complex> values_pu, BranchIndex begin,
                                                BranchIndex end) {
  solver::prefetch(lines_.data() + begin, 0, end - begin);
  std::fill(flows_.begin() + begin + 1, flows_.begin() + end + 1, Flow{});
  for (const auto& [channel, branch] :
       std::span(currents_).subspan(first_current_[begin], first_current_[end] - first_current_[begin])) {
    solver::fetch_ahead(&channel, 1);
    const std::array<double, 2> choices{-1, std::norm(values_pu[channel])};
    double& measured = flows_[branch + 1].measured;
    measured = std::max(measured, choices[in_use_[channel]]);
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
    // It may still be live from one end, even if the model or the operator has it open.
    flow.variance = layout_.branches[branch].charging_squared;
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
    const auto first = static_cast<ChannelIndex>(channels * begin / pieces);
    const auto last = static_cast<ChannelIndex>(channels * end / pieces);
    solver::prefetch(sensors_.data(), first, last - first);
    solver::prefetch(problem.values_pu.data(), first, last - first);
    solver::prefetch(problem.variances.data(), first, last - first);
    fill_channels(selection, values_pu, problem, first, last);
    fill_balances(selection, problem, balances * begin / pieces, balances * end / pieces);
  });
}

void Weights::fill_channels(const Selection& selection, std::span<const Complex> values_pu,
                            solver::Problem& problem, ChannelIndex begin, ChannelIndex end) const {
  for (ChannelIndex channel = begin; channel < end; ++channel) {
    const Sensor& sensor = sensors_[channel];
    const Accuracy& accuracy = accuracies_[sensor.accuracy];
    const bool used = selection.in_use(channel) && open_[sensor.slot] == 0;
    const Complex value = used ? values_pu[channel] : Complex{};
    problem.values_pu[channel] = value;
    problem.variances[channel] = used ? accuracy.variance_fixed +
                                            accuracy.variance_relative * std::norm(value) +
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

[[gnu::flatten]] bool Weights::update(const Selection& selection, std::span<const Complex> values_pu,
                                      solver::Problem& problem, Flags& changed) {
  const auto for_each_marked = [](const Flags& marks, const auto& visit) {
    solver::for_each_set(std::as_bytes(std::span(marks)), visit);
  };
  const ChannelIndex channels = layout_.channel_count;
  const int balance_count = static_cast<int>(balances_.size()) - 1;
  Flags branches(lines_.size());
  Flags balances(balances_.size());
  const auto mark_ends = [&](BranchIndex branch) {
    for (const std::int32_t balance : lines_[branch].balances) balances[balance] = 1;
    balances[balance_count] = 0;
  };
  bool any = false;
  // A value changes only as its row comes or goes, and its variance then does too.
  const auto note = [&](RowIndex row, double variance_before) {
    if (problem.variances[row] == variance_before) return;
    changed[row] = 1;
    any = true;
  };
  const auto refill = [&](ChannelIndex channel) {
    const double before = problem.variances[channel];
    fill_channels(selection, values_pu, problem, channel, channel + 1);
    note(channel, before);
  };

  std::swap(in_use_, was_in_use_);
  selection.mark_in_use(in_use_);
  solver::for_each_difference(in_use_, was_in_use_, [&](RowIndex row) {
    if (row >= channels) {
      balances[row - channels] = 1;
    } else if (const std::int32_t slot = sensors_[row].slot; slot == 0) {
      refill(row);
    } else {
      branches[slot - 1] = 1;
      solver::prefetch(&lines_[slot - 1]);
      solver::prefetch(&flows_[slot]);
      solver::prefetch(&first_current_[slot - 1]);
    }
  });
  for_each_marked(problem.branch_open, [&](BranchIndex branch) { branches[branch] = 1; });
  selection.for_each_switched([&](BranchIndex branch) { branches[branch] = 1; });

  // What is left over at a zero injection is the guess for its unmeasured branches.
  for_each_marked(branches, mark_ends);
  for_each_marked(balances, [&](int balance) {
    sum_currents(selection, values_pu, balance, balance + 1);
    for (int at = balances_[balance].first_slot; at < balances_[balance + 1].first_slot; ++at) {
      const std::int32_t slot = leg_slots_[at];
      if (slot <= std::ssize(lines_) && flows_[slot].measured < 0) branches[slot - 1] = 1;
    }
  });
  for_each_marked(branches, [&](BranchIndex branch) {
    measure_branches(selection, values_pu, branch, branch + 1);
    any |= std::exchange(problem.branch_open[branch], open_[branch + 1]) != open_[branch + 1];
    for (int at = first_current_[branch]; at < first_current_[branch + 1]; ++at) refill(currents_[at].first);
    mark_ends(branch);
  });
  for_each_marked(balances, [&](int balance) {
    const double before = problem.variances[channels + balance];
    fill_balances(selection, problem, balance, balance + 1);
    note(channels + balance, before);
  });
  return any;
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
