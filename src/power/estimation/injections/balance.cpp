#include "estimation/injections/balance.hpp"

#include "estimation/full/error_sizes.hpp"
#include "estimation/injections/injection_model.hpp"

namespace meridian::estimation {

void Balance::Part::add(const Part& other, double sign) {
  injection_pu += sign * other.injection_pu;
  // Taking every part out again can round to less than nothing, which would turn a range inside out.
  allowance_pu += sign * other.allowance_pu;
  allowance_pu = {std::max(allowance_pu.real(), 0.0), std::max(allowance_pu.imag(), 0.0)};
  tap_pu = std::max(tap_pu + sign * other.tap_pu, 0.0);
}

bool Balance::fits_after_trips(const std::function<bool(const Part&)>& fits) const {
  const std::size_t count = std::min(unmetered.size(), unmetered_max);
  for (unsigned opened = 0; opened < 1U << count; ++opened) {
    Part rest = sum;
    for (std::size_t i = 0; i < count; ++i) {
      if ((opened >> i & 1) != 0) rest.add(unmetered[i], -1);
    }
    if (fits(rest)) return true;
  }
  return false;
}

Balance balance_at(const Layout& layout, const Solved& solved, const Selection& selection, double model_error,
                   BusIndex bus) {
  const solver::Solution& solution = solved.solution;
  const Complex voltage = solution.voltages_pu[bus];
  const Complex shunt = layout.shunts_pu[bus];
  const auto injection_of = [&](Complex current) { return direction_of(voltage) * std::conj(current); };
  const auto is_used = [&](ChannelIndex channel) { return solution.used[channel] != 0; };

  // A shunt may have been switched out, or as much again in.
  Balance balance{
      {injection_of(shunt * voltage),
       {std::abs(shunt.real()), std::max<double>(std::abs(shunt.imag()), layout.shunt_reaches_pu[bus])}}};
  for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
    const bool is_unknown = has_unknown_flow(solution, selection, end.branch, end.far_bus);
    balance.is_whole = balance.is_whole && !is_unknown;
    if (is_unknown || solved.problem.branch_open[end.branch] != 0) continue;
    const EndModel& here = layout.end_model(end.branch, end.end);
    const Complex flow = injection_of(here.current_at(solution.voltages_pu));
    const Complex across = solved.solver.covariance_across(end.branch);
    const bool is_metered = std::ranges::any_of(layout.currents_on[end.branch], is_used);
    // Sigmas are summed, which holds however the branches' errors are correlated.
    const double sigma =
        std::sqrt(
            variance_of_current(here, solution, end.end == grid::End::from ? across : std::conj(across))) +
        ((is_metered ? 0 : model_error) + layout.branches[end.branch].tap_reach / alarm_sigmas) *
            size_of(flow);
    const bool hides_a_tap = !is_metered && layout.branches[end.branch].has_fixed_tap();
    const Balance::Part part{flow, alarm_sigmas * Complex{sigma, sigma},
                             hides_a_tap ? tap_move_max * size_of(here.mutual) : 0, end.far_bus};
    balance.sum.add(part);
    if (!is_metered) balance.unmetered.push_back(part);
  }
  return balance;
}

}  // namespace meridian::estimation
