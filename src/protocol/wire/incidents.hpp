#pragma once

// How a gateway learns from another of the incidents that it missed. It asks on a subscriber's link, once it
// has been welcomed.

#include "base/codec.hpp"

namespace meridian::wire {

constexpr const char* incidents_file = "incidents";  // In a gateway's data folder.

struct IncidentsRequest {
  static constexpr std::uint8_t kind = 0x9E;
  MERIDIAN_FIELDS()
};

struct IncidentsReply {
  static constexpr std::uint8_t kind = 0x9F;
  ByteView file;  // Empty if there is none, or it can't be read.
  MERIDIAN_FIELDS(file)
};

}  // namespace meridian::wire
