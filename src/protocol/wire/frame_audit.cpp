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

void LinkAudit::check_limits() const {
  constexpr Slot slot_max = Slot{1} << 41;  // Past any that a C37.118 stamp can give.
  if (entries.size() > audit_entries_max || base_slot < 0 || base_slot > slot_max)
    throw Malformed("an audit of frames makes no sense");
}

}  // namespace meridian::wire
