#include "wire/frame_audit.hpp"

#include <sodium.h>

namespace meridian::wire {

std::uint64_t fingerprint_of(const FrameRecord& record, std::array<std::uint64_t, 2> key) {
  key[1] ^= record.config;
  for (const ByteView part : {record.frame, record.proof}) {
    std::uint64_t hash = 0;
    crypto_shorthash(reinterpret_cast<std::uint8_t*>(&hash), part.data(), part.size(),
                     reinterpret_cast<const std::uint8_t*>(key.data()));
    key[0] ^= hash;
  }
  return key[0];
}

Digest digest_to_vouch_for(const FrameRecord& record) {
  thread_local Bytes identity;
  identity.clear();
  Writer{identity}(record.slot, record.config, record.frame, record.proof);
  return sha256(identity);
}

// A store's credential signs nothing else that begins with these words.
Bytes vouched_statement(StationId station, std::uint64_t salt, std::span<const Digest> digests) {
  Bytes statement;
  Writer writer(statement);
  writer.raw(as_bytes("Meridian voucher 1"));
  writer(station, salt);
  for (const Digest& digest : digests) writer.raw(digest);
  return statement;
}

void LinkAudit::check_limits() const {
  constexpr Slot slot_max = Slot{1} << 41;  // Past any that a C37.118 stamp can give.
  if (entries.size() > audit_entries_max || base_slot < 0 || base_slot > slot_max)
    throw Malformed("an audit of frames makes no sense");
}

}  // namespace meridian::wire
