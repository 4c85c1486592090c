#include "calibration/unknowns.hpp"

#include <array>
#include <numeric>

namespace meridian::calibration {
namespace {

// Of the ratio, and of the angle, of errors that fill the 1% of total vector error that C37.118.1 allows.
constexpr double standard_sigma = 0.005;
constexpr double faulty_voltage_sigma = 0.03;
constexpr double faulty_current_sigma = 0.1;
constexpr Prior clock_prior{0.003, 0.05};
constexpr std::array<Prior, 3> line_priors{{{0.02, 0.15}, {0.1, 0.5}, {0.05, 0.3}}};

// `part` is the unknown's place among the line's three.
void scale_line(grid::Branch& line, int part, double logarithm) {
  const double factor = std::exp(logarithm);
  if (part == 0) line.impedance_pu *= factor;
  if (part == 1) line.impedance_pu.real(line.impedance_pu.real() * factor);
  if (part == 2) line.charging_pu *= factor;
}

}  // namespace

std::vector<ChannelIndex> Unknowns::channels_of(Unknown unknown) const {
  if (unknown < first_clock_) return {unknown / 2};
  if (unknown >= first_line_) return {};
  const grid::Station& station = model_.stations[unknown - first_clock_];
  std::vector<ChannelIndex> channels(station.channel_count);
  std::iota(channels.begin(), channels.end(), station.first_channel);
  return channels;
}

Prior Unknowns::prior_of(Unknown unknown) const {
  if (unknown >= first_line_) return line_priors.at((unknown - first_line_) % 3);
  if (unknown >= first_clock_) return clock_prior;
  // A smaller sigma in the table may have come from these very readings, which must not count twice.
  const grid::Channel& channel = model_.channels[unknown / 2];
  const double sound = std::max(channel.sigma_rel, standard_sigma);
  const bool is_current = channel.kind == grid::ChannelKind::current;
  return {sound, std::max(2 * sound, is_current ? faulty_current_sigma : faulty_voltage_sigma)};
}

grid::Branch Unknowns::line_at(std::span<const double> values, BranchIndex line) const {
  grid::Branch branch = model_.network.branches[line];
  for (int part = 0; part < 3; ++part) scale_line(branch, part, values[impedance_of(line) + part]);
  return branch;
}

std::vector<Residual> Unknowns::residuals_at(std::span<const double> values, const Evidence& evidence) const {
  const Relation& relation = evidence.relation;
  std::vector<grid::Branch> lines;
  lines.reserve(relation.lines.size());
  for (const BranchIndex line : relation.lines) lines.push_back(line_at(values, line));
  const std::vector<Complex> coefficients = coefficients_of(relation, model_, lines);

  constexpr double nudge = 1e-5;
  std::vector<std::pair<Unknown, std::vector<Complex>>> nudged;
  for (std::size_t at = 0; at < lines.size(); ++at) {
    for (int part = 0; part < 3; ++part) {
      std::vector<grid::Branch> changed = lines;
      scale_line(changed[at], part, nudge);
      nudged.emplace_back(impedance_of(relation.lines[at]) + part,
                          coefficients_of(relation, model_, changed));
    }
  }

  // Corrections count relative to the first channel's. Otherwise shrinking them all would improve the fit.
  const ChannelIndex first = relation.channels.front();
  std::vector<Residual> residuals;
  for (const Pattern& pattern : evidence.patterns) {
    Residual& residual = residuals.emplace_back(Residual{{}, pattern.variance, {}});
    const auto add_slopes = [&](ChannelIndex channel, Complex term) {
      residual.slopes.emplace_back(ratio_of(channel), term);
      for (const Unknown turn : {angle_of(channel), clock_of(channel)})
        residual.slopes.emplace_back(turn, term * Complex{0, 1});
    };
    std::vector<Complex> corrected = pattern.values_pu;
    for (std::size_t at = 1; at < corrected.size(); ++at) {
      corrected[at] *= std::exp(correction_at(values, relation.channels[at]) - correction_at(values, first));
      add_slopes(relation.channels[at], coefficients[at] * corrected[at]);
      residual.value += coefficients[at] * corrected[at];
    }
    add_slopes(first, -residual.value);
    residual.value += coefficients.front() * corrected.front();
    for (const auto& [unknown, changed] : nudged) {
      const Complex value = std::inner_product(changed.begin(), changed.end(), corrected.begin(), Complex{});
      residual.slopes.emplace_back(unknown, (value - residual.value) / nudge);
    }
  }
  return residuals;
}

}  // namespace meridian::calibration
