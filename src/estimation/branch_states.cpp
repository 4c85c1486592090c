#include "estimation/branch_states.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr double charging_error = 0.03;  // As a sigma.

bool looks_open(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                ChannelIndex channel) {
  const Meter& meter = layout.meters[channel];
  const Complex current = values_pu[channel];
  const double charging_squared = layout.branches[meter.branch].charging_squared;
  const double noise = alarm_score * meter.variance_of(current);
  if (std::norm(current) <= noise) return true;
  const double slack = noise + alarm_score * square(charging_error) * charging_squared;
  if (std::norm(current) > 2 * (charging_squared + slack)) return false;
  if (meter.voltage < 0 || !selection.in_use(meter.voltage)) return true;
  return std::norm(current - layout.end_model(meter).when_far_open * values_pu[meter.voltage]) <= slack;
}

}  // namespace

Flow flow_on(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
             BranchIndex branch) {
  Flow flow = Flow::unmeasured;
  for (const ChannelIndex channel : layout.currents_on[branch]) {
    if (!selection.in_use(channel)) continue;
    if (!looks_open(layout, selection, values_pu, channel)) return Flow::flowing;
    flow = Flow::like_open;
  }
  return flow;
}

EndsComparison compare_ends(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                            ChannelIndex current) {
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
  const double variance = near.variance_of(values_pu[current]) + far.variance_of(far_current) +
                          square(branch.transformer ? tap_range : bias) * std::norm(far_current) +
                          square(charging_error) * branch.charging_squared;
  return {std::norm(values_pu[current] - implied) / variance, std::norm(implied) / variance};
}

BranchReader::BranchReader(const Layout& layout) : layout_(layout), last_differed_(layout.model->breakers.size()) {
  std::vector<std::vector<std::int32_t>> breakers(layout.branches.size());
  for (grid::BreakerIndex breaker = 0; breaker < std::ssize(last_differed_); ++breaker) {
    breakers[layout.model->breakers[breaker].branch].push_back(breaker);
  }
  breakers_on_ = Lists(breakers);
  for (BranchIndex branch = 0; branch < std::ssize(breakers); ++branch) {
    if (layout.rows->out_of_service()[branch] != 0) out_of_service_.push_back(branch);
  }
}

BreakerReading BranchReader::reading_of(const Readings& readings, grid::BreakerIndex breaker) const {
  const bool heard = !readings.stations[layout_.model->breakers[breaker].station].unusable;
  return heard ? readings.breakers[breaker] : BreakerReading::unknown;
}

bool BranchReader::differs(grid::BreakerIndex breaker, BreakerReading reading) const {
  const bool modelled_open = layout_.rows->out_of_service()[layout_.model->breakers[breaker].branch] != 0;
  return reading == (modelled_open ? BreakerReading::closed : BreakerReading::open);
}

std::vector<Finding> BranchReader::silent_breakers(const Readings& readings) const {
  std::vector<Finding> findings;
  for (grid::BreakerIndex breaker = 0; breaker < std::ssize(last_differed_); ++breaker) {
    if (last_differed_[breaker] != 0 && reading_of(readings, breaker) == BreakerReading::unknown) {
      findings.push_back({Subject::breaker, breaker, Verdict::missing, Reason::branch_in_doubt});
    }
  }
  return findings;
}

void BranchReader::remember(const Readings& readings) {
  for (grid::BreakerIndex breaker = 0; breaker < std::ssize(last_differed_); ++breaker) {
    const BreakerReading reading = reading_of(readings, breaker);
    if (reading != BreakerReading::unknown) last_differed_[breaker] = differs(breaker, reading) ? 1 : 0;
  }
}

BranchReader::Bits BranchReader::bits_of(const Readings& readings, BranchIndex branch, Scope scope) const {
  Bits bits;
  for (const grid::BreakerIndex index : breakers_on_[branch]) {
    const grid::Breaker& breaker = layout_.model->breakers[index];
    if (scope == Scope::signed_stations && !layout_.is_signed(breaker.station)) continue;
    const BreakerReading reading = reading_of(readings, index);
    if (reading == BreakerReading::open) bits.open = true;
    if (reading == BreakerReading::closed) bits.closed.at(static_cast<int>(breaker.end)) = true;
  }
  return bits;
}

bool BranchReader::shown_closed(const Readings& readings, BranchIndex branch) const {
  const Bits bits = bits_of(readings, branch, Scope::signed_stations);
  return !bits.open && bits.closed[0] && bits.closed[1];
}

void BranchReader::read(const Readings& readings, std::span<const Finding> findings,
                        std::span<const Complex> values_pu, Scope scope, Selection& selection) const {
  const auto& breakers = layout_.model->breakers;
  const auto in_scope = [&](std::int32_t breaker) {
    return layout_.is_signed(breakers[breaker].station) == (scope == Scope::signed_stations);
  };
  const auto flow = [&](BranchIndex branch) { return flow_on(layout_, selection, values_pu, branch); };
  const auto signed_open = [&](BranchIndex branch) { return bits_of(readings, branch, Scope::signed_stations).open; };

  for (const BranchIndex branch : out_of_service_) {
    if (!selection.as_modelled(branch) || (scope == Scope::all_stations && signed_open(branch))) continue;
    const Bits bits = bits_of(readings, branch, scope);
    const Flow seen = flow(branch);
    if (seen == Flow::flowing) {
      selection.set_branch(branch, bits.open ? BranchState::in_doubt : BranchState::closed);
    } else if (seen == Flow::unmeasured && !bits.open && (bits.closed[0] || bits.closed[1])) {
      selection.set_branch(branch, BranchState::in_doubt);
    }
  }

  for (grid::BreakerIndex breaker = 0; breaker < std::ssize(breakers); ++breaker) {
    if (readings.breakers[breaker] != BreakerReading::open || !in_scope(breaker)) continue;
    const BranchIndex branch = breakers[breaker].branch;
    if (reading_of(readings, breaker) != BreakerReading::open || !selection.closed(branch)) continue;
    // A bit costs less to get wrong than a current, so it doesn't open a branch that visibly carries one.
    if (flow(branch) != Flow::flowing) selection.set_branch(branch, BranchState::open);
  }

  for (const Finding& finding : findings) {
    if (finding.subject != Subject::breaker || finding.reason != Reason::branch_in_doubt) continue;
    if (static_cast<std::size_t>(finding.index) >= breakers.size() || !in_scope(finding.index)) continue;
    const BranchIndex branch = breakers[finding.index].branch;
    const Flow seen = flow(branch);
    if (seen == Flow::flowing) continue;
    const bool open = seen == Flow::like_open || bits_of(readings, branch, scope).open;
    selection.set_branch(branch, open ? BranchState::open : BranchState::in_doubt);
  }
}

}  // namespace meridian::estimation
