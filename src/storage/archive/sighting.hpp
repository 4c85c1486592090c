#pragma once

#include "site/site.hpp"

namespace meridian::archive {

// How far a store's disk has come. A store that has caught up counts on every few seconds, and tells the
// count once its disk has it. So a store that starts with less than was heard from it has an older disk.
//
// From a store to an estimator, and back on each new link. Only from release 0.3.
struct Sighting {
  static constexpr std::uint8_t kind = 0x5E;
  NodeId store = 0;
  std::uint64_t run = 0;  // Random, for each start of the store.
  std::uint64_t count = 0;
  MERIDIAN_FIELDS(store, run, count)
};

// Keeps the highest count of each store. True if this is the first.
inline bool note(std::vector<Sighting>& sightings, const Sighting& latest) {
  const auto known = std::ranges::find(sightings, latest.store, &Sighting::store);
  const bool is_first = known == sightings.end();
  if (is_first) {
    sightings.push_back(latest);
  } else if (latest.count > known->count) {
    *known = latest;
  }
  return is_first;
}

}  // namespace meridian::archive
