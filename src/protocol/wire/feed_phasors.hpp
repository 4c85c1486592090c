#pragma once

#include "wire/frame_record.hpp"

namespace meridian::wire {

// Estimator to concentrator: which phasors of some configurations its models use. The concentrator may then
// trim their frames (frames/trimming.hpp) to what any replica of the cell has ever asked it for. It is sent
// after each FeedConfiguration that has phasors to spare, ahead of a new model, and whenever a frame lacks
// one.
struct FeedPhasors {
  static constexpr std::uint8_t kind = 0x37;
  struct Use {
    StationId station = 0;
    ConfigTag config = 0;
    Bytes phasors;  // A frames::PhasorSet.
    MERIDIAN_FIELDS(station, config, phasors)
  };
  std::vector<Use> uses;
  MERIDIAN_FIELDS(uses)
};

}  // namespace meridian::wire
