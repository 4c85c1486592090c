#pragma once

#include <algorithm>
#include <map>
#include <unordered_map>

#include "agreement/messages.hpp"
#include "estimator/slot_readings.hpp"

namespace meridian::estimator {

// Which of a slot's signed frames have been sent for checking.
struct ProofsTried {
  struct Copy {
    std::uint64_t fingerprint;
    NodeId via;
  };
  std::unordered_multimap<grid::StationIndex, Copy> copies;
  int pending = 0;
  

  [[nodiscard]] bool awaits(grid::StationIndex station, std::uint64_t fingerprint) const {
    const auto [first, last] = copies.equal_range(station);
    return pending > 0 &&
           std::any_of(first, last, [&](const auto& copy) { return copy.second.fingerprint == fingerprint; });
  }
};

// The latest decided version of a slot, as far as the next one needs to know.
struct DecidedVersion {
  std::uint32_t version = 0;
  Instant known_at;
  agreement::Seat author = 0;
  // Ours: the revision that it was built from. Another replica's: the stations that it had no frame of.
  std::optional<int> revision;
  std::vector<bool> absent;
  bool same_model = true;
};

// A slot whose frames this replica gathers: from just before its time until corrections end.
struct OpenSlot {
  SlotReadings readings;
  ProofsTried proofs;

  std::optional<Instant> frames_in_at;  // No more frames were awaited.
  std::optional<Instant> closed_at;     // And their signatures were checked.

  // Our latest solve, running or finished.
  std::uint32_t solved_version = 0;
  int solved_revision = 0;
  std::optional<Instant> solved_at;

  DecidedVersion decided;
  int revision_examined = -1;  // At this revision there was nothing to correct.
};

using OpenSlots = std::map<Slot, OpenSlot>;

}  // namespace meridian::estimator
