#include "estimation/status/inner_voltages.hpp"

#include <optional>
#include <ranges>

#include "estimation/full/error_sizes.hpp"
#include "estimation/status/stray_flows.hpp"

namespace meridian::estimation {
namespace {

// Both of these give the current that enters at the inner node. `gain` times that enters at the `from` bus.

std::optional<Complex> metered_inner_current(const Layout& layout, const Solved& solved, BranchIndex branch,
                                             Complex gain) {
  const EndModel& from = layout.end_model(branch, grid::End::from);
  const EndModel& to = layout.end_model(branch, grid::End::to);
  const Complex to_pu = solved.solution.voltages_pu[to.node];
  // The tap takes up what a false current would otherwise miss by, so the solve doesn't test these. A signed
  // reading alone gives the flow that it anchors, and two that contradict each other give none.
  const auto is_used = [&](ChannelIndex channel) { return solved.solution.used[channel] != 0; };
  const auto is_signed = [&](ChannelIndex one) { return is_used(one) && layout.meters[one].is_signed; };
  const bool has_signed = std::ranges::any_of(layout.currents_on[branch], is_signed);
  Complex sum;
  double weight = 0;
  for (const ChannelIndex channel : layout.currents_on[branch]) {
    if (has_signed ? !is_signed(channel) : !is_used(channel)) continue;
    const Complex read = solved.problem.values_pu[channel];
    const Complex current =
        layout.meters[channel].end == grid::End::from
            ? read * std::conj(gain) / std::norm(gain)
            : from.own * (to.per_current * read + to.per_voltage * to_pu) + from.mutual * to_pu;
    if (weight > 0 && flow_misses(sum / weight, current)) return Complex{no_value, no_value};
    sum += current / solved.problem.variances[channel];
    weight += 1 / solved.problem.variances[channel];
  }
  return weight > 0 ? std::optional(sum / weight) : std::nullopt;
}

// Nothing unless zero injections give it closely. Otherwise it leans on the weak row, and so on the model's
// tap.
std::optional<Complex> inferred_inner_current(const Layout& layout, const Solved& solved, BranchIndex branch,
                                              Complex gain) {
  constexpr double sigma_share_max = 0.04;
  const auto [from_bus, to_bus] = layout.rows->ends_of(branch);
  if (layout.rows->zero_injection_row(from_bus) < 0 && layout.rows->zero_injection_row(to_bus) < 0)
    return std::nullopt;
  const EndModel& from = layout.end_model(branch, grid::End::from);
  const Complex current = from.current_at(solved.solution.voltages_pu);
  if (variance_of_current(from, solved.solution, solved.solver.covariance_across(branch)) >
      square(sigma_share_max) * (std::norm(current) + square(small_flow_pu)))
    return std::nullopt;
  const RowIndex balance = layout.rows->zero_injection_row(layout.branches[branch].from);
  if (balance < 0 || solved.solution.used[balance] == 0) return current;
  // The share of the solve's current that the zero injection at the tap's end has decided.
  Complex share;
  for (const solver::Term& term : layout.rows->terms(balance)) {
    if (!term.applies(solved.problem.branch_open)) continue;
    share += std::conj(term.coefficient) * (from.own * solved.solver.covariance(from.node, term.node) +
                                            from.mutual * solved.solver.covariance(from.far_node, term.node));
  }
  return current /
         (1.0 + std::clamp(share.real() / solved.problem.variances[balance], 0.0, 1.0) * (gain - 1.0));
}

// A flow is published with no sigma, and takes its status from its ends. A false current hardly moves those.
bool may_be_forged(const Layout& layout, const Solved& solved, const BusStates& grades,
                   const Selection& selection, std::span<const BusState> buses, BranchIndex branch) {
  const auto is_widened = [&](BusIndex bus) { return grades.is_widened_for_liars(bus, buses[bus]); };
  const auto is_a_suspects = [&](ChannelIndex meter) {
    if (solved.solution.used[meter] == 0 || layout.meters[meter].is_signed) return false;
    const auto [first, last] = layout.channels_of(layout.meters[meter].station);
    return std::ranges::any_of(std::views::iota(first, last), [&](RowIndex row) {
      return selection.standing(row) != Standing::used &&
             (selection.is_accused(row) || selection.reason(row) == Reason::concentrator_disagrees);
    });
  };
  const auto [from, to] = layout.rows->ends_of(branch);
  if (is_widened(from) || is_widened(to)) return true;
  const auto is_used = [&](ChannelIndex meter) { return solved.solution.used[meter] != 0; };
  if (std::ranges::any_of(layout.currents_on[branch], is_used))
    return std::ranges::any_of(layout.currents_on[branch], is_a_suspects);
  // The flow is then what the other readings at its ends leave over.
  return std::ranges::any_of(layout.channels_touching[from], is_a_suspects) ||
         std::ranges::any_of(layout.channels_touching[to], is_a_suspects);
}

Complex inner_voltage_of(const Layout& layout, const Solved& solved, const BusStates& grades,
                         const Selection& selection, std::span<const BusState> buses, BranchIndex branch) {
  constexpr Complex unknown{no_value, no_value};
  const std::span<const Complex> voltages_pu = solved.solution.voltages_pu;
  const auto [from_bus, to_bus] = layout.rows->ends_of(branch);
  // An end may have no value, or the signed solve's.
  if (solved.problem.branch_open[branch] != 0 || buses[from_bus].voltage_pu != voltages_pu[from_bus] ||
      buses[to_bus].voltage_pu != voltages_pu[to_bus] ||
      std::norm(voltages_pu[from_bus]) < square(live_voltage_min_pu) ||
      may_be_forged(layout, solved, grades, selection, buses, branch))
    return unknown;
  const EndModel& from = layout.end_model(branch, grid::End::from);
  const Complex gain =
      std::conj(voltages_pu[from.node]) * voltages_pu[from_bus] / std::norm(voltages_pu[from_bus]);
  std::optional<Complex> current = metered_inner_current(layout, solved, branch, gain);
  if (!current) current = inferred_inner_current(layout, solved, branch, gain);
  return current ? (*current - from.mutual * voltages_pu[to_bus]) * std::conj(from.own) / std::norm(from.own)
                 : unknown;
}

}  // namespace

std::vector<Complex> inner_voltages_of(const Layout& layout, const Solved& solved, const BusStates& grades,
                                       const Selection& selection, std::span<const BusState> buses,
                                       Team& team) {
  const auto inners = std::span(layout.rows->inner_nodes());
  std::vector<Complex> voltages_pu(inners.size());
  team.run_ranges(static_cast<int>(inners.size()), 128, [&](int begin, int end) {
    for (const solver::InnerNode& inner : inners.subspan(begin, end - begin)) {
      const auto [from, to] = layout.rows->ends_of(inner.branch);
      prefetch_entries(std::array{from, to}, buses, solved.solution.voltages_pu);
      prefetch_entries(layout.currents_on[inner.branch], layout.meters, solved.problem.values_pu,
                       solved.problem.variances);
      solver::prefetch(&layout.end_model(inner.branch, grid::End::from), 0, 2);
    }
    for (int at = begin; at < end; ++at)
      voltages_pu[at] = inner_voltage_of(layout, solved, grades, selection, buses, inners[at].branch);
  });
  return voltages_pu;
}

}  // namespace meridian::estimation
