#include "analytics/gap_echo.hpp"

#include <algorithm>
#include <complex>
#include <numbers>

namespace meridian::analytics {
namespace {

// The phasor of a sinusoid in the samples that count.
std::complex<double> tone_among(std::span<const float> samples, const std::vector<bool>& counts,
                                double frequency) {
  const std::complex<double> step = std::polar(1.0, -2 * std::numbers::pi * frequency);
  std::complex<double> sum, turn = 1;
  double count = 0;
  for (std::size_t at = 0; at < samples.size(); ++at, turn *= step) {
    if (!counts[at]) continue;
    sum += static_cast<double>(samples[at]) * turn;
    ++count;
  }
  return 2.0 * sum / count;
}

}  // namespace

// This is the CLEAN method. Each round takes out half of the largest tone, which is safe however it overlaps
// with the others.
bool is_echo_of_gaps(std::span<const float> bridged, const std::vector<bool>& is_read, double frequency) {
  constexpr int rounds_max = 30, steps_per_bin = 4;
  if (std::ranges::count(is_read, false) == 0) return false;
  const double bin = 1 / static_cast<double>(bridged.size());
  const double claimed = std::abs(tone_among(bridged, std::vector(bridged.size(), true), frequency));
  std::vector<float> rest(bridged.begin(), bridged.end());
  for (int round = 0; round < rounds_max; ++round) {
    if (std::abs(tone_among(rest, is_read, frequency)) < claimed / 2) return true;
    std::complex<double> largest;
    double largest_at = 0;
    for (std::size_t step = 0; step < rest.size() * steps_per_bin / 2; ++step) {
      const double at = static_cast<double>(step) * bin / steps_per_bin;
      if (const auto tone = tone_among(rest, is_read, at); std::norm(tone) > std::norm(largest)) {
        largest = tone;
        largest_at = at;
      }
    }
    if (std::abs(largest_at - frequency) < bin) return false;
    for (std::size_t at = 0; at < rest.size(); ++at) {
      const double rad = 2 * std::numbers::pi * largest_at * static_cast<double>(at);
      rest[at] -= static_cast<float>((largest * std::polar(0.5, rad)).real());
    }
  }
  return false;
}

}  // namespace meridian::analytics
