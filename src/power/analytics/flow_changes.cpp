#include "analytics/flow_changes.hpp"

namespace meridian::analytics {

FlowChanges::FlowChanges(const Equipment& equipment, const StepWindow& window)
    : equipment_(equipment),
      window_(window),
      from_(changes_of(&Tick::p_from_pu)),
      to_(changes_of(&Tick::p_to_pu)),
      places_(equipment, [this](BranchIndex branch) { return !std::isnan(from_[branch]); }),
      by_place_(places_.net([this](const grid::BranchEnd& end) { return at(end); })) {}

Column FlowChanges::changes_of(Column Tick::* column) const {
  Column changes = mean_of(window_.after, column);
  std::ranges::transform(changes, mean_of(window_.before, column), changes.begin(), std::minus());
  return changes;
}

bool FlowChanges::is_read(BranchIndex branch) const {
  const auto is_unread = [&](const Tick& tick) { return tick.has(branch, branch_flag::unread); };
  return 2 * std::ranges::count_if(window_.before, is_unread) < std::ssize(window_.before) &&
         2 * std::ranges::count_if(window_.after, is_unread) < std::ssize(window_.after);
}

bool FlowChanges::has_opened(BranchIndex branch) const {
  return window_.before.front().state_of(branch) == branch_flag::closed &&
         window_.after.back().state_of(branch) == branch_flag::open;
}

FlowChanges::Witnesses FlowChanges::witnesses(const std::vector<BusIndex>& buses, const Tick& onset,
                                              float least_pu) const {
  constexpr float wander = 0.6F;  // Machines swing after a trip, and so do the flows between them.
  Witnesses found;
  for (const BusIndex bus : equipment_.around(buses, 2)) {
    for (const grid::BranchEnd& end : equipment_.topology.ends_at(bus)) {
      if (!(std::abs(at(end)) > least_pu)) continue;
      const auto step_without = [&](std::uint8_t flag) {
        const auto flow_in = [&](const Tick& tick) {
          return tick.has(end.branch, flag) ? NAN : tick.p_pu(end);
        };
        const std::optional<Step> step = find_step(window_, series_of(window_.all, flow_in), wander);
        return step && std::abs(step->onset->index - onset.index) <= StepWindow::half_gap_ticks ? *step
                                                                                                : Step{};
      };
      // The meters at its two ends may differ by a few percent.
      const Step step = step_without(branch_flag::unread);
      found.any |= std::abs(step.size) > 0.03F * std::abs(step.before);
      found.any_signed |=
          std::abs(step_without(branch_flag::not_signed).size) > most_forgeable_pu(window_.all, end.branch);
    }
  }
  return found;
}

Series flow_into(std::span<const grid::BranchEnd> ends, Ticks ticks) {
  return series_of(ticks, [&](const Tick& tick) {
    float sum = 0;
    for (const grid::BranchEnd& end : ends) sum += tick.p_pu(end);
    return sum;
  });
}

}  // namespace meridian::analytics
