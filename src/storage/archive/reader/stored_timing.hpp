#pragma once

#include "archive/block.hpp"
#include "site/site.hpp"

namespace meridian::archive {

struct TimeRemark : wire::FrameTiming {
  bool is_guessed = false;       // From a run of delays, as the frame was stored with no verdict.
  bool is_contradicted = false;  // One path read it before its stamp, and the other after.

  // Formats with no room for words have one mark for all that is usable, but may be of another time.
  [[nodiscard]] bool is_late() const {
    return quality == wire::TimeQuality::late || quality == wire::TimeQuality::presumed;
  }
  [[nodiscard]] std::string_view text() const;  // Empty for a good frame.
};

// Reads the verdict that a frame's concentrator stored on its time.
class StoredTiming {
 public:
  explicit StoredTiming(const site::Site& site);

  [[nodiscard]] TimeRemark of(const Block& block, std::size_t index) const;
  [[nodiscard]] bool is_moved(Slot slot, std::uint16_t code) const {
    return wire::verdict_in(code, slot >= upgraded_from_).value_or(wire::FrameTiming{}).is_moved;
  }

 private:
  SlotRate rate_;
  Duration wait_;
  Slot upgraded_from_;  // To release 0.4.
};

}  // namespace meridian::archive
