#pragma once

#include <bit>
#include <numbers>

#include "estimation/memory/usual_steps.hpp"
#include "estimation/screening/views.hpp"

// A *fit* is the log of how much likelier a difference between two voltages is if both are true than if a lie
// lies between them.
namespace meridian::estimation {

// What a lie is taken to be like: two or three degrees.
constexpr float lie_variance = 0.04F * 0.04F;
// A real event can put any one step far out, so no fit is worse than this.
constexpr float fit_min = -8;

// To within 0.03, from the number's exponent and mantissa.
inline float rough_log(float value) {
  constexpr float per_unit = std::numbers::ln2_v<float> / (1 << 23);
  return static_cast<float>(std::bit_cast<std::int32_t>(value) - std::bit_cast<std::int32_t>(1.0F)) *
             per_unit +
         0.03F;
}

// The log of the likelihood ratio, for a complex Gaussian miss.
inline float unbounded_fit_of(float miss_squared, float variance) {
  const float spread = lie_variance + variance;
  return rough_log(spread / variance) - miss_squared * lie_variance / (variance * spread);
}

inline float fit_of(float miss_squared, float variance) {
  return std::max(fit_min, unbounded_fit_of(miss_squared, variance));
}

// From the squares that size and angle answer for. Each has half the say.
inline float fit_of_parts(float size_squared, float variance, float turn_squared, float turn_variance) {
  return std::max(
      fit_min,
      (unbounded_fit_of(size_squared, variance) + unbounded_fit_of(turn_squared, turn_variance)) / 2);
}

// For a miss in size and in angle, which has the variances of a view.
inline float fit_of(std::complex<float> share, float variance, float turn_variance) {
  return fit_of_parts(2 * share.real() * share.real(), variance, 2 * share.imag() * share.imag(),
                      turn_variance);
}

// It has no branch and no complex type, so that a loop over it becomes vector instructions.
inline float fit_of_miss(float miss_re, float miss_im, float expected_re, float expected_im, float variance,
                         float turn_variance) {
  const float size_pu = std::sqrt(expected_re * expected_re + expected_im * expected_im + 1e-30F);
  const float along = (miss_re * expected_re + miss_im * expected_im) / size_pu;
  const float aside = (miss_im * expected_re - miss_re * expected_im) / size_pu;
  const float whole = miss_re * miss_re + miss_im * miss_im;
  const bool has_no_tap = turn_variance > 0.99F * variance;
  return fit_of_parts(has_no_tap ? whole : 2 * along * along, variance,
                      has_no_tap ? whole : 2 * aside * aside, has_no_tap ? variance : turn_variance);
}

inline float fit_between(const View& view, const View& expected) {
  const std::complex<float> miss = view.voltage_pu - expected.voltage_pu;
  return fit_of_miss(miss.real(), miss.imag(), expected.voltage_pu.real(), expected.voltage_pu.imag(),
                     view.variance + expected.variance, view.turn_variance + expected.turn_variance);
}

// The same for many pairs, several times as fast. Its arrays stay in the nearest cache.
class FitBatch {
 public:
  static constexpr std::size_t size = 128;

  void set(std::size_t at, const View& view, const View& expected) {
    miss_re_[at] = view.voltage_pu.real() - expected.voltage_pu.real();
    miss_im_[at] = view.voltage_pu.imag() - expected.voltage_pu.imag();
    expected_re_[at] = expected.voltage_pu.real();
    expected_im_[at] = expected.voltage_pu.imag();
    variances_[at] = view.variance + expected.variance;
    turn_variances_[at] = view.turn_variance + expected.turn_variance;
  }
  void evaluate(std::size_t count) {
    constexpr std::size_t lanes = 4;
    for (std::size_t at = 0; at < (count + lanes - 1) / lanes * lanes; ++at)
      fits_[at] = fit_of_miss(miss_re_[at], miss_im_[at], expected_re_[at], expected_im_[at], variances_[at],
                              turn_variances_[at]);
  }
  [[nodiscard]] bool both_exist(std::size_t at) const {
    return variances_[at] < std::numeric_limits<float>::infinity();
  }
  [[nodiscard]] float fit(std::size_t at) const { return fits_[at]; }

 private:
  using Column = std::array<float, size>;
  Column miss_re_{}, miss_im_{}, expected_re_{}, expected_im_{}, variances_{}, turn_variances_{}, fits_{};
};

// Their difference as a share of the voltage, less what tap changers on the way may account for.
inline View miss_without_taps(const View& view, const View& expected) {
  const std::complex<float> miss = (view.voltage_pu - expected.voltage_pu) * std::conj(expected.voltage_pu);
  return {{miss.real() * expected.turn_variance / expected.variance, miss.imag()}, expected.turn_variance};
}

// What a value leads one to expect at a branch's other end.
inline View carried(const View& near, std::complex<float> ratio, const UsualSteps::Step& step) {
  return {near.voltage_pu * ratio, near.variance + step.variance + step.tap_variance,
          near.turn_variance + step.variance + step.tap_turn_variance};
}

// Replaces `far` if the way across this branch leaves less doubt of the angle. `forward` is from its `from`
// end.
inline bool carry_if_surer(const View& near, const UsualSteps::Step& step, bool forward, View& far) {
  if (near.turn_variance + step.variance + step.tap_turn_variance >= far.turn_variance) return false;
  far = carried(near, forward ? step.ratio : std::conj(step.ratio) / std::norm(step.ratio), step);
  return true;
}

}  // namespace meridian::estimation
