#pragma once

#include "estimation/layout.hpp"

namespace meridian::estimation {

// For each end of each branch, as in Layout::end_models: the share of a short circuit at that end's bus that
// is fed through the branch, from 0 to 1. For a branch that is out of service it is 0.
std::vector<double> fault_feeds(const Layout& layout);

}  // namespace meridian::estimation
