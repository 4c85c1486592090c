#pragma once

#include <algorithm>
#include <complex>
#include <cstddef>

namespace meridian::estimation {

constexpr double square(double x) { return x * x; }
// Several times quicker than std::abs, which guards against overflow.
inline double size_of(std::complex<double> value) { return std::sqrt(std::norm(value)); }

// A complex Gaussian error exceeds five sigmas with probability e^-25, or 1.4e-11. At two million tests a
// second that is one false alarm in ten hours.
constexpr double alarm_sigmas = 5;
constexpr double alarm_score = square(alarm_sigmas);  // A score is |error|² over its variance.

constexpr double charging_error = 0.03;  // Of a line's charging current, as a sigma.
// A larger change of a fixed ratio, or one that is further beyond its range, is not put down to a tap.
constexpr double tap_move_max = 0.075;
constexpr double tap_turn_share = 0.3;    // Under load, a moved tap also turns a voltage a little.
constexpr double shunt_reach_sigmas = 3;  // A switched shunt is often at the very end of its range.

// From one end, a short circuit through more resistance than this is taken for a load.
constexpr double fault_resistance_max_pu = 0.3;
constexpr double fault_current_min_pu = 1;

// A smaller flow may well come to nothing in an event nearby, or while nobody looks.
constexpr double small_flow_pu = 0.1;

constexpr double live_voltage_min_pu = 0.1;
constexpr double credible_voltage_max_pu = 1.3;  // Arresters and transformers hold a grid below this.
constexpr double observable_sigma_max_pu = 0.05;
constexpr double anchored_sigma_max_pu = 0.01;
constexpr double checked_shift_max_pu = 0.02;

// So many stations don't fail at once by chance.
constexpr int widespread_liars(std::size_t stations) { return std::max(static_cast<int>(stations / 100), 5); }

}  // namespace meridian::estimation
