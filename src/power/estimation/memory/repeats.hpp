#pragma once

#include "base/time.hpp"

namespace meridian::estimation {

constexpr double still_reading_max_pu = 0.01;  // A dead circuit may rightly read the same for ever.
constexpr Duration rounded_repeat_max = 500ms;
// Changes in a row. A computed event takes fewer than the first, or than the second if a filter spreads it.
constexpr int moving_run = 3;
constexpr int lively_run = 20;

}  // namespace meridian::estimation
