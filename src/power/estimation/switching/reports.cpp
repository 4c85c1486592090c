#include "estimation/switching/reports.hpp"

#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {

void hear_reports(const Layout& layout, const Positions& positions, std::span<const Complex> values_pu,
                  Selection& selection) {
  for (const auto& [branch, report] : positions.reports) {
    if (!selection.as_modelled(branch)) continue;
    const Flow seen = flow_on(layout, selection, values_pu, branch);
    if (seen == Flow::flowing && selection.closed(branch)) continue;
    const bool is_open = report == grid::Report::open && selection.closed(branch) && seen == Flow::like_open;
    selection.set_branch(branch, is_open ? BranchState::open : BranchState::in_doubt);
  }
}

void leave_out_detached(const Positions& positions, std::span<const Complex> values_pu,
                        Selection& selection) {
  std::vector<ChannelIndex> apart;
  std::ranges::copy_if(positions.arrangement->detached, std::back_inserter(apart), [&](ChannelIndex voltage) {
    return selection.in_use(voltage) && !positions.shows_joined(voltage, selection, values_pu);
  });
  for (const ChannelIndex voltage : apart)
    selection.demote(voltage, Standing::excluded, Reason::disconnected);
}

std::vector<BranchIndex> overruled_reports(const Layout& layout, const InjectionModel& injections,
                                           const Positions& positions, const Solved& solved,
                                           const Selection& selection, std::span<const Complex> values_pu,
                                           double model_error) {
  std::vector<BranchIndex> overruled;
  if (positions.reports.empty()) return overruled;
  Selection believing = selection;
  accept_reports(positions, {}, believing);
  const auto lacks_balance = [&](BusIndex bus) {
    if (solved.solution.variances[bus] == solver::absent) return false;
    const Balance balance = balance_at(layout, solved, believing, model_error, bus);
    const grid::InjectionRange& limits = injections.buses[bus].range;
    const Complex allowance_pu = balance.sum.allowance_pu + Complex{0, balance.sum.tap_pu};
    const grid::InjectionRange range{limits.least_pu - allowance_pu, limits.most_pu + allowance_pu};
    return balance.is_whole &&
           size_of(balance.sum.injection_pu - range.nearest_to(balance.sum.injection_pu)) > small_flow_pu;
  };
  for (const auto& [branch, report] : positions.reports) {
    const auto [from, to] = layout.rows->ends_of(branch);
    const auto is_read = [&](ChannelIndex current) { return selection.in_use(current); };
    // Doubt from any other cause doesn't silence the branch's own currents.
    const auto shows_flow = [&](ChannelIndex current) {
      return selection.standing(current) <= Standing::disputed &&
             flow_at(layout, selection, values_pu, current) == Flow::flowing;
    };
    const auto seems_closed = [&] {
      return selection.closed(branch) || std::ranges::any_of(layout.currents_on[branch], shows_flow) ||
             (std::ranges::none_of(layout.currents_on[branch], is_read) &&
              (lacks_balance(from) || lacks_balance(to)));
    };
    if (report == grid::Report::open
            ? seems_closed()
            : report == grid::Report::closed && selection.branch(branch) == BranchState::open)
      overruled.push_back(branch);
  }
  return overruled;
}

void accept_reports(const Positions& positions, std::span<const BranchIndex> overruled,
                    Selection& selection) {
  for (const auto& [branch, report] : positions.reports) {
    if (report == grid::Report::open && selection.branch(branch) == BranchState::in_doubt &&
        !std::ranges::binary_search(overruled, branch))
      selection.settle_as_open(branch);
  }
}

}  // namespace meridian::estimation
