#pragma once

#include "site/site.hpp"

namespace meridian::archive {

// A disk was given items of an old window, by repair or backfill. Its backups up to that count lack them.
struct Gain {
  std::uint64_t disk = 0;
  std::uint64_t count = 0;
  std::int64_t window = 0;
  MERIDIAN_FIELDS(disk, count, window)
};

// How far a store's disk has come. A store that has caught up counts on every few seconds, and tells the
// count once its disk has it. So a store that starts with less than was heard from it has an older disk.
// One that hasn't caught up takes writes too. It counts steps instead, which never make up for a count.
//
// From a store to an estimator, and back on each new link. Only until the upgrade to release 0.4.
struct Sighting {
  static constexpr std::uint8_t kind = 0x5E;
  NodeId store = 0;
  std::uint64_t run = 0;  // Random, for each start of the store.
  std::uint64_t count = 0;
  std::uint64_t steps = 0;    // Since that count.
  std::vector<Gain> gains{};  // That disk's. Only stores of release 0.3 list any.
  MERIDIAN_FIELDS(store, run, count, steps, gains)
};

// Keeps the highest count of each store. True if this is the first.
inline bool note(std::vector<Sighting>& sightings, const Sighting& latest) {
  const auto known = std::ranges::find(sightings, latest.store, &Sighting::store);
  const bool is_first = known == sightings.end();
  if (is_first) {
    sightings.push_back(latest);
  } else if (std::pair(latest.count, latest.steps) > std::pair(known->count, known->steps)) {
    *known = latest;
  }
  return is_first;
}

}  // namespace meridian::archive
