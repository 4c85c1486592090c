#pragma once

#include "estimation/layout.hpp"

namespace meridian::estimation {

// The part of a model that signed stations can speak for: their channels and breakers, the zero injections
// that are of use with those, and the buses and branches in these equations. No unsigned station is in it.
struct SignedPart {
  // It leaves out the zero injections of the `joinable` buses.
  SignedPart(const Layout& whole, std::span<const std::int32_t> whole_spurs, const Flags& joinable);

  // From the part's indices to the whole model's. Each is in increasing order.
  std::vector<BusIndex> buses;
  std::vector<BranchIndex> branches;
  std::vector<RowIndex> rows;
  std::vector<grid::BreakerIndex> breakers;
  Layout layout;
  std::vector<RowIndex> own_rows;   // By the whole model's: the other way from `rows`.
  std::vector<std::int32_t> spurs;  // By the part's ends: spur_widths() of the whole network.

  // The other way; -1 for what is not in the part.
  [[nodiscard]] static std::int32_t find(const std::vector<std::int32_t>& indices, std::int32_t in_whole);

 private:
  Layout extract(const Layout& whole, const Flags& joinable);
};

}  // namespace meridian::estimation
