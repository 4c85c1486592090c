#pragma once

// Files give voltages and corrections as angles, and the last bit of a sine depends on the processor and the
// C library. A model's hash covers that bit. Staged models travel as bits, and for a site's first model a
// file beside its tables has them.

#include "site/site.hpp"

namespace meridian::site {

// Those of the site's first model, as this machine has read it. It leaves alone a file that is there.
void record_exact_phasors(const Site& site);

// Takes each recorded value that differs only by rounding, so an edit of the tables still counts.
void restore_exact_phasors(grid::Model& first, const std::filesystem::path& folder);

}  // namespace meridian::site
