#pragma once

#include "wire/frame_record.hpp"

namespace meridian::archive {

// All that a writer looks up for a station's frame.
//
// It guesses whether the station's other path brings the stores its frames first, so that this writer need
// only ask for them. No path is told its part: each learns it from the stores' answers, so the quicker one
// sends, and a lone one always does. A wrong guess costs bytes or a tick, never a frame.
struct StationRoute {
  static constexpr std::uint8_t doubts_after_lack = 8;

  wire::ConfigTag config = 0;  // The latest that its shard's queue has.
  std::uint32_t shard = 0;
  bool is_known = false;  // Those two, under the present site.
  // A query names a frame by its slot, so a device with several frames in a slot can't be asked for.
  bool is_faster_than_site = false;
  std::uint8_t doubts = 1;  // How many more needless frames it takes.

  [[nodiscard]] bool only_asks() const { return doubts == 0 && !is_faster_than_site; }
  // It was sent, and all three stores had it.
  void note_needless() { doubts -= doubts > 0 ? 1 : 0; }
  // It was asked for, and a store lacked it. The other path now gets time to find its own frames needless.
  void note_lacking() { doubts = doubts_after_lack; }
};

}  // namespace meridian::archive
