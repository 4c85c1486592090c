#pragma once

#include <algorithm>
#include <numbers>

#include "base/units.hpp"

namespace meridian::output {

// std::arg to ten digits, which is three more than a float keeps. A full stream needs two million a second.
inline double quick_angle_rad(Complex phasor) {
  using std::numbers::pi;
  const double across = std::abs(phasor.real()), up = std::abs(phasor.imag());
  if (!(across + up > 0)) return std::arg(phasor);
  const double less = std::min(across, up), more = std::max(across, up);
  // Within 22.5 degrees of an axis or a diagonal, twelve terms of the arctangent's series are enough.
  const auto from_diagonal = static_cast<double>(less > (std::numbers::sqrt2 - 1) * more);
  const double tangent = (less - from_diagonal * more) / (more + from_diagonal * less);
  const double square = tangent * tangent;
  double series = 0;
#pragma GCC unroll 6
  for (int power = 21; power > 0; power -= 4)
    series = series * (square * square) + (1.0 / power - square * (1.0 / (power + 2)));
  const double in_octant = from_diagonal * (pi / 4) + tangent * series;
  const double in_quadrant = std::abs(static_cast<double>(up > across) * (pi / 2) - in_octant);
  return std::copysign(static_cast<double>(phasor.real() < 0) * pi - in_quadrant, phasor.imag());
}

}  // namespace meridian::output
