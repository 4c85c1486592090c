#pragma once

#include <vector>

#include "concentrator/timing/verdict.hpp"

namespace meridian::concentrator {

// The verdicts on one station's frames that had no age and were filed by their birth. A resend doesn't show
// when such a frame was made, so a fresh verdict could file it in a second place.
class MovedFrames {
 public:
  // It was stamped for the slot `stamped`, and filed in `filed`.
  void note(wire::Sequence sequence, Slot stamped, Slot filed, const TimeVerdict& verdict);
  [[nodiscard]] std::optional<TimeVerdict> verdict_on(wire::Sequence sequence, Slot stamped) const;

 private:
  // A frame must fit both ranges: stamps come again once a clock is set, and numbers once a spool is lost.
  struct Run {
    wire::Sequence first = 0, last = 0;
    Slot first_stamped = 0, last_stamped = 0;
    Slot shift = 0;
    TimeVerdict verdict;
  };

  std::vector<Run> runs_;  // The oldest first.
};

}  // namespace meridian::concentrator
