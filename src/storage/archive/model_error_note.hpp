#pragma once

// An estimate can be solved again only with the `model_error` of its time, which its record doesn't hold. The
// estimator that saves it notes its own setting of that time in place of the item's delay. Stores of every
// release keep that, and it is no part of the item's identity, so estimators whose settings differ still save
// one item.

#include <cmath>

#include "archive/block.hpp"

namespace meridian::archive {

constexpr double model_error_steps = 1e5;  // The setting is at most 0.5.

inline void note_model_error(Item& estimate, double model_error) {
  estimate.delay_ms = static_cast<std::uint16_t>(1 + std::lround(model_error * model_error_steps));
}

// Nothing for one that an earlier release saved.
inline std::optional<double> noted_model_error(const Item& estimate) {
  if (estimate.delay_ms == 0) return std::nullopt;
  return (estimate.delay_ms - 1) / model_error_steps;
}

}  // namespace meridian::archive
