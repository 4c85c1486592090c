#pragma once

#include "estimation/selection.hpp"

namespace meridian::estimation {

// Puts in doubt each line whose two ends read as those of a short circuit along it. Each end's view of the
// other is false then, and an honest station would be taken out for that.
void doubt_faulted_lines(const Layout& layout, std::span<const double> feeds,
                         std::span<const Complex> values_pu, double model_error, Selection& selection);

}  // namespace meridian::estimation
