#include "estimation/screening/polarity.hpp"

#include <algorithm>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr double checked_score = 4 * alarm_score;  // A reversal of this size never passes the residual test.
constexpr double harmless_shift_sigmas = 3;        // The bound has room for this beside the noise.
constexpr double harmless_shift_pu = 0.005;
constexpr double mirror_cosine = 0.9;  // Within 25°.
constexpr double size_ratio_max = 3;

// As powers, so that the grid's turning cancels.
std::pair<Complex, Complex> measured_and_usual(const Layout& layout, const solver::Problem& problem,
                                               ChannelIndex current) {
  return {problem.values_pu[layout.sights[current].voltage] * std::conj(problem.values_pu[current]),
          layout.usual_powers_pu[current]};
}

// A branch at either end has lost half as large a flow, which then has to go another way.
bool is_beside_an_opening(const Layout& layout, const solver::Problem& problem, ChannelIndex current,
                          double change_squared) {
  const auto has_lost_flow = [&](const grid::BranchEnd& end) {
    return problem.branch_open[end.branch] > layout.rows->out_of_service()[end.branch] &&
           4 * layout.branches[end.branch].usual_flow_squared > change_squared;
  };
  const Meter& meter = layout.meters[current];
  return std::ranges::any_of(layout.topology.ends_at(meter.bus), has_lost_flow) ||
         std::ranges::any_of(layout.topology.ends_at(meter.seen_bus), has_lost_flow);
}

bool mirrors_case(const Layout& layout, const solver::Problem& problem, ChannelIndex current) {
  const auto [power, usual] = measured_and_usual(layout, problem, current);
  const double along = (power * std::conj(usual)).real();
  if (along >= 0 || square(along) < square(mirror_cosine) * std::norm(power) * std::norm(usual)) return false;
  const double ratio_squared = std::norm(power) / std::norm(usual);
  if (std::max(ratio_squared, 1 / ratio_squared) > square(size_ratio_max)) return false;
  return !is_borne_out_beside(layout, problem, current) &&
         !is_beside_an_opening(layout, problem, current, std::norm(power - usual));
}

}  // namespace

bool is_borne_out_beside(const Layout& layout, const solver::Problem& problem, ChannelIndex current) {
  const auto [power, usual] = measured_and_usual(layout, problem, current);
  const Meter& meter = layout.meters[current];
  const double change_squared = std::norm(power - usual);
  return std::ranges::any_of(layout.channels_touching[meter.bus], [&](ChannelIndex other) {
    if (other == current || other == meter.voltage || layout.meters[other].voltage != meter.voltage ||
        problem.variances[other] == solver::absent)
      return false;
    const auto [other_power, other_usual] = measured_and_usual(layout, problem, other);
    return 4 * std::norm(other_power - other_usual) > change_squared;
  });
}

double reversal_shift_pu(const Layout& layout, ChannelIndex current, Complex value_pu) {
  return 2 * std::abs(layout.end_model(layout.meters[current]).per_current * value_pu);
}

std::vector<ChannelIndex> find_unchecked_reversals(const Layout& layout, const solver::Problem& problem,
                                                   const solver::Solution& solution, Team& team) {
  if (layout.usual_voltages_pu.empty()) return {};
  const auto examine = [&](ChannelIndex channel, std::vector<ChannelIndex>& found) {
    solver::fetch_ahead(&layout.sights[channel], 1);
    solver::fetch_ahead(&layout.usual_powers_pu[channel], 1);
    const double squared = std::norm(problem.values_pu[channel]);
    if (4 * squared * solution.redundancies[channel] > checked_score * problem.variances[channel]) return;
    if (solution.used[channel] == 0 || !mirrors_case(layout, problem, channel)) return;
    const Meter& meter = layout.meters[channel];
    if (!meter.is_current() || meter.voltage < 0) return;
    if (squared > alarm_score * meter.variance_fixed) found.push_back(channel);
  };
  std::vector<ChannelIndex> reversed;
  gather(team, layout.channel_count, 2048, reversed, examine);
  return reversed;
}

void flag_harmful_reversals(const Layout& layout, std::span<const ChannelIndex> reversed,
                            const solver::Problem& problem, const solver::Solution& solution,
                            const SignedState& signed_state, Selection& selection) {
  for (const ChannelIndex channel : reversed) {
    const Meter& meter = layout.meters[channel];
    const double room_pu =
        meter.is_signed ? harmless_shift_sigmas * std::sqrt(signed_state.variances[meter.seen_bus])
                        : std::max(harmless_shift_pu,
                                   harmless_shift_sigmas * std::sqrt(solution.variances[meter.seen_bus]));
    if (reversal_shift_pu(layout, channel, problem.values_pu[channel]) > room_pu)
      selection.demote(channel, Standing::flagged, Reason::looks_reversed);
  }
}

}  // namespace meridian::estimation
