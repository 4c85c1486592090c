#include "calibration/calibration.hpp"

#include "calibration/fit.hpp"
#include "estimation/limits.hpp"
#include "grid/placement.hpp"

namespace meridian::calibration {
namespace {

using estimation::square;

// What a sound one may be off by, as shares. A finding is beyond that by `sure_sigmas`.
constexpr double channel_tolerance = 0.01;
constexpr double reactance_tolerance = 0.05;
constexpr double resistance_tolerance = 0.3;
constexpr double charging_tolerance = 0.15;
constexpr double sure_sigmas = 2;

std::vector<bool> find_signed_channels(const grid::Model& model) {
  std::vector<bool> is_signed(model.channels.size());
  for (std::size_t at = 0; at < is_signed.size(); ++at)
    is_signed[at] = model.stations[model.channels[at].station].is_signed();
  return is_signed;
}

// The analysis of one body of evidence.
class Judgement {
 public:
  Judgement(const grid::Model& model, std::vector<Evidence> evidence)
      : model_(model), unknowns_(model), evidence_(std::move(evidence)) {
    const std::vector<double> zeros(unknowns_.count());
    set_aside([&](const Evidence& one) { return score_of(one, zeros, true) > gross_score; });
    for (int tries = 1;; ++tries) {
      Fit fit(unknowns_, evidence_);
      fit.choose_faults();
      std::vector<double> scores(evidence_.size());
      std::ranges::transform(evidence_, scores.begin(),
                             [&](const Evidence& one) { return score_of(one, fit.values(), false); });
      // A relation that can't be fitted spoils its neighbours' scores, though by less.
      const double worst = scores.empty() ? 0 : std::ranges::max(scores);
      if (worst <= estimation::alarm_score || tries == tries_max) {
        conclude(fit);
        return;
      }
      const double limit = std::max(estimation::alarm_score, tries + 1 < tries_max ? worst / 4 : 0);
      set_aside([&](const Evidence& one) { return score_of(one, fit.values(), false) > limit; });
    }
  }

  Calibration result;

 private:
  static constexpr double gross_score = 9;
  static constexpr int tries_max = 4;

  // The largest squared residual over its variance. With `any_fault`, every unknown may be faulty.
  [[nodiscard]] double score_of(const Evidence& evidence, std::span<const double> values,
                                bool any_fault) const {
    double score = 0;
    for (Residual& residual : unknowns_.residuals_at(values, evidence)) {
      for (const auto& [unknown, slope] : residual.slopes) {
        const BranchIndex line = unknowns_.line_of(unknown);
        const bool is_own = line >= 0 || std::ranges::count(evidence.relation.channels, unknown / 2) > 0;
        if (any_fault && is_own)
          residual.variance += std::norm(slope) * square(unknowns_.prior_of(unknown).faulty_sigma);
      }
      score = std::max(score, std::norm(residual.value) / residual.variance);
    }
    return score;
  }

  void set_aside(const auto& misfits) {
    std::erase_if(evidence_, [&](const Evidence& one) {
      if (!misfits(one)) return false;
      misfits_.push_back(one.relation);
      return true;
    });
  }

  [[nodiscard]] ChannelResult channel_in(const Fit& fit, ChannelIndex channel) const {
    return {std::exp(unknowns_.correction_at(fit.values(), channel)),
            std::sqrt(fit.variance_of(Unknowns::ratio_of(channel)) + angle_variance(fit, channel))};
  }

  [[nodiscard]] double angle_variance(const Fit& fit, ChannelIndex channel) const {
    return fit.variance_of_sum(Unknowns::angle_of(channel), unknowns_.clock_of(channel));
  }

  [[nodiscard]] LineResult line_in(const Fit& fit, BranchIndex line) const {
    const grid::Branch fitted = unknowns_.line_at(fit.values(), line);
    const Unknown impedance = unknowns_.impedance_of(line);
    return {line,
            fitted.impedance_pu,
            fitted.charging_pu,
            std::sqrt(fit.variance_of_sum(impedance, unknowns_.resistance_of(line))),
            std::sqrt(fit.variance_of(impedance)),
            std::sqrt(fit.variance_of(unknowns_.charging_of(line)))};
  }

  // These give 0 unless it is surely off.
  static double severity_of(double error, double sigma, double tolerance) {
    return std::abs(error) - sure_sigmas * sigma > tolerance ? std::abs(error) / tolerance : 0;
  }

  [[nodiscard]] double channel_severity(const Fit& fit, ChannelIndex channel) const {
    const Complex error = unknowns_.correction_at(fit.values(), channel);
    const double variance_along = square(error.real()) * fit.variance_of(Unknowns::ratio_of(channel)) +
                                  square(error.imag()) * angle_variance(fit, channel);
    if (error == 0.0) return 0;
    return severity_of(std::abs(error), std::sqrt(variance_along / std::norm(error)), channel_tolerance);
  }

  [[nodiscard]] double line_severity(const Fit& fit, BranchIndex line) const {
    const LineResult fitted = line_in(fit, line);
    const double impedance = fit.values()[unknowns_.impedance_of(line)];
    const double resistance = impedance + fit.values()[unknowns_.resistance_of(line)];
    const double charging = fit.values()[unknowns_.charging_of(line)];
    return std::max({severity_of(impedance, fitted.reactance_sigma, reactance_tolerance),
                     severity_of(resistance, fitted.resistance_sigma, resistance_tolerance),
                     severity_of(charging, fitted.charging_sigma, charging_tolerance)});
  }

  [[nodiscard]] double severity_of_owner(const Fit& fit, Unknown unknown) const {
    if (const BranchIndex line = unknowns_.line_of(unknown); line >= 0) return line_severity(fit, line);
    double most = 0;
    for (const ChannelIndex channel : unknowns_.channels_of(unknown))
      most = std::max(most, channel_severity(fit, channel));
    return most;
  }

  // A fault is named alone only if it is still surely off when all its rivals may be faulty too.
  void conclude(Fit& fit) {
    std::vector<std::pair<double, std::vector<Unknown>>> faults;  // Each comes after its rivals.
    std::vector<Unknown> suspects;
    for (Unknown unknown = 0; unknown < unknowns_.count(); ++unknown) {
      if (!fit.is_faulty(unknown)) continue;
      auto& own = faults.emplace_back(severity_of_owner(fit, unknown), fit.rivals_of(unknown)).second;
      own.push_back(unknown);
      std::ranges::copy(own, std::back_inserter(suspects));
    }
    fit.allow_for(suspects);

    std::set<BranchIndex> lines;
    for (ChannelIndex channel = 0; channel < std::ssize(model_.channels); ++channel) {
      result.channels.push_back(channel_in(fit, channel));
      if (const double severity = channel_severity(fit, channel); severity > 0)
        result.findings.push_back({Finding::Kind::channel, {channel}, {}, severity});
    }
    for (const auto& [relation, patterns] : evidence_) {
      for (const ChannelIndex channel : relation.channels) result.channels[channel].is_fitted = true;
      lines.insert(relation.lines.begin(), relation.lines.end());
      result.unvaried += !relation.lines.empty() && patterns.size() == 1 ? 1 : 0;
    }
    result.relations = evidence_.size() + misfits_.size();
    for (const BranchIndex line : lines) {
      result.lines.push_back(line_in(fit, line));
      if (const double severity = line_severity(fit, line); severity > 0)
        result.findings.push_back({Finding::Kind::line, {}, {line}, severity});
    }
    for (const auto& [severity, own] : faults) {
      if (severity == 0 || severity_of_owner(fit, own.back()) > 0) continue;
      Finding finding{Finding::Kind::ambiguous, {}, {}, severity};
      for (const Unknown unknown : own) {
        if (const BranchIndex line = unknowns_.line_of(unknown); line >= 0) finding.lines.insert(line);
        for (const ChannelIndex channel : unknowns_.channels_of(unknown))
          if (result.channels[channel].is_fitted) finding.channels.insert(channel);
      }
      if (finding.channels.size() + finding.lines.size() > 1) add_joined(std::move(finding));
    }
    for (const Relation& relation : misfits_) add_gross(relation, lines);
    std::ranges::stable_sort(result.findings, std::greater(), &Finding::severity);
    fill_table();
  }

  // What fits another relation isn't grossly wrong, unless that clears them all.
  void add_gross(const Relation& relation, const std::set<BranchIndex>& fitted_lines) {
    const Finding all{Finding::Kind::gross,
                      {relation.channels.begin(), relation.channels.end()},
                      {relation.lines.begin(), relation.lines.end()},
                      INFINITY};
    Finding rest = all;
    std::erase_if(rest.channels, [&](ChannelIndex channel) { return result.channels[channel].is_fitted; });
    std::erase_if(rest.lines, [&](BranchIndex line) { return fitted_lines.contains(line); });
    add_joined(rest.channels.empty() ? all : rest);
  }

  // Findings of a kind that have a suspect in common are one job for a crew.
  void add_joined(Finding finding) {
    const auto overlap = [](const auto& one, const auto& other) {
      return std::ranges::find_first_of(one, other) != one.end();
    };
    std::erase_if(result.findings, [&](const Finding& other) {
      if (other.kind != finding.kind ||
          !(overlap(other.channels, finding.channels) || overlap(other.lines, finding.lines)))
        return false;
      finding.channels.insert(other.channels.begin(), other.channels.end());
      finding.lines.insert(other.lines.begin(), other.lines.end());
      finding.severity = std::max(finding.severity, other.severity);
      return true;
    });
    result.findings.push_back(std::move(finding));
  }

  // A channel's sigma also has to cover the noise and drift of single frames, as a calibrated one's does.
  static double table_sigma(double error) {
    return std::ceil(std::hypot(error, grid::calibrated_sigma_rel) * 1e5) / 1e5;
  }

  void fill_table() {
    result.table = model_.channels;
    std::vector<bool> is_off(model_.channels.size()), is_suspect(model_.channels.size());
    for (const Finding& finding : result.findings) {
      for (const ChannelIndex channel : finding.channels)
        (finding.kind == Finding::Kind::channel ? is_off : is_suspect)[channel] = true;
    }
    for (std::size_t at = 0; at < result.table.size(); ++at) {
      grid::Channel& channel = result.table[at];
      const auto [factor, sigma, is_fitted] = result.channels[at];
      const double error = std::abs(factor - 1.0);
      if (is_suspect[at] && !is_off[at]) {
        if (is_fitted) channel.sigma_rel = std::max(channel.sigma_rel, table_sigma(std::hypot(error, sigma)));
      } else if (is_off[at] || (is_fitted && (table_sigma(sigma) < channel.sigma_rel ||
                                              error > sure_sigmas * table_sigma(sigma)))) {
        channel.correction *= factor;
        channel.sigma_rel = table_sigma(sigma);
      }
    }
  }

  const grid::Model& model_;
  Unknowns unknowns_;
  std::vector<Evidence> evidence_;
  std::vector<Relation> misfits_;
};

}  // namespace

Calibrator::Calibrator(const grid::ModelPtr& model)
    : model_(model),
      is_signed_(find_signed_channels(*model)),
      all_(model, std::vector(model->channels.size(), true)),
      signed_(model, is_signed_) {}

void Calibrator::add(std::span<const Complex> values_pu) {
  all_.add(values_pu);
  signed_.add(values_pu);
}

// The bounds rest on the signed channels' corrections and sigmas, so those come from a fit of their own.
Calibration Calibrator::finish() const {
  Calibration calibration = Judgement(*model_, all_.evidence()).result;
  const Calibration by_signed = Judgement(*model_, signed_.evidence()).result;
  for (std::size_t at = 0; at < is_signed_.size(); ++at)
    if (is_signed_[at]) calibration.table[at] = by_signed.table[at];
  return calibration;
}

}  // namespace meridian::calibration
