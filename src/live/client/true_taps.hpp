#pragma once

#include <map>

#include "client/record.hpp"

namespace meridian::client {

// By branch: where the taps of an estimate's transformers really stand, if their impedance changes with the
// step. Any other transformer's setting is its true one. One whose flow or ends have no value is left out.
std::map<grid::BranchIndex, grid::TrueTap> true_taps(const Estimate& estimate);

// The same for every transformer that `steps_of` gives any steps for.
std::map<grid::BranchIndex, grid::TrueTap> true_taps(
    const Estimate& estimate,
    const std::function<std::shared_ptr<const grid::TapChangerSteps>(const wire::Transformer&)>& steps_of);

}  // namespace meridian::client
