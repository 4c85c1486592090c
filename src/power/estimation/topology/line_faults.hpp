#pragma once

#include "estimation/selection.hpp"

namespace meridian::estimation {

// The places in Layout::line_end_pairs of the lines that seem to lose as much current as a short circuit
// takes.
std::vector<std::int32_t> find_leaking_lines(const Layout& layout, std::span<const Complex> values_pu);

// Puts in doubt each of those whose two ends read as those of a short circuit along it. Each end's view of
// the other is false then, and an honest station would be taken out for that.
void doubt_faulted_lines(const Layout& layout, std::span<const double> feeds,
                         std::span<const std::int32_t> leaking, std::span<const Complex> values_pu,
                         double model_error, Selection& selection);

}  // namespace meridian::estimation
