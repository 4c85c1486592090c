#pragma once

#include <map>

#include "devices/source.hpp"

namespace meridian::devices {

// The archive keeps only stations' frames. So a frame that can't be split, or whose split may be wrong, goes
// there whole inside frames of its stream's stations. docs/reference/devices.md has the bytes.
class WholeFrames {
 public:
  // A large frame is cut into pieces of this size, as far as it has stations for them. Stores leave guesses
  // so much room in every slot.
  static constexpr std::size_t piece_bytes = 4000;

  explicit WholeFrames(std::span<const WantedStation> stations);

  // `stamp` is the frame's time, as far as that is known. Each station gets one piece at most, and what those
  // can't take at twice their usual size is left out.
  void wrap(ByteView frame, Instant stamp, const OnSplitFrame& on_frame);

 private:
  // With no channels, and marked as a guess. Each is made when it is first needed.
  std::map<StationId, frames::ConfigurationPtr> configurations_;
  Bytes piece_;
};

}  // namespace meridian::devices
