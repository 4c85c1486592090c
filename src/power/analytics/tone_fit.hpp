#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// How a signal swings at one frequency. It is NaN if the signal was mostly unknown.
struct Tone {
  static constexpr int beside_count = 4;

  std::complex<float> phasor{NAN, NAN};
  // What else the signal does, at frequencies just beside. Noise and the grid's own unrest put as much into
  // `phasor`, so each is a sample of its error.
  std::array<std::complex<float>, beside_count> beside{};

  [[nodiscard]] bool is_known() const { return !std::isnan(phasor.real()); }
};

struct GridTones {
  // A steady wave at `beat_hz` is kept out of them, if that isn't NaN.
  GridTones(Ticks ticks, double hz, double beat_hz);

  std::vector<Tone> angles_rad, log_magnitudes;  // By bus. Near 1 pu, a magnitude swings as its logarithm.
  std::vector<Tone> active_pu, reactive_pu;      // By branch, at its from end.
};

}  // namespace meridian::analytics
