#pragma once

#include "estimation/switching/yards.hpp"

namespace meridian::estimation {

// What it takes for the signed solve to hold through any split or join, reported or not.
struct SignedJoins {
  std::vector<RowIndex> unjoined;  // Rows that take nodes to be joined which nothing signed shows to be.
  // Voltage channels at different nodes of a bus may agree and yet be apart by a little. With this added to
  // its radius, the circle round the one in use holds them all.
  std::vector<std::pair<BusIndex, double>> spreads_pu;
  // The same for the least squares: of the voltage between such a bus and an end of this branch.
  std::vector<std::pair<BranchIndex, double>> gap_variances;

  bool operator==(const SignedJoins&) const = default;
};

// `yards` is for signed channels only.
SignedJoins find_signed_joins(const Yards& yards, const Selection& delivered,
                              std::span<const Complex> values_pu);

}  // namespace meridian::estimation
