#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// Finds short circuits as sudden dips of the voltage that end again, or are too deep for anything else.
class FaultDetector {
 public:
  void on_tick(const History& history, Bulletin& bulletin);

 private:
  Slot judged_until_ = 0;
  std::vector<Event> recent_;

 public:
  MERIDIAN_FIELDS(judged_until_, recent_)
};

}  // namespace meridian::analytics
