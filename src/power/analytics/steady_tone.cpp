#include "analytics/steady_tone.hpp"

#include "analytics/history.hpp"

namespace meridian::analytics {
namespace {

constexpr double full_turn = 2 * std::numbers::pi;
// A natural mode that the loads excite keeps its phase for a few cycles.
constexpr double cycles_least = 12, steady_least_s = 8, steady_enough_s = 20;
// Such a mode can stand out as far, but each quarter of it then strays further from the whole. The figures
// are in journal/event-detectors.md.
constexpr double prominence_least = 10, stray_max = 0.2;

// Running sums of the signal's steps, turned back at one frequency. Taking steps makes the wander about
// white.
std::vector<Complex> turned_sums(std::span<const float> signal, double rad_per_sample) {
  std::vector<Complex> sums(signal.size());
  const double slope = (signal.back() - signal.front()) / static_cast<double>(signal.size() - 1);
  const Complex turn = std::polar(1.0, -rad_per_sample);
  Complex wave = 1;
  for (std::size_t at = 1; at < signal.size(); ++at, wave *= turn)
    sums[at] = sums[at - 1] + (signal[at] - signal[at - 1] - slope) * wave;
  return sums;
}

}  // namespace

std::optional<SteadyTone> find_steady_tone(std::span<const float> signal, double samples_per_second,
                                           double rough_hz, double reach_hz) {
  const std::ptrdiff_t last = std::ssize(signal) - 1;
  const auto rad_of = [&](double hz) { return full_turn * hz / samples_per_second; };
  // The likeliest frequency and onset are those that account for the most energy.
  double hz = rough_hz, energy_most = 0;
  std::ptrdiff_t onset = 0;
  for (const double step_hz : {reach_hz / 4, reach_hz / 32}) {
    const double centre_hz = hz;
    for (int step = -4; step <= 4; ++step) {
      const std::vector<Complex> sums = turned_sums(signal, rad_of(centre_hz + step * step_hz));
      for (std::ptrdiff_t from = 0; from < last; ++from) {
        const double energy = std::norm(sums[last] - sums[from]) / static_cast<double>(last - from);
        if (energy > energy_most)
          std::tie(energy_most, hz, onset) = std::tuple(energy, centre_hz + step * step_hz, from);
      }
    }
  }
  const auto count = static_cast<double>(last - onset);
  const double span_s = count / samples_per_second, rad = rad_of(hz);
  if (span_s < std::clamp(cycles_least / hz, steady_least_s, steady_enough_s)) return std::nullopt;

  const std::span<const float> since = signal.subspan(onset);
  const std::vector<Complex> sums = turned_sums(since, rad);
  Series beside;
  for (const int cycles : {-7, -6, -5, -4, -3, -2, 2, 3, 4, 5, 6, 7}) {
    if (const double other = rad + full_turn * cycles / count; other > full_turn / count)
      beside.push_back(static_cast<float>(std::abs(turned_sums(since, other).back())));
  }
  if (std::abs(sums.back()) < prominence_least * median(beside)) return std::nullopt;
  // Each quarter has whole cycles, so that a square wave has as many edges in each.
  const double cycle = full_turn / rad;
  const std::ptrdiff_t length = std::lround(cycle * std::max(std::round(count / 4 / cycle), 1.0));
  std::array<double, 4> sizes{};
  for (std::ptrdiff_t quarter = 0; quarter < 4; ++quarter) {
    const std::ptrdiff_t from = (last - onset - length) * quarter / 3;
    const Complex share = (sums[from + length] - sums[from]) / sums.back();
    sizes.at(quarter) = std::abs(share);
    if (!(std::abs(share * count / static_cast<double>(length) - 1.0) < stray_max)) return std::nullopt;
  }
  const double amplitude = std::abs(sums.back()) / count / std::sin(rad / 2);
  const double damping =
      std::log(sizes.front() / sizes.back()) / (rad * (count - static_cast<double>(length)));
  return SteadyTone{{hz, damping, amplitude, amplitude, amplitude / std::numbers::sqrt2}, onset};
}

double damping_error_of(const Mode& mode, std::span<const float> signal, double samples_per_second) {
  const double rad = full_turn * mode.hz / samples_per_second;
  const Complex pole = std::exp(Complex(-mode.damping, 1) * rad);
  // What is left of each sample when the mode has run on freely from the two before.
  Samples pushes(signal.size() - 2);
  for (std::size_t at = 0; at < pushes.size(); ++at)
    pushes[at] =
        static_cast<float>(signal[at + 2] - 2 * pole.real() * signal[at + 1] + std::norm(pole) * signal[at]);
  detrend(pushes);
  const auto count = static_cast<double>(pushes.size());
  const Samples spectrum = spectra_of({pushes}).front();
  const std::ptrdiff_t centre = std::lround(rad / full_turn * count);
  Series sizes;
  for (std::ptrdiff_t bin = std::max(centre - 6, 2L); bin <= std::min(centre + 6, std::ssize(spectrum) - 1);
       ++bin) {
    const Complex turn = std::polar(1.0, full_turn * static_cast<double>(bin) / count);
    sizes.push_back(static_cast<float>(spectrum[bin] / std::abs(turn - std::conj(pole))));
  }
  // Under that window, pushes of size s have a median amplitude of 2 s / sqrt(count). The error of the decay
  // is s / (rms sqrt(count)) a sample.
  return median(sizes) / (2 * mode.rms * rad);
}

}  // namespace meridian::analytics
