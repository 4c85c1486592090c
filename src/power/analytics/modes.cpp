#include "analytics/modes.hpp"

#include <Eigen/Cholesky>
#include <Eigen/Eigenvalues>
#include <numbers>
#include <unsupported/Eigen/FFT>

namespace meridian::analytics {
namespace {

using Eigen::Index;
using Eigen::MatrixXd;
using Eigen::VectorXd;

constexpr Index order_max = 20;
constexpr Index removal_columns = 8;  // The mode, its drift, a straight line, and the wave beside.

auto view_of(const Samples& samples) {
  return Eigen::Map<const Eigen::ArrayXf>(samples.data(), std::ssize(samples));
}

// Every stretch of a sum of n exponentials lies in one space of n dimensions. Moving on by a sample maps that
// space to itself, and the map's eigenvalues are the exponentials' ratios from sample to sample.
Eigen::VectorXcd poles_of(const std::vector<Samples>& signals) {
  const Index count = std::ssize(signals.front()), width = count / 3, stretches = count - width + 1;
  MatrixXd gram = MatrixXd::Zero(width, width), hankel(width, stretches);
  for (const Samples& signal : signals) {
    const VectorXd centred = (view_of(signal) - view_of(signal).mean()).cast<double>();
    for (Index start = 0; start < stretches; ++start) hankel.col(start) = centred.segment(start, width);
    gram.noalias() += hankel * hankel.transpose();
  }
  const Eigen::SelfAdjointEigenSolver<MatrixXd> space(gram);
  const VectorXd& powers = space.eigenvalues();  // Ascending, so the middle one is noise.
  const double floor = std::max(1e-5 * powers[width - 1], 6 * powers[width / 2]);
  const Index order = std::min({(powers.array() > floor).count(), order_max, width / 2});
  if (order < 2) return {};
  const MatrixXd early = space.eigenvectors().topRightCorner(width - 1, order);
  const MatrixXd late = space.eigenvectors().bottomRightCorner(width - 1, order);
  const MatrixXd shift = MatrixXd(early.transpose() * early).ldlt().solve(MatrixXd(early.transpose() * late));
  return Eigen::EigenSolver<MatrixXd>(shift, false).eigenvalues();
}

}  // namespace

void detrend(std::span<float> samples) {
  Eigen::Map<Eigen::ArrayXf> values(samples.data(), std::ssize(samples));
  const Eigen::ArrayXf ramp = Eigen::ArrayXf::LinSpaced(values.size(), -1, 1);
  values -= values.mean();
  values -= ramp * ((ramp * values).sum() / ramp.square().sum());
}

std::vector<Samples> spectra_of(const std::vector<Samples>& signals) {
  if (signals.empty()) return {};
  const Index count = std::ssize(signals.front());
  Eigen::ArrayXf window = Eigen::ArrayXf::LinSpaced(count, 0, std::numbers::pi_v<float>).sin().square();
  window *= 2 / window.sum();
  Eigen::FFT<float> fft({}, Eigen::FFT<float>::HalfSpectrum);
  Eigen::ArrayXcf bins(count / 2 + 1);
  std::vector<Samples> spectra;
  for (const Samples& signal : signals) {
    const Eigen::ArrayXf tapered = view_of(signal) * window;
    fft.fwd(bins.data(), tapered.data(), count);
    Eigen::Map<Eigen::ArrayXf>(spectra.emplace_back(bins.size()).data(), bins.size()) = bins.abs2().sqrt();
  }
  return spectra;
}

ModeFit fit_modes(const std::vector<Samples>& signals, double samples_per_second) {
  std::vector<std::complex<double>> rates;  // For each sample. One stands for each conjugate pair.
  for (const std::complex<double> pole : poles_of(signals)) {
    if (pole.imag() >= 0 && std::abs(pole) > 0.1) rates.push_back(std::log(pole));
  }
  const Index count = std::ssize(signals.front());
  MatrixXd waves = MatrixXd::Ones(count, 2 * std::ssize(rates) + 1);
  for (Index mode = 0; mode < std::ssize(rates); ++mode) {
    const Index peak = rates[mode].real() > 0 ? count - 1 : 0;
    for (Index at = 0; at < count; ++at) {
      const std::complex<double> wave = std::exp(rates[mode] * static_cast<double>(at - peak));
      waves(at, 2 * mode) = wave.real();
      waves(at, 2 * mode + 1) = wave.imag();
    }
  }
  MatrixXd values(count, std::ssize(signals));
  for (Index at = 0; at < values.cols(); ++at) values.col(at) = view_of(signals[at]).cast<double>();
  MatrixXd normal = waves.transpose() * waves;
  normal.diagonal().array() += 1e-7;  // A real pole has no second wave.
  const MatrixXd weights = normal.ldlt().solve(MatrixXd(waves.transpose() * values));
  const double root_count = std::sqrt(static_cast<double>(count));
  ModeFit fit{.residual_rms = (waves * weights.col(0) - values.col(0)).norm() / root_count};
  for (Index mode = 0; mode < std::ssize(rates); ++mode) {
    if (rates[mode].imag() == 0) continue;
    const VectorXd envelope = waves.middleCols(2 * mode, 2).rowwise().norm();
    const VectorXd sizes = weights.middleRows(2 * mode, 2).colwise().norm();
    const double rms = envelope.norm() / root_count / std::numbers::sqrt2;
    fit.modes.push_back({rates[mode].imag() * samples_per_second / (2 * std::numbers::pi),
                         -rates[mode].real() / std::abs(rates[mode]), sizes[0] * envelope[0],
                         sizes[0] * envelope[count - 1], sizes[0] * rms, sizes.maxCoeff() * rms});
  }
  return fit;
}

ModeRemover::ModeRemover(const Mode& mode, double beside_hz, std::ptrdiff_t count,
                         double samples_per_second) {
  const double rad = 2 * std::numbers::pi / samples_per_second;
  const std::complex<double> rate = std::complex(-mode.damping, 1.0) * rad * mode.hz;
  MatrixXd waves(count, removal_columns);
  for (Index at = 0; at < count; ++at) {
    const double offset = static_cast<double>(2 * at - count) / 2, ramp = offset / static_cast<double>(count);
    const std::complex<double> wave = std::exp(rate * offset),
                               beside = std::polar(1.0, rad * beside_hz * offset);
    waves.row(at) << wave.real(), wave.imag(), ramp * wave.real(), ramp * wave.imag(), 1, ramp, beside.real(),
        beside.imag();
  }
  MatrixXd normal = waves.transpose() * waves;
  normal.diagonal().array() += 1e-7;
  const MatrixXd solver = normal.ldlt().solve(MatrixXd(waves.transpose()));
  waves_.assign(waves.data(), waves.data() + waves.size());
  solver_.assign(solver.data(), solver.data() + solver.size());
}

double ModeRemover::take_from(std::span<float> signal) const {
  const Index count = std::ssize(signal);
  const Eigen::Map<const MatrixXd> waves(waves_.data(), count, removal_columns),
      solver(solver_.data(), removal_columns, count);
  Eigen::Map<Eigen::VectorXf> values(signal.data(), count);
  const VectorXd whole = values.cast<double>(), weights = solver * whole;
  values = (whole - waves.leftCols(removal_columns - 2) * weights.head(removal_columns - 2)).cast<float>();
  return (whole - waves * weights).squaredNorm();
}

}  // namespace meridian::analytics
