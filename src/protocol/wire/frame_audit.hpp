#pragma once

// A station with one path has only one concentrator's word that a frame is saved. Before it lets go, it has
// that concentrator ask the stores, and checks their signatures.

#include "wire/frame_record.hpp"

namespace meridian::wire {

constexpr std::size_t audit_entries_max = 1024;

// Of all that makes a frame's identity. Whoever lacks the key can't make two frames that share one.
std::uint64_t fingerprint_of(const FrameRecord& record, std::array<std::uint64_t, 2> key);

// Station to concentrator. It replaces any that is unanswered.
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

// The answer to a station that hasn't offered to take vouchers. It asks another concentrator than its own.
struct LinkAudited {
  static constexpr std::uint8_t kind = 0x2A;
  std::uint64_t salt = 0;
  Bytes held;  // For each entry, 1 if that frame is synced on three machines.
  MERIDIAN_FIELDS(salt, held)
};

// One store's word.
struct Voucher {
  Bytes held;  // For each entry, 1 if that frame is synced here.
  // Of `vouched_statement`, with the store's credential. Both are empty if it holds none, or wasn't asked to
  // sign.
  Bytes certificate, signature;
  MERIDIAN_FIELDS(held, certificate, signature)
};
constexpr std::size_t vouchers_max = 5;

// Of the slot, the configuration's tag, the frame and its proof. The concentrator learns an audit's salt
// before the stores do, and could forge a frame with the same fingerprint, so a signature covers these
// instead.
Digest digest_to_vouch_for(const FrameRecord& record);
// `digests` are of the entries that are held, in order.
Bytes vouched_statement(StationId station, std::uint64_t salt, std::span<const Digest> digests);

// The answer to a station that has offered to take it.
struct LinkVouched {
  static constexpr std::uint8_t kind = 0x39;
  std::uint64_t salt = 0;
  std::vector<Voucher> vouchers;
  MERIDIAN_FIELDS(salt, vouchers)
};

// Concentrator to each of the station's stores.
struct StoreAudit {
  static constexpr std::uint8_t kind = 0x2B;
  StationId station = 0;
  bool is_signed = false;
  LinkAudit audit;
  MERIDIAN_FIELDS(station, is_signed, audit)
};

struct StoreAudited {
  static constexpr std::uint8_t kind = 0x2C;
  StationId station = 0;
  std::uint64_t salt = 0;
  Voucher voucher;
  MERIDIAN_FIELDS(station, salt, voucher)
};

}  // namespace meridian::wire
