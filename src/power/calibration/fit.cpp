#include "calibration/fit.hpp"

#include <cmath>

#include "estimation/limits.hpp"

namespace meridian::calibration {
namespace {

// Odds are natural logarithms.
constexpr double odds_of_a_fault = -3.9;  // Before any reading: 1 to 50.
constexpr double rival_margin = 4.6;      // A fault must be 100 times as likely as another to rule that out.
constexpr double possible_odds = -2.3;    // 1 to 10.
constexpr int rounds_max = 60;
constexpr int steps_max = 20;
constexpr double step_max = 0.3;
constexpr double settled_step = 1e-4;  // The next one would be about its square.

std::vector<Unknown> unknowns_in(const Evidence& evidence, const Unknowns& unknowns,
                                 std::span<const double> values) {
  const std::vector<Residual> residuals = unknowns.residuals_at(values, evidence);
  std::vector<Unknown> own;
  own.reserve(residuals.front().slopes.size());
  for (const auto& [unknown, slope] : residuals.front().slopes) own.push_back(unknown);
  std::ranges::sort(own);
  own.erase(std::ranges::unique(own).begin(), own.end());
  return own;
}

solver::Graph graph_of(const Unknowns& unknowns, std::span<const Evidence> evidence) {
  solver::Graph graph(unknowns.count());
  const std::vector<double> zeros(unknowns.count());
  for (const Evidence& one : evidence) graph.join_all(unknowns_in(one, unknowns, zeros));
  for (Unknown unknown = 0; unknown < unknowns.count(); ++unknown) {
    for (const ChannelIndex channel : unknowns.channels_of(unknown)) {
      if (unknown == Unknowns::angle_of(channel))
        graph.join_all(std::vector{unknown, unknowns.clock_of(channel)});
    }
  }
  return graph;
}

}  // namespace

Fit::Fit(const Unknowns& unknowns, std::span<const Evidence> evidence)
    : unknowns_(unknowns),
      evidence_(evidence),
      values_(unknowns.count()),
      faulty_(unknowns.count()),
      matrix_(graph_of(unknowns, evidence)) {
  for (const Evidence& one : evidence)
    std::ranges::copy(unknowns_in(one, unknowns, values_), std::back_inserter(tested_));
  std::ranges::sort(tested_);
  tested_.erase(std::ranges::unique(tested_).begin(), tested_.end());
  solve();
}

double Fit::prior_variance(Unknown unknown, bool faulty) const {
  const Prior prior = unknowns_.prior_of(unknown);
  return estimation::square(faulty ? prior.faulty_sigma : prior.sound_sigma);
}

// Gauss and Newton. The real and the imaginary part of a residual each have half its variance.
void Fit::solve() {
  for (int steps = 0; steps < steps_max; ++steps) {
    matrix_.clear();
    std::vector<double> gradient(values_.size());
    for (Unknown unknown = 0; unknown < unknowns_.count(); ++unknown) {
      const double weight = 1 / prior_variance(unknown, faulty_[unknown]);
      matrix_.add(unknown, unknown, weight);
      gradient[unknown] = weight * values_[unknown];
    }
    for (const Evidence& one : evidence_) {
      for (const Residual& residual : unknowns_.residuals_at(values_, one)) {
        for (const auto& [row, slope] : residual.slopes) {
          const Complex weighted = std::conj(slope) * (2 / residual.variance);
          gradient[row] += (weighted * residual.value).real();
          for (const auto& [column, other] : residual.slopes)
            if (column <= row) matrix_.add(row, column, (weighted * other).real());
        }
      }
    }
    matrix_.factor();
    const std::vector<double> step = matrix_.solve(gradient);
    double largest = 0;
    for (const double part : step) largest = std::max(largest, std::abs(part));
    const double share = largest > step_max ? step_max / largest : 1;
    for (std::size_t at = 0; at < step.size(); ++at) values_[at] -= share * step[at];
    if (largest < settled_step) break;
  }
  matrix_.invert();
}

Fit::Change Fit::change_of(Unknown unknown) const {
  std::vector<double> unit(values_.size());
  unit[unknown] = 1;
  const double added_weight =
      1 / prior_variance(unknown, !faulty_[unknown]) - 1 / prior_variance(unknown, faulty_[unknown]);
  return {matrix_.solve(unit), values_[unknown], added_weight / (1 + added_weight * variance_of(unknown))};
}

// Taking the prior out of the fitted value leaves what the readings and the other priors say of it: a weight,
// and a pull, which is that weight times their value. Each hypothesis's likelihood is an integral over that.
double Fit::odds_of(Unknown unknown, const Change* after) const {
  double value = values_[unknown];
  double variance = variance_of(unknown);
  if (after != nullptr) {
    const double covariance = after->covariances[unknown];
    value -= after->gain * covariance * after->value;
    variance -= after->gain * covariance * covariance;
  }
  const double weight = std::max(0.0, 1 / variance - 1 / prior_variance(unknown, faulty_[unknown]));
  const double pull = value / variance;
  const auto likelihood = [&](bool faulty) {
    const double prior = prior_variance(unknown, faulty);
    return (pull * pull / (weight + 1 / prior) - std::log1p(prior * weight)) / 2;
  };
  return odds_of_a_fault + likelihood(true) - likelihood(false);
}

// A round makes the best change, and with it each lesser one that the changes so far have hardly touched.
void Fit::choose_faults() {
  for (int round = 0; round < rounds_max; ++round) {
    std::vector<std::pair<double, Unknown>> gains;
    for (const Unknown unknown : tested_) {
      const double gain = faulty_[unknown] ? -odds_of(unknown) : odds_of(unknown);
      if (gain > 0.1) gains.emplace_back(gain, unknown);
    }
    if (gains.empty()) return;
    std::ranges::sort(gains);
    while (!gains.empty()) {
      const Unknown best = gains.back().second;
      gains.pop_back();
      const Change change = change_of(best);
      faulty_[best] = !faulty_[best];
      std::erase_if(gains, [&](const auto& other) {
        return std::abs(std::abs(odds_of(other.second, &change)) - other.first) > other.first / 5;
      });
    }
    solve();
  }
}

std::vector<Unknown> Fit::rivals_of(Unknown fault) const {
  const Change cleared = change_of(fault);
  const double odds_min = std::max(odds_of(fault) - rival_margin, possible_odds);
  std::vector<Unknown> rivals;
  for (const Unknown other : tested_) {
    const bool is_apart =
        estimation::square(cleared.covariances[other]) < 1e-3 * variance_of(other) * variance_of(fault);
    if (faulty_[other] || is_apart) continue;
    if (odds_of(other, &cleared) > std::max(odds_min, odds_of(other) + 1)) rivals.push_back(other);
  }
  return rivals;
}

void Fit::allow_for(std::span<const Unknown> suspects) {
  for (const Unknown unknown : tested_)
    faulty_[unknown] = faulty_[unknown] || odds_of(unknown) > possible_odds;
  for (const Unknown unknown : suspects) faulty_[unknown] = true;
  solve();
}

}  // namespace meridian::calibration
