#pragma once

#include "concentrator/station.hpp"

namespace meridian::concentrator {

using Stations = std::vector<std::unique_ptr<Station>>;

// Tracks the last slot for which the concentrator waits for nothing more, so that estimators can close it
// early.
class Watermark {
 public:
  Watermark(const Stations& stations, SlotRate rate, Duration wait)
      : stations_(stations), rate_(rate), wait_(wait) {}

  // Cheap enough to call after every frame: it resumes at the station that it last waited for.
  // All that had come by `read_through` has been read, so only a wait that was over by then is given up.
  Slot advance(Instant now, Instant read_through);
  // Call it when stations have been removed.
  void restart_slot() { checked_ = punctual_balance_ = 0; }

 private:
  [[nodiscard]] bool is_complete(Slot slot);

  const Stations& stations_;
  SlotRate rate_;
  Duration wait_;
  Slot complete_through_ = 0;
  std::size_t checked_ = 0;   // The next slot needs nothing from the stations before this one.
  int punctual_balance_ = 0;  // Among those: awaited stations less the others that are heard.
};

}  // namespace meridian::concentrator
