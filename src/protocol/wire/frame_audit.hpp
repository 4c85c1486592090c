#pragma once

// A station with one path has only one concentrator's word that a frame is saved. Before it lets go, it has
// another, its *witness*, ask the stores. Only from release 0.5.

#include "wire/frame_record.hpp"

namespace meridian::wire {

constexpr std::size_t audit_entries_max = 1024;

// Of all that makes a frame's identity. Whoever lacks the key can't make two frames that share one.
std::uint64_t fingerprint_of(const FrameRecord& record, std::array<std::uint64_t, 2> key);

// Station to witness. It replaces any that is unanswered.
struct LinkAudit {
  static constexpr std::uint8_t kind = 0x29;
  struct Entry {
    std::int16_t offset = 0;  // From `base_slot`.
    std::uint32_t fingerprint = 0;
    MERIDIAN_FIELDS(offset, fingerprint)
  };
  std::uint64_t salt = 0;  // Random, and drawn after the frames were acknowledged.
  Slot base_slot = 0;
  std::vector<Entry> entries;
  MERIDIAN_FIELDS(salt, base_slot, entries)

  [[nodiscard]] std::uint32_t fingerprint_of(const FrameRecord& record) const {
    return static_cast<std::uint32_t>(wire::fingerprint_of(record, {salt, 0}));
  }
  void check_limits() const;  // Throws Malformed.
};

// The witness's answer.
struct LinkAudited {
  static constexpr std::uint8_t kind = 0x2A;
  std::uint64_t salt = 0;
  Bytes held;  // For each entry, 1 if that frame is synced on three machines.
  MERIDIAN_FIELDS(salt, held)
};

// Witness to each of the station's stores.
struct StoreAudit {
  static constexpr std::uint8_t kind = 0x2B;
  StationId station = 0;
  LinkAudit audit;
  MERIDIAN_FIELDS(station, audit)
};

struct StoreAudited {
  static constexpr std::uint8_t kind = 0x2C;
  StationId station = 0;
  LinkAudited answer;  // Of this store alone.
  MERIDIAN_FIELDS(station, answer)
};

}  // namespace meridian::wire
