#pragma once

// What the fit solves for. Each unknown is the logarithm of a factor, or an angle in radians, so that 0 says
// that the model is right.

#include "calibration/evidence.hpp"

namespace meridian::calibration {

using Unknown = std::int32_t;

// An unknown is sound, or else faulty and far vaguer.
struct Prior {
  double sound_sigma = 0;
  double faulty_sigma = 0;
};

// A pattern's sum over its relation, which should be 0, and how it changes with the unknowns.
struct Residual {
  Complex value;
  double variance = 0;
  std::vector<std::pair<Unknown, Complex>> slopes;  // An unknown may come more than once.
};

// Two for each channel, one for each station's clock, and three for each branch.
class Unknowns {
 public:
  explicit Unknowns(const grid::Model& model)
      : model_(model),
        first_clock_(2 * static_cast<Unknown>(model.channels.size())),
        first_line_(first_clock_ + static_cast<Unknown>(model.stations.size())) {}

  [[nodiscard]] Unknown count() const { return impedance_of(std::ssize(model_.network.branches)); }
  [[nodiscard]] static Unknown ratio_of(ChannelIndex channel) { return 2 * channel; }
  [[nodiscard]] static Unknown angle_of(ChannelIndex channel) { return 2 * channel + 1; }
  [[nodiscard]] Unknown clock_of(ChannelIndex channel) const {
    return first_clock_ + model_.channels[channel].station;
  }
  // A wrong length scales R and X alike. R then has a factor of its own, as it follows the temperature.
  [[nodiscard]] Unknown impedance_of(BranchIndex line) const { return first_line_ + 3 * line; }
  [[nodiscard]] Unknown resistance_of(BranchIndex line) const { return impedance_of(line) + 1; }
  [[nodiscard]] Unknown charging_of(BranchIndex line) const { return impedance_of(line) + 2; }

  // The line that it belongs to, or -1; and otherwise the channels.
  [[nodiscard]] BranchIndex line_of(Unknown unknown) const {
    return unknown < first_line_ ? -1 : (unknown - first_line_) / 3;
  }
  [[nodiscard]] std::vector<ChannelIndex> channels_of(Unknown unknown) const;
  [[nodiscard]] Prior prior_of(Unknown unknown) const;

  // These take a value for each unknown. The first is the logarithm of what makes the channel's readings
  // true.
  [[nodiscard]] Complex correction_at(std::span<const double> values, ChannelIndex channel) const {
    return {values[ratio_of(channel)], values[angle_of(channel)] + values[clock_of(channel)]};
  }
  [[nodiscard]] grid::Branch line_at(std::span<const double> values, BranchIndex line) const;
  [[nodiscard]] std::vector<Residual> residuals_at(std::span<const double> values,
                                                   const Evidence& evidence) const;

 private:
  const grid::Model& model_;
  Unknown first_clock_, first_line_;
};

}  // namespace meridian::calibration
