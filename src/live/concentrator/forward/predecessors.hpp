#pragma once

#include "frames/predecessor.hpp"

namespace meridian::concentrator {

// Brings one signed station's frames together with their predecessors, in whichever order they come. An
// estimator gets few of the slots, and needs both. Which of several copies is genuine is for it to find out.
class Predecessors {
 public:
  explicit Predecessors(SlotRate rate);

  // Both return the plain records that are now due to the estimators, each under the slot that it precedes.
  // This one is for any frame,
  Bytes offer(frames::FrameShape shape, wire::FrameRecord record);
  // and this one says that a slot's own frame has gone to them, or that it may have taken another path.
  Bytes release(Slot slot);

 private:
  struct Entry {
    Slot slot = -1;
    int offers = 0;
    bool is_released = false;
    Bytes waiting;
  };

  Entry& entry_of(Slot slot);

  SlotRate rate_;
  std::vector<Entry> entries_;  // For the span that estimators take frames for.
};

}  // namespace meridian::concentrator
