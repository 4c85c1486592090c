#pragma once

#include "base/codec.hpp"

namespace meridian::wire {

// From an administrator to a concentrator, which saves them as its own: plain devices' frames from the disk
// of one whose credential is revoked. Only from release 0.5.
struct SalvagedFrames {
  static constexpr std::uint8_t kind = 0x3B;
  std::uint8_t format = 0;
  Bytes records;  // As in a spool's file of that format.
  MERIDIAN_FIELDS(format, records)
};

struct SalvageAnswer {
  static constexpr std::uint8_t kind = 0x3C;
  bool is_taken = false;  // Into its spool. Otherwise that has no room just now.
  MERIDIAN_FIELDS(is_taken)
};

}  // namespace meridian::wire
