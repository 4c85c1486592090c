#include "estimation/commissioning/misfit.hpp"

#include <algorithm>
#include <functional>
#include <map>

#include "estimation/full/error_sizes.hpp"
#include "estimation/limits.hpp"
#include "estimation/screening/polarity.hpp"

namespace meridian::estimation {
namespace {

constexpr double misfit_tie_margin = 6;  // As a log-likelihood.
constexpr double tie_share = 0.99;
constexpr double factor_sigma_max = 0.1;  // Relative. Any vaguer, and 30 degrees couldn't be told from none.
constexpr std::size_t exchanged_among_max = 24;

}  // namespace

Misfit::Misfit(const Layout& layout, double model_error)
    : in_use(layout.channel_count),
      layout_(layout),
      model_error_(model_error),
      weights_(layout, {.flow = model_error}),
      problem_(*layout.rows),
      solver_(layout.rows, {.exact_zero_injections = model_error == 0}, team_) {}

void Misfit::solve() {
  Selection selection(layout_);
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    if (in_use[channel] == 0) selection.demote(channel, Standing::excluded, Reason::residual);
  }
  weights_.measure_flows(selection, values_pu);
  weights_.fill(selection, values_pu, problem_);
  solution_ = &solver_.solve(problem_);
}

std::vector<ChannelIndex> Misfit::find_mirrored() {
  solve();
  return find_unchecked_reversals(layout_, problem_, *solution_, team_);
}

std::vector<ChannelIndex> Misfit::find_unlike_the_case() {
  // A load may be twice the case's, or light.
  constexpr double ratio_max = 2.5;
  constexpr double ratio_min = 0.25;
  constexpr double change_min_pu = small_flow_pu;
  if (layout_.usual_voltages_pu.empty()) return {};
  solve();
  std::vector<ChannelIndex> found;
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const Meter& meter = layout_.meters[channel];
    if (!meter.is_current() || solution_->used[channel] == 0 || meter.voltage < 0) continue;
    const Complex usual_pu = layout_.usual_powers_pu[channel];
    const Complex power_pu = values_pu[meter.voltage] * std::conj(values_pu[channel]);
    const Complex ratio = power_pu / usual_pu;
    const double error_squared = std::norm(power_pu - usual_pu);
    if (!(error_squared > square(change_min_pu)) ||
        (std::abs(ratio) < ratio_max && std::abs(ratio) > ratio_min))
      continue;
    if (error_squared * solution_->redundancies[channel] < 4 * alarm_score * problem_.variances[channel] &&
        !is_borne_out_beside(layout_, problem_, channel))
      found.push_back(channel);
  }
  return found;
}

Flags Misfit::find_checked() {
  constexpr double sure_score = 2 * alarm_score;  // Noise leaves that an alarm.
  const double turn_squared = std::norm(std::polar(1.0, to_radians(30)) - 1.0);
  solve();
  Flags checked(layout_.channel_count);
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const double shown_squared =
        turn_squared * std::norm(values_pu[channel]) * solution_->redundancies[channel];
    checked[channel] =
        solution_->used[channel] != 0 && shown_squared > sure_score * problem_.variances[channel] ? 1 : 0;
  }
  return checked;
}

double Misfit::score_of(RowIndex row) const { return residual_score(problem_, *solution_, row); }

Misfit::Response Misfit::respond_to(std::span<const ChannelIndex> channels,
                                    std::span<const Complex> changes) const {
  Response response;
  std::vector<Complex> pull(layout_.rows->node_count());
  for (std::size_t i = 0; i < channels.size(); ++i) {
    if (solution_->used[channels[i]] == 0) continue;
    const Complex weighted = changes[i] / problem_.variances[channels[i]];
    response.slope += std::conj(weighted) * solution_->residuals_pu[channels[i]];
    response.weight += (std::conj(weighted) * changes[i]).real();
    for (const solver::Term& term : layout_.rows->terms(channels[i]))
      pull[term.node] += std::conj(term.coefficient) * weighted;
  }
  std::vector<Complex> shift = pull;
  solver_.multiply_by_covariance(shift);
  response.curvature = response.weight;
  for (NodeIndex node = 0; node < std::ssize(pull); ++node) {
    if (pull[node] != 0.0) response.curvature -= (std::conj(pull[node]) * shift[node]).real();
  }
  return response;
}

Misfit::Explanation Misfit::fit_factor(std::vector<ChannelIndex> channels) const {
  std::erase_if(channels, [&](ChannelIndex channel) { return in_use[channel] == 0; });
  std::vector<Complex> values;
  values.reserve(channels.size());
  for (const ChannelIndex channel : channels)
    values.push_back(values_pu[channel] == 0.0 ? 1e-9 : values_pu[channel]);
  const Response response = respond_to(channels, values);
  if (response.curvature <= solver::redundancy_min * solver::redundancy_min * response.weight) return {};
  return {std::move(channels), false, std::norm(response.slope) / response.curvature,
          1.0 - response.slope / response.curvature, 1 / std::sqrt(response.curvature)};
}

void Misfit::add_explanations(StationIndex station, std::vector<Explanation>& explanations) const {
  std::set<std::vector<ChannelIndex>> sets{channels_where(station, [](const Meter&) { return true; })};
  for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
    const Meter& meter = layout_.meters[channel];
    if (score_of(channel) < alarm_score / 4) continue;
    const auto alike = [&](const Meter& other) { return other.is_current() == meter.is_current(); };
    const auto at_bus =
        channels_where(station, [&](const Meter& other) { return other.bus == meter.bus && alike(other); });
    sets.insert(
        {{channel}, at_bus, channels_where(station, alike), channels_where(station, [&](const Meter& other) {
           return other.bus == meter.bus;
         })});
    if (!meter.is_current() || at_bus.size() > exchanged_among_max) continue;
    for (const ChannelIndex other : at_bus) {
      if (other == channel || in_use[other] == 0) continue;
      const Complex gap = values_pu[other] - values_pu[channel];
      const Response response = respond_to(std::array{channel, other}, std::array{gap, -gap});
      explanations.push_back({{std::min(channel, other), std::max(channel, other)},
                              true,
                              -2 * response.slope.real() - response.curvature});
    }
  }
  for (const std::vector<ChannelIndex>& channels : sets) explanations.push_back(fit_factor(channels));
}

// The one other branch at the channel's bus whose current it reads, by the rest of the readings.
BranchIndex Misfit::branch_that_fits(ChannelIndex channel, Complex reading) {
  const Meter& meter = layout_.meters[channel];
  in_use[channel] = 0;
  solve();
  in_use[channel] = 1;
  std::vector<BranchIndex> fitting;
  for (const grid::BranchEnd& end : layout_.topology.ends_at(meter.bus)) {
    const auto is_own = [&](ChannelIndex other) {
      return layout_.meters[other].station == meter.station && layout_.meters[other].end == end.end;
    };
    if (std::ranges::any_of(layout_.currents_on[end.branch], is_own) || problem_.branch_open[end.branch] != 0)
      continue;
    const EndModel& model = layout_.end_model(end.branch, end.end);
    const Complex current = model.current_at(solution_->voltages_pu);
    if (!std::isfinite(std::norm(current))) continue;
    std::array<Complex, 4> block;
    solver_.covariance_block(std::array{model.node, model.far_node}, block);
    const double variance = meter.variance_of(reading) + square(model_error_) * std::norm(reading) +
                            variance_of_current(model, *solution_, block[1]);
    if (std::norm(current - reading) < alarm_score / 2 * variance &&
        variance < square(factor_sigma_max) * std::norm(reading))
      fitting.push_back(end.branch);
  }
  return fitting.size() == 1 ? fitting.front() : -1;
}

WiringFault Misfit::mend(Explanation explanation) {
  const std::vector<ChannelIndex> channels = explanation.channels;
  const auto give_up = [&](WiringCause cause, BranchIndex branch = -1) {
    for (const ChannelIndex channel : channels) in_use[channel] = 0;
    return WiringFault{cause, channels, 1, branch};
  };
  if (explanation.exchanged) {
    std::swap(values_pu[channels[0]], values_pu[channels[1]]);
    return {WiringCause::exchanged, channels};
  }
  const auto is_noise = [&](ChannelIndex channel) {
    return std::norm(values_pu[channel]) < alarm_score * layout_.meters[channel].variance_fixed;
  };
  if (std::ranges::all_of(channels, is_noise)) return give_up(WiringCause::reads_nothing);

  // A wrong magnitude brought a wrong weight with it, so the fit is repeated on the mended readings.
  const Complex reading = values_pu[channels.front()];
  const auto scale = [&](Complex by) {
    for (const ChannelIndex channel : channels) values_pu[channel] *= by;
  };
  Complex factor = 1;
  for (int pass = 0; pass < 3; ++pass) {
    factor *= explanation.factor;
    scale(explanation.factor);
    solve();
    explanation = fit_factor(channels);
    if (explanation.channels.empty()) return give_up(WiringCause::undecided);
  }
  WiringFault fault =
      classify_factor(channels, factor * explanation.factor, explanation.sigma * std::abs(factor));
  scale(fault.factor / factor);

  const bool is_plain_turn =
      std::abs(std::abs(fault.factor) - 1) < 1e-9 && fault.cause != WiringCause::other_error;
  if (channels.size() == 1 && layout_.meters[channels.front()].is_current()) {
    const BranchIndex branch = branch_that_fits(channels.front(), reading);
    // What flows in by one branch of two flows out by the other, so then the two mistakes look alike.
    if (branch >= 0)
      return is_plain_turn ? give_up(WiringCause::undecided) : give_up(WiringCause::wrong_branch, branch);
  }
  if (explanation.sigma > factor_sigma_max) return give_up(WiringCause::undecided);
  constexpr double leak_factor_min =
      20;  // Unbalance leaves a few percent of positive sequence, at any angle.
  if (fault.cause == WiringCause::other_error && std::abs(fault.factor) > leak_factor_min)
    return give_up(WiringCause::reads_nothing);
  return fault;
}

std::set<StationIndex> Misfit::find_misfitting() {
  solve();
  std::set<StationIndex> stations;
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    if (score_of(channel) > alarm_score) stations.insert(layout_.meters[channel].station);
  }
  return stations;
}

// A distant explanation is of the same misfit if the remedy takes its gain away.
std::vector<WiringFault> Misfit::mend_unless_rivalled(const Explanation& best,
                                                      const std::vector<Explanation>& distant) {
  const std::vector<Complex> before_pu = values_pu;
  const WiringFault fault = mend(best);
  if (!distant.empty()) solve();
  std::map<StationIndex, std::vector<ChannelIndex>> rivals;
  for (const Explanation& other : distant) {
    if (fit_factor(other.channels).gain < other.gain / 2)
      rivals.emplace(layout_.meters[other.channels.front()].station, other.channels);
  }
  if (rivals.empty()) return {fault};
  values_pu = before_pu;
  std::vector<WiringFault> faults{WiringFault{WiringCause::undecided, fault.channels}};
  for (const auto& [station, channels] : rivals) faults.push_back({WiringCause::undecided, channels});
  for (const WiringFault& one : faults) {
    for (const ChannelIndex channel : one.channels) in_use[channel] = 0;
  }
  return faults;
}

std::vector<WiringFault> Misfit::explain_and_mend(StationIndex station) {
  const std::set<StationIndex> misfitting = find_misfitting();
  std::set<StationIndex> stations{station};
  double worst_balance = 0;
  for (auto [own, last] = layout_.channels_of(station); own < last; ++own) {
    const BusIndex bus = layout_.meters[own].seen_bus;
    for (const ChannelIndex channel : layout_.channels_touching[bus]) {
      if (score_of(channel) > alarm_score) stations.insert(layout_.meters[channel].station);
    }
    if (const RowIndex row = layout_.rows->zero_injection_row(bus); row >= 0)
      worst_balance = std::max(worst_balance, score_of(row));
  }
  std::vector<Explanation> explanations;
  for (const StationIndex near : stations) add_explanations(near, explanations);
  const double best_gain = std::ranges::max(explanations, {}, &Explanation::gain).gain;
  if (best_gain < alarm_score) return {};
  const double tied_gain = tie_share * best_gain - misfit_tie_margin;
  std::erase_if(explanations, [&](const Explanation& explanation) { return explanation.gain < tied_gain; });

  // Among equals, an exchange or a usual mistake is far likelier than a factor that merely happens to fit.
  const auto is_usual = [](const Explanation& explanation) {
    if (explanation.exchanged) return true;
    const WiringFault fault = classify_factor({}, explanation.factor, explanation.sigma);
    return fault.cause != WiringCause::other_error && std::abs(std::abs(fault.factor) - 1) < 1e-9;
  };
  const bool any_usual = std::ranges::any_of(explanations, is_usual);
  if (any_usual) std::erase_if(explanations, std::not_fn(is_usual));

  const auto size_of = [](const Explanation& explanation) { return explanation.channels.size(); };
  std::ranges::stable_sort(explanations, {}, size_of);
  const Explanation& least = explanations.front();
  const bool nested = std::ranges::all_of(explanations, [&](const Explanation& other) {
    return std::ranges::includes(other.channels, least.channels);
  });
  if (nested && (any_usual || worst_balance < tied_gain)) {
    const double gain = std::ranges::max(explanations, {}, &Explanation::gain).gain;
    std::erase_if(explanations, [&](const Explanation& explanation) {
      return explanation.gain < gain - misfit_tie_margin;
    });
    // Zero injections carry a misfit far from its cause.
    std::vector<Explanation> distant;
    for (const StationIndex other : misfitting) {
      if (!stations.contains(other)) add_explanations(other, distant);
    }
    std::erase_if(distant, [&](const Explanation& other) {
      return other.gain < tied_gain || (any_usual && !is_usual(other));
    });
    std::ranges::stable_sort(distant, {}, size_of);
    // The fewest channels are wrong by every explanation that is left.
    return mend_unless_rivalled(explanations.front(), distant);
  }

  std::set<ChannelIndex> candidates;
  for (const Explanation& explanation : explanations) {
    if (layout_.meters[explanation.channels.front()].station !=
        layout_.meters[least.channels.front()].station)
      continue;
    candidates.insert(explanation.channels.begin(), explanation.channels.end());
  }
  for (const ChannelIndex channel : candidates) in_use[channel] = 0;
  return {WiringFault{WiringCause::undecided, {candidates.begin(), candidates.end()}}};
}

}  // namespace meridian::estimation
