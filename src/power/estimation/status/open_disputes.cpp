#include "estimation/status/open_disputes.hpp"

#include <map>

#include "estimation/full/weights.hpp"
#include "estimation/limits.hpp"
#include "estimation/memory/dispute_memory.hpp"

namespace meridian::estimation {
namespace {

// No test need be sharper than the comparison with one other sensor like the channel's own.
constexpr double sharpest_variance_factor = 2;
constexpr double equal_variance_factor = 1.5;  // Weights follow the flows, so no two tests are quite equal.

// Noise goes this far once in an hour of estimates, so the usual test lets an error of alarm_sigmas plus this
// pass now and then. A blunter test is held to a closer fit, so that it lets no larger error pass.
constexpr double lucky_sigmas = 3.5;

bool is_cleared(Complex error, double variance, double usual_variance) {
  if (variance <= equal_variance_factor * usual_variance) return true;  // It has passed the ordinary tests.
  const double usual_sigma = std::sqrt(usual_variance);
  return size_of(error) + lucky_sigmas * (std::sqrt(variance) - usual_sigma) <= alarm_sigmas * usual_sigma;
}

}  // namespace

// A test for one way of being wrong.
struct OpenDisputes::Trial {
  std::vector<ChannelIndex> at_stake;
  // All their readings are off by one factor. If there are none, the one channel at stake is off alone.
  std::vector<StationIndex> stations;
  Reason reason = Reason::quarantined;
  Complex error{};
  double variance = solver::absent;
};

OpenDisputes::OpenDisputes(const Layout& layout, double model_error, Team& team)
    : layout_(layout),
      usual_(usual_problem(layout, model_error)),
      solver_(layout.rows, {.exact_zero_injections = model_error == 0}, team) {
  std::vector<Complex> voltages_pu = layout.usual_voltages_pu;
  voltages_pu.resize(layout.bus_count, 1);
  for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel)
    usual_.values_pu[channel] = layout.rows->evaluate(channel, voltages_pu, usual_.branch_open);
}

// Stations that could bear each other out are also tried together.
std::vector<OpenDisputes::Trial> OpenDisputes::trials_for(std::span<const ChannelIndex> disputed) const {
  std::vector<Trial> trials;
  std::map<StationIndex, std::vector<ChannelIndex>> by_station;
  for (const ChannelIndex channel : disputed) {
    trials.push_back({{channel}});
    by_station[layout_.owners[channel]].push_back(channel);
  }
  grid::DisjointSets patches(layout_.bus_count);
  const auto home_of = [&](StationIndex station) {
    return layout_.meters[layout_.channels_of(station).first].bus;
  };
  for (const auto& [station, channels] : by_station) {
    trials.push_back({channels, {station}});
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      const BusIndex seen = layout_.meters[channel].seen_bus;
      patches.join(home_of(station), seen);
      if (layout_.rows->zero_injection_row(seen) < 0) continue;
      for (const BusIndex beyond : layout_.neighbours_of[seen]) patches.join(seen, beyond);
    }
  }
  std::map<BusIndex, Trial> groups;
  for (const auto& [station, channels] : by_station) {
    Trial& group = groups[patches.find(home_of(station))];
    group.at_stake.insert(group.at_stake.end(), channels.begin(), channels.end());
    group.stations.push_back(station);
  }
  for (auto& [bus, group] : groups) {
    if (group.stations.size() > 1) trials.push_back(std::move(group));
  }
  return trials;
}

// The least-squares size of the trial's error, and its variance. That is infinite if nothing would show it.
// An error e·h in the readings has the weight P = hᴴWh − gᴴCg, where g = HᴴWh and C is the state's
// covariance. Then e = hᴴWr / P, with a variance of 1 / P.
std::pair<Complex, double> OpenDisputes::error_in(const Trial& trial, const solver::Problem& problem,
                                                  const solver::Solution& solution) const {
  if (trial.stations.empty()) {
    const ChannelIndex channel = trial.at_stake.front();
    const double redundancy = solution.redundancies[channel];
    if (redundancy < solver::redundancy_min) return {0, solver::absent};
    return {solution.residuals_pu[channel] / redundancy, problem.variances[channel] / redundancy};
  }
  std::vector<Complex> pull(layout_.rows->node_count());
  double weight = 0;
  Complex misfit;
  for (const StationIndex station : trial.stations) {
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      if (solution.used[channel] == 0) continue;
      // As fitted, since the readings' own noise would pass for a test of their common factor.
      const Complex value_pu = problem.values_pu[channel] - solution.residuals_pu[channel];
      const Complex weighted = value_pu / problem.variances[channel];
      weight += std::norm(value_pu) / problem.variances[channel];
      misfit += std::conj(weighted) * solution.residuals_pu[channel];
      for (const solver::Term& term : layout_.rows->terms(channel)) {
        if (term.applies(problem.branch_open)) pull[term.node] += std::conj(term.coefficient) * weighted;
      }
    }
  }
  std::vector<Complex> move = pull;
  solver_.multiply_by_covariance(move);
  const double whole_weight = weight;
  for (std::size_t node = 0; node < pull.size(); ++node)
    weight -= (std::conj(pull[node]) * move[node]).real();
  if (!(weight > solver::redundancy_min * whole_weight)) return {0, solver::absent};
  return {misfit / weight, 1 / weight};
}

// Leaves the trials that aren't passed.
void OpenDisputes::try_out(std::vector<Trial>& trials, const solver::Problem& problem,
                           const Selection& selection) {
  // A flagged reading is no witness.
  solver::Problem rows = problem;
  selection.for_each_demoted([&](RowIndex row) { rows.variances[row] = solver::absent; });
  const solver::Solution& sound = solver_.solve(rows);
  for (Trial& trial : trials) std::tie(trial.error, trial.variance) = error_in(trial, rows, sound);

  const auto sharpest_variance = [&](const Trial& trial) {
    if (trial.stations.empty()) return sharpest_variance_factor * problem.variances[trial.at_stake.front()];
    const ChannelIndex voltage = layout_.meters[trial.at_stake.front()].voltage;
    return voltage >= 0 ? sharpest_variance_factor * layout_.meters[voltage].variance_of(1) : 0;
  };
  std::erase_if(trials, [&](const Trial& trial) {
    return is_cleared(trial.error, trial.variance, sharpest_variance(trial));
  });
  if (trials.empty()) return;

  // With everything heard, these are the very same weights. So mending all ends every dispute.
  rows.values_pu = usual_.values_pu;
  selection.for_each_demoted([&](RowIndex row) { rows.variances[row] = usual_.variances[row]; });
  for (std::size_t branch = 0; branch < rows.branch_open.size(); ++branch) {
    if (rows.branch_open[branch] <= usual_.branch_open[branch]) continue;
    rows.branch_open[branch] = 0;
    for (const ChannelIndex current : layout_.currents_on[branch])
      rows.variances[current] = usual_.variances[current];
  }
  const solver::Solution& whole = solver_.solve(rows);
  std::erase_if(trials, [&](const Trial& trial) {
    return is_cleared(trial.error, trial.variance,
                      std::max(error_in(trial, rows, whole).second, sharpest_variance(trial)));
  });
}

void OpenDisputes::flag(const Remembered& remembered, const solver::Problem& problem, Selection& selection) {
  // An open branch's current shows only that, and its finding keeps the dispute for later.
  const auto is_believed = [&](ChannelIndex channel) {
    const Meter& meter = layout_.meters[channel];
    return selection.standing(channel) == Standing::used &&
           !(meter.is_current() && selection.branch(meter.branch) == BranchState::open);
  };
  std::vector<ChannelIndex> disputed;
  std::ranges::copy_if(remembered.disputed, std::back_inserter(disputed), is_believed);
  // Once there are solves to be had, each dispute may as well have its trial.
  const bool tries = std::ranges::any_of(remembered.on_trial, is_believed);
  std::vector<Trial> trials = tries ? trials_for(disputed) : std::vector<Trial>();
  for (const ChannelIndex channel : tries ? std::vector<ChannelIndex>() : disputed)
    selection.demote(channel, Standing::flagged, Reason::quarantined);
  // Too many for a pass over the grid each. A station's shared error shows in the channels at its edge.
  for (const StationIndex station : remembered.unvouched) {
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      if (is_believed(channel)) trials.push_back({.at_stake = {channel}, .reason = Reason::untested});
    }
  }
  if (trials.empty()) return;
  try_out(trials, problem, selection);
  for (const Trial& trial : trials) {
    std::vector<ChannelIndex> channels = trial.at_stake;
    for (auto [channel, last] = layout_.channels_of(layout_.owners[channels.front()]);
         trial.reason == Reason::untested && channel < last; ++channel) {
      if (is_believed(channel)) channels.push_back(channel);
    }
    for (const ChannelIndex channel : channels) selection.demote(channel, Standing::flagged, trial.reason);
  }
}

void name_hidden_disputes(std::span<const ChannelIndex> disputed, const Selection& selection,
                          std::vector<Finding>& findings) {
  for (const ChannelIndex channel : disputed) {
    const Reason reason = selection.reason(channel);
    if (selection.standing(channel) != Standing::used && !begins_dispute(reason) &&
        reason != Reason::quarantined)
      findings.push_back(
          {Subject::channel, channel, verdict_of(selection.standing(channel)), Reason::quarantined});
  }
}

}  // namespace meridian::estimation
