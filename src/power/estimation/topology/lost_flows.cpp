#include "estimation/topology/lost_flows.hpp"

#include <algorithm>

#include "estimation/full/error_sizes.hpp"
#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/status/ties.hpp"
#include "estimation/topology/branch_states.hpp"
#include "grid/equipment/feeders.hpp"

namespace meridian::estimation {

LostFlows::LostFlows(const Layout& layout, std::span<const std::int32_t> spurs)
    : layout_(layout), flows_(layout.channel_count) {
  for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel) {
    const Meter& meter = layout.meters[channel];
    if (meter.is_current() && spurs[2 * meter.branch + static_cast<int>(meter.end)] == 1)
      spur_feeds_.push_back(channel);
    if (!meter.is_current() || layout.usual_voltages_pu.empty()) continue;
    const Complex current = layout.usual_current(meter);
    const bool flows = clearly_flows(layout, channel, current, layout.usual_voltages_pu[meter.bus]);
    const bool in_service = layout.rows->out_of_service()[meter.branch] == 0;
    const bool slight = std::norm(current) <= square(small_flow_pu);
    flows_.begin_with(channel, static_cast<float>(std::norm(current)),
                      (in_service && flows && !slight ? FlowMemories::carried : 0) |
                          (in_service && !flows ? FlowMemories::usually_idle : 0) |
                          (slight ? FlowMemories::slight : 0));
  }
}

// A frame whose window straddles a trip or a short circuit reads like a change of the spur's load. Only the
// frames before it show that the current is in the middle of a step. A sag lowers it too, but with the
// voltage. A swing takes it as far, but has been moving it for a while.
bool LostFlows::is_stepping(ChannelIndex channel, std::span<const Complex> values_pu,
                            const Selection& delivered) const {
  constexpr double fallen_share = 0.55;
  constexpr double risen_share = 1.5;
  const FlowMemories::Memory flow = flows_[channel];
  if (!flow.is(FlowMemories::watched) || !delivered.in_use(channel)) return false;
  const double squared = std::norm(values_pu[channel]);
  const double swing_pu = 2 * flow.unrest_pu;
  const bool has_risen = std::sqrt(squared) > risen_share * flow.recent_pu + small_flow_pu + swing_pu;
  if (!has_risen && squared >= falling_share_squared * flow.last_squared) return false;
  const ChannelIndex voltage = layout_.meters[channel].voltage;
  if (voltage < 0 || !delivered.in_use(voltage)) return false;
  if (has_risen) return true;
  return flow.is(FlowMemories::carried) && flow.usual_squared > square(fall_seen_min_pu) &&
         std::sqrt(squared) + swing_pu <
             fallen_share * flow.recent_pu * std::min(1.0, size_of(values_pu[voltage])) &&
         flow_at(layout_, delivered, values_pu, channel) == Flow::flowing;
}

// A trip moves no other current by more than the flow that it takes away.
bool LostFlows::is_incidental(ChannelIndex channel, std::span<const Complex> values_pu,
                              const Selection& delivered) const {
  const double lost_pu = std::sqrt(flows_[channel].usual_squared);
  if (lost_pu > small_flow_pu) return false;
  return std::ranges::any_of(layout_.channels_touching[layout_.meters[channel].bus], [&](ChannelIndex other) {
    const Meter& meter = layout_.meters[other];
    if (!meter.is_current() || !delivered.in_use(other) || meter.branch == layout_.meters[channel].branch)
      return false;
    const double step = std::abs(std::abs(values_pu[other]) - std::sqrt(flows_[other].usual_squared));
    return step > lost_pu + 3 * std::sqrt(meter.variance_of(values_pu[other]));
  });
}

// Whatever it used to carry, a current there says only that the far bus is dead too or the branch is open.
bool LostFlows::is_at_dead_bus(ChannelIndex channel, std::span<const Complex> values_pu,
                               const Selection& delivered) const {
  const ChannelIndex voltage = layout_.idle_models[channel].voltage;
  if (voltage < 0 || !delivered.in_use(voltage) ||
      std::norm(values_pu[voltage]) > square(live_voltage_min_pu))
    return false;
  return std::ranges::none_of(layout_.topology.ends_at(layout_.meters[channel].bus),
                              [&](const grid::BranchEnd& end) {
                                return flow_on(layout_, delivered, values_pu, end.branch) == Flow::flowing;
                              });
}

void LostFlows::find(Instant time, const Intake& intake, const Selection& delivered,
                     std::span<const BranchIndex> opened, Team& team) {
  const std::span<const Complex> values_pu = intake.values_pu();
  const auto reads_open = [&](BranchIndex branch) {
    return flow_on(layout_, delivered, values_pu, branch) == Flow::like_open;
  };
  const bool follows_on = time > last_ && time - from_seconds(flow_memory_s) < last_;
  const auto was_watched = [&](BranchIndex branch) {
    return follows_on && std::ranges::any_of(layout_.currents_on[branch], [&](ChannelIndex channel) {
             return flows_[channel].is(FlowMemories::watched) && delivered.in_use(channel);
           });
  };
  const auto steps = [&](ChannelIndex channel) {
    return follows_on && is_stepping(channel, values_pu, delivered);
  };
  const auto is_idle = [&](ChannelIndex channel) {
    return delivered.in_use(channel) && flow_at(layout_, delivered, values_pu, channel) == Flow::like_open &&
           (flows_[channel].is(FlowMemories::carried) || is_at_dead_bus(channel, values_pu, delivered));
  };
  std::vector<ChannelIndex> idle;
  side_by_side(
      team, [&] { sift(team, spur_feeds_, 1024, stepping_, steps); },
      [&] { sift(team, intake.small_currents(), 512, idle, is_idle, layout_.idle_models, values_pu); });
  std::set<BranchIndex> lost;
  std::set<BranchIndex> surely_lost;
  std::set<BranchIndex> fallen(opened.begin(), opened.end());
  const double gap_s = last_ == Instant::min() ? 0 : std::abs(to_seconds(time - last_));
  incidental_.clear();
  for (const ChannelIndex channel : idle) {
    const BranchIndex branch = layout_.meters[channel].branch;
    if (!reads_open(branch) || delivered.is_said_open(branch)) continue;
    lost.insert(branch);
    if (flows_[channel].is(FlowMemories::lost) ? flows_[channel].is(FlowMemories::fell)
                                               : flows_[channel].unread_s + gap_s <= turn_max_s)
      fallen.insert(branch);
    if (!flows_[channel].is(FlowMemories::lost) && is_incidental(channel, values_pu, delivered)) {
      incidental_.push_back(channel);
    } else if (!flows_[channel].is(FlowMemories::slight)) {
      surely_lost.insert(branch);
    }
  }
  presumed_.clear();
  for (const BranchIndex branch : lost) {
    if (!was_watched(branch) && !std::ranges::binary_search(opened, branch)) presumed_.push_back(branch);
  }
  hearsay_.clear();
  for (const BranchIndex branch : opened) {
    if (!was_watched(branch) && reads_open(branch) && lost.insert(branch).second) hearsay_.push_back(branch);
  }
  lost_.assign(lost.begin(), lost.end());
  fallen_.assign(fallen.begin(), fallen.end());
  slight_.clear();
  std::ranges::set_difference(lost, surely_lost, std::back_inserter(slight_));
}

FlowMemories::Seen LostFlows::classify(ChannelIndex small, std::span<const Complex> values_pu,
                                       const Selection& delivered) const {
  using enum FlowMemories::Seen;
  const Flow seen =
      delivered.in_use(small) ? flow_at(layout_, delivered, values_pu, small) : Flow::unmeasured;
  if (seen != Flow::flowing && seen != Flow::like_open) return unread;
  const BranchIndex branch = layout_.places[small];
  if (seen == Flow::like_open && flow_on(layout_, delivered, values_pu, branch) == Flow::like_open)
    return (flows_[small].is(FlowMemories::carried) || std::ranges::binary_search(hearsay_, branch)) &&
                   !delivered.is_said_open(branch)
               ? cut
               : idle;
  const ChannelIndex voltage = layout_.idle_models[small].voltage;
  return voltage >= 0 && delivered.in_use(voltage) &&
                 clearly_flows(layout_, small, values_pu[small], values_pu[voltage])
             ? flowing
             : faint;
}

void LostFlows::remember(Instant time, const Intake& intake, const Selection& delivered,
                         const Selection& tested) {
  const double gap_s = last_ == Instant::min() ? flow_memory_s : to_seconds(time - last_);
  last_ = time;
  for (const ChannelIndex channel : incidental_) flows_.add(channel, FlowMemories::slight);
  prefetch_entries(intake.small_currents(), intake.values_pu(), layout_.idle_models);
  std::vector seen(layout_.channel_count, FlowMemories::Seen::flowing);
  delivered.for_each_demoted([&](RowIndex row) {
    if (layout_.is_channel(row) && !delivered.in_use(row)) seen[row] = FlowMemories::Seen::unread;
  });
  for (const ChannelIndex small : intake.small_currents())
    seen[small] = classify(small, intake.values_pu(), delivered);
  tested.for_each_demoted([&](RowIndex row) {
    if (layout_.is_channel(row) && tested.standing(row) == Standing::excluded &&
        seen[row] == FlowMemories::Seen::flowing &&
        (!flows_[row].is(FlowMemories::carried) || flows_[row].is(FlowMemories::lost)))
      seen[row] = FlowMemories::Seen::unread;
  });
  flows_.follow(seen, intake.squares(), static_cast<float>(gap_s));
}

// Between two live sides, only a flow that has surely gone opens a branch without a test that fails.
BranchState LostFlows::outcome_for(BranchIndex branch, const TripDiagnosis& diagnosis,
                                   std::span<const Complex> values_pu) const {
  const auto carries_something = [&](ChannelIndex channel) {
    return layout_.idle_models[channel].score_from_nothing(values_pu[channel]) > alarm_score;
  };
  // A long line's charging is far from nothing, and a closed line may well have eased to about that.
  const bool may_have_eased = std::ranges::binary_search(presumed_, branch) &&
                              std::ranges::any_of(layout_.currents_on[branch], carries_something);
  const bool is_hearsay = std::ranges::binary_search(hearsay_, branch);
  if (!(may_have_eased || std::ranges::binary_search(slight_, branch)) || !diagnosis.ends_are_live(branch))
    return diagnosis.outcome_for(branch);
  if (may_have_eased || diagnosis.ends_are_seen(branch)) return BranchState::closed;
  // Branches open together, as when an island parts.
  return is_hearsay || diagnosis.lost_another_near(branch) ? BranchState::in_doubt : BranchState::closed;
}

void LostFlows::blame(std::span<const Complex> values_pu, Selection& selection) {
  for (const ChannelIndex channel : stepping_) {
    const Meter& meter = layout_.meters[channel];
    if (selection.closed(meter.branch) && !is_read(layout_, selection, meter.seen_bus))
      selection.set_branch(meter.branch, BranchState::in_doubt);
  }
  cutting_off_.clear();
  idle_today_.clear();
  const TripDiagnosis diagnosis(layout_, values_pu, selection, lost_);
  for (const BranchIndex branch : lost_) {
    if (selection.closed(branch) && diagnosis.ends_differ(branch))
      selection.set_branch(branch, BranchState::open);
  }
  // Decided before any is carried out, so that their order doesn't matter.
  std::vector<std::pair<BranchIndex, BranchState>> outcomes;
  for (const BranchIndex branch : lost_) {
    if (!selection.closed(branch)) continue;
    // A feeder is idle whenever its load or generator is off, and its two buses are one place.
    if (fall_of(branch) == Fall::unseen && grid::is_feeder(layout_.model->network.branches[branch])) continue;
    const BranchState outcome = outcome_for(branch, diagnosis, values_pu);
    if (outcome == BranchState::closed) continue;
    // If only the case says that it should carry a flow, the load or plant beyond may be off today.
    if (fall_of(branch) != Fall::unseen || diagnosis.shows_a_trip(branch)) {
      outcomes.emplace_back(branch, outcome);
    } else if (!diagnosis.leads_to_source(branch)) {
      idle_today_.push_back(branch);
    }
  }
  for (auto& [branch, outcome] : outcomes) {
    if (outcome != BranchState::open || diagnosis.ends_are_live(branch)) continue;
    // No solve will show its far end, so its verdict needn't wait for one.
    cutting_off_.push_back(branch);
    outcome = verdict_on({.suspected = outcome, .reads_open = true, .fall = fall_of(branch)});
  }
  for (const auto& [branch, outcome] : outcomes) {
    selection.set_branch(branch, outcome);
    if (outcome != BranchState::in_doubt) continue;
    for (const BranchIndex next : diagnosis.unmetered_in_series(branch))
      selection.set_branch(next, BranchState::in_doubt);
  }
}

Fall LostFlows::fall_of(BranchIndex branch) const {
  if (!std::ranges::binary_search(fallen_, branch)) return Fall::unseen;
  return std::ranges::binary_search(cutting_off_, branch) ? Fall::into_the_dark : Fall::between_live_buses;
}

void LostFlows::doubt_beside_misfits(const Solved& solved, Selection& selection) const {
  for (const BranchIndex branch : lost_) {
    // After a fall something has tripped for certain, and only few rows are asked, so 3.5 sigmas are enough.
    const double telling_score = fall_of(branch) == Fall::unseen ? alarm_score : 12;
    const auto misfits = [&](RowIndex row) {
      if (row < 0) return false;
      if (selection.in_use(row)) return residual_score(solved.problem, solved.solution, row) > telling_score;
      return selection.was_delivered(row) && selection.reason(row) != Reason::branch_in_doubt;
    };
    const auto misfits_at = [&](BusIndex bus) {
      return misfits(layout_.rows->zero_injection_row(bus)) ||
             std::ranges::any_of(layout_.viewers_of[bus], [&](ChannelIndex viewer) {
               return !layout_.meters[viewer].is_current() && misfits(viewer);
             });
    };
    const auto [from, to] = layout_.rows->ends_of(branch);
    if (selection.closed(branch) && (misfits_at(from) || misfits_at(to)))
      selection.set_branch(branch, BranchState::in_doubt);
  }
}

void LostFlows::take_over_from(const LostFlows& other) {
  flows_ = other.flows_;
  last_ = other.last_;
}

}  // namespace meridian::estimation
