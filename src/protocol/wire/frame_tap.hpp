#pragma once

// Between a user and a concentrator: copies of chosen stations' frames, as they come. Nothing is saved
// yet, and the concentrator may lie. It has checked only its own tag in a MAC.

#include "wire/frame_record.hpp"

namespace meridian::wire {

struct TapRequest {
  static constexpr std::uint8_t kind = 0x3D;
  std::vector<StationId> stations;
  MERIDIAN_FIELDS(stations)
};

struct TapFrame {
  static constexpr std::uint8_t kind = 0x3E;
  ByteView configuration;  // Empty if it is that of the station's last frame on this link.
  ByteView record;         // A FrameRecord.
  MERIDIAN_FIELDS(configuration, record)
};

// Twenty times a second, frames or not.
struct TapAlive {
  static constexpr std::uint8_t kind = 0x3F;
  bool accepted = true;  // False, once, if the concentrator serves too many already.
  MERIDIAN_FIELDS(accepted)
};

}  // namespace meridian::wire
