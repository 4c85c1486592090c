#include "analytics/tone_fit.hpp"

#include <Eigen/Cholesky>

namespace meridian::analytics {
namespace {

// Fits a sinusoid and a parabola to a signal with gaps, by least squares under a Hann window. It fits the
// steps from tick to tick. Angles wander a hundred times more than they swing, and gaps would spread that
// over all frequencies.
class ToneFit {
 public:
  ToneFit(Ticks ticks, double hz, double beat_hz)
      : ticks_(ticks), fitted_(ticks.size()), weighted_(ticks.size()) {
    const double span_s = to_seconds(ticks.back().middle - ticks.front().middle), cycles = hz * span_s;
    // The window smears each frequency, and the level too, over two cycles either way.
    const std::array<double, Tone::beside_count> offsets{2.5, 4, cycles > 4 ? -2.5 : 5.5,
                                                         cycles > 5.5 ? -4 : 7.0};
    const auto count = std::ssize(ticks);
    Eigen::MatrixXf steps(Waves::RowsAtCompileTime, count);
    Eigen::Matrix2Xf beat_steps(2, count);
    Eigen::VectorXf window(count);
    for (Eigen::Index at = 0; at < count; ++at) {
      const double share = to_seconds(ticks[at].middle - ticks.front().middle) / span_s;
      const auto wave = [&](double offset) {
        const std::complex<float> turn(std::polar(1.0, -2 * std::numbers::pi * (cycles + offset) * share));
        return Eigen::Vector2f(turn.real(), turn.imag());
      };
      const auto ramp = static_cast<float>(10 * share - 5);
      steps.col(at) << wave(0), ramp, ramp * ramp, wave(offsets[0]), wave(offsets[1]), wave(offsets[2]),
          wave(offsets[3]);
      beat_steps.col(at) = wave(std::isnan(beat_hz) ? 0 : (beat_hz - hz) * span_s);
      window[at] = static_cast<float>(std::pow(std::sin(std::numbers::pi * share), 2));
    }
    for (Eigen::Index at = count - 1; at > 0; --at) {
      steps.col(at) -= steps.col(at - 1);
      beat_steps.col(at) -= beat_steps.col(at - 1);
    }
    const Waves whole_powers = steps.cwiseAbs2() * window;
    // To fit only what the other wave can't mimic is the same as to fit that too.
    if (!std::isnan(beat_hz)) {
      const Eigen::MatrixXf weighted = window.asDiagonal() * beat_steps.transpose();
      const Eigen::MatrixXf mimicked = Eigen::Matrix2f(beat_steps * weighted).llt().solve(beat_steps);
      steps -= Eigen::MatrixXf(steps * weighted) * mimicked;
    }
    for (Eigen::Index at = 0; at < count; ++at) {
      fitted_[at] = steps.col(at).head<4>();
      weighted_[at] = steps.col(at) * window[at];
      normal_ += weighted_[at] * fitted_[at].transpose();
    }
    // The less is left of the wave, the more noise counts in it.
    const Waves powers = steps.cwiseAbs2() * window;
    gains_ =
        powers.cwiseProduct(whole_powers).cwiseSqrt().cwiseInverse() * std::sqrt(whole_powers[0] / powers[0]);
  }

  [[nodiscard]] std::vector<Tone> of(Column Tick::* column) const {
    const std::size_t rows = (ticks_.front().*column).size();
    std::vector<Waves> sums(rows, Waves::Zero());
    std::vector<Normal> normals(rows, normal_);
    const bool is_angle = column == &Tick::angle_rad;
    for (std::size_t at = 1; at < ticks_.size(); ++at) {
      const Column &values = ticks_[at].*column, &before = ticks_[at - 1].*column;
      const Waves weighted = weighted_[at];
      const Normal share = weighted * fitted_[at].transpose();
      for (std::size_t row = 0; row < rows; ++row) {
        if (const float step = values[row] - before[row]; std::isnan(step)) {
          normals[row] -= share;
        } else {
          sums[row] += (is_angle ? wrapped(step) : step) * weighted;
        }
      }
    }
    std::vector<Tone> tones(rows);
    for (std::size_t row = 0; row < rows; ++row) {
      const float known_share = normals[row](2, 2) / normal_(2, 2);
      if (known_share < 0.5F) continue;
      const Eigen::Vector4f fit = normals[row].topRows<4>().llt().solve(sums[row].head<4>());
      const Waves rest = (sums[row] - normals[row] * fit).cwiseProduct(gains_) / known_share;
      tones[row].phasor = {fit[0], fit[1]};
      for (int side = 0; side < Tone::beside_count; ++side)
        tones[row].beside.at(side) = {rest[4 + 2 * side], rest[5 + 2 * side]};
    }
    return tones;
  }

 private:
  // The four that are fitted, and then those beside.
  using Waves = Eigen::Matrix<float, 4 + 2 * Tone::beside_count, 1>;
  using Normal = Eigen::Matrix<float, Waves::RowsAtCompileTime, 4>;

  Ticks ticks_;
  std::vector<Eigen::Vector4f> fitted_;
  std::vector<Waves> weighted_;
  Waves gains_;
  Normal normal_ = Normal::Zero();
};

}  // namespace

GridTones::GridTones(Ticks ticks, double hz, double beat_hz) {
  const ToneFit fit(ticks, hz, beat_hz);
  angles_rad = fit.of(&Tick::angle_rad);
  log_magnitudes = fit.of(&Tick::vm_pu);
  active_pu = fit.of(&Tick::p_from_pu);
  reactive_pu = fit.of(&Tick::q_from_pu);
}

}  // namespace meridian::analytics
