#pragma once

// Signal processing on evenly spaced samples with no gaps.

#include <span>
#include <vector>

namespace meridian::analytics {

using Samples = std::vector<float>;

// Takes out the straight line that fits best.
void detrend(std::span<float> samples);

// For each signal, the amplitude at each multiple of one cycle in its length, under a Hann window. They are
// all of one length.
std::vector<Samples> spectra_of(const std::vector<Samples>& signals);

// One damped sinusoid that several signals share.
struct Mode {
  double hz = 0;
  double damping = 0;  // A ratio. It is negative while the oscillation grows.
  // In the first signal.
  double first_amplitude = 0, last_amplitude = 0, rms = 0;
  double rms_most = 0;  // In any of them.
};

struct ModeFit {
  std::vector<Mode> modes;
  double residual_rms = 0;  // Of the first signal.
};

// By the matrix pencil. The signals are of one length, of at least 30 samples.
ModeFit fit_modes(const std::vector<Samples>& signals, double samples_per_second);

// Takes a mode out of a signal, though its size or frequency be a little off. A wave at `beside_hz` is fitted
// with it and left in, since a near one would otherwise partly go too. With 0, there is none.
class ModeRemover {
 public:
  ModeRemover(const Mode& mode, double beside_hz, std::ptrdiff_t count, double samples_per_second);

  // The result is the sum of the squares that neither accounts for.
  double take_from(std::span<float> signal) const;

 private:
  std::vector<double> waves_, solver_;  // Matrices with a row for each sample, and with a column for each.
};

}  // namespace meridian::analytics
