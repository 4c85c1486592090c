#pragma once

#include <set>

#include "calibration/evidence.hpp"

namespace meridian::calibration {

struct ChannelResult {
  Complex factor{1, 0};  // It makes the readings true, on top of the model's correction.
  double sigma = 0;      // The root mean square of that factor's error, as a share.
  bool is_fitted = false;
};

struct LineResult {
  BranchIndex branch = 0;
  Complex impedance_pu;
  double charging_pu = 0;
  double resistance_sigma = 0, reactance_sigma = 0, charging_sigma = 0;  // As shares.
};

// Something that is surely off.
struct Finding {
  enum class Kind : std::uint8_t {
    channel,
    line,
    ambiguous,  // Any one of the suspects would explain the readings.
    gross       // The suspects misfit by more than calibration explains, as wrong wiring does.
  };

  Kind kind{};
  std::set<ChannelIndex> channels{};
  std::set<BranchIndex> lines{};
  double severity = 0;  // The error, over what a sound instrument or line may have.
};

struct Calibration {
  std::vector<ChannelResult> channels;  // By channel, from all the readings.
  std::vector<LineResult> lines;        // By increasing branch: those in some relation.
  std::vector<Finding> findings;        // The worst first.
  // The model's channels with their new corrections and sigmas. A signed one's rest only on signed readings.
  std::vector<grid::Channel> table;
  std::size_t relations = 0;
  std::size_t unvaried = 0;  // Of those: the ones along lines whose load varied too little to tell anything.
};

// Fits each channel's ratio and angle, and each metered line's constants, to a span of readings.
class Calibrator {
 public:
  explicit Calibrator(const grid::ModelPtr& model);

  // As Gatherer::add, with the model's corrections applied.
  void add(std::span<const Complex> values_pu);
  [[nodiscard]] Calibration finish() const;

 private:
  grid::ModelPtr model_;
  std::vector<bool> is_signed_;  // By channel.
  Gatherer all_, signed_;
};

}  // namespace meridian::calibration
