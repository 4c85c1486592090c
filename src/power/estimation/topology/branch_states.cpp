#include "estimation/topology/branch_states.hpp"

#include <algorithm>

#include "estimation/full/error_sizes.hpp"
#include "estimation/limits.hpp"
#include "estimation/topology/lost_flows.hpp"

namespace meridian::estimation {
namespace {

// A station's bits come in the same frame as its phasors, and are worth no more.
bool is_discredited(const Layout& layout, const Selection& selection, StationIndex station) {
  if (layout.is_signed(station)) return false;
  bool accused = false;
  const auto [first, last] = layout.channels_of(station);
  for (ChannelIndex channel = first; channel < last; ++channel) {
    if (selection.standing(channel) == Standing::used) return false;
    accused = accused || selection.is_accused(channel) || selection.reason(channel) == Reason::residual;
  }
  return accused;
}

// Closed, it would carry a current that its meter couldn't miss.
bool has_ends_apart(const Layout& layout, const Solved& solved, BranchIndex branch) {
  const solver::Solution& solution = solved.solution;
  const auto [from, to] = layout.rows->ends_of(branch);
  if (layout.currents_on[branch].empty() ||
      solution.variances[from] + solution.variances[to] == solver::absent)
    return false;
  const EndModel& end = layout.end_model(branch, grid::End::from);
  const double impedance_squared = std::norm(end.per_current);
  const double gap_variance =
      layout.branches[branch].is_tap_changer()
          ? solution.variances[from] + solution.variances[to]
          : impedance_squared * variance_of_current(end, solution, solved.solver.covariance_across(branch));
  // A closed one reads as open up to five of these sigmas, and noise may hide as many again.
  const IdleModel& idle = layout.idle_models[layout.currents_on[branch].front()];
  const double meter_variance = 4 * (idle.variance_fixed + idle.charging_variance);
  return idle_gap_squared(layout, branch, solution.voltages_pu[from], solution.voltages_pu[to]) >
         alarm_score * (gap_variance + impedance_squared * meter_variance);
}

// By closed branches, among the buses nearest to the first.
bool are_joined_nearby(const Layout& layout, const Selection& selection, BusIndex one, BusIndex other) {
  constexpr std::size_t buses_max = 64;
  std::vector buses{one};
  for (std::size_t next = 0; next < std::min(buses.size(), buses_max); ++next) {
    for (const grid::BranchEnd& end : layout.topology.ends_at(buses[next])) {
      if (!selection.closed(end.branch)) continue;
      if (end.far_bus == other) return true;
      if (std::ranges::count(buses, end.far_bus) == 0) buses.push_back(end.far_bus);
    }
  }
  return false;
}

}  // namespace

bool has_another_opened_near(const Layout& layout, const Selection& selection, BusIndex bus,
                             BranchIndex branch, int hops) {
  return std::ranges::any_of(layout.topology.ends_at(bus), [&](const grid::BranchEnd& end) {
    return (end.branch != branch && has_opened(selection, end.branch)) ||
           (hops > 0 && has_another_opened_near(layout, selection, end.far_bus, branch, hops - 1));
  });
}

bool lacks_charging(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                    BranchIndex branch) {
  return std::ranges::any_of(layout.currents_on[branch], [&](ChannelIndex channel) {
    return selection.in_use(channel) && flow_by_angle(layout, selection, values_pu, channel) == Flow::flowing;
  });
}

// A station may read several voltages at a bus, on bars and lines, and switches decide which of them the
// current's branch is joined to. So it flows only if it is charging by none of them. A dead one drives no
// current, and so can't be the right one.
Flow flow_by_angle(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                   ChannelIndex channel) {
  const IdleModel& idle = layout.idle_models[channel];
  if (idle.voltage < 0) return Flow::unclear;
  const auto flow_by = [&](ChannelIndex voltage) {
    if (!selection.in_use(voltage) && selection.reason(voltage) != Reason::disconnected) return Flow::unclear;
    if (idle.score_from_charging(values_pu[channel], values_pu[voltage]) <= alarm_score)
      return Flow::like_open;
    return selection.in_use(voltage) && std::norm(values_pu[voltage]) > square(live_voltage_min_pu)
               ? Flow::flowing
               : Flow::unclear;
  };
  if (!idle.has_more_voltages) return flow_by(idle.voltage);
  Flow flow = Flow::unclear;
  for (const ChannelIndex voltage : layout.viewers_of[layout.meters[channel].bus]) {
    if (layout.branch_of(voltage) >= 0) break;
    const Flow own = layout.owners[voltage] == layout.owners[channel] ? flow_by(voltage) : Flow::unclear;
    if (own == Flow::like_open) return own;
    if (own == Flow::flowing) flow = own;
  }
  return flow;
}

Flow flow_on(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
             BranchIndex branch) {
  Flow flow = Flow::unmeasured;
  for (const ChannelIndex channel : layout.currents_on[branch]) {
    if (!selection.in_use(channel)) continue;
    const Flow own = flow_at(layout, selection, values_pu, channel);
    if (own == Flow::flowing) return own;
    if (flow != Flow::like_open) flow = own;
  }
  return flow;
}

bool is_witnessed(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                  BranchIndex branch, Flow flow) {
  return std::ranges::any_of(layout.currents_on[branch], [&](ChannelIndex channel) {
    return selection.standing(channel) == Standing::used &&
           flow_at(layout, selection, values_pu, channel) == flow;
  });
}

Flags empty_stubs(const Layout& layout) {
  Flags stubs(layout.bus_count);
  const auto is_other = [&](BusIndex bus) { return stubs[bus] == 0; };
  for (BusIndex first = 0; first < layout.bus_count; ++first) {
    for (BusIndex bus = first; stubs[bus] == 0 && layout.rows->zero_injection_row(bus) >= 0;) {
      const auto neighbours = layout.neighbours_of[bus];
      if (std::ranges::count_if(neighbours, is_other) != 1) break;
      stubs[bus] = 1;
      bus = *std::ranges::find_if(neighbours, is_other);
    }
  }
  for (const Meter& meter : layout.meters) {
    if (!meter.is_current()) stubs[meter.bus] = 0;
  }
  return stubs;
}

void doubt_idle_branches_beside_open(const Layout& layout, std::span<const Complex> values_pu,
                                     Selection& selection) {
  const auto shows_bus = [&](ChannelIndex viewer) {
    const BranchIndex branch = layout.meters[viewer].branch;
    return selection.in_use(viewer) && (branch < 0 || selection.closed(branch));
  };
  const auto shows_bus_surely = [&](ChannelIndex viewer) {
    const BranchIndex branch = layout.meters[viewer].branch;
    return shows_bus(viewer) &&
           (branch < 0 || flow_on(layout, selection, values_pu, branch) == Flow::flowing);
  };
  const auto doubt_views_of = [&](BusIndex bus) {
    if (std::ranges::any_of(layout.viewers_of[bus], shows_bus_surely)) return;
    for (const ChannelIndex viewer : layout.viewers_of[bus]) {
      if (shows_bus(viewer)) selection.set_branch(layout.meters[viewer].branch, BranchState::in_doubt);
    }
  };
  selection.for_each_switched([&](BranchIndex branch) {
    if (selection.branch(branch) != BranchState::open) return;
    for (const BusIndex bus : {layout.branches[branch].from, layout.branches[branch].to}) {
      doubt_views_of(bus);
      if (has_opened(selection, branch) && has_another_opened_near(layout, selection, bus, branch))
        std::ranges::for_each(layout.neighbours_of[bus], doubt_views_of);
    }
  });
}

std::set<BranchIndex> unmetered_suspects(const Layout& layout, const Selection& selection,
                                         std::span<const Complex> voltages_pu) {
  constexpr double balance_share = 0.15;  // Of the other flows, which are estimates too.
  constexpr double balance_min_pu = 0.01;
  const auto may_balance_without = [&](BusIndex bus, BranchIndex suspect) {
    Complex net =
        layout.rows->terms(layout.rows->zero_injection_row(bus)).front().coefficient * voltages_pu[bus];
    double flows_squared = 0;
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      if (end.branch == suspect || !selection.closed(end.branch)) continue;
      const Complex current = layout.end_model(end.branch, end.end).current_at(voltages_pu);
      net += current;
      flows_squared += std::norm(current);
    }
    return std::isnan(flows_squared) ||
           std::norm(net) < square(balance_share) * flows_squared + square(balance_min_pu);
  };
  std::set<BranchIndex> suspects;
  for (RowIndex row = layout.channel_count; row < layout.rows->size(); ++row) {
    if (selection.in_use(row) || selection.reason(row) == Reason::branch_in_doubt) continue;
    const BusIndex bus = layout.rows->bus_of(row);
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      if (layout.currents_on[end.branch].empty() && selection.closed(end.branch) &&
          may_balance_without(bus, end.branch))
        suspects.insert(end.branch);
    }
  }
  return suspects;
}

EndsComparison compare_ends(const Layout& layout, const Selection& selection,
                            std::span<const Complex> values_pu, ChannelIndex current) {
  const Meter& near = layout.meters[current];
  if (near.opposite < 0 || !selection.in_use(current) || !selection.in_use(near.opposite)) return {};
  const Meter& far = layout.meters[near.opposite];
  if (far.voltage < 0 || !selection.in_use(far.voltage)) return {};

  const EndModel& near_end = layout.end_model(near);
  const EndModel& far_end = layout.end_model(far);
  const Complex far_current = values_pu[near.opposite];
  const Complex far_voltage = values_pu[far.voltage];
  const Complex near_voltage = far_end.per_current * far_current + far_end.per_voltage * far_voltage;
  const Complex implied = near_end.own * near_voltage + near_end.mutual * far_voltage;

  constexpr double bias = 0.003;
  constexpr double tap_range = 0.02;
  const BranchModel& branch = layout.branches[near.branch];
  const double variance =
      near.variance_of(values_pu[current]) + far.variance_of(far_current) +
      (square(branch.transformer ? tap_range : bias) + square(branch.tap_sigma)) * std::norm(far_current) +
      square(charging_error) * branch.charging_squared;
  return {std::norm(values_pu[current] - implied) / variance, std::norm(implied) / variance};
}

std::vector<grid::BreakerIndex> silent_among(std::span<const grid::BreakerIndex> breakers,
                                             std::span<const BreakerReading> bits) {
  std::vector<grid::BreakerIndex> silent;
  for (const grid::BreakerIndex breaker : breakers) {
    if (bits[breaker] == BreakerReading::unknown) silent.push_back(breaker);
  }
  return silent;
}

BranchReader::BranchReader(const Layout& layout) : layout_(layout) {
  std::vector<std::vector<std::int32_t>> breakers(layout.branches.size());
  for (grid::BreakerIndex index = 0; const grid::Breaker& breaker : layout.model->breakers)
    breakers[breaker.branch].push_back(index++);
  breakers_on_ = Lists(breakers);
}

BranchReader::Ends BranchReader::ends_of(Bits bits, BranchIndex branch) const {
  Ends ends;
  for (const grid::BreakerIndex breaker : breakers_on_[branch]) {
    if (bits[breaker] == BreakerReading::open) ends.open = true;
    if (bits[breaker] == BreakerReading::closed)
      ends.closed.at(static_cast<int>(layout_.model->breakers[breaker].end)) = true;
  }
  return ends;
}

void BranchReader::read(Bits bits, std::span<const grid::BreakerIndex> silent,
                        std::span<const Complex> values_pu, Selection& selection) const {
  const auto flow = [&](BranchIndex branch) { return flow_on(layout_, selection, values_pu, branch); };

  solver::for_each_flag(selection.words().open, 1, [&](BranchIndex branch) {
    if (!selection.as_modelled(branch)) return;
    const Ends ends = ends_of(bits, branch);
    const Flow seen = flow(branch);
    if (seen == Flow::flowing) {
      selection.set_branch(branch, ends.open ? BranchState::in_doubt : BranchState::closed);
    } else if (seen != Flow::like_open && !ends.open && (ends.closed[0] || ends.closed[1])) {
      selection.set_branch(branch, BranchState::in_doubt);
    }
  });

  for (std::size_t breaker = 0; breaker < bits.size(); ++breaker) {
    if (bits[breaker] != BreakerReading::open) continue;
    const BranchIndex branch = layout_.model->breakers[breaker].branch;
    // A bit is more easily wrong than a current, so it doesn't open a branch that visibly carries one.
    if (selection.as_modelled(branch) && flow(branch) != Flow::flowing)
      selection.set_branch(branch, BranchState::open);
  }

  for (const grid::BreakerIndex breaker : silent) {
    const BranchIndex branch = layout_.model->breakers[breaker].branch;
    const Flow seen = flow(branch);
    if (!selection.as_modelled(branch) || seen == Flow::flowing) continue;
    const bool open = seen == Flow::like_open || ends_of(bits, branch).open;
    selection.set_branch(branch, open ? BranchState::open : BranchState::in_doubt);
  }
}

void BranchReader::doubt_unheard(Bits bits, const Remembered& remembered, std::span<const Complex> values_pu,
                                 Selection& selection) const {
  const auto doubt = [&](BranchIndex branch) {
    const Flow seen = flow_on(layout_, selection, values_pu, branch);
    if (selection.as_modelled(branch) && (seen == Flow::unmeasured || seen == Flow::unclear))
      selection.set_branch(branch, BranchState::in_doubt);
  };
  std::ranges::for_each(remembered.branches, doubt);
  if (!remembered.may_lack_some) return;
  for (std::size_t breaker = 0; breaker < bits.size(); ++breaker) {
    if (bits[breaker] == BreakerReading::unknown) doubt(layout_.model->breakers[breaker].branch);
  }
}

void BranchReader::doubt_if_opened_by_liars(Bits bits, Selection& selection) const {
  const auto is_accused = [&](ChannelIndex current) { return selection.is_accused(current); };
  const auto is_sound = [&](ChannelIndex current) { return selection.standing(current) == Standing::used; };
  selection.for_each_switched([&](BranchIndex branch) {
    const auto currents = layout_.currents_on[branch];
    if (has_opened(selection, branch) && !ends_of(bits, branch).open &&
        std::ranges::any_of(currents, is_accused) && std::ranges::none_of(currents, is_sound))
      selection.set_branch(branch, BranchState::in_doubt);
  });
}

bool BranchReader::decide(Bits bits, std::span<const grid::BreakerIndex> silent,
                          std::span<const Complex> values_pu, const LostFlows& lost_flows,
                          const Solved& solved, const std::function<bool(BusIndex)>& may_have_split,
                          Selection& selection) const {
  const auto shows_open = [&](grid::BreakerIndex breaker) {
    return bits[breaker] == BreakerReading::open &&
           !is_discredited(layout_, selection, layout_.model->breakers[breaker].station);
  };
  const auto closed_ends = [&](BranchIndex branch) {
    std::set<grid::End> ends;
    for (const grid::BreakerIndex index : breakers_on_[branch]) {
      const grid::Breaker& breaker = layout_.model->breakers[index];
      if (bits[index] == BreakerReading::closed && !is_discredited(layout_, selection, breaker.station))
        ends.insert(breaker.end);
    }
    return static_cast<int>(ends.size());
  };
  const auto is_silent = [&](grid::BreakerIndex breaker) {
    return std::ranges::binary_search(silent, breaker);
  };
  // Decided before any is carried out, so that their order doesn't matter.
  std::vector<std::pair<BranchIndex, BranchState>> verdicts;
  selection.for_each_switched([&](BranchIndex branch) {
    const auto [from, to] = layout_.rows->ends_of(branch);
    BranchEvidence evidence{
        .suspected = selection.branch(branch),
        .flows = is_witnessed(layout_, selection, values_pu, branch, Flow::flowing),
        .reads_open = is_witnessed(layout_, selection, values_pu, branch, Flow::like_open),
        .has_open_bit =
            selection.words().said_open[branch] != 0 || std::ranges::any_of(breakers_on_[branch], shows_open),
        .closed_ends = closed_ends(branch),
        .had_open_bit = std::ranges::any_of(breakers_on_[branch], is_silent),
        .ends_differ =
            has_ends_apart(layout_, solved, branch) && !may_have_split(from) && !may_have_split(to),
        .fall = lost_flows.fall_of(branch)};
    evidence.parts_with_others = evidence.fall == Fall::between_live_buses && !evidence.ends_differ &&
                                 (has_another_opened_near(layout_, selection, from, branch) ||
                                  has_another_opened_near(layout_, selection, to, branch)) &&
                                 !are_joined_nearby(layout_, selection, from, to);
    if (const BranchState verdict = verdict_on(evidence); verdict != evidence.suspected)
      verdicts.emplace_back(branch, verdict);
  });
  for (const auto& [branch, verdict] : verdicts)
    verdict == BranchState::open ? selection.settle_as_open(branch) : selection.set_branch(branch, verdict);
  return !verdicts.empty();
}

void BranchReader::append_findings(Bits bits, const Remembered& remembered, const Selection& selection,
                                   std::vector<Finding>& findings) const {
  for (const BranchIndex branch : remembered.branches) {
    if (!layout_.currents_on[branch].empty()) continue;
    const auto named = std::ranges::find_if(findings, [&](const Finding& finding) {
      return finding.subject == Subject::branch && finding.index == branch &&
             finding.reason == Reason::branch_in_doubt;
    });
    if (named != findings.end()) named->verdict = Verdict::excluded;
  }
  const Bits modelled = selection.words().breakers;
  for (grid::BreakerIndex breaker = 0; breaker < std::ssize(bits); ++breaker) {
    if (bits[breaker] == modelled[breaker]) continue;
    const BranchIndex branch = layout_.model->breakers[breaker].branch;
    const auto name = [&](Verdict verdict, Reason reason) {
      findings.push_back({Subject::breaker, breaker, verdict, reason});
    };
    if (bits[breaker] == BreakerReading::unknown) {
      if (std::ranges::binary_search(remembered.breakers, breaker)) {
        name(Verdict::missing, Reason::branch_in_doubt);
      } else if (remembered.may_lack_some && selection.branch(branch) == BranchState::in_doubt) {
        name(Verdict::missing, Reason::no_frame);
      }
    } else if (bits[breaker] == BreakerReading::closed) {
      name(Verdict::flagged, Reason::branch_closed);
    } else if (selection.closed(branch)) {
      name(Verdict::excluded, Reason::current_flows);
    } else {
      name(Verdict::flagged, Reason::branch_open);
    }
  }
}

}  // namespace meridian::estimation
