#pragma once

// Which of a site's model changes an estimator had heard of when it built a model.

#include <optional>
#include <set>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace meridian::site {

// 32 fewer than a lineage's bits, so that one which has an unknown step is solved by chance once in 2^32.
constexpr std::size_t unknowns_max = 8 * sizeof(Digest) - 32;

// A switching, a tap's move or an activation.
struct StepFacts {
  Digest id{};
  Slot slot = 0;
  std::size_t order = 0;  // Of its change.
  bool in_force = true;
  bool raced = false;  // Another change has its number, so their authors didn't know of each other's.

  [[nodiscard]] bool counts_at(Slot at) const { return in_force && slot <= at; }
};

// Positions of the steps that count at a slot but that a model lacks, or the other way round.
using Departures = std::set<std::size_t>;

// Adds a step to a lineage, or takes it out again.
inline void toggle(Digest& lineage, const Digest& id) {
  for (std::size_t i = 0; i < lineage.size(); ++i) lineage[i] ^= id[i];
}

// `steps` are by slot. Exact for any departures among the 224 steps that are nearest to `used_at`, latest in
// order, raced or void. Nothing if the lineage has a step that `steps` lack.
std::optional<Departures> solve_lineage(const std::vector<StepFacts>& steps, Slot used_at, Digest lineage);

// For an estimate that has no lineage: up to `count` guesses, the likeliest first.
std::vector<Departures> likely_departures(const std::vector<StepFacts>& steps, Slot used_at,
                                          std::size_t count);

}  // namespace meridian::site
